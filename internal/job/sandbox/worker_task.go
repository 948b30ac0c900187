package sandbox

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// workerTask is the task that a worker is serving. No other task has any of its paths or inodes, so a worker that has
// kept an earlier one can neither read this input nor write this output through it.
type workerTask struct {
	id      string
	request *sandboxpb.Request
	input   Input
	// observedPaths are its files and the assets that are not known to be intact.
	observedPaths []string
	// directory holds its output file and its output directory.
	directory  *workerDirectory
	isInMemory bool
	// hasBeenRead is set once the worker has read the task's line, unless it has printed something before that.
	hasBeenRead, hasPrintedEarly bool
	// isAnswered is set once the worker has printed a line for it. processFailure is then that of the earlier events.
	isAnswered     bool
	processFailure *sandboxpb.Failure
	// lacksOutputDirectory is set once that has been removed.
	lacksOutputDirectory bool
}

func (t *workerTask) getOutputFileName() string      { return t.id + "-output" }
func (t *workerTask) getOutputDirectoryName() string { return t.id + "-files" }

// beginTask presents the files of the next task.
func (s *workerServer) beginTask() (*workerTask, error) {
	s.lastTaskID++
	inspected := newExecution(s.Runner, s.tasks[0])
	task := &workerTask{id: strconv.FormatUint(s.lastTaskID, 10), request: s.tasks[0], input: inspected.Input}
	if inspected.prepareObservation(); inspected.readObserver != nil {
		for _, path := range inspected.readObserver.ListPaths() {
			task.observedPaths = append(task.observedPaths, task.getInputPath(path))
		}
	}
	// A file and a directory on disk cost more than a short task. One whose outputs do not suit memory runs again.
	hasSmallInput := len(task.request.Files) > 0 || len(task.request.InputName) == 0
	task.isInMemory = s.batch != nil || hasSmallInput && s.process != nil && s.process.hasShortTasks && !task.request.DeclinesStreams
	if task.directory = &s.directories.disk; task.isInMemory {
		task.directory = &s.directories.memory
	}
	s.inputs.prefix = task.id + "/"
	err := errors.Join(s.inputs.present(task.request),
		unix.Mkdirat(task.directory.descriptor, task.getOutputDirectoryName(), directoryMode))
	if err != nil {
		return nil, fmt.Errorf("present the files of a worker's task: %w", err)
	}
	return task, nil
}

// endTask withdraws the task's input, and removes its output.
func (s *workerServer) endTask(task *workerTask) error {
	_ = unix.Unlinkat(task.directory.descriptor, task.getOutputFileName(), 0) // The worker may not have created it.
	return errors.Join(task.removeOutputDirectory(), s.inputs.withdraw(task.request), s.inputs.replaceInput(nil))
}

func (t *workerTask) listObservedPaths() (paths [][]byte) {
	for _, path := range t.observedPaths {
		paths = append(paths, []byte(path))
	}
	return paths
}

// getInputPath returns the task's own path for one of the node's, which differs below inputPath.
func (t *workerTask) getInputPath(path string) string {
	if name, isInput := strings.CutPrefix(path, inputPath+"/"); isInput {
		return inputPath + "/" + t.id + "/" + name
	}
	return path
}

func (t *workerTask) encodeLine() ([]byte, error) {
	line := taskLine{
		ID: t.id, Variables: map[string]string{},
		OutputFile:      t.directory.path + "/" + t.getOutputFileName(),
		OutputDirectory: t.directory.path + "/" + t.getOutputDirectoryName(),
	}
	if t.input.URL != "" {
		line.Input = &t.input.URL
	}
	if t.input.Path != "" && !t.request.IsRowInput {
		line.InputFile = new(t.getInputPath(t.input.Path))
	}
	for _, assignment := range t.request.Variables {
		name, value, _ := strings.Cut(assignment, "=")
		// Only a cell with objects has a directory of its name. Any other value is text, whatever it looks like.
		directory := inputPath + "/" + name
		if isInDirectory(value, directory) && unix.Access(t.getInputPath(directory), unix.X_OK) == nil {
			value = t.getInputPath(value)
		}
		line.Variables[name] = value
	}
	return line.encode()
}
