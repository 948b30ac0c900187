package link

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleeper waits on a timerfd. An idle Go process rounds its own timers up to
// a millisecond, which would lengthen an emulated round trip by up to 2 ms.
type sleeper struct {
	descriptor int
	// file is nil if no timerfd was available.
	file *os.File
}

func newSleeper() sleeper {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return sleeper{}
	}
	return sleeper{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}
}

func (s sleeper) sleepUntil(deadline time.Time) {
	if delay := time.Until(deadline); delay > 0 && s.file != nil &&
		unix.TimerfdSettime(s.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) == nil {
		var expirationCount [8]byte
		_, _ = s.file.Read(expirationCount[:]) // time.Sleep covers a failure.
	}
	time.Sleep(time.Until(deadline))
}

func (s sleeper) close() { _ = s.file.Close() }
