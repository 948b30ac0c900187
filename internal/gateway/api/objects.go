package api

import (
	"fmt"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxConfirmationBytes allows for the longest keys with every byte escaped.
const maxConfirmationBytes = 7 * api.MaxConfirmedKeyCount * metadata.MaxKeyBytes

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
		for _, node := range h.objects.ListConfirmedCopies(c.Context(), bucket, record) {
			status.Copies = append(status.Copies, api.Copy{Site: node.Site, Node: node.Name})
		}
	}
	return status, nil
}

func (h *handler) listConfirmedObjects(c *call, request *api.ConfirmationRequest) (*api.ConfirmedObjects, error) {
	if len(request.Keys) > api.MaxConfirmedKeyCount {
		return nil, rpc.Errorf(rpc.Invalid, "keys has %d elements; expected at most %d", len(request.Keys), api.MaxConfirmedKeyCount)
	}
	bucket, err := h.objects.ResolveBucket(c.Context(), request.Bucket)
	if err != nil {
		return nil, err
	}
	var keys []string
	var indexes []int
	clusterMap := h.objects.Member.GetMap()
	for index, key := range request.Keys {
		if key != "" && len(key) <= metadata.MaxKeyBytes && clusterMap.IsAllowedNow(c.user, bucket, key, cluster.PermissionRead) {
			keys, indexes = append(keys, key), append(indexes, index)
		}
	}
	records, err := h.objects.GetConfirmedObjects(c.Context(), bucket, keys)
	reply := &api.ConfirmedObjects{Objects: []api.ConfirmedObject{}}
	for position, record := range records {
		if record != nil {
			reply.Objects = append(reply.Objects, api.ConfirmedObject{Index: indexes[position], Size: record.Blob.GetSize(), ETag: record.FormatETag()})
		}
	}
	return reply, err
}

func (h *handler) ensureUserBucket(c *call) (*api.UserBucket, error) {
	bucket, err := h.jobs.EnsureUserBucket(c.auditUserBucket(), c.user)
	if err != nil {
		return nil, fmt.Errorf("bucket of user %q: %w", c.user.Name, err)
	}
	return &api.UserBucket{Name: bucket.Name}, nil
}
