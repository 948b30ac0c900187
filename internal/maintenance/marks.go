package maintenance

// A shard that has lost every replica knows no writer, so all its copies look like those of writers that died
// before they registered. A mark tells the two apart. It is a row in the shard, and says that at some time the
// shard knew the writer of every copy on one disk. A shard loses its marks with its state, and cannot regain that
// of a disk which holds copies from before. The row is the expiry of a writer whose ID is Config.DiskID.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

var errUnknownWriters = errors.New("it knows nothing of some stored copies and may have lost its state; they are kept")

func (w *storageWorker) isShardMarked(ctx context.Context, shardID uint32) (bool, error) {
	mark := w.makeLocalCopy(&blobpb.WriteID{Shard: shardID, Writer: w.config.DiskID})
	statuses, err := w.objects.Metadata.ClassifyCopiesByMajority(ctx, []*blobpb.Copy{mark})
	return err == nil && statuses[0] == metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE, err
}

// getMarkingInterval is short at first, because a disk is best marked before a writer can leave an orphan on it.
func (w *storageWorker) getMarkingInterval() time.Duration {
	return min(pollInterval<<min(w.markingAttemptCount.Load(), 8), w.scaleInterval(sweepInterval)())
}

// markShards does nothing once it has succeeded.
func (w *storageWorker) markShards(ctx context.Context) error {
	if w.markingAttemptCount.Add(1); w.hasMarkedShards.Load() {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for shardID := range w.objects.Metadata.GetShardCount() {
		group.Go(func() error { return w.markShard(ctx, shardID) })
	}
	err := group.Wait()
	w.hasMarkedShards.Store(err == nil)
	return err
}

func (w *storageWorker) markShard(ctx context.Context, shardID uint32) error {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if isMarked, err := w.isShardMarked(ctx, shardID); isMarked || err != nil {
		return err
	}
	// A live writer registers within registrationDelay. A new listing would meet newer writers.
	ids := w.listCopyOfEachWriter(shardID)
	for deadline := time.Now().Add(registrationDelay); len(ids) > 0; wait.Pause(ctx, pollInterval) {
		unknown, err := w.selectUnknown(ctx, ids)
		if err != nil {
			return err
		}
		if ids = unknown; len(ids) > 0 && time.Now().After(deadline) {
			return fmt.Errorf("shard %d: %w", shardID, errUnknownWriters)
		}
	}
	return w.objects.Metadata.ExpireWriter(ctx, shardID, w.config.DiskID)
}

func (w *storageWorker) listCopyOfEachWriter(shardID uint32) (ids []*blobpb.WriteID) {
	for after := (*blobpb.WriteID)(nil); ; {
		page := w.store.ListCopies(shardID, after, 1)
		if len(page) == 0 {
			return ids
		}
		ids, after = append(ids, page[0].ID), &blobpb.WriteID{Shard: shardID, Writer: page[0].ID.Writer, Sequence: math.MaxUint64}
	}
}

// selectUnknown returns those of ids whose writers their shard has neither registered nor expired.
func (w *storageWorker) selectUnknown(ctx context.Context, ids []*blobpb.WriteID) ([]*blobpb.WriteID, error) {
	_, undecided, err := w.classifyCopies(ctx, ids)
	if err != nil {
		return nil, err
	}
	return w.selectUnregistered(ctx, undecided)
}
