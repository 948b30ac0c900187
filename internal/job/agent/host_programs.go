package agent

import (
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// maxListedFileCount keeps a message small if each task opens another file of the host.
const maxListedFileCount = 1 << 16

// hostProgramList has the host's programs that a job has used on this node, or for the pieces of its tasks on another.
// Each session gets all of them, each no later than the first outcome that depends on it. The agent's mutex guards it.
type hostProgramList struct {
	programs []*jobpb.HostProgram
	isListed map[sandbox.HostProgram]bool
	// reportedCount of them have been sent in the current session.
	reportedCount int
}

func (l *hostProgramList) takeUnreported() []*jobpb.HostProgram {
	unreported := l.programs[l.reportedCount:]
	l.reportedCount = len(l.programs)
	return unreported
}

// collectHostPrograms follows each request to box that has yielded a result.
func (a *Agent) collectHostPrograms(j *jobState, box *sandbox.Sandbox) {
	for _, used := range box.TakeHostPrograms() {
		a.addHostPrograms(j, &jobpb.HostProgram{Name: used.Name, Digest: used.Digest, NodeName: a.self.Name})
	}
}

func (a *Agent) addHostPrograms(j *jobState, programs ...*jobpb.HostProgram) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	list := &j.hostPrograms
	if list.isListed == nil {
		list.isListed = map[sandbox.HostProgram]bool{}
	}
	for _, program := range programs {
		if len(list.programs) >= maxListedFileCount && sandbox.IsOpenedFile(program.Name) {
			continue
		}
		if key := (sandbox.HostProgram{Name: program.Name, Digest: program.Digest}); !list.isListed[key] {
			list.isListed[key], list.programs = true, append(list.programs, program)
		}
	}
}

func (a *Agent) listHostPrograms(j *jobState) []*jobpb.HostProgram {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return j.hostPrograms.programs
}
