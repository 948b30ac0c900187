package scheduler

import (
	"cmp"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The init command runs as the machine's only task. Its result goes into the job's record instead of a row, under the
// scheduler's epoch, and no other task starts before. See journal/init-once.md.

const initWaitingReason = "the init command is running"

// ensureInitResult returns the recorded result of the plan's init command, or nil if it has none. It fails every task
// if that has failed. retried, unless nil, is a job whose results this one may take over, and so whose files it prefers.
func (r *runner) ensureInitResult(retried *jobpb.Record) (*jobpb.InitResult, error) {
	if r.initial.Plan.Init == "" {
		return nil, nil
	}
	var err error
	if r.initial.Init != nil {
		r.initResult.Store(r.initial.Init)
	} else if err = r.waitFor(r.claimed); err == nil && r.copyInitArchive(retried) {
		err = r.recordInitResult(retried.Init)
	} else if err == nil {
		err = r.runInit()
	}
	result := r.initResult.Load()
	if failure := result.GetFailure(); failure != nil {
		r.post(func() { r.failTasks(failure) })
	}
	return result, err
}

// copyInitArchive reports whether the job now has the files of retried. It waits neither for space nor beyond a cancellation.
func (r *runner) copyInitArchive(retried *jobpb.Record) (isCopied bool) {
	archive := retried.GetInit().GetArchive()
	if archive == nil || !jobresult.IsReusableVersion(cmp.Or(retried.Init.FormatVersion, format.Version4)) {
		return false
	}
	_ = r.retryTransient(func() error { // After any error the init command runs.
		err := publish.CopyInitArchive(r.ctx, r.objects, r.initial.Plan, retried.Plan, archive)
		isCancelled, _ := queryLoop(r, func() bool { return r.machine.cancellation != nil })
		if isCopied = err == nil; isCancelled || rpc.GetCode(err) == rpc.NoSpace {
			return nil
		}
		return err
	})
	return isCopied
}

func (r *runner) recordInitResult(result *jobpb.InitResult) error {
	_, err := r.updateRecord(func(record *jobpb.Record) { record.Init = result })
	if err == nil {
		r.initResult.Store(result)
	}
	return err
}

func (r *runner) runInit() error {
	r.markPaused()
	r.post(func() {
		r.isRunningInit = true
		r.refreshNodes()
		r.machine.addTask(newTaskSpec(&jobpb.Task{IsInit: true}))
	})
	return r.waitForUnfinished(0)
}

// commitInit replaces sendBatch for the init task.
func (r *runner) commitInit(batch *commitBatch) {
	c := &batch.commits[0]
	if c.outcome == nil {
		c.outcome = &jobpb.Outcome{Init: &jobpb.InitResult{Failure: c.task.failure}}
	}
	if version := format.GetActive(); version >= format.Version5 {
		c.outcome.Init.FormatVersion = version
	}
	if err := cmp.Or(r.recordHostPrograms(), r.recordInitResult(c.outcome.Init)); err != nil {
		r.stop(err)
		return
	}
	r.post(func() {
		counts := r.machine.counts
		r.machine.handleBatch(batch)
		r.machine.beginStage(counts) // The init task is no input, and says nothing of their durations.
		r.isRunningInit = false
		r.refreshNodes()
	})
}

// describeInitWait names the init command while one of its attempts has started.
func (r *runner) describeInitWait() string {
	if r.isRunningInit && r.machine.countRunning() > 0 {
		return initWaitingReason
	}
	return ""
}
