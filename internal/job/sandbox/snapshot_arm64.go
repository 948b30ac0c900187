package sandbox

import "errors"

// Every stage is started by execve on arm64.
const supportsPersistence = false

func installStub(int, int, bool) (stackLayout, error) { return stackLayout{}, errors.ErrUnsupported }
