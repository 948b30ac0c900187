package api

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// imageUploadMemoryBytes covers the decoder, its read-ahead, the copies' buffers and the check of the most entries.
	imageUploadMemoryBytes   = 96 << 20
	imageDownloadMemoryBytes = 4 << 20
)

func (h *handler) listImageRoutes() []route {
	return []route{
		{"GET", "images", accessUser, withReply(h.listImages)},
		{"PUT", "images", accessUser, withBody(maxBodyBytes, h.moveImageName)},
		{"DELETE", "images", accessUser, withoutReply(h.removeImage)},
		{"GET", "images/version", accessUser, withReply(h.resolveImage)},
		{"PUT", "images/content", accessUser, withoutReply(h.putImageContent)},
		{"GET", "images/content", accessUser, operation{serve: h.streamImageContent}},
		{"PUT", "images/shares", accessUser, withBody(maxBodyBytes, h.shareImage)},
		{"DELETE", "images/shares", accessUser, withoutReply(h.unshareImage)},
	}
}

func (h *handler) listImages(c *call) (*api.ImageList, error) {
	images, err := h.images.List(c.Context(), c.user)
	return &api.ImageList{Images: images}, err
}

// beginObjectAttempt lets the shards apply the call's writes once, however often it is sent.
func (c *call) beginObjectAttempt() {
	attempt := new(invocation.Attempt)
	c.Request = c.WithContext(attempt.Begin(c.Request, time.Now(), c.user.Name, c.Method, c.URL.Path, c.URL.RawQuery))
}

func (h *handler) moveImageName(c *call, request *api.ImageName) (*api.Image, error) {
	c.beginObjectAttempt()
	return h.images.MoveName(c.Context(), c.user, request)
}

func (h *handler) removeImage(c *call) error {
	c.beginObjectAttempt()
	if err := invocation.GetAttempt(c.Context()).Prolong(); err != nil {
		return err
	}
	return h.images.Remove(c.Context(), c.user, c.URL.Query().Get("image"))
}

func (h *handler) resolveImage(c *call) (*api.ImageVersion, error) {
	image, err := h.images.Resolve(c.Context(), c.user, c.URL.Query().Get("image"))
	if err != nil {
		return nil, err
	}
	return &api.ImageVersion{Reference: imagestore.FormatReference(image), Digest: image.Digest}, nil
}

func (h *handler) putImageContent(c *call) error {
	if c.ContentLength <= 0 || strings.Contains(c.Header.Get("Content-Encoding"), "aws-chunked") {
		return rpc.Errorf(rpc.Invalid, "an image's content needs a positive Content-Length, and no chunked encoding")
	}
	if err := c.ticket.ReserveMemory(c.Context(), admission.Uploads, imageUploadMemoryBytes); err != nil {
		return err
	}
	query := c.URL.Query()
	return h.images.PutContent(c.Context(), c.user, query.Get("name"), query.Get("digest"), c, c.ContentLength)
}

// streamImageContent reports a later error by a body that is shorter than its Content-Length.
func (h *handler) streamImageContent(c *call) error {
	image, err := h.images.Resolve(c.Context(), c.user, c.URL.Query().Get("image"))
	if err != nil {
		return err
	}
	if err := c.ticket.ReserveMemory(c.Context(), admission.Downloads, imageDownloadMemoryBytes); err != nil {
		return err
	}
	content, size, err := h.images.OpenContent(c.Context(), image)
	if err != nil {
		return err
	}
	defer content.Close()
	c.response.Header().Set("Content-Type", "application/octet-stream")
	c.response.Header().Set("Content-Length", strconv.FormatInt(size, 10))
	c.response.WriteHeader(http.StatusOK)
	_, monitor.GetRequest(c.response).Err = io.Copy(c.response, content)
	return nil
}

func (h *handler) findImageGrant(c *call, d *directory, share *api.ImageShare) (grant *clusterpb.Grant) {
	if d.err == nil {
		grant, d.err = imagestore.FindGrant(d.Map, c.user, share)
	}
	return grant
}

func (h *handler) shareImage(c *call, share *api.ImageShare) (*api.ImageShare, error) {
	d := h.openDirectory(c)
	grant := h.findImageGrant(c, d, share)
	if d.err == nil {
		d.err = h.images.CheckSharedName(c.Context(), grant)
	}
	return share, h.changeAccess(
		c,
		d,
		&clusterpb.AccessChange{Operation: &clusterpb.AccessChange_PutGrant{PutGrant: grant}},
	)
}

func (h *handler) unshareImage(c *call) error {
	d, query := h.openDirectory(c), c.URL.Query()
	share := &api.ImageShare{Name: query.Get("name"), User: query.Get("user"), Group: query.Get("group")}
	grant := h.findImageGrant(c, d, share)
	err := h.changeAccess(c, d, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_DeleteGrant{DeleteGrant: grant}})
	if d.err == nil && rpc.GetCode(err) == rpc.Absent {
		return rpc.Errorf(rpc.Absent, "image %s is not shared with %s", share.Name, share.User+share.Group)
	}
	return err
}
