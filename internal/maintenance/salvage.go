package maintenance

// Salvage turns the copies that a restore has left without a record into new objects. It deletes nothing.

import (
	"context"
	"errors"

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
				switch checksum, _, err := w.store.ReadHeader(info.ID); {
				case blob.IsDamage(err):
					page.DamagedCount++
				case err != nil:
					return nil, err
				default:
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

// HasContent reports whether the current version of key has the size and checksum of content.
func HasContent(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string, content *blobpb.Blob) (bool, error) {
	current, err := objects.GetObject(ctx, bucket, key)
	if errors.Is(err, metadata.ErrNoSuchKey) {
		return false, nil
	}
	return err == nil && current.Blob.Size == content.Size && current.Blob.Checksum == content.Checksum, err
}

// SalvageBlob stores the verified bytes of a kept blob under key, unless they are there already. It replaces no object.
func SalvageBlob(ctx context.Context, objects *object.Service, bucket *clusterpb.Bucket, key string, kept *blobpb.Blob) (isNew bool, err error) {
	if exists, err := HasContent(ctx, objects, bucket, key, kept); exists || err != nil {
		return false, err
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
	_, err = writer.CommitObject(&metadatapb.Attributes{}, &metadatapb.Condition{MustNotExist: true})
	if errors.Is(err, metadata.ErrPreconditionFailed) {
		if exists, _ := HasContent(ctx, objects, bucket, key, kept); exists { // After an error, the first one stands.
			return false, nil
		}
	}
	return err == nil, err
}
