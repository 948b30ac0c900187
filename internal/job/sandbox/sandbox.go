package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// ErrStreamDeclined means that the task must run again with Task.DeclinesStreams. It has already written some of its
// stdout, has read from Task.Stdin, or has lost its worker's runner to the memory limit. A worker then writes its outputs to disk.
var ErrStreamDeclined = errors.New("the runner cannot reproduce the task's programs for this input")

// File is a read-only file of a task: Data, or the node's file at Path if that is set.
//
// A file at Path is hard-linked, never copied, and the task sees it through an overlay (see mountPrivateView). It may
// gain the permissions that tasks need, and a new modification time. Its bytes never change.
type File struct {
	// Name is a base name, or among Spec.Assets and Task.InputTree a relative path.
	Name string
	Data []byte
	Path string
	// ModifiedUnixMs is the modification time that a task sees. Zero stands for defaultFileTime.
	ModifiedUnixMs int64
	// IsStdout marks the output of an earlier command, whose Name says nothing about its format.
	IsStdout bool
}

// Limits apply to each task. All are positive.
type Limits struct {
	CPU         float64
	MemoryBytes int64
	DiskBytes   int64
	Timeout     time.Duration
}

// Spec is what all tasks of one sandbox share.
type Spec struct {
	JobID  string
	Limits Limits
	Root   Root
	// Assets are in each task's working directory, read-only and executable.
	Assets []File
	// Init runs before the first task. Each task sees the files that it leaves in the working directory.
	Init string
	// InitDirectory, unless empty, has the files that Init has left elsewhere, and replaces it. It lies below Manager.GetImageDirectory.
	InitDirectory string
	// JobFiles, if set, is shared with other sandboxes of the same Assets and Init, and Init runs once for all.
	JobFiles *JobFiles
	// Environment holds NAME=VALUE pairs without a NUL.
	Environment []string
	// AllowsDamagedInputs turns the rule on damaged inputs off.
	AllowsDamagedInputs bool
	// HasTerminal adds /dev/tty, for a Shell with a terminal.
	HasTerminal bool
	// IsWorker is set if the command is a worker. All tasks then have the same Command, and no Stdin or Shell.
	IsWorker bool
	// keepsPriority omits SCHED_IDLE.
	keepsPriority bool
}

// Task is one run of a command.
type Task struct {
	Command string
	// Input is $MOBULA_INPUT_FILE, and standard input unless Stdin is set.
	Input *File
	// Stdin is piped to the task. It is not read after RunTask returns, unless RunTask's context has ended.
	Stdin io.Reader
	// StdinCheck, if set, gets each byte before Stdin yields it. Stdin is then no os.File.
	StdinCheck *inputcheck.Stream
	// ObservesStdin finds the processes that read a Stdin with a StdinCheck, which slows each read of the task.
	// Without it, RunTask may return ErrUnknownStdinReaders.
	ObservesStdin bool
	// DeclinesStreams follows ErrStreamDeclined, which RunTask then does not return.
	DeclinesStreams bool
	Sidecars        []File
	// RowFiles are further inputs, with relative paths as their names. The first takes the fast paths of Input if that is nil.
	RowFiles []File
	// Variables are the task's own NAME=VALUE pairs. No name is special to bash or the sandbox.
	Variables []string
	// InputTree, unless nil, is the content of $MOBULA_INPUT_DIR. It excludes Input.
	InputTree []File
	// NameClashAdvice ends the message for two files of InputTree with one name.
	NameClashAdvice string
	// InputURL is $MOBULA_INPUT.
	InputURL string
	// Stdout receives the output as it is produced.
	Stdout io.Writer
	// Stderr, if set, receives the end of the stderr of a task that succeeds.
	Stderr *bytes.Buffer
	// Report, if set, is filled in. Its files are moved to FileDirectory, on the manager's file system, or discarded if that is empty.
	Report        *Report
	FileDirectory string
	// OnWorkerStart is called when a new worker has read this task. A sandbox with a worker requires it.
	OnWorkerStart func(startDuration time.Duration)
	// Shell, if set, replaces Command, Stdin and Stdout.
	Shell *Shell
}

// Sandbox runs the tasks of one job, one at a time.
type Sandbox struct {
	manager *Manager
	// closing ends when Close is called.
	closing context.Context
	cancel  context.CancelFunc
	logPath string

	// mutex is held for the whole of each call.
	mutex     sync.Mutex
	spec      Spec
	directory string
	// runsInit is set while this sandbox prepares the job's files.
	runsInit bool
	// runner is nil after the memory limit killed it. The next task starts another.
	runner *runnerHandle
	// hostPrograms wait for TakeHostPrograms.
	hostPrograms []HostProgram
}

// The subdirectories of Sandbox.directory.
const (
	inputDirectory   = "input"
	rootDirectory    = "root"
	scratchDirectory = "scratch"
)

