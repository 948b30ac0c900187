package api

import (
	"fmt"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (h *handler) statObject(c *call) (*api.ObjectStatus, error) {
	query := c.URL.Query()
	bucketName, key := query.Get("bucket"), query.Get("key")
	if bucketName == "" || key == "" {
		return nil, rpc.Errorf(rpc.Invalid, "parameters bucket and key are required")
	}
	skipCopies, err := c.parseBoolean("skip_copies")
	if err != nil {
		return nil, err
	}
	listCopies := h.objects.ListConfirmedCopies
	if needsOneCopy, err := c.parseBoolean("any_copy"); err != nil {
		return nil, err
	} else if needsOneCopy {
		listCopies = h.objects.ListFirstConfirmedCopies
	}
	bucket, err := h.objects.ResolveBucket(c.Context(), bucketName)
	if err != nil {
		return nil, err
	}
	if err := h.objects.Authorize(c.Context(), c.user, bucket, key, cluster.PermissionRead); err != nil {
		return nil, err
	}
	record, err := h.objects.GetObject(c.Context(), bucket, key)
	if err != nil {
		return nil, err
	}
	status := &api.ObjectStatus{
		Size:       record.Blob.GetSize(),
		ETag:       record.FormatETag(),
		Checksum:   api.FormatChecksum(record.Blob.GetChecksum()),
		Version:    record.FormatVersion(),
		ModifiedAt: time.UnixMilli(record.ModifiedUnixMs).UTC(),
		Copies:     []api.Copy{},
		Inline:     record.Blob.IsInline(),
	}
	if origin := record.GetAttributes().GetProvenance(); origin != nil {
		status.Provenance = &api.Provenance{JobID: origin.JobId, Phase: int(origin.Phase)}
		status.Provenance.Input, status.Provenance.InputVersion = record.DescribeInput()
		seesDetails := c.user.Administrator || c.user.Id == origin.SubmitterId
		if status.Provenance.Input = jobplan.FormatInput(status.Provenance.Input, seesDetails); seesDetails {
			if err := h.jobs.CompleteProvenance(c.Context(), origin, status.Provenance); err != nil {
				return nil, err
			}
		}
	}
	if !skipCopies {
		for _, node := range listCopies(c.Context(), bucket, record) {
			status.Copies = append(status.Copies, api.Copy{Site: node.Site, Node: node.Name})
		}
	}
	return status, nil
}

func (h *handler) ensureUserBucket(c *call) (*api.UserBucket, error) {
	bucket, err := h.jobs.EnsureUserBucket(c.auditUserBucket(), c.user)
	if err != nil {
		return nil, fmt.Errorf("bucket of user %q: %w", c.user.Name, err)
	}
	return &api.UserBucket{Name: bucket.Name}, nil
}
