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
	// lacksOutputDirectory is set once that has been removed.
	lacksOutputDirectory bool
}

func (t *workerTask) getInputLinkName() string       { return t.id + "-input" }
func (t *workerTask) getOutputFileName() string      { return t.id + "-output" }
func (t *workerTask) getOutputDirectoryName() string { return t.id + "-files" }

// beginTask presents the files of the next task.
func (s *workerServer) beginTask() (*workerTask, error) {
	s.lastTaskID++
	inspected := newExecution(s.Runner, s.tasks[0])
	task := &workerTask{id: strconv.FormatUint(s.lastTaskID, 10), request: s.tasks[0], input: inspected.Input}
	if inspected.prepareObservation(); inspected.readObserver != nil {
		task.observedPaths = inspected.readObserver.ListPaths()
	}
	// A file and a directory on disk cost more than a short task. One whose outputs do not suit memory runs again.
	hasSmallInput := len(task.request.Files) > 0 || len(task.request.InputName) == 0
	task.isInMemory = s.batch != nil || hasSmallInput && s.process != nil && s.process.hasShortTasks
	if task.directory = &s.directories.disk; task.isInMemory {
		task.directory = &s.directories.memory
	}
	err := errors.Join(s.inputs.present(task.request),
		unix.Symlinkat(inputPath, s.directories.memory.descriptor, task.getInputLinkName()),
		unix.Mkdirat(task.directory.descriptor, task.getOutputDirectoryName(), directoryMode))
	if err != nil {
		return nil, fmt.Errorf("present the files of a worker's task: %w", err)
	}
	return task, nil
}

// endTask withdraws the task's input, and removes its output.
func (s *workerServer) endTask(task *workerTask) error {
	// The worker may have removed these, or have created neither.
	_ = unix.Unlinkat(s.directories.memory.descriptor, task.getInputLinkName(), 0)
	_ = unix.Unlinkat(task.directory.descriptor, task.getOutputFileName(), 0)
	return errors.Join(task.removeOutputDirectory(), s.inputs.withdraw(task.request), s.inputs.replaceInput(nil))
}

func (t *workerTask) listObservedPaths() (paths [][]byte) {
	for _, path := range t.observedPaths {
		paths = append(paths, []byte(path))
	}
	return paths
}

// getInputPath returns the task's own name for a path below inputPath.
func (t *workerTask) getInputPath(path string) string {
	return workerMemoryPath + "/" + t.getInputLinkName() + strings.TrimPrefix(path, inputPath)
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
		if isInDirectory(value, directory) && unix.Access(directory, unix.X_OK) == nil {
			value = t.getInputPath(value)
		}
		line.Variables[name] = value
	}
	return line.encode()
}
