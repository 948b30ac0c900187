package scheduler

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// If the listing pauses beyond maxCountedInputCount inputs, the status does not wait for the count of the others.
	maxCountedInputCount = 1 << 19
	checkpointInterval   = time.Second
	// The CPU time is saved once it has grown by this fraction, and by minCPUCheckpoint.
	cpuCheckpointDivisor = 20
	minCPUCheckpoint     = time.Minute
)

var errOldSplitResult = errors.New("version 2 has split some inputs, and may have merged the records of their pieces; job retry runs them again")

// run claims the job and drives it to a final state. After an error a later claim continues from the rows.
func (r *runner) run() error {
	var group sync.WaitGroup
	start := func(run func()) { group.Go(func() { r.runGuarded(run) }) }
	start(r.runLoop)
	start(r.runSender)
	start(r.watchRights)
	start(func() {
		err := r.claimJob()
		if err == nil {
			err = r.writeCheckpoints()
		}
		r.stop(err)
	})
	err := job.CatchPanic(r.runStages)
	r.stop(err)
	group.Wait()
	return err
}

func (r *runner) claimJob() error {
	r.record = proto.CloneOf(r.initial)
	err := job.PutRecord(r.ctx, r.objects.Metadata, r.record)
	if errors.Is(err, metadata.ErrJobRevision) {
		return errSuperseded
	}
	if err == nil {
		close(r.claimed)
		err = r.refreshOutputQuota()
	}
	if err == nil {
		r.post(func() { r.isClaimed = true })
	}
	return err
}

// updateRecord applies change to the record, unless another scheduler has claimed the job.
func (r *runner) updateRecord(change func(*jobpb.Record)) (*jobpb.Record, error) {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	err := r.retryTransient(func() error {
		updated, err := job.UpdateRecord(r.ctx, r.objects.Metadata, r.record, func(record *jobpb.Record) error {
			if record.Epoch != r.initial.Epoch {
				return errSuperseded
			}
			if !job.HasEnded(record) {
				change(record)
			}
			return nil
		})
		if err == nil {
			r.record = updated
			r.observeRecord(updated)
		}
		return err
	})
	return r.record, err
}

