package sandbox

import (
	"errors"
	"os"
	"syscall"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// Driver gives commands their meaning. The sandbox itself only starts, limits and observes processes.
type Driver struct {
	// Validate runs in the node. It returns why Executor.SetCommand would refuse command.
	Validate func(command string) error
	// NewExecutor runs in a runner, before its first task.
	NewExecutor func(*Runner) Executor
	// FastPathPrograms are the names for which Runner.IsKnownProgram can hold in an image.
	FastPathPrograms []string
}

// Executor runs the tasks of one runner. An error ends the runner.
type Executor interface {
	// SetCommand sets the command of the following tasks.
	SetCommand(command string) error
	// DecodeInput precedes Run for an input in memory. It reports whether it has found data to be an intact compressed file.
	DecodeInput(data []byte) bool
	// StreamsInput precedes that. It reports whether the task's only reader will be a stream, which checks what it reads.
	StreamsInput(*Execution) bool
	// Intercept reports whether it has started a stream in place of a process.
	Intercept(*Execution, *trace.Suspension) bool
	// NewObserver is called before the first traced process of an execution.
	NewObserver() Observer
	// Run returns when the task has no process left. The outcome does not count if the execution is void or has exceeded a limit.
	Run(*Execution) (Outcome, error)
}

// Outcome is what an Executor concludes from the statuses.
type Outcome struct {
	// Failure is nil if the command has succeeded.
	Failure *sandboxpb.Failure
	// HasTestedFailure is set if Reader.HasTestedFailure or Reader.OnlyChecksInput holds for any process.
	HasTestedFailure bool
}

// Observer receives what the processes of one execution do. Each record arrives before the later events.
type Observer interface {
	trace.Observer
	// AddStage adds a process of Execution.Start.
	AddStage(pid int, stage Stage)
	// AddRecord takes one from taskenv.ReportPath.
	AddRecord(record string)
	// HasFailed is called at each check of the limits. If it holds, the task is killed.
	HasFailed() bool
	// GetReader returns a process that has not ended, or nil. The result stays valid after its end.
	GetReader(pid int) Reader
	// HasExitingProcess reports whether a process that is about to end may still fail the task.
	HasExitingProcess() bool
	// FinishTask follows a worker's answer. It returns the failure among the events since its last call, or nil.
	FinishTask(*Execution) *sandboxpb.Failure
}

// Reader is a process that may read a damaged input. IsDecompressor is valid while it runs, and the rest after Executor.Run.
type Reader interface {
	// HasTestedFailure reports whether the command then keeps its outcome.
	HasTestedFailure() bool
	// OnlyChecksInput reports whether the process has only checked a file, and has failed.
	OnlyChecksInput() bool
	// HasFailedToDecode reports whether it has failed as such a check, or as a decompressor of compressed data.
	HasFailedToDecode() bool
	IsDecompressor() bool
	// CopiesInput reports whether the program writes only bytes that it has read, as cat does.
	CopiesInput() bool
	// MayReadStdin is false if the program leaves its stdin alone, or to the programs that it starts.
	MayReadStdin() bool
}

var (
	driver      Driver
	errNoDriver = errors.New("this binary has no sandbox driver: import package job/command")
)

// Register sets the binary's driver. It takes over a process that was started as a runner, and must be called from an init function.
//
// A runner's limits and credentials are set on its main thread, to which init is bound. Starting there
// also skips the initialization of the binary's later packages, which is half of a runner's start.
func Register(registered Driver) {
	if driver = registered; len(os.Args) > 0 && os.Args[0] == runnerName {
		serveTasks()
		syscall.Exit(0)
	}
}
