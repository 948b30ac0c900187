package persistent

import "errors"

// Every stage is started by execve on arm64.
const isSupported = false

func installStub(int, uint64, stubOptions) (stackLayout, error) {
	return stackLayout{}, errors.ErrUnsupported
}

func installShellServer(int, uint64) (int64, error) { return 0, errors.ErrUnsupported }
