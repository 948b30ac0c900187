package job

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"
)

// ErrPanic is wrapped by the errors of CatchPanic.
var ErrPanic = errors.New("internal error")

// stackLog bounds the stack traces of a job in which each task panics.
var stackLog = rate.Sometimes{Interval: time.Second}

// CatchPanic calls run, and returns its panic as an error. Work for one job runs under it, because a panic that the
// job's data causes would otherwise end each node that takes the job over. The stack goes where the runtime prints it.
func CatchPanic(run func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", ErrPanic, value)
			stackLog.Do(func() { fmt.Fprintf(os.Stderr, "panic in a job: %v\n%s", value, debug.Stack()) })
		}
	}()
	return run()
}

// GuardPanic returns a function for an errgroup that calls run under CatchPanic.
func GuardPanic(run func() error) func() error {
	return func() error { return CatchPanic(run) }
}
