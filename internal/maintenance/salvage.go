package maintenance

// Salvage turns the copies that a restore has left without a record into new objects. It deletes nothing.

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A page of kept blobs ends after this many blobs, bytes or examined copies.
const (
	maxKeptPageCount     = 2048
	maxKeptPageBytes     = 4 << 30
	maxKeptExaminedCount = 1 << 18
)

const (
	salvagePrefix     = "lost+found/"
	salvageTimeFormat = "20060102T150405.000Z"
	// originalKeyHeader holds the percent-encoded key of a salvaged object whose name is too long for it.
	originalKeyHeader = "x-amz-meta-original-key"
)

// ListKeptMethod returns a page of a storage node's kept copies that no record references.
var ListKeptMethod = rpc.NewMethod[blobpb.WriteID, maintenancepb.KeptPage]("maintenance.ListKept", rpc.Data).ForControlPlane()

// listKeptBlobs starts after the copy with ID after, in order of shard, writer and sequence.
func (w *storageWorker) listKeptBlobs(ctx context.Context, _ rpc.NodeID, after *blobpb.WriteID) (*maintenancepb.KeptPage, error) {
	page := &maintenancepb.KeptPage{}
	var size int64
	for examinedCount := 0; after.Shard < w.objects.Metadata.GetShardCount(); {
		stored := w.store.ListCopies(after.Shard, after, localPageSize)
		if len(stored) == 0 {
			after = &blobpb.WriteID{Shard: after.Shard + 1}
			continue
		}
		copies := make([]*blobpb.Copy, len(stored))
		for index := range stored {
			copies[index] = w.makeLocalCopy(stored[index].ID)
		}
		// The check takes note of a new epoch, which is when copies become kept.
		if err := w.checkShards(ctx, []*blobpb.WriteID{stored[0].ID}); err != nil {
			return nil, err
		}
		statuses, err := w.objects.Metadata.ClassifyCopiesByMajority(ctx, copies)
		if err != nil {
			return nil, err
		}
		for index, info := range stored {
			if after, examinedCount = info.ID, examinedCount+1; statuses[index] != metadatapb.CopyStatus_COPY_STATUS_REFERENCED && w.marks.isKept(info.ID) {
				switch checksum, encoded, err := w.store.ReadHeader(info.ID); {
				case blob.IsDamage(err):
					page.DamagedCount++
				case err != nil:
					return nil, err
				default:
					label := &blobpb.Label{}
					if label.UnmarshalVT(encoded) != nil {
						label = &blobpb.Label{}
					}
					page.Labels = append(page.Labels, label)
					page.Blobs, size = append(page.Blobs, &blobpb.Blob{Id: info.ID, Size: info.Size, Checksum: checksum, Copies: copies[index : index+1]}), size+info.Size
				}
			}
			if len(page.Blobs) == maxKeptPageCount || size >= maxKeptPageBytes || examinedCount == maxKeptExaminedCount {
				page.Next = after
				return page, nil
			}
		}
	}
	return page, nil
}

// HasKeptCopies reports whether a storage node has a kept copy that no record references and that is not queued for deletion.
func HasKeptCopies(ctx context.Context, objects *object.Service, node rpc.NodeID) (bool, error) {
	if hasKept, err := hasKeptBlobs(ctx, objects, node); !hasKept {
		return false, err
	}
	for shardID := range objects.Metadata.GetShardCount() {
		if _, err := drainGarbage(ctx, objects, shardID); err != nil {
			return false, err
		}
	}
	return hasKeptBlobs(ctx, objects, node)
}

func hasKeptBlobs(ctx context.Context, objects *object.Service, node rpc.NodeID) (bool, error) {
	for after := (&blobpb.WriteID{}); after != nil; {
		page, err := ListKeptMethod.Call(ctx, objects.Member.GetTransport(), node, after)
		if err != nil || len(page.Blobs) > 0 {
			return err == nil, err
		}
		after = page.Next
	}
	return false, nil
}