func (s *Sandbox) create(ctx context.Context) (err error) {
	spare := s.manager.takeSpare(s.spec)
	if s.directory, s.runner = spare.directory, spare.runner; s.runner == nil {
		if s.directory, err = s.manager.createDirectory(); err != nil {
			return err
		}
	}
	s.logPath = filepath.Join(s.directory, scratchDirectory, logName)
	if err := s.prepareJobFiles(ctx); err != nil || s.spec.JobFiles.failure != nil {
		return err
	}
	s.spec.Assets = nil
	return s.ensureRunner(ctx)
}

// ensureRunner ensures that there is a runner that has its setup.
func (s *Sandbox) ensureRunner(ctx context.Context) error {
	// A spare runner may have been killed while it waited.
	if s.runner != nil && (s.runner.stopKill != nil || s.configureRunner(ctx) == nil) {
		return nil
	}
	return s.startRunner(ctx)
}

func (m *Manager) allocateName() string {
	return "sandbox-" + strconv.FormatUint(m.runnerNumber.Add(1), 10)
}

// RunTask returns when all of the task's processes have ended. failure is the user's failure, including
// one of Init. err is the system's (ctx, Stdin, Stdout, a broken sandbox): the caller discards the attempt and closes the sandbox.
func (s *Sandbox) RunTask(ctx context.Context, task Task) (failure *api.TaskError, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if task.Shell != nil && s.runner != nil && s.runner.command != "" {
		s.stopRunner() // After Init, its filter lets only traced processes send signals.
	}
	if failure, err := s.prepareRequest(ctx); failure != nil || err != nil {
		return failure, err
	}
	request := &sandboxpb.Request{InputUrl: []byte(replaceNUL(task.InputURL)), Variables: task.Variables}
	if request.HasInputTree = task.InputTree != nil; request.HasInputTree {
		if failure := checkTreeNames(task.InputTree, api.OutputConflict); failure != nil {
			if failure.Code == api.OutputConflict {
				failure.Message += "; " + task.NameClashAdvice
			}
			return failure, nil
		}
		directory := filepath.Join(s.directory, inputDirectory)
		defer func() { err = errors.Join(err, removeContents(directory)) }()
		if err := s.manager.placeTree(directory, task.InputTree, 0o444); err != nil {
			return nil, err
		}
	}
	files, failure := s.listInputFiles(request, task)
	if failure != nil {
		return failure, nil
	}
	if len(files) > 0 {
		task.Input, task.Sidecars = &files[0], files[1:]
		if request.Files = inlineFiles(files); request.Files == nil {
			directory := filepath.Join(s.directory, inputDirectory)
			defer func() { err = errors.Join(err, emptyLayers(directory)) }()
			err := s.manager.placeTree(directory, files, 0o444)
			if err == nil && s.spec.IsWorker {
				request.Sources, err = listSources(files)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return s.execute(ctx, request, task)
}

// prepareRequest ensures that there is a runner, unless every task of the job fails.
func (s *Sandbox) prepareRequest(ctx context.Context) (*api.TaskError, error) {
	if s.closing.Err() != nil {
		return nil, errClosed
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if failure := s.spec.JobFiles.failure; failure != nil {
		return new(*failure), nil
	}
	return nil, s.ensureRunner(ctx)
}

func newReport(reply *sandboxpb.Reply, cpuMicroseconds int64) Report {
	report := Report{
		StderrSize: reply.StderrSize, PeakMemoryBytes: reply.PeakMemoryBytes, LeftWorkFiles: reply.LeftWorkFiles,
		CPUMicroseconds: cpuMicroseconds, IsStartFailure: reply.IsStartFailure,
	}
	report.StderrHead, report.StderrTail = copyStderr(reply)
	for _, file := range reply.Files {
		report.Files = append(report.Files, File{Name: string(file.Name), Data: bytes.Clone(file.Data)})
		report.FileSize += int64(len(file.Data))
	}
	return report
}

func (s *Sandbox) execute(ctx context.Context, request *sandboxpb.Request, task Task) (*api.TaskError, error) {
	runner := s.runner
	if task.Shell == nil && (task.Command != runner.command || task.Command == "") {
		if err := driver.Validate(task.Command); err != nil {
			return &api.TaskError{Code: api.NonZeroExit, ExitCode: 2, Message: err.Error()}, nil
		}
		request.Command, runner.command = []byte(task.Command), task.Command
	}
	request.IsWorker, runner.onWorkerStart = s.spec.IsWorker && !request.IsInit, task.OnWorkerStart
	var observedStart time.Time
	if request.IsWorker && len(request.Batch) == 0 {
		if request.SkipsOpens = s.spec.JobFiles.observedStarts.hasRecentStart(task.Command); !request.SkipsOpens && !s.HasWorker() {
			observedStart = time.Now()
		}
	}
	if task.Stdout == nil {
		task.Stdout = io.Discard
	}
	check, err := s.startInputCheck(ctx, request, task)
	if err != nil {
		return nil, err
	}
	defer check.close()
	request.DeclinesStreams, runner.decodedPaths = task.DeclinesStreams, &check.decodedPaths
	if request.KeepsDefaultPipes = !s.manager.pipeBudget.TryAcquire(1); !request.KeepsDefaultPipes {
		defer s.manager.pipeBudget.Release(1)
	}
	var killBaseline int64
	if runner.cgroup == nil {
		killBaseline = s.manager.kills.getCount(maxKillCountAge)
	}
	mayRunAgain := s.HasWorker() && len(request.Batch) == 0 && !task.DeclinesStreams
	stopKill := context.AfterFunc(ctx, runner.kill)
	result, err := runner.run(ctx, request, task)
	if err == nil {
		s.addHostPrograms(runner.lastReply)
	}
	if err == nil && s.wasKilledByMachine(result, killBaseline) {
		err = errMachineOutOfMemory
	}
	if err == nil && result.GetCode() == scratchFaultCode {
		err = newScratchError(syscall.Errno(result.ExitCode))
	}
	if !stopKill() {
		err = ctx.Err()
	}
	if err == nil && runner.lastReply.IsStreamDeclined {
		return nil, ErrStreamDeclined
	}
	if err == nil && request.IsWorker {
		var hasSharedDamage bool
		if result, hasSharedDamage, err = s.checkWorkerReads(ctx, check, task, result); hasSharedDamage {
			defer s.stopRunner()
		}
	} else if err == nil && result == nil {
		result, err = s.checkInputs(ctx, check, runner.lastReply)
	}
	if err != nil {
		if task.Report != nil {
			// If the memory limit has killed the runner, its log is all that remains.
			task.Report.StderrTail, task.Report.StderrSize = s.ReadLog()
		}
		failure, err := s.handleError(err)
		if failure != nil && mayRunAgain {
			// The cause may be an output in memory, which counts for no process, or a leak of the worker's earlier tasks.
			return nil, ErrStreamDeclined
		}
		return failure, err
	}
	reply := runner.lastReply
	if task.Report != nil {
		*task.Report = newReport(reply, runner.lastCPUMicroseconds)
		if result == nil {
			task.Report.InputReads = check.getInputReads(request, reply)
		}
	}
	if reply.HasOutputFiles {
		if result != nil {
			task.FileDirectory = ""
		}
		if err := s.collectOutputs(task); err != nil {
			return nil, fmt.Errorf("collect the task's output files: %w", err)
		}
	}
	if result == nil {
		if task.Stderr != nil {
			task.Stderr.Write(reply.Stderr)
		}
		if !observedStart.IsZero() {
			s.spec.JobFiles.observedStarts.times.Store(task.Command, observedStart)
		}
		return nil, nil
	}
	return convertFailure(result), nil
}

func convertFailure(failure *sandboxpb.Failure) *api.TaskError {
	if failure == nil {
		return nil
	}
	return &api.TaskError{
		Code:     api.TaskErrorCode(failure.Code),
		ExitCode: int(failure.ExitCode),
		Message:  strings.ToValidUTF8(string(failure.Message), replacementCharacter),
		Stderr:   strings.ToValidUTF8(string(failure.Stderr), "?"),
	}
}

func (s *Sandbox) stopRunner() {
	if s.runner != nil {
		s.runner.stop()
		s.runner = nil
	}
}

// handleError stops the runner. The runner shares its tasks' cgroup, so their memory use can be what killed it.
func (s *Sandbox) handleError(cause error) (*api.TaskError, error) {
	runner := s.runner
	s.runner = nil
	isRunnerLost := errors.Is(cause, errRunnerLost)
	isOutOfMemory := isRunnerLost && runner.hasNewOOMKills()
	if isOutOfMemory && !runner.cgroup.hasReachedLimit() {
		cause, isOutOfMemory = errMachineOutOfMemory, false
	}
	diagnostics := runner.stop()
	switch {
	case s.closing.Err() != nil:
		return nil, errClosed
	case isOutOfMemory:
		failure := newMemoryFailure(s.spec.Limits.MemoryBytes)
		return &api.TaskError{Code: api.MemoryLimitExceeded, Message: string(failure.Message)}, nil
	case isRunnerLost && diagnostics != "":
		return nil, fmt.Errorf("%w: %s", cause, diagnostics)
	}
	return nil, cause
}

// Close kills a running task and removes the sandbox's files. It may be called more than once, and during RunTask.
func (s *Sandbox) Close() {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopRunner()
	if s.directory != "" {
		s.manager.removeDirectory(s.directory)
		s.directory = ""
		s.manager.prepareSpare(s.spec.Root)
	}
	if s.spec.JobFiles != nil {
		s.spec.JobFiles.Release()
		s.spec.JobFiles = nil
	}
	s.manager.mutex.Lock()
	delete(s.manager.sandboxes, s)
	s.manager.mutex.Unlock()
}
