package history

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// QueuedJob reduces the outputs of a job that was still running at its submission.
type QueuedJob struct {
	Job
	// IsCancelled is set if the client has tried to cancel it.
	IsCancelled bool
	// NamedStates holds the state of each job in a listing of the name that it shares with its predecessor.
	NamedStates map[string]api.JobState
}

// runJobChain submits a job with limits of its own, and at once another that is after it.
func (w *Workload) runJobChain(random *rand.Rand) bool {
	bucket := w.recorder.history.Bucket
	first := w.newJob([]api.Phase{{Type: api.Map, Command: mapCommand, Limits: api.Limits{MemoryBytes: 64 << 20}}})
	first.Spec.Inputs = []string{client.FormatURL(bucket, w.groups[random.IntN(len(w.groups))].getDirectory())}
	first.Spec.Name, first.Spec.MaxTasks, first.Spec.MaxMemoryBytes = w.newUniqueKey("", "chain"), 4+random.IntN(8), 256<<20
	if random.IntN(4) == 0 {
		first.Spec.LiteralInputs = []string{client.FormatURL(bucket, missingKey)}
	}
	if !w.submitJob(first, random) {
		return false
	}
	queued := &QueuedJob{Job: *w.newJob([]api.Phase{{Type: api.Reduce, Command: reduceCommand, Limits: api.Limits{CPU: 0.5}}})}
	queued.Spec.Inputs = []string{client.FormatURL(bucket, OutputPrefix+first.ID+"/")}
	queued.Spec.Name, queued.Spec.After = first.Spec.Name, []string{first.ID}
	isAccepted := w.submitJob(&queued.Job, random)
	if queued.IsCancelled = isAccepted && random.IntN(5) == 0; queued.IsCancelled {
		_ = w.recorder.Failover.CancelJob(w.ctx, queued.ID) // The checker allows either outcome.
	}
	if w.recordJob(first); isAccepted {
		w.recordQueuedJob(queued)
	}
	return true
}

func (w *Workload) recordQueuedJob(queued *QueuedJob) {
	err := w.recorder.waitForJob(w.ctx, &queued.Job)
	if err == nil {
		err = RetryUntilSuccess(w.ctx, func() error { return w.recorder.readResults(w.ctx, &queued.Job) })
	}
	if err == nil {
		queued.NamedStates = map[string]api.JobState{}
		err = RetryUntilSuccess(w.ctx, func() error {
			return w.recorder.Failover.ScanJobs(w.ctx, api.JobQuery{Name: queued.Spec.Name}, func(page []*api.JobStatus) error {
				for _, status := range page {
					queued.NamedStates[status.ID] = status.State
				}
				return nil
			})
		})
	}
	if err != nil {
		queued.Error = err.Error()
	}
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	w.recorder.history.QueuedJobs = append(w.recorder.history.QueuedJobs, queued)
}

func (c *checker) checkQueuedJobs() {
	for _, queued := range c.QueuedJobs {
		index := slices.IndexFunc(c.Jobs, func(job *Job) bool { return job.ID == queued.Spec.After[0] })
		if queued.Error != "" {
			c.reportJobErrors(&queued.Job, errors.New(queued.Error))
		} else if first := c.Jobs[index]; first.Error == "" {
			c.reportJobErrors(&queued.Job, checkQueuedJob(queued, first), checkSightings(&queued.Job))
		}
	}
}

// checkQueuedJob requires that the job has read all final outputs of first once if that succeeded, and otherwise never ran.
func checkQueuedJob(queued *QueuedJob, first *Job) error {
	status := queued.Status
	expectedStates := map[string]api.JobState{first.ID: first.Status.State, queued.ID: status.State}
	_, reduced, _ := strings.Cut(queued.Concatenation, "\n")
	switch {
	case !maps.Equal(queued.NamedStates, expectedStates):
		return fmt.Errorf("the listing of its name has %v, expected %v", queued.NamedStates, expectedStates)
	case first.Status.State != api.JobSucceeded && len(queued.Results)+len(queued.Sightings) > 0:
		return fmt.Errorf("it has run although job %s is %s", first.ID, first.Status.State)
	case status.State == api.JobCancelled && queued.IsCancelled:
		return nil
	case status.State != first.Status.State:
		return fmt.Errorf("it is %s with error %q, and job %s is %s", status.State, status.Error, first.ID, first.Status.State)
	case status.State == api.JobSucceeded && (status.InputCount != first.Status.InputCount || len(queued.Listing) != 1):
		return fmt.Errorf("it has %d inputs and the outputs %q, expected %d and one", status.InputCount, queued.Listing, first.Status.InputCount)
	case status.State == api.JobSucceeded && reduced != first.Concatenation:
		return fmt.Errorf("it has read %d bytes that differ from the %d of the outputs of job %s", len(reduced), len(first.Concatenation), first.ID)
	}
	return nil
}

func (j *QueuedJob) hasSucceeded() bool { return j.Error == "" && j.Status.State == api.JobSucceeded }
