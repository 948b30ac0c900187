package metadata

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/wait"
)

// fillIdleRatio is the time for which the filling of a key filter is idle, relative to its work. A host's shards may all fill theirs at once.
const fillIdleRatio = 7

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
			start := time.Now()
			err := local.group.View(ctx, published.AppliedIndex, func(database *pebble.DB) error {
				next, err := shard.FillKeyFilter(database, filter, cursor)
				if err == nil {
					cursor = next
				}
				return err
			})
			if wait.Pause(ctx, fillIdleRatio*min(time.Since(start), time.Second)); err != nil {
				s.logger.Debug("filling a key filter failed", "error", err)
				wait.Pause(ctx, time.Second)
			}
		}
	}
}
