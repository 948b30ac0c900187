package maintenance

// A storage node lists the copies that a recovery has left without a record, for package recovery.

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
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
var ListKeptMethod = rpc.NewMethod[blobpb.WriteID, maintenancepb.KeptPage]("maintenance.ListKept", rpc.Data)

// CheckNotKeptMethod succeeds if a storage node has received the copy after the last recovery of its shard.
var CheckNotKeptMethod = rpc.NewMethod[blobpb.WriteID, rpc.Empty]("maintenance.CheckNotKept", rpc.Data)

func (w *storageWorker) checkNotKept(ctx context.Context, _ rpc.NodeID, id *blobpb.WriteID) (*rpc.Empty, error) {
	if id.Shard >= w.objects.Metadata.GetShardCount() {
		return nil, rpc.Errorf(rpc.Invalid, "shard %d does not exist", id.Shard)
	}
	if err := w.checkShards(ctx, []*blobpb.WriteID{id}); err != nil {
		return nil, err
	}
	if w.marks.isKept(id) {
		return nil, rpc.Errorf(rpc.Conflict, "copy {%v} may precede the last recovery of its shard", id)
	}
	return &rpc.Empty{}, nil
}

// announceEpoch has node take note of the shard's last recovery before it receives a copy. It would otherwise keep that copy,
// which then stays if its link fails, and frees the space of no duplicate.
func (w *shardWorker) announceEpoch(ctx context.Context, node rpc.NodeID) error {
	generation, _ := consensus.SplitTerm(w.getLeaderTerm(w.shardID))
	if announced, _ := w.announcedGenerations.Load(node); generation == 0 || announced == generation {
		return nil
	}
	if nonce, err := readNonce(ctx, w.objects.Member, w.shardID); err != nil {
		return err
	} else if nonce == 0 {
		return rpc.Errorf(rpc.SiteUnreachable, "shard %d has no entry of its term in every data site yet", w.shardID)
	}
	callCtx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	// A failure, as on a node of format version 4, risks only space, and must not stop the repair.
	_, _ = CheckNotKeptMethod.Call(callCtx, w.objects.Member.GetTransport(), node, &blobpb.WriteID{Shard: w.shardID})
	if ctx.Err() == nil {
		w.announcedGenerations.Store(node, generation)
	}
	return ctx.Err()
}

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
		// The check takes note of a new epoch, which is when copies become kept.
		if err := w.checkShards(ctx, []*blobpb.WriteID{stored[0].ID}); err != nil {
			return nil, err
		}
		last, pageCount := stored[len(stored)-1].ID, len(stored)
		stored = slices.DeleteFunc(stored, func(info blob.CopyInfo) bool { return !w.marks.isKept(info.ID) })
		copies := make([]*blobpb.Copy, len(stored))
		for index := range stored {
			copies[index] = w.makeLocalCopy(stored[index].ID)
		}
		statuses, err := w.objects.Metadata.ClassifyCopiesByMajority(ctx, copies)
		if err != nil {
			return nil, err
		}
		for index, info := range stored {
			if statuses[index] != metadatapb.CopyStatus_COPY_STATUS_REFERENCED {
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
			if len(page.Blobs) == maxKeptPageCount || size >= maxKeptPageBytes {
				page.Next = info.ID
				return page, nil
			}
		}
		if after, examinedCount = last, examinedCount+pageCount; examinedCount >= maxKeptExaminedCount {
			page.Next = after
			return page, nil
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
