package agent

import (
	"cmp"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// A batch's followers with short results need no slot and no I/O, so their leader finishes them together. If each were
// admitted by itself, all of a node's slots would queue for Agent.mutex. See journal/job-critical-path.md.

// hasShortResult reports whether the attempt has succeeded in a batch, and all of its result travels in its outcome.
func (t *attempt) hasShortResult() bool {
	result := t.batchResult
	if result == nil || result.Failure != nil {
		return false
	}
	return len(result.Stdout) < blobpb.MaxInlineSize && len(result.Report.Files) == 0
}

// admitShortResults moves the followers with short results to the storing state, and returns the others.
// The caller holds the mutex.
func (a *Agent) admitShortResults(followers []*attempt) (admitted, others []*attempt) {
	now := time.Now()
	for _, t := range followers {
		if !t.hasShortResult() {
			others = append(others, t)
			continue
		}
		t.ctx, t.cancel, t.startedAt, t.isStoring = t.job.ctx, func() {}, now, true
		t.job.storingCount++
		a.storingCount++
		t.job.recordDuration(max(1, -t.setupDuration))
		admitted = append(admitted, t)
	}
	return admitted, others
}

// finishShortResults is runAttempt for the attempts of one call of admitShortResults.
func (a *Agent) finishShortResults(attempts []*attempt) {
	if len(attempts) == 0 {
		return
	}
	j, outcomes, errs := attempts[0].job, make([]*jobpb.Outcome, len(attempts)), make([]error, len(attempts))
	for index, t := range attempts {
		t.output = taskOutput{objects: a.config.Objects, attempt: t}
		outcomes[index], errs[index] = a.produceOutcome(t)
	}
	finish := func(verificationErr error) {
		for index, t := range attempts {
			outcomes[index] = a.concludeAttempt(t, outcomes[index], cmp.Or(errs[index], verificationErr))
		}
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for index, t := range attempts {
			a.recordOutcome(t, outcomes[index])
		}
		a.startAttempts()
	}
	if !j.hasSharedFiles() {
		finish(nil)
		return
	}
	a.group.Add(1)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, t := range attempts {
		a.releaseAttempt(t)
	}
	j.verifier.heldCount += len(attempts) - 1
	joined := a.joinVerification(j, false)
	joined.callbacks = append(joined.callbacks, func(err error) {
		defer a.group.Done()
		finish(cmp.Or(err, j.ctx.Err()))
	})
}
