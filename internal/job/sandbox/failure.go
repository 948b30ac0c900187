package sandbox

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// runsBash reports whether the task's only stage is the command's script.
func (e *execution) runsBash() bool {
	return !e.isInterpreted && len(e.stages) > 0 && e.stages[0].name == ""
}

// hasFailedStage reports whether the script, which may still run, has reported a stage that did not pass.
func (e *execution) hasFailedStage() bool {
	if e.hasNewProcesses {
		e.readRecords()
	}
	return e.checker != nil && e.checker.Poll() != nil
}

// findFailure returns why the command has failed, or nil. All its processes have ended.
func (e *execution) findFailure() *sandboxpb.Failure {
	var observed *shell.StageFailure
	if e.checker != nil {
		var status int
		if e.runsBash() {
			status = e.processes[0].status
		}
		// A task that is void or has exceeded a limit needs no file to be decoded.
		deadline := e.watchdog.start.Add(time.Duration(e.setup.TimeoutNanoseconds))
		if e.needsRerun || e.limitFailure != nil {
			deadline = time.Time{}
		}
		observed = e.checker.Finish(deadline, status)
	}
	switch {
	case e.needsRerun:
		return nil
	case e.runsBash() && observed != nil:
		return e.newStageFailure(*observed, e.processes[0])
	case !e.runsBash() && !e.isInterpreted:
		for index, child := range e.processes {
			// An interactive shell's status is no stage's.
			if name := e.stages[index].name; child.status != 0 && (e.request.Shell != nil || !shell.StagePassed(name, child.status)) {
				return e.newStageFailure(shell.StageFailure{Program: name, Index: index, StageCount: len(e.stages), Status: child.status}, child)
			}
		}
	}
	if observed == nil {
		return nil
	}
	return e.newStageFailure(*observed, process{})
}

func (e *execution) newStageFailure(failed shell.StageFailure, child process) *sandboxpb.Failure {
	if failed.Status == shell.SignalStatusBase+int(unix.SIGXFSZ) {
		return newDiskFailure(e.setup.DiskLimitBytes)
	}
	message := failed.String()
	if errno := child.getExecuteError(); errno != 0 {
		message += ": cannot execute: " + errno.Error()
	}
	return &sandboxpb.Failure{Code: string(api.NonZeroExit), ExitCode: int32(failed.Status), Message: []byte(message)}
}
