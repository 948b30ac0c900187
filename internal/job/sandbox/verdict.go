package sandbox

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// maxReportBytes bounds what is read of a file of records.
const maxReportBytes = 4 << 20

// runsBash reports whether the task's only stage is the command's script.
func (e *execution) runsBash() bool { return e.stages[0].name == "" }

// classifyStages returns the failure of the first stage that did not pass, or nil.
func (e *execution) classifyStages() *sandboxpb.Failure {
	if e.runsBash() {
		report, isComplete := readRecords(shell.ReportPath)
		if report != "" {
			_ = unix.Unlink(shell.ReportPath) // Otherwise the workspace's reset removes it, at a higher cost.
		}
		if failed := e.planner.current.command.Judge(report, e.processes[0].status); failed != nil {
			return e.newStageFailure(*failed, e.processes[0])
		}
		return newRecordFailure(isComplete)
	}
	for index, stage := range e.stages {
		// An interactive shell has no plan, and its status is no stage's.
		if child := e.processes[index]; child.status != 0 &&
			(e.request.Shell != nil || !shell.StagePassed(stage.name, child.status) || e.planner.current.command.HasScriptStopped(index, child.status)) {
			return e.newStageFailure(shell.StageFailure{Program: stage.name, Index: index, StageCount: len(e.stages), Status: child.status}, child)
		}
	}
	return nil
}

// classifyDamage returns the failure of a decompressor or a library at any depth whose damaged input the command did not test, or nil.
func (e *execution) classifyDamage() *sandboxpb.Failure {
	if !e.hasNewProcesses && e.libraryDamage == nil || e.request.Shell != nil {
		return nil
	}
	records, isComplete := readRecords(shell.DamagePath)
	failed := shell.FindDamage(records)
	if e.libraryDamage != nil && records == "" && isComplete && unix.Access(shell.CheckMarkerPath, unix.F_OK) != nil {
		failed = e.libraryDamage
	}
	if failed != nil {
		return e.newStageFailure(*failed, process{})
	}
	return newRecordFailure(isComplete)
}

// newRecordFailure returns nil if isComplete is set.
func newRecordFailure(isComplete bool) *sandboxpb.Failure {
	if isComplete {
		return nil
	}
	return &sandboxpb.Failure{Code: string(api.NonZeroExit), ExitCode: 1, Message: []byte("the record of the command's statuses in /dev/shm is empty, as after ulimit -f 0, or exceeds 4 MiB")}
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

// readStageReport returns what the script has recorded so far.
func readStageReport() string {
	report, _ := readRecords(shell.ReportPath)
	return report
}

// readRecords reads a file that the task controls, and creates with its first record. Unless isComplete is set, a record may be missing.
func readRecords(path string) (_ string, isComplete bool) {
	var file *os.File
	openFile := func() (err error) {
		file, err = os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
		return err
	}
	err := openFile()
	if errors.Is(err, fs.ErrPermission) {
		err = runPrivileged(openFile)
	}
	if err != nil {
		return "", errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	records, _ := io.ReadAll(io.NewSectionReader(file, 0, maxReportBytes))
	return string(records), len(records) > 0 && len(records) < maxReportBytes
}
