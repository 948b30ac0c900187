// Package taskenv names what the sandbox provides to a task, and the shell code relies on.
package taskenv

import (
	"golang.org/x/sys/unix"
)

// The variables that describe a task.
const (
	InputFileVariable      = "MOBULA_INPUT_FILE"
	InputVariable          = "MOBULA_INPUT"
	InputDirectoryVariable = "MOBULA_INPUT_DIR"
	JobIDVariable          = "MOBULA_JOB_ID"
	GroupVariable          = "MOBULA_GROUP"
)

const (
	// InputDirectory holds the files that a task reads.
	InputDirectory = "/input"
	// ReportPath is the FIFO to which a command's inserted checks write their records. A NUL ends each.
	ReportPath = "/mobula/report"
	// FirstSubstitutionDescriptor is that of a program's first process substitution. Bash counts down from it.
	FirstSubstitutionDescriptor = 63

	// SignalStatusBase plus a signal's number is the status of a process that the signal ended.
	SignalStatusBase = 128
	// NotFoundStatus is that of a program that does not exist.
	NotFoundStatus = 127
)

// GetStatus returns a process's status as bash reports it.
func GetStatus(status unix.WaitStatus) int {
	if status.Signaled() {
		return SignalStatusBase + int(status.Signal())
	}
	return status.ExitStatus()
}
