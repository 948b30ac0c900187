package sandbox

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// maxReportBytes bounds what is read of the script's report, whose first records decide.
const maxReportBytes = 1 << 20

// runsBash reports whether the task's only stage is the command's script.
func (e *execution) runsBash() bool { return e.stages[0].name == "" }

// classifyStages returns the failure of the first stage that did not pass, or nil.
func (e *execution) classifyStages() *sandboxpb.Failure {
	if e.runsBash() {
		report := readStageReport()
		if report != "" {
			_ = unix.Unlink(shell.ReportPath) // Otherwise the workspace's reset removes it, at a higher cost.
		}
		if failed := e.planner.current.command.Judge(report, e.processes[0].status); failed != nil {
			return e.newStageFailure(*failed, e.processes[0])
		}
		return nil
	}
	for index, stage := range e.stages {
		// The status of an interactive shell is no stage's.
		if child := e.processes[index]; !shell.StagePassed(stage.name, child.status) || e.request.Shell != nil && child.status != 0 {
			return e.newStageFailure(shell.StageFailure{Program: stage.name, Index: index, StageCount: len(e.stages), Status: child.status}, child)
		}
	}
	return nil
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

// reportOrphan adds the status of a process that outlived its shell to the report, if there is one. It may be a job that the report names.
func reportOrphan(pid, status int) {
	if report, err := unix.Open(shell.ReportPath, unix.O_WRONLY|unix.O_APPEND|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		_, _ = unix.Write(report, []byte(shell.FormatOrphanStatus(pid, status)))
		closeAll(report)
	}
}

// readStageReport returns what the script has recorded so far. The task controls the file.
func readStageReport() string {
	file, err := os.OpenFile(shell.ReportPath, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return ""
	}
	defer file.Close()
	report, _ := io.ReadAll(io.NewSectionReader(file, 0, maxReportBytes))
	return string(report)
}
