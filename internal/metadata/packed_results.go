package metadata

// This file decides when a replica unpacks the batches of results that shard/packed_results.go describes.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// unpackDelay lets a short job end first, and the batches of a longer one add up to sorted runs.
	unpackDelay = 2 * time.Second
	// unpackIdleRatio is the time for which a host's unpacking in the background is idle, relative to its work.
	unpackIdleRatio = 3
	// A replica whose room for packed batches is nearly full neither waits nor pauses, because its applier would otherwise
	// write the rows at a higher cost, and ahead of users' writes. It checks that at this interval.
	unpackCheckInterval = unpackDelay / 8
)

// unpackResults unpacks the batches that no query or command has needed.
func (s *Server) unpackResults(ctx context.Context, local *replica) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-local.machine.BatchPacked:
		}
		for delay := unpackCheckInterval; len(local.machine.ListPackedPhases()) > 0 && wait.Sleep(ctx, unpackCheckInterval) == nil; delay += unpackCheckInterval {
			if delay < unpackDelay && !local.machine.IsPackingNearlyFull() {
				continue
			}
			delay = 0
			for _, phase := range local.machine.ListPackedPhases() {
				if err := s.unpackInBackground(ctx, local, phase); err != nil {
					s.logger.Debug("unpacking results failed", "error", err)
				}
			}
		}
	}
}

// unpackInBackground ends with a run that is not full, so a running job's later batches add up again.
func (s *Server) unpackInBackground(ctx context.Context, local *replica, phase shard.PackedPhaseID) (err error) {
	for isFull := true; isFull && err == nil; {
		s.unpackMutex.Lock()
		_, isFull, err = local.unpackRun(ctx, phase, &s.unpackedRun, unpackIdleRatio)
		s.unpackMutex.Unlock()
	}
	return err
}

// unpackRun unpacks the next run of phase, and pauses for idleRatio times as long as it works.
func (r *replica) unpackRun(ctx context.Context, phase shard.PackedPhaseID, run *shard.UnpackedRun, idleRatio time.Duration) (isEmpty, isFull bool, err error) {
	runStep := func(step func(*pebble.DB) error) error {
		var duration time.Duration
		err := r.group.View(ctx, 0, func(database *pebble.DB) error {
			start := time.Now()
			defer func() { duration = time.Since(start) }()
			return step(database)
		})
		if err == nil && idleRatio > 0 && !r.machine.IsPackingNearlyFull() {
			return wait.Sleep(ctx, idleRatio*duration)
		}
		return err
	}
	err = runStep(func(database *pebble.DB) (err error) {
		isFull, err = run.ReadBatches(r.machine.Machine, database, phase)
		return err
	})
	for isEmpty = run.IsEmpty(); err == nil && !run.IsEmpty(); {
		err = runStep(func(database *pebble.DB) error { return run.CommitChunk(database, r.group.CommitBatch) })
	}
	return isEmpty, isFull, err
}

// answerAfterUnpacking repeats a query that has failed with err, a shard.PackedResultsError.
func (s *Server) answerAfterUnpacking(ctx context.Context, from rpc.NodeID, local *replica, query *metadatapb.Query, err error) (answer *metadatapb.Answer, _ error) {
	defer local.machine.SuspendPacking()()
	for {
		packed, isPacked := errors.AsType[*shard.PackedResultsError](err)
		if !isPacked {
			return answer, err
		}
		if err := local.unpackForQuery(ctx, packed.Phase); err != nil {
			return nil, s.convertQueryError(query.Shard, err)
		}
		answer, err = s.answerQuery(ctx, from, local, query)
	}
}

// unpackForQuery returns once the database has all rows of phase. Packing must be suspended.
func (r *replica) unpackForQuery(ctx context.Context, phase shard.PackedPhaseID) error {
	// The applier's open batch may hold a packed batch, or the rows of one.
	defer r.group.Watch()()
	r.unpackMutex.Lock()
	defer r.unpackMutex.Unlock()
	var run shard.UnpackedRun
	for {
		published := r.machine.WatchPublished(r.machine.GetPublished().AppliedIndex)
		isEmpty, _, err := r.unpackRun(ctx, phase, &run, 0)
		if err != nil || !slices.Contains(r.machine.ListPackedPhases(), phase) {
			return err
		}
		if isEmpty {
			if err := waitForChange(ctx, published, waitCheckInterval); err != nil {
				return err
			}
		}
	}
}
