package maintenance

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// registrationDelay exceeds the time in which a live writer makes itself known to a shard.
	registrationDelay = 3 * time.Second
	// maxUnregisteredCopyCount bounds the copies of one shard on one node whose writers the shard has never heard
	// of. A writer that dies before it registers leaves a few. More mean that the shard was rolled back.
	maxUnregisteredCopyCount = 256
	// maxUndecidedCopyCount bounds the list of copies that wait for the next sweep.
	maxUndecidedCopyCount = 1 << 20
	// sweepBatchSize bounds the copies that are classified within one passTimeout.
	sweepBatchSize = 16384
)

// copyList is a bounded list that is safe for concurrent use.
type copyList struct {
	mutex sync.Mutex
	ids   []*blobpb.WriteID
}

func (l *copyList) addCopies(ids []*blobpb.WriteID) (added bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.ids)+len(ids) > maxUndecidedCopyCount {
		return false
	}
	l.ids = append(l.ids, ids...)
	return true
}

func (l *copyList) takeCopies() (ids []*blobpb.WriteID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids, l.ids = l.ids, nil
	return ids
}

func (w *storageWorker) deferCopies(ids []*blobpb.WriteID) {
	if !w.undecided.addCopies(ids) {
		w.requestReconciliation()
	}
}

// sweepNewCopies classifies each stored copy once, or until it is decided. Its cost follows the write rate.
func (w *storageWorker) sweepNewCopies(ctx context.Context) error {
	ids, complete := w.store.TakeNewCopies()
	if !complete {
		w.requestReconciliation()
	}
	seen := map[copyKey]bool{}
	for _, id := range w.undecided.takeCopies() {
		if key := makeCopyKey(id); !seen[key] {
			seen[key], ids = true, append(ids, id)
		}
	}
	ids = slices.DeleteFunc(ids, func(id *blobpb.WriteID) bool { return !w.store.IsIndexed(id) })
	_, undecided, err := w.deleteOrphans(ctx, ids, nil)
	if err != nil {
		undecided = ids
	}
	w.deferCopies(undecided)
	return err
}

// sweepStore deletes every orphan and compacts the segments, now.
func (w *storageWorker) sweepStore(ctx context.Context, deleteKept bool) (*maintenancepb.SweepResponse, error) {
	var ids []*blobpb.WriteID
	for shardID := range w.objects.Metadata.GetShardCount() {
		_ = visitCopies(w.store, shardID, func(stored blob.CopyInfo) error {
			ids = append(ids, stored.ID)
			return nil
		})
	}
	var released copySet
	if deleteKept {
		// The check takes note of a new epoch, which would otherwise keep the copies again.
		if err := w.checkShards(ctx, ids); err != nil {
			return nil, err
		}
		released = w.marks.cloneKeptCopies()
	}
	counts, undecided, err := w.deleteOrphans(ctx, ids, released)
	if err != nil {
		return nil, err
	}
	// A copy that could not be deleted yet stays kept, so that a later collection or salvage finds it.
	undecided = slices.DeleteFunc(undecided, func(id *blobpb.WriteID) bool { return !w.marks.isKept(id) })
	for _, id := range undecided {
		delete(released, makeWriterKey(id))
	}
	w.marks.releaseKeptCopies(released)
	counts.KeptCount += int64(len(undecided))
	return counts, w.store.Compact(ctx)
}

