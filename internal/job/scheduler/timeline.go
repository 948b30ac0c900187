package scheduler

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// spanKey names the work of one node or shard in one step of a job.
type spanKey struct{ step, subject string }

// span sums the events of one spanKey. Their durations may overlap.
type span struct {
	start, end time.Time
	count      int
	duration   time.Duration
}

// timeline records when each node and shard worked for a job, for scripts/tabulate-timeline.py. It is nil unless debug logging is enabled.
type timeline struct {
	start time.Time
	mutex sync.Mutex
	spans map[spanKey]span
}

// newTimeline returns nil unless logger writes debug records.
func newTimeline(logger *slog.Logger) *timeline {
	if !logger.Enabled(context.Background(), slog.LevelDebug) {
		return nil
	}
	return &timeline{start: time.Now(), spans: map[spanKey]span{}}
}

// recordShard adds count items of shard, which have taken the time from start until now.
func (t *timeline) recordShard(step string, shard int, start time.Time, count int) {
	if t != nil {
		t.addSpan(spanKey{step, strconv.Itoa(shard)}, span{start, time.Now(), count, time.Since(start)})
	}
}

// recordExchange adds the assignments of a request that was sent to node at start, and the outcomes of its response, which may be nil.
func (t *timeline) recordExchange(node *clusterpb.Node, start time.Time, assignmentCount int, response *jobpb.ExchangeResponse) {
	if assignmentCount > 0 {
		t.addSpan(spanKey{"assign", node.GetName()}, span{start, start, assignmentCount, 0})
	}
	if outcomes := response.GetOutcomes(); len(outcomes)+len(response.GetPlainAttempts()) > 0 {
		reported := span{start: time.Now(), end: time.Now(), count: len(outcomes) + len(response.PlainAttempts)}
		for _, durationUs := range response.PlainDurationsUs {
			reported.duration += time.Duration(durationUs) * time.Microsecond
		}
		for _, outcome := range outcomes {
			reported.duration += time.Duration(outcome.DurationUs) * time.Microsecond
		}
		t.addSpan(spanKey{"run", node.GetName()}, reported)
	}
}

func (t *timeline) addSpan(key spanKey, added span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sum, exists := t.spans[key]; exists {
		added = span{
			slices.MinFunc([]time.Time{sum.start, added.start}, time.Time.Compare), slices.MaxFunc([]time.Time{sum.end, added.end}, time.Time.Compare),
			sum.count + added.count, sum.duration + added.duration,
		}
	}
	t.spans[key] = added
}

// writeLog writes one record for the whole job and one for each span, whose times count from the job's start.
func (t *timeline) writeLog(logger *slog.Logger, jobID string) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	logger.Debug("job timeline", "job", jobID, "step", "job", "start_unix_ms", t.start.UnixMilli(), "end_ms", time.Since(t.start).Milliseconds())
	for key, sum := range t.spans {
		logger.Debug("job timeline", "job", jobID, "step", key.step, "subject", key.subject, "start_ms", sum.start.Sub(t.start).Milliseconds(),
			"end_ms", sum.end.Sub(t.start).Milliseconds(), "count", sum.count, "duration_ms", sum.duration.Milliseconds())
	}
}
