package api

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	maxConcurrentSalvages = 32
	salvageCursorFormat   = "%x-%x-%x"
)

// openSalvageBucket creates an absent bucket. It refuses a user's bucket, because that will hold all users' objects.
func (h *handler) openSalvageBucket(c *call, name string) (*clusterpb.Bucket, error) {
	bucket, err := h.objects.ResolveBucket(c.Context(), name)
	if errors.Is(err, object.ErrNoSuchBucket) {
		if bucket, err = h.objects.CreateBucket(c.Context(), name, c.user.Id); errors.Is(err, object.ErrBucketExists) {
			bucket, err = h.objects.ResolveBucket(c.Context(), name)
		}
	}
	if err == nil && !h.objects.Member.GetMap().GetUser(bucket.OwnerId).GetAdministrator() {
		return nil, rpc.Errorf(rpc.Invalid, "bucket %s does not belong to an administrator, and its owner could read every salvaged object", name)
	}
	return bucket, err
}

// salvagePage can be repeated.
func (h *handler) salvagePage(c *call, request *api.SalvageRequest) (*api.SalvageReport, error) {
	after := &blobpb.WriteID{}
	if _, err := fmt.Sscanf(request.Cursor, salvageCursorFormat, &after.Shard, &after.Writer, &after.Sequence); err != nil && request.Cursor != "" {
		return nil, rpc.Errorf(rpc.Invalid, "cursor is %q, expected the field next of a report", request.Cursor)
	}
	page, err := maintenance.ListKeptMethod.Call(c.Context(), h.objects.Member.GetTransport(), rpc.ComputeNodeID(request.Node), after)
	if err != nil {
		return nil, err
	}
	if len(page.Labels) != len(page.Blobs) {
		return nil, fmt.Errorf("node %s listed %d copies with %d labels", request.Node, len(page.Blobs), len(page.Labels))
	}
	report := &api.SalvageReport{CopyCount: int64(len(page.Blobs)) + page.DamagedCount, DamagedCount: page.DamagedCount}
	if next := page.Next; next != nil {
		report.Next = fmt.Sprintf(salvageCursorFormat, next.Shard, next.Writer, next.Sequence)
	}
	if len(page.Blobs) == 0 {
		return report, nil
	}
	bucket, err := h.openSalvageBucket(c, request.Bucket)
	if err != nil {
		return nil, err
	}
	var createdCount, damagedCount atomic.Int64
	salvages, ctx := errgroup.WithContext(c.Context())
	salvages.SetLimit(maxConcurrentSalvages)
	for index, kept := range page.Blobs {
		salvages.Go(func() error {
			isNew, err := maintenance.SalvageBlob(ctx, h.objects, bucket, kept, page.Labels[index])
			if blob.IsDamage(err) {
				damagedCount.Add(1)
				return nil
			}
			if isNew {
				createdCount.Add(1)
			}
			return err
		})
	}
	err = salvages.Wait()
	report.CreatedCount, report.DamagedCount = createdCount.Load(), report.DamagedCount+damagedCount.Load()
	return report, err
}
