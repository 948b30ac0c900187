package scheduler

// A job on the host accepts results only as long as each program has had one digest on all nodes. A successor and the
// jobs that reuse it need those digests, so each result carries the ones that the job's record still lacks. See journal/host-programs.md.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxRecordedProgramCount bounds a record. Further programs are compared only until the scheduler changes.
	maxRecordedProgramCount = 1024
	// An opened file is recorded only among the first maxRecordedFileCount entries.
	maxRecordedFileCount = 256
	// A batch waits for the record if that lacks more than maxCarriedProgramCount programs.
	maxCarriedProgramCount = 16
)

// hostProgramSet has the first version of each program.
type hostProgramSet struct {
	// byName belongs to the runner's loop, which also appends to programs.
	byName   map[string]*jobpb.HostProgram
	programs atomic.Pointer[[]*jobpb.HostProgram]
	// mutex is held while programs are recorded.
	mutex         sync.Mutex
	recordedCount atomic.Int64
}

func (s *hostProgramSet) list() []*jobpb.HostProgram {
	if programs := s.programs.Load(); programs != nil {
		return *programs
	}
	return nil
}

// listUnrecorded returns the programs that the record should have and may lack.
func (s *hostProgramSet) listUnrecorded() []*jobpb.HostProgram {
	if format.GetActive() < format.Version5 {
		return nil
	}
	recordedCount := s.recordedCount.Load()
	return s.list()[recordedCount:]
}

// add returns the failure of the job's unfinished tasks if a program has had another digest.
func (s *hostProgramSet) add(programs []*jobpb.HostProgram) *jobpb.Failure {
	for _, program := range programs {
		switch first := s.byName[program.Name]; {
		case first == nil:
			if s.byName == nil {
				s.byName = map[string]*jobpb.HostProgram{}
			}
			if s.byName[program.Name] = program; len(s.list()) < getRecordLimit(program) {
				s.programs.Store(new(append(s.list(), program)))
			}
		case first.Digest != program.Digest:
			return jobplan.NewFailure(api.ToolMismatch, "the %s on node %s differs from the one that earlier tasks have "+
				"used on node %s; make the nodes' software agree and submit the job again, or pin it with --image",
				sandbox.DescribeHostProgram(program.Name), program.NodeName, first.NodeName)
		}
	}
	return nil
}

// getRecordLimit returns the number of entries from which the record does not take program.
func getRecordLimit(program *jobpb.HostProgram) int {
	if sandbox.IsOpenedFile(program.Name) {
		return maxRecordedFileCount
	}
	return maxRecordedProgramCount
}

// compareHostPrograms runs on the loop, before the results that depend on programs reach the machine.
func (r *runner) compareHostPrograms(programs []*jobpb.HostProgram) {
	if failure := r.hostPrograms.add(programs); failure != nil {
		r.failTasks(failure)
	}
}

// postHostPrograms takes those of a committed result, or of an earlier job.
func (r *runner) postHostPrograms(programs []*jobpb.HostProgram) {
	if len(programs) > 0 {
		r.post(func() { r.compareHostPrograms(programs) })
	}
}

// persistHostPrograms precedes each commit. It starts the write of the record, and adds what that lacks to the batch's results.
func (r *runner) persistHostPrograms(batch *commitBatch) error {
	programs := r.hostPrograms.listUnrecorded()
	if len(programs) == 0 {
		return nil
	}
	if len(programs) > maxCarriedProgramCount {
		return r.recordHostPrograms()
	}
	go r.runGuarded(func() {
		if err := r.recordHostPrograms(); err != nil {
			r.stop(err)
		}
	})
	bodySuffix, err := (&jobpb.Result{HostPrograms: programs}).MarshalVT()
	for index := 0; index < len(batch.commits) && err == nil; index++ {
		var result metadatapb.NewResult
		if c := &batch.commits[index]; c.outcome != nil {
			if err = result.UnmarshalVTUnsafe(c.result); err == nil {
				result.Body = slices.Concat(result.Body, bodySuffix)
				c.result, err = result.MarshalVT()
			}
		}
	}
	return err
}

// recordHostPrograms returns once the record has all programs.
func (r *runner) recordHostPrograms() error {
	set := &r.hostPrograms
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.listUnrecorded()) == 0 {
		return nil
	}
	programs := set.list()
	// That write waits for an absent site without an error.
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, checkpointInterval) == nil {
			r.post(func() {
				r.machine.recordWaiting("cannot commit an output: the metadata has not confirmed the job's record")
			})
		}
	}()
	_, err := r.updateRecord(func(record *jobpb.Record) { record.HostPrograms = programs })
	if err == nil {
		set.recordedCount.Store(int64(len(programs)))
	}
	return err
}
