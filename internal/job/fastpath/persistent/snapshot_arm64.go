package persistent

import "errors"

// Every stage is started by execve on arm64.
const isSupported = false

func installStub(int, uint64, int, bool) (stackLayout, error) {
	return stackLayout{}, errors.ErrUnsupported
}
