package agent

// A node starts no attempt of a stage before it has the stage's images, the job's assets and its init files. Those may
// take minutes, and the scheduler meanwhile gives the node's tasks to others. See journal/large-layout.md.

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

func (j *jobState) isPreparing() bool { return j.preparation == jobpb.Preparation_PREPARATION_RUNNING }

// startPreparation reports whether it has used the slot of the job's next attempt to fetch what that needs.
// The caller holds the mutex.
func (a *Agent) startPreparation(j *jobState) bool {
	task, plan := &j.queue[0].task, j.plan
	runsCommands := a.config.Sandboxes != nil && j.shell == nil && task.Reused == nil
	if !runsCommands || plan.Init == "" && len(plan.Assets)+len(jobplan.ListImages(plan)) == 0 {
		return false
	}
	phases := []uint32{jobplan.InitPhase}
	if !task.IsInit {
		phases = jobplan.ListPhases(plan, task.Stage)
	}
	if slices.Equal(phases, j.preparedPhases) {
		return false
	}
	j.preparation, j.preparedPhases = jobpb.Preparation_PREPARATION_RUNNING, phases
	charge, needsInitFiles := a.allocator.acquire(j), plan.Init != "" && !task.IsInit
	a.group.Go(func() {
		// Each attempt repeats what has failed, and reports the error.
		_ = job.CatchPanic(func() error { return a.fetchSharedFiles(j, phases, needsInitFiles) })
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.allocator.release(j, charge)
		j.preparation = jobpb.Preparation_PREPARATION_DONE
		a.startAttempts()
		a.scheduleResponse(j)
	})
	return true
}

func (a *Agent) fetchSharedFiles(j *jobState, phases []uint32, needsInitFiles bool) error {
	for _, phase := range phases {
		if _, err := a.getRoot(j, jobplan.GetPhaseImage(j.plan, phase)); err != nil {
			return err
		}
	}
	_, err := a.getAssets(j)
	if err == nil && needsInitFiles {
		_, err = a.getInitDirectory(j)
	}
	return err
}
