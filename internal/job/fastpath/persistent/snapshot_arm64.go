package persistent

import (
	"errors"

	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// Every stage is started by execve on arm64.
const isSupported = false

func installStub(int, uint64, stubOptions) (stackLayout, error) {
	return stackLayout{}, errors.ErrUnsupported
}

func installShellServer(*sandbox.Runner, int, uint64) (int64, error) { return 0, errors.ErrUnsupported }