// writeCheckpoints stores the counts that a successor cannot derive from the rows. It writes only when they change.
func (r *runner) writeCheckpoints() error {
	if err := r.waitFor(r.listed); err != nil {
		return err
	}
	var previous *jobpb.Progress
	for wait.Sleep(r.ctx, checkpointInterval) == nil {
		progress, err := queryLoop(r, r.getProgress)
		if err == nil && !proto.Equal(progress, previous) {
			previous = progress
			_, err = r.updateRecord(func(record *jobpb.Record) {
				cpuTime := record.Progress.GetCpuUs()
				if progress.CpuUs-cpuTime > max(cpuTime/cpuCheckpointDivisor, minCPUCheckpoint.Microseconds()) {
					cpuTime = progress.CpuUs
				}
				record.Progress = &jobpb.Progress{
					InputCount: progress.InputCount, HiddenCount: progress.HiddenCount, RetryCount: progress.RetryCount,
					Stage: progress.Stage, CpuUs: cpuTime, GroupCounts: progress.GroupCounts,
					IsInputCountPartial: progress.IsInputCountPartial,
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fencePredecessors makes the results of earlier schedulers final, and durable in both sites. A job's first scheduler has none.
func (r *runner) fencePredecessors() error {
	if r.initial.Epoch == 1 {
		return nil
	}
	if err := r.waitFor(r.claimed); err != nil {
		return err
	}
	err := r.retryTransient(func() error { return r.objects.Metadata.FenceJob(r.ctx, r.initial.Plan.Id, r.initial.Epoch) })
	if errors.Is(err, metadata.ErrJobRevision) {
		return errSuperseded
	}
	return err
}

func (r *runner) runStages() error {
	if err := r.fencePredecessors(); err != nil {
		return err
	}
	if r.abortReason != "" {
		return r.endJob(nil, r.abortReason)
	}
	plan := r.initial.Plan
	counts := make([]stageCounts, len(plan.Stages))
	var upstreamFailure *jobpb.Failure
	// isOmitted has the stage's failed groups that keep no later phase from running.
	var isOmitted map[string]bool
	for stage := range uint32(len(plan.Stages)) {
		finished, err := r.beginStage(stage)
		if errors.Is(err, errOldSplitResult) || errors.Is(err, publish.ErrUnpublishable) {
			return r.endJob(nil, err.Error())
		}
		if err != nil {
			return err
		}
		if stage > 0 {
			r.upstreamCounts.Store(new(counts[:stage]))
		}
		switch {
		case stage == 0:
			err = r.addInputTasks(finished)
		case jobplan.HasGroups(plan, stage):
			isOmitted, err = r.addGroupTasks(stage, finished, counts[stage-1], isOmitted)
		default:
			isOmitted = nil
			r.addReduceTasks(stage, finished, counts[stage-1], upstreamFailure)
		}
		if errors.Is(err, table.ErrUnusable) || errors.Is(err, sortedlist.ErrNoRoom) {
			return r.endJob(nil, err.Error())
		}
		if errors.Is(err, metadata.ErrNoSuchSnapshot) {
			return r.endJob(nil, "the pinned inputs were lost in a restore of the metadata; submit the job again")
		}
		if err != nil {
			return err
		}
		if err := r.waitForUnfinished(0); err != nil {
			return err
		}
		if counts[stage], err = queryLoop(r, func() stageCounts { return r.machine.counts }); err != nil {
			return err
		}
		if err := r.publisher.ResolveEarlierFiles(r.ctx, stage); errors.Is(err, metadata.ErrJobRevision) {
			return errSuperseded
		} else if err != nil {
			return err
		}
		if int(stage) < len(plan.Stages)-1 { // endJob verifies the last stage.
			if err := r.retryTransient(func() error { _, err := r.countResults(counts); return err }); err != nil {
				return err
			}
		}
		switch failedCount := counts[stage].failed - int64(len(isOmitted)); {
		case failedCount == 0 || upstreamFailure != nil:
		case stage > 0:
			upstreamFailure = jobplan.NewFailure(api.UpstreamFailed, "%d reduce tasks of phase %d failed", failedCount, plan.Stages[stage].FirstPhase)
		case !plan.AllowPartial:
			upstreamFailure = jobplan.NewFailure(api.UpstreamFailed, "not run, because %d of the inputs failed; --allow-partial reduces over the others", failedCount)
		}
	}
	message, err := r.publisher.DescribeStaleFiles(r.ctx)
	if err != nil {
		return err
	}
	return r.endJob(counts, message)
}

// beginStage returns the keys of the rows that were committed under earlier schedulers.
func (r *runner) beginStage(stage uint32) (rowKeySet, error) {
	finished := rowKeySet{}
	var counts stageCounts
	var hasOldSplitResult bool
	// The files of the other results are published before the job fails.
	var publicationErr error
	var mutex wait.Mutex
	scanResults := func() error {
		return r.objects.Metadata.ScanResultsUnordered(r.ctx, r.initial.Plan.Id, stage, func(rows []*metadatapb.TaskResult) (err error) {
			results := make([]*jobpb.Result, len(rows))
			for index, row := range rows {
				if results[index], err = jobresult.DecodeResult(row); err != nil {
					return err
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			var rowsWithFiles []*metadatapb.TaskResult
			for index, row := range rows {
				result := results[index]
				outcome := jobresult.SummarizeResult(result)
				r.postHostPrograms(result.HostPrograms)
				if stage == 0 && r.initial.Plan.PieceSize > 0 && !row.Failed {
					hasOldSplitResult = hasOldSplitResult || result.FormatVersion < format.Version3
				}
				finished.addKey(row.Task)
				counts.add(outcome)
				if outcome.HasStderr {
					r.post(func() { r.machine.stderr.Add(outcome) })
				}
				if outcome.HasFiles {
					rowsWithFiles = append(rowsWithFiles, row)
				}
			}
			err = r.finishPublications(stage, rowsWithFiles)
			if errors.Is(err, publish.ErrUnpublishable) {
				publicationErr, err = err, nil
			}
			return err
		})
	}
	if r.initial.Epoch > 1 {
		isSmall, err := r.hasFewResults(stage, r.initial.Plan.Id)
		if isSmall {
			err = scanResults()
		} else if err == nil {
			err = runWithPermit(r.ctx, r.memory.resultScans, scanResults)
		}
		if err = cmp.Or(err, publicationErr); err == nil {
			err = r.publisher.ReleaseOldReservations(r.ctx, stage)
		}
		if errors.Is(err, metadata.ErrJobRevision) {
			return nil, errSuperseded
		} else if err != nil {
			return nil, err
		}
	}
	if hasOldSplitResult {
		return nil, errOldSplitResult
	}
	r.post(func() {
		if stage == 1 {
			r.inputCounts = r.machine.counts
		}
		r.stage, r.machine.budget.countsPieces = stage, stage == 0 && r.initial.Plan.PieceSize > 0
		r.machine.beginStage(counts)
		r.refreshNodes()
	})
	return finished, nil
}

func (r *runner) addReduceTasks(stage uint32, finished rowKeySet, upstream stageCounts, upstreamFailure *jobpb.Failure) {
	r.post(func() {
		plan := r.initial.Plan
		numbering := jobplan.NewTaskNumbering(r.objects.Metadata, plan, 0, 1)
		for reducer := range plan.Stages[stage].ReducerCount {
			task := &jobpb.Task{Stage: stage, Reducer: reducer, UpstreamCount: upstream.succeeded + upstream.failed}
			if numbering.NumberTask(task); r.machine.cancellation == nil {
				task.Failure = upstreamFailure
			}
			if !finished.hasKey(jobplan.GetRowKey(plan, task)) {
				r.machine.addTask(newTaskSpec(task))
			}
		}
	})
}
