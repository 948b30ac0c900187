package metadata

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// fillIdleRatio is the time for which the filling of a key filter is idle, relative to its work.
	fillIdleRatio = 3
	// fillRetryDelay follows a failed step.
	fillRetryDelay = time.Second
)

// fillKeyFilters completes each filter that the state machine begins.
func (s *Server) fillKeyFilters(ctx context.Context, local *replica) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-local.machine.FilterBegun:
		}
		published := local.machine.GetPublished()
		filter := published.IncompleteFilter
		// The machine drops its filter with its database.
		for cursor := []byte{}; cursor != nil && filter != nil && ctx.Err() == nil && local.machine.GetPublished().IncompleteFilter == filter; {
			if next, err := s.runFillSteps(ctx, local, published, cursor); err == nil {
				cursor = next
			} else {
				s.logger.Debug("filling a key filter failed", "error", err)
				wait.Pause(ctx, fillRetryDelay)
			}
		}
	}
}

// runFillSteps excludes the host's other shards, which grow at the same rate and so fill their filters at the same time.
// It runs one step and pauses. A lagging replica runs all steps without a pause: a snapshot leaves it without a
// filter, and the lookups that one saves cost more than the scan. See journal/lagging-replicas.md.
func (s *Server) runFillSteps(ctx context.Context, local *replica, published shard.Published, cursor []byte) (next []byte, err error) {
	s.fillMutex.Lock()
	defer s.fillMutex.Unlock()
	for {
		var duration time.Duration
		err = local.group.View(ctx, published.AppliedIndex, func(database *pebble.DB) (err error) {
			start := time.Now()
			cursor, err = shard.FillKeyFilter(database, published.IncompleteFilter, cursor)
			duration = time.Since(start)
			return err
		})
		if !local.group.GetStatus().IsLagging {
			wait.Pause(ctx, fillIdleRatio*duration)
			return cursor, err
		}
		if err != nil || cursor == nil || ctx.Err() != nil || local.machine.GetPublished().IncompleteFilter != published.IncompleteFilter {
			return cursor, err
		}
	}
}
