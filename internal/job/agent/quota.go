package agent

import (
	"cmp"
	"io"
	"sync"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/object"
)

// outputQuota is the room for a job's final or intermediate outputs: the scheduler's last figure, less this node's outputs since.
type outputQuota struct {
	mutex sync.Mutex
	// reported is nil if there is no quota.
	reported     *jobpb.OutputQuota
	chargedBytes int64
}

func (q *outputQuota) update(reported *jobpb.OutputQuota) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if reported.GetReadId() != q.reported.GetReadId() {
		q.chargedBytes = 0
	}
	q.reported = reported
}

// check returns the failure of an output of size bytes, or nil if it fits. If isComplete, it charges an output that fits.
func (q *outputQuota) check(size int64, isComplete bool) *jobpb.Failure {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reported != nil && size > max(0, q.reported.RemainingBytes-q.chargedBytes) {
		return jobplan.NewFailure(api.QuotaExceeded,
			"the output of at least %d bytes exceeds the storage quota: %s", size, q.reported.Description)
	}
	if isComplete {
		q.chargedBytes += size
	}
	return nil
}

// quotaWriter ends a task as soon as its output exceeds the quota.
type quotaWriter struct {
	output  io.Writer
	quota   *outputQuota
	size    int64
	failure *jobpb.Failure
}

// limitOutput also applies a limit that arrives while the attempt runs.
func (t *attempt) limitOutput(output io.Writer) *quotaWriter {
	quota := &t.job.intermediateQuota
	if jobplan.IsFinalStage(t.job.plan, t.task.Stage) {
		quota = &t.job.outputQuota
	}
	return &quotaWriter{output: output, quota: quota}
}

func (w *quotaWriter) Write(data []byte) (int, error) {
	if w.size += int64(len(data)); w.failure == nil {
		w.failure = w.quota.check(w.size, false)
	}
	if w.failure != nil {
		return 0, object.ErrQuotaExceeded
	}
	return w.output.Write(data)
}

// finish charges the output of a successful task to the quota, and observes a refusal.
func (w *quotaWriter) finish(observed *jobresult.Observation) {
	if w.failure == nil && observed.IsSuccess() {
		w.failure = w.quota.check(w.size, true)
	}
	observed.RefusedOutput = cmp.Or(w.failure, observed.RefusedOutput)
}
