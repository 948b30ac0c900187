package metadata

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// holdCheckInterval separates the checks for expired holds while there are holds.
const holdCheckInterval = 50 * time.Millisecond

// expireHolds ends the holds of barriers that have stalled. Every replica times a hold from when
// it first sees it, which is after the client sent it; PinSnapshot relies on that lower bound.
func (s *Server) expireHolds(ctx context.Context, local *replica) {
	firstSeen := map[shard.Hold]time.Time{}
	for ctx.Err() == nil {
		published := local.machine.GetPublished()
		previous := firstSeen
		firstSeen = map[shard.Hold]time.Time{}
		var expired []shard.Hold
		for _, hold := range published.Holds {
			seen, found := previous[hold]
			if !found {
				seen = time.Now()
			}
			if firstSeen[hold] = seen; time.Since(seen) > hold.Timeout {
				expired = append(expired, hold)
			}
		}
		if len(expired) > 0 && local.group.GetStatus().Leader == s.self {
			if err := local.proposeExpiry(ctx, expired); err != nil {
				s.logger.Warn("snapshot holds did not expire", "error", err)
			}
		}
		// A check visits all holds, so it does not follow each change among hundreds.
		if len(published.Holds) > 0 {
			wait.Pause(ctx, holdCheckInterval)
			continue
		}
		select {
		case <-ctx.Done():
		case <-published.HoldsChanged:
		}
	}
}

// proposeExpiry uses one command for each hold, which bounds the work of an entry.
func (r *replica) proposeExpiry(ctx context.Context, holds []shard.Hold) error {
	var group errgroup.Group
	for _, hold := range holds {
		group.Go(func() error {
			encoded, err := newEndHold(hold.SnapshotID, hold.Attempt, true).MarshalVT()
			if err == nil {
				command := &metadatapb.Command{Version: format.GetActive(), UnixMs: wallclock.Now().UnixMilli(), Mutations: [][]byte{encoded}}
				_, err = r.proposeCommand(ctx, command, consensus.Majority)
			}
			return err
		})
	}
	return group.Wait()
}
