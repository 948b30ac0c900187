package sandbox

import (
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The rule on damaged inputs needs a seccomp filter, which a process gets at its start and never loses. So a worker
// is replaced for the first task with a file that may be damaged, and again once the stops have cost a start.
//
// A worker may keep a task's file open. That stays observed, and its reads count for the current task's file with the
// same source. If the task has none, the node would not verify them, so the task runs again in a new worker.

// observationCost is what those stops add to a short task.
const observationCost = 300 * time.Microsecond

func isAssetPath(path string) bool { return isInDirectory(path, workPath) }

// observeReads reports whether this worker suits the task. Only a new one can start or stop observing.
func (w *workerProcess) observeReads(task *workerTask) bool {
	observer := w.execution.readObserver
	if observer == nil {
		return len(task.observedPaths) == 0
	}
	if w.intactTaskCount++; len(task.observedPaths) > 0 {
		w.intactTaskCount = 0
	}
	return observer.SetPaths(task.observedPaths) && time.Duration(w.intactTaskCount)*observationCost < w.startDuration
}

// listReads returns those since the last answer, including those from files that are still open.
func (w *workerProcess) listReads() []*sandboxpb.FileReads {
	observer := w.execution.readObserver
	if observer == nil || len(w.task.observedPaths)+len(w.sourcesByPath) == 0 {
		return nil
	}
	observer.InspectProcesses(listProcessIDs())
	return observer.listReads()
}

// takeReads follows an answer. It returns the task's reads under the node's paths, or sets isVoid.
func (w *workerProcess) takeReads() (taken []*sandboxpb.FileReads) {
	observer, task := w.execution.readObserver, w.task
	if observer == nil {
		return nil
	}
	for _, reads := range w.listReads() {
		paths := w.findNodePaths(string(reads.Path))
		w.isVoid = w.isVoid || len(paths) == 0
		for _, path := range paths {
			taken = mergeReads(taken, path, reads)
		}
	}
	clear(observer.ranges)
	clear(observer.pipeReaders)
	observer.pipeReaderCount = 0

	sources := map[string]string{}
	for _, path := range observer.ListOpenPaths() {
		sources[path] = w.sourcesByPath[path]
	}
	for _, file := range task.request.Sources {
		path := task.getInputPath(inputPath + "/" + string(file.Name))
		if _, isOpen := sources[path]; isOpen {
			sources[path] = file.Source
		}
	}
	w.sourcesByPath = sources
	// No stop shows what the worker reads through a mapping.
	w.hasMappedInput = slices.ContainsFunc(observer.ListMappedPaths(listProcessIDs()), func(path string) bool {
		return !isAssetPath(path)
	})
	return taken
}

// findNodePaths returns the paths by which the node knows the content at path, among the task's files and the assets.
func (w *workerProcess) findNodePaths(path string) (paths []string) {
	if name, isOwn := strings.CutPrefix(path, w.task.getInputPath(inputPath+"/")); isOwn {
		return []string{inputPath + "/" + name}
	} else if isAssetPath(path) {
		return []string{path}
	}
	for _, file := range w.task.request.Sources {
		if file.Source == w.sourcesByPath[path] {
			paths = append(paths, inputPath+"/"+string(file.Name))
		}
	}
	return paths
}

// mergeReads adds the ranges of reads to the entry of path.
func mergeReads(all []*sandboxpb.FileReads, path string, reads *sandboxpb.FileReads) []*sandboxpb.FileReads {
	index := slices.IndexFunc(all, func(other *sandboxpb.FileReads) bool { return string(other.Path) == path })
	if index < 0 {
		index, all = len(all), append(all, &sandboxpb.FileReads{Path: []byte(path)})
	}
	merged := all[index]
	merged.Tested, merged.Checked = append(merged.Tested, reads.Tested...), append(merged.Checked, reads.Checked...)
	merged.Untested = append(merged.Untested, reads.Untested...)
	return all
}
