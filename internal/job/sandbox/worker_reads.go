package sandbox

import (
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The rule on damaged inputs needs a seccomp filter, which a process gets at its start and never loses. So a worker
// is replaced for the first task with a file that may be damaged, and again once the stops have cost a start.

// observationCost is what those stops add to a short task.
const observationCost = 300 * time.Microsecond

// observeReads reports whether this worker suits a task with such files. Only a new one can start or stop observing.
func (w *workerProcess) observeReads(paths []string) bool {
	observer := w.execution.readObserver
	if observer == nil {
		return len(paths) == 0
	}
	clear(observer.ranges)
	clear(observer.pipeReaders)
	observer.pipeReaderCount = 0
	if w.intactTaskCount++; len(paths) > 0 {
		w.intactTaskCount = 0
	}
	isAsset := func(path string) bool { return strings.HasPrefix(path, workPath+"/") }
	return observer.SetPaths(paths, isAsset) && time.Duration(w.intactTaskCount)*observationCost < w.startDuration
}

// listReads returns those of the task, including those from files that are still open.
func (w *workerProcess) listReads() []*sandboxpb.FileReads {
	observer := w.execution.readObserver
	if observer == nil || len(w.task.observedPaths) == 0 {
		return nil
	}
	for _, pid := range listProcessIDs() {
		observer.Observer.InspectExit(pid, pid)
	}
	return observer.listReads()
}