// findContent returns the current version of key if it has the size and checksum of content, and otherwise nil.
func findContent(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string, content *blobpb.Blob) (*metadatapb.Object, error) {
	current, err := objects.GetObject(ctx, bucket, key)
	if errors.Is(err, metadata.ErrNoSuchKey) || err == nil && (current.Blob.GetSize() != content.Size || current.Blob.GetChecksum() != content.Checksum) {
		return nil, nil
	}
	return current, err
}

// formatSalvageKey returns the same key for all copies of a version. The keys of one object sort by time.
func formatSalvageKey(target *clusterpb.Bucket, kept *blobpb.Blob, label *blobpb.Label) (key string, isTruncated bool) {
	if label.Version == nil {
		return fmt.Sprintf("%s_unnamed/%016x-%d", salvagePrefix, kept.Checksum, kept.Size), false
	}
	if label.Bucket == target.Name && strings.HasPrefix(label.Key, salvagePrefix) {
		return label.Key, false // A later restore has undone an earlier salvage.
	}
	suffix := fmt.Sprintf("~%s-%08x", time.UnixMilli(label.UnixMs).UTC().Format(salvageTimeFormat), uint32(kept.Checksum))
	if label.UploadId != "" {
		suffix = fmt.Sprintf("~upload-%s/part-%05d%s", label.UploadId, label.PartNumber, suffix)
	}
	name := salvagePrefix + label.Bucket + "/" + label.Key
	if limit := metadata.MaxKeyBytes - len(suffix); len(name) > limit {
		return strings.ToValidUTF8(name[:limit], "") + suffix, true
	}
	return name + suffix, false
}

// SalvageBlob stores the verified bytes of a kept blob in target, unless they are there already or readable under their
// own key. It changes the content of no key, and skips a job's intermediate data.
func SalvageBlob(ctx context.Context, objects *object.Service, target *clusterpb.Bucket, kept *blobpb.Blob, label *blobpb.Label) (isNew bool, err error) {
	if label.Version != nil && label.Bucket == "" {
		return false, nil
	}
	if original := objects.Member.GetMap().GetBucket(label.Bucket); original != nil && label.UploadId == "" {
		// A restored record may name copies that have since been moved.
		current, err := findContent(ctx, objects, original, label.Key, kept)
		if err != nil || current != nil && len(objects.ListConfirmedCopies(ctx, original, current)) > 0 {
			return false, err
		}
	}
	key, isTruncated := formatSalvageKey(target, kept, label)
	attributes := &metadatapb.Attributes{}
	if isTruncated {
		attributes.Headers = []*metadatapb.Pair{{Name: originalKeyHeader, Value: url.PathEscape(label.Key)}}
	}
	if isNew, err = copyKeptBlob(ctx, objects, target, key, attributes, kept); err != nil {
		return false, fmt.Errorf("store %q: %w", key, err)
	}
	return isNew, nil
}

func copyKeptBlob(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string, attributes *metadatapb.Attributes, kept *blobpb.Blob) (isNew bool, err error) {
	condition := &metadatapb.Condition{MustNotExist: true}
	if current, err := findContent(ctx, objects, bucket, key, kept); err != nil || current != nil && len(objects.ListConfirmedCopies(ctx, bucket, current)) > 0 {
		return false, err
	} else if current != nil {
		// A restore has brought back the record of an earlier salvage, whose copies have moved or been deleted.
		condition, attributes = &metadatapb.Condition{Etag: current.FormatETag()}, current.Attributes
	}
	writer := objects.NewWriter(ctx, bucket, key, object.WriteOptions{SizeHint: kept.Size})
	defer writer.Close()
	if kept.Size > 0 {
		reader, err := objects.Blobs.OpenReader(ctx, kept, 0, kept.Size)
		if err != nil {
			return false, err
		}
		defer reader.Close()
		if _, err := writer.ReadFrom(reader); err != nil {
			return false, err
		}
	}
	_, err = writer.CommitObject(attributes, condition)
	if errors.Is(err, metadata.ErrPreconditionFailed) {
		if current, _ := findContent(ctx, objects, bucket, key, kept); current != nil { // After an error, the first one stands.
			return false, nil
		}
	}
	return err == nil, err
}
