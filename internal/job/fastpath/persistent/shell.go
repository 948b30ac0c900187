package persistent

import (
	"errors"

	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// StartupPath names no file. A shell server's script sources it, and each fork then reads its pipe instead.
const StartupPath = "/mobula/startup"

// CreateShellServer starts bash, stops it where it opens StartupPath, and makes it a server for
// sandbox.Execution.StartFromServer. It takes the arguments of sandbox.Runner.CreateResident.
func CreateShellServer(runner *sandbox.Runner, bash sandbox.Program, handleLoss func()) (*sandbox.Resident, error) {
	if !isSupported || changesLinking(bash) {
		return nil, errors.ErrUnsupported
	}
	return runner.CreateResident(bash, func(pid int, ptraceKey uint64) (int64, error) {
		return installShellServer(runner, pid, ptraceKey)
	}, handleLoss)
}
