package metadata

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// cleanupCheckInterval separates a replica's checks of whether it leads and has rows to examine.
	cleanupCheckInterval = 250 * time.Millisecond
	// A shard's cleanup is idle for cleanupIdleRatio times as long as it searches.
	cleanupIdleRatio = 15
)

// runCleanup removes the rows that Apply leaves for later: versions that no pin reads, and the parts of removed uploads.
func (s *Server) runCleanup(ctx context.Context, local *replica) {
	var cleanedRevision uint64
	for wait.Sleep(ctx, cleanupCheckInterval) == nil {
		published := local.machine.GetPublished()
		if published.CleanupRevision == cleanedRevision || local.group.GetStatus().Leader != s.self {
			continue
		}
		if err := local.removeObsoleteRows(ctx, published.AppliedIndex); err != nil {
			s.logger.Debug("cleanup of a shard failed", "error", err)
		} else {
			cleanedRevision = published.CleanupRevision
		}
	}
}

func (r *replica) removeObsoleteRows(ctx context.Context, minimumIndex uint64) error {
	for cursor := []byte{}; cursor != nil; {
		command := &metadatapb.Command{Version: format.GetActive(), UnixMs: wallclock.Now().UnixMilli()}
		var searchDuration time.Duration
		err := r.group.View(ctx, minimumIndex, func(database *pebble.DB) (err error) {
			start := time.Now()
			command.ObsoleteRows, cursor, err = shard.FindObsoleteRows(database, cursor)
			searchDuration = time.Since(start)
			return err
		})
		if err == nil && len(command.ObsoleteRows) > 0 {
			_, err = r.proposeCommand(ctx, command, consensus.Majority)
		}
		if err == nil {
			err = wait.Sleep(ctx, cleanupIdleRatio*searchDuration)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
