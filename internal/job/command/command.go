// Package command is the sandbox's driver. It runs a task's command on a fast path or in bash, and decides from
// what the sandbox has observed whether it has succeeded. A binary that builds sandboxes must import it.
package command

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/fastpath"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
	"github.com/mobula-store/mobula/internal/job/shell"
)

func init() {
	sandbox.Register(sandbox.Driver{Validate: shell.Validate, NewExecutor: newExecutor, FastPathPrograms: fastpath.Programs})
}

// executor implements sandbox.Executor.
type executor struct {
	runner  *sandbox.Runner
	engine  *fastpath.Engine
	command *shell.Command
	// checker is that of the running task, or nil until it has a traced process.
	checker *shell.Checker
}

func newExecutor(runner *sandbox.Runner) sandbox.Executor {
	return &executor{runner: runner, engine: fastpath.NewEngine(runner)}
}

func (x *executor) SetCommand(text string) (err error) {
	x.command, err = x.engine.SetCommand(text)
	return err
}

func (x *executor) DecodeInput(data []byte) bool { return x.engine.DecodeInput(data) }

func (x *executor) StreamsInput(e *sandbox.Execution) bool {
	return !e.IsInteractive() && x.engine.StreamsInput(e)
}

func (x *executor) Intercept(e *sandbox.Execution, process *trace.Suspension) bool {
	started := x.checker.GetProcess(process.PID)
	// The start of any other program costs a task with a small input nothing.
	return started != nil && (started.IsDecompressor() || e.Input.Data == nil) && x.engine.Intercept(e, process)
}

func (x *executor) NewObserver() sandbox.Observer {
	x.checker = shell.NewChecker(x.command)
	x.checker.AllowsDamagedInputs = x.runner.GetSetup().AllowsDamagedInputs
	return observer{x.checker}
}

func (x *executor) Run(e *sandbox.Execution) (outcome sandbox.Outcome, err error) {
	if x.checker = nil; e.IsInteractive() {
		outcome.Failure, err = runShell(e)
		return outcome, err
	}
	result, isDeclined, err := x.engine.Run(e)
	if isDeclined && e.Environment.BashPath == "" {
		return sandbox.Outcome{Failure: x.describeMissingBash(e)}, nil
	} else if isDeclined {
		result.Exits, err = x.runBash(e)
	}
	if err != nil {
		return outcome, err
	}
	outcome.Failure = x.findFailure(e, result.Exits, isDeclined)
	outcome.HasTestedFailure = x.checker != nil && x.checker.HasTestedFailure()
	if outcome.Failure != nil && (result.IsInterpreted || e.HasDelegated()) {
		e.RequireRerun()
	} else if outcome.Failure == nil && !result.IsInterpreted && e.CanContinue() {
		x.engine.RecordSuccess(e, result.Exits)
	}
	if isDeclined && e.NeedsRerun() && e.HasDelegated() {
		x.engine.RecordRerun()
	}
	return outcome, nil
}

// runBash runs the command with its inserted checks.
func (x *executor) runBash(e *sandbox.Execution) ([]sandbox.Exit, error) {
	err := e.PrepareProcesses()
	stdin := e.Input.Pipe
	switch {
	case err != nil:
		return nil, err
	case stdin < 0 && (e.Input.Path == "" || e.Input.IsRow):
		stdin = e.GetNullDevice()
	case stdin < 0:
		if stdin, err = e.OpenInputFile(); err != nil {
			return nil, err
		}
		defer unix.Close(stdin)
	}
	stdout, stderr := e.GetOutputPipes()
	return x.engine.RunBash(e, []int{stdin, stdout, stderr})
}

// runShell runs an interactive task, whose status is no stage's.
func runShell(e *sandbox.Execution) (*sandboxpb.Failure, error) {
	if err := e.StartShell(); errors.Is(err, sandbox.ErrNoBash) {
		return newFailure(taskenv.NotFoundStatus, "the image has no bash, which a shell needs"), nil
	} else if err != nil {
		return nil, err
	}
	exits, err := e.Wait(nil)
	if err != nil || exits[0].Status == 0 {
		return nil, err
	}
	return describeExit(exits[0]), nil
}

func (x *executor) describeMissingBash(e *sandbox.Execution) *sandboxpb.Failure {
	message := "the image has no bash, so the command must be one pipeline of programs, with no builtin, pattern or substitution"
	if name := x.engine.FindMissingProgram(e); name != "" {
		message = name + ": the image has no such program, or lacks its interpreter"
	}
	return newFailure(taskenv.NotFoundStatus, message)
}

// findFailure returns why the command has failed, or nil. exits has bash if isBash is set, and otherwise the stages of a plain pipeline.
func (x *executor) findFailure(e *sandbox.Execution, exits []sandbox.Exit, isBash bool) (failure *sandboxpb.Failure) {
	var bash sandbox.Exit
	for _, exit := range exits {
		if isBash {
			bash = exit
		} else if failure == nil && !x.command.StagePassed(exit.Index, exit.Name, exit.Status) {
			failure = describeExit(exit)
		}
	}
	if x.checker == nil {
		return failure
	}
	deadline := e.GetDeadline()
	if failure != nil || !e.CanContinue() {
		deadline = time.Time{} // The outcome needs no file to be decoded.
	}
	if observed := x.checker.Finish(deadline, bash.Status); failure == nil && observed != nil {
		return describeFailure(*observed, bash.ExecuteError)
	}
	return failure
}

func describeExit(exit sandbox.Exit) *sandboxpb.Failure {
	return describeFailure(shell.StageFailure{Program: exit.Name, Index: exit.Index, StageCount: exit.Count, Status: exit.Status}, exit.ExecuteError)
}

func describeFailure(failed shell.StageFailure, executeError unix.Errno) *sandboxpb.Failure {
	message := failed.String()
	if executeError != 0 {
		message += ": cannot execute: " + executeError.Error()
	}
	return newFailure(failed.Status, message)
}

func newFailure(status int, message string) *sandboxpb.Failure {
	return &sandboxpb.Failure{Code: string(api.NonZeroExit), ExitCode: int32(status), Message: []byte(message)}
}

// observer implements sandbox.Observer.
type observer struct{ *shell.Checker }

func (o observer) AddStage(pid int, stage sandbox.Stage) {
	if stage.Name == "" {
		o.AddShell(pid)
	} else {
		o.Checker.AddStage(pid, stage.Name, stage.Index, stage.Count)
	}
}

func (o observer) HasFailed() bool { return o.Poll() != nil }

func (o observer) FinishTask(e *sandbox.Execution) *sandboxpb.Failure {
	if failed := o.Checker.FinishTask(e.GetDeadline()); failed != nil {
		return describeFailure(*failed, 0)
	}
	return nil
}

func (o observer) GetReader(pid int) sandbox.Reader {
	if process := o.GetProcess(pid); process != nil {
		return process
	}
	return nil
}