// deleteOrphans deletes those of ids that their shards call unreferenceable, unless they are kept and not in released, and returns the undecided ones.
func (w *storageWorker) deleteOrphans(ctx context.Context, ids []*blobpb.WriteID, released copySet) (counts *maintenancepb.SweepResponse, undecided []*blobpb.WriteID, err error) {
	counts = &maintenancepb.SweepResponse{}
	removeKept := func(ids []*blobpb.WriteID) []*blobpb.WriteID {
		remaining := slices.DeleteFunc(ids, func(id *blobpb.WriteID) bool { return w.marks.isKept(id) && !released.contains(id) })
		counts.KeptCount += int64(len(ids) - len(remaining))
		return remaining
	}
	for range 2 {
		undecided = nil
		for batch := range slices.Chunk(ids, sweepBatchSize) {
			orphans, undecidedInBatch, err := w.classifyCopies(ctx, batch)
			// The check follows the answer, so that no rollback fits between them.
			if err == nil {
				err = w.checkShards(ctx, orphans)
			}
			if err == nil {
				orphans = removeKept(orphans)
				err = w.store.DeleteCopies(orphans)
			}
			if err != nil {
				return nil, nil, err
			}
			counts.OrphanCount, undecided = counts.OrphanCount+int64(len(orphans)), append(undecided, removeKept(undecidedInBatch)...)
		}
		if expired, err := w.expireUnregisteredWriters(ctx, undecided, released); err != nil || !expired {
			return counts, undecided, err
		}
		ids = undecided
	}
	return counts, undecided, nil
}

// checkShards calls markKeeper.checkShard for the shards of ids.
func (w *storageWorker) checkShards(ctx context.Context, ids []*blobpb.WriteID) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	var checks errgroup.Group
	isChecked := map[uint32]bool{}
	for _, id := range ids {
		if !isChecked[id.Shard] {
			isChecked[id.Shard] = true
			checks.Go(func() error { return w.marks.checkShard(ctx, id.Shard) })
		}
	}
	return checks.Wait()
}

func (w *storageWorker) classifyCopies(ctx context.Context, ids []*blobpb.WriteID) (orphans, undecided []*blobpb.WriteID, err error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	copies := make([]*blobpb.Copy, len(ids))
	for index, id := range ids {
		copies[index] = w.makeLocalCopy(id)
	}
	statuses, err := w.objects.Metadata.ClassifyCopies(ctx, copies)
	for index, status := range statuses {
		switch status {
		case metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE:
			orphans = append(orphans, ids[index])
		case metadatapb.CopyStatus_COPY_STATUS_UNDECIDED:
			undecided = append(undecided, ids[index])
		}
	}
	return orphans, undecided, err
}

// expireUnregisteredWriters expires the writers of ids that died before their shard heard of them.
// If a shard has too many such copies besides the released ones, it keeps them instead.
func (w *storageWorker) expireUnregisteredWriters(ctx context.Context, ids []*blobpb.WriteID, released copySet) (expired bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if ids, err = w.selectUnregistered(ctx, ids); err != nil || len(ids) == 0 {
		return false, err
	}
	wait.Pause(ctx, registrationDelay)
	if ids, err = w.selectUnregistered(ctx, ids); err != nil {
		return false, err
	}
	unexplained, writers := map[uint32][]*blobpb.WriteID{}, map[copyKey]bool{}
	for _, id := range ids {
		if writers[makeWriterKey(id)] = true; !released.contains(id) {
			unexplained[id.Shard] = append(unexplained[id.Shard], id)
		}
	}
	for shardID, copies := range unexplained {
		if len(copies) > maxUnregisteredCopyCount {
			w.logger.Error("shard knows nothing of stored copies and may have lost its state; they are kept", "shard", shardID, "copy_count", len(copies))
			w.marks.keepListedCopies(copies)
		}
	}
	for writer := range writers {
		if len(unexplained[writer.shard]) <= maxUnregisteredCopyCount {
			expired, err = true, cmp.Or(err, w.objects.Metadata.ExpireUnregisteredWriter(ctx, writer.shard, writer.writer))
		}
	}
	return expired, err
}

func (w *storageWorker) selectUnregistered(ctx context.Context, ids []*blobpb.WriteID) (selected []*blobpb.WriteID, err error) {
	listedShards, registered := map[uint32]bool{}, map[copyKey]bool{}
	for _, id := range ids {
		if !listedShards[id.Shard] {
			listedShards[id.Shard] = true
			writers, err := w.objects.Metadata.ListWriters(ctx, id.Shard)
			if err != nil {
				return nil, err
			}
			for _, writer := range writers {
				registered[copyKey{writer: writer.ID, shard: id.Shard}] = true
			}
		}
		if !registered[copyKey{writer: id.Writer, shard: id.Shard}] {
			selected = append(selected, id)
		}
	}
	return selected, nil
}
