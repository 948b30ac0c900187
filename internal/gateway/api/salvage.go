package api

// A copy does not know its key, so salvage takes the names from the audit log: the writes with the copy's size and checksum.

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	salvagePrefix         = "lost+found/"
	salvageTimeFormat     = "20060102T150405.000Z"
	maxSalvagedKeyBytes   = 1024
	maxConcurrentSalvages = 32
	salvageCursorFormat   = "%x-%x-%x"
)

// listSalvageKeys returns a key for each write of kept's content whose own key no longer has it.
func (h *handler) listSalvageKeys(ctx context.Context, kept *blobpb.Blob, writes []api.AuditRecord) (keys []string, err error) {
	unnamed := fmt.Sprintf("%s_unnamed/%016x-%d", salvagePrefix, kept.Checksum, kept.Size)
	if len(writes) == 0 {
		return []string{unnamed}, nil
	}
	for _, write := range writes {
		if bucket := h.objects.Member.GetMap().GetBucket(write.Bucket); bucket != nil {
			if isPresent, err := maintenance.HasContent(ctx, h.objects, bucket, write.Key, kept); err != nil {
				return nil, err
			} else if isPresent {
				continue
			}
		}
		key := fmt.Sprintf("%s%s/%s~%s-%08x", salvagePrefix, write.Bucket, write.Key, write.Time.Format(salvageTimeFormat), uint32(kept.Checksum))
		if len(key) > maxSalvagedKeyBytes {
			key = unnamed
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// salvagePage can be repeated.
func (h *handler) salvagePage(c *call, request *api.SalvageRequest) (*api.SalvageReport, error) {
	after := &blobpb.WriteID{}
	if _, err := fmt.Sscanf(request.Cursor, salvageCursorFormat, &after.Shard, &after.Writer, &after.Sequence); err != nil && request.Cursor != "" {
		return nil, rpc.Errorf(rpc.Invalid, "cursor is %q, expected the field next of a report", request.Cursor)
	}
	bucket, err := h.objects.ResolveBucket(c.Context(), request.Bucket)
	if err != nil {
		return nil, err
	}
	page, err := maintenance.ListKeptMethod.Call(c.Context(), h.objects.Member.GetTransport(), rpc.ComputeNodeID(request.Node), after)
	if err != nil {
		return nil, err
	}
	report := &api.SalvageReport{CopyCount: int64(len(page.Blobs)) + page.DamagedCount}
	if next := page.Next; next != nil {
		report.Next = fmt.Sprintf(salvageCursorFormat, next.Shard, next.Writer, next.Sequence)
	}
	writesByChecksum := h.findWrites(c.Context(), page.Blobs, request.SinceMilliseconds, report)
	var createdCount, damagedCount atomic.Int64
	salvages, ctx := errgroup.WithContext(c.Context())
	salvages.SetLimit(maxConcurrentSalvages)
	for _, kept := range page.Blobs {
		salvages.Go(func() error {
			writes := slices.DeleteFunc(slices.Clone(writesByChecksum[api.FormatChecksum(kept.Checksum)]), func(write api.AuditRecord) bool { return write.Size != kept.Size })
			keys, err := h.listSalvageKeys(ctx, kept, writes)
			for _, key := range keys {
				switch isNew, err := maintenance.SalvageBlob(ctx, h.objects, bucket, key, kept); {
				case blob.IsDamage(err):
					damagedCount.Add(1)
					return nil
				case err != nil:
					return fmt.Errorf("store %q: %w", key, err)
				case isNew:
					createdCount.Add(1)
				}
			}
			return err
		})
	}
	err = salvages.Wait()
	report.CreatedCount, report.DamagedCount = createdCount.Load(), damagedCount.Load()+page.DamagedCount
	return report, err
}

// findWrites adds to report why names may be missing.
func (h *handler) findWrites(ctx context.Context, blobs []*blobpb.Blob, sinceUnixMs int64, report *api.SalvageReport) (byChecksum map[string][]api.AuditRecord) {
	if len(blobs) == 0 {
		return nil
	}
	query := &auditpb.Query{SinceUnixMs: sinceUnixMs, Limit: api.MaxAuditLimit}
	for _, kept := range blobs {
		query.Checksums = append(query.Checksums, kept.Checksum)
	}
	slices.Sort(query.Checksums)
	found := audit.FetchRecords(ctx, h.objects.Member, query)
	if report.Warnings = found.Warnings; found.Truncated {
		report.Warnings = append(report.Warnings, fmt.Sprintf("more than %d writes have the contents of these copies, and the older names are not used", api.MaxAuditLimit))
	}
	byChecksum = map[string][]api.AuditRecord{}
	for _, write := range found.Records {
		byChecksum[write.Checksum] = append(byChecksum[write.Checksum], write)
	}
	return byChecksum
}
