package shuffle

import (
	"context"
	"log/slog"
	"time"

	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// fetchStatistics describes the fetch of one batch.
type fetchStatistics struct {
	duration  time.Duration
	callCount int
	// hedgedSize sums the extents that were also requested from a second copy, because the first was late.
	hedgedSize int64
	// lastNode has sent the last reply, or is 0.
	lastNode rpc.NodeID
}

// streamStatistics divides the time of a stream's writer between its three waits.
type streamStatistics struct {
	start time.Time
	// measuredTime is the part of the time since start that measureInterval has returned.
	measuredTime time.Duration
	// listingWait is for a batch to be started, fetchWait for its bytes, and writeTime for the output and for extents that are not read ahead.
	listingWait, fetchWait, writeTime time.Duration
	// firstByteTime is when the first batch had been fetched.
	firstByteTime                      time.Duration
	batchCount, callCount, unreadCount int
	size, hedgedSize                   int64
	fetchTime                          time.Duration
	longestFetch                       fetchStatistics
}

// measureInterval returns the time since its previous call, or since start.
func (s *streamStatistics) measureInterval() time.Duration {
	interval := time.Since(s.start) - s.measuredTime
	s.measuredTime += interval
	return interval
}

func (s *streamStatistics) addBatch(batch *extentBatch, listingWait, fetchWait, writeTime time.Duration) {
	if s.batchCount++; s.batchCount == 1 {
		s.firstByteTime = listingWait + fetchWait
	}
	s.listingWait, s.fetchWait, s.writeTime = s.listingWait+listingWait, s.fetchWait+fetchWait, s.writeTime+writeTime
	s.size, s.hedgedSize = s.size+batch.size, s.hedgedSize+batch.statistics.hedgedSize
	s.callCount, s.fetchTime = s.callCount+batch.statistics.callCount, s.fetchTime+batch.statistics.duration
	for _, data := range batch.data {
		if data == nil {
			s.unreadCount++
		}
	}
	if batch.statistics.duration > s.longestFetch.duration {
		s.longestFetch = batch.statistics
	}
}

// logSummary does nothing if logger is nil.
func (s *streamStatistics) logSummary(ctx context.Context, logger *slog.Logger, objects *object.Service, jobID string) {
	if logger == nil || s.batchCount == 0 || !logger.Enabled(ctx, slog.LevelDebug) {
		return
	}
	logger.DebugContext(ctx, "stream of outputs ended", "job", jobID, "ms", time.Since(s.start).Milliseconds(),
		"listing_wait_ms", s.listingWait.Milliseconds(), "fetch_wait_ms", s.fetchWait.Milliseconds(), "write_ms", s.writeTime.Milliseconds(),
		"first_byte_ms", s.firstByteTime.Milliseconds(), "batches", s.batchCount, "batch_bytes", s.size, "calls", s.callCount,
		"hedged_bytes", s.hedgedSize, "outputs_not_read_ahead", s.unreadCount,
		"mean_fetch_ms", s.fetchTime.Milliseconds()/int64(s.batchCount), "longest_fetch_ms", s.longestFetch.duration.Milliseconds(),
		"longest_fetch_node", objects.Member.GetMap().GetNode(s.longestFetch.lastNode).GetName())
}
