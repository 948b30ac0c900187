package scheduler

// A job on the host accepts results only as long as each program has had one digest on all nodes. Those digests are in
// its record before a result commits, for a successor and for the jobs that reuse it. See journal/host-programs.md.

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/wait"
)

// maxRecordedProgramCount bounds a record. Further programs are compared only until the scheduler changes.
const maxRecordedProgramCount = 1024

// hostProgramSet has the first version of each program.
type hostProgramSet struct {
	// byName belongs to the runner's loop, which also appends to programs.
	byName   map[string]*jobpb.HostProgram
	programs atomic.Pointer[[]*jobpb.HostProgram]
	// mutex is held while programs are recorded, and guards recordedCount.
	mutex         sync.Mutex
	recordedCount int
}

func (s *hostProgramSet) list() []*jobpb.HostProgram {
	if programs := s.programs.Load(); programs != nil {
		return *programs
	}
	return nil
}

// add returns the failure of the job's unfinished tasks if a program has had another digest.
func (s *hostProgramSet) add(programs []*jobpb.HostProgram) *jobpb.Failure {
	for _, program := range programs {
		switch first := s.byName[program.Name]; {
		case first == nil:
			if s.byName == nil {
				s.byName = map[string]*jobpb.HostProgram{}
			}
			if s.byName[program.Name] = program; len(s.byName) <= maxRecordedProgramCount {
				s.programs.Store(new(append(s.list(), program)))
			}
		case first.Digest != program.Digest:
			return jobplan.NewFailure(api.ToolMismatch, "the program %s on node %s differs from the one that earlier tasks have "+
				"used on node %s; make the nodes' programs agree and submit the job again, or pin them with --image",
				program.Name, program.NodeName, first.NodeName)
		}
	}
	return nil
}

// compareHostPrograms runs on the loop, before the results that depend on programs reach the machine.
func (r *runner) compareHostPrograms(programs []*jobpb.HostProgram) {
	if failure := r.hostPrograms.add(programs); failure != nil {
		r.failTasks(failure)
	}
}

// recordHostPrograms precedes each commit.
func (r *runner) recordHostPrograms() error {
	set := &r.hostPrograms
	set.mutex.Lock()
	defer set.mutex.Unlock()
	programs := set.list()
	if len(programs) == set.recordedCount || format.GetActive() < format.Version5 {
		return nil
	}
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
		set.recordedCount = len(programs)
	}
	return err
}
