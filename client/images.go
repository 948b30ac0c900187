package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/mobula-store/mobula/api"
)

// ListImages returns every version that the caller may run.
func (c *Client) ListImages(ctx context.Context) ([]api.Image, error) {
	reply, err := callAPI[api.ImageList](ctx, c, request{method: http.MethodGet, path: "images"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Images, nil
}

// ResolveImage returns the version that [OWNER/]NAME[@DIGEST] selects now. An empty reference selects the default
// image.
func (c *Client) ResolveImage(ctx context.Context, reference string) (*api.ImageVersion, error) {
	call := request{method: http.MethodGet, path: "images/version", query: url.Values{"image": {reference}}}
	return callAPI[api.ImageVersion](ctx, c, call, nil)
}

// RemoveImage removes a name with all its versions or, if reference has a digest, that version. Jobs keep what they
// have pinned.
func (c *Client) RemoveImage(ctx context.Context, reference string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "images", url.Values{"image": {reference}})
}

// ShareImage lets a user or a group run all present and future versions of a name.
func (c *Client) ShareImage(ctx context.Context, share api.ImageShare) error {
	_, err := callAPI[api.ImageShare](ctx, c, request{method: http.MethodPut, path: "images/shares"}, share)
	return err
}

// UnshareImage undoes ShareImage. Jobs that have been submitted continue.
func (c *Client) UnshareImage(ctx context.Context, share api.ImageShare) error {
	query := url.Values{"name": {share.Name}, "user": {share.User}, "group": {share.Group}}
	return c.callWithoutReply(ctx, http.MethodDelete, "images/shares", query)
}

func (c *Client) moveImageName(ctx context.Context, name api.ImageName) (*api.Image, error) {
	return callAPI[api.Image](ctx, c, request{method: http.MethodPut, path: "images"}, name)
}

// storeImage uploads content unless the name has that version already, and moves the name to it.
func (c *Client) storeImage(ctx context.Context, name api.ImageName, content *io.SectionReader) (*api.Image, error) {
	if image, err := c.moveImageName(ctx, name); GetErrorCode(err) != api.CodeNotFound {
		return image, err
	}
	// The signed digest covers the content. The checksum header selects an unsigned payload.
	sum, err := computeChecksum(content, io.Discard)
	if err != nil {
		return nil, err
	}
	_, _, err = c.fetch(ctx, &request{
		method: http.MethodPut, path: api.PathPrefix + "images/content", query: url.Values{"name": {name.Name}, "digest": {name.Digest}},
		header: map[string]string{checksumHeader: encodeChecksum(sum)}, section: content, holdTime: longHoldTime,
	})
	if err != nil {
		return nil, err
	}
	return c.moveImageName(ctx, name)
}

// downloadImage writes the stored form of a version to the start of output, and returns its size.
func (c *Client) downloadImage(ctx context.Context, reference string, output io.WriterAt) (size int64, err error) {
	call := &request{
		method: http.MethodGet,
		path:   api.PathPrefix + "images/content",
		query:  url.Values{"image": {reference}},
	}
	for retries := (retrier{client: c}); ; {
		response, err := retries.send(ctx, call)
		if err == nil {
			size, err = io.Copy(io.NewOffsetWriter(output, 0), response.Body)
			response.Body.Close()
		}
		if err == nil {
			return size, nil
		}
		if err = retries.prepareRetry(ctx, err); err != nil {
			return 0, err
		}
	}
}
