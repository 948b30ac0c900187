package wait

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClock reads CLOCK_BOOTTIME, the monotonic clock that also counts suspended time. Leases use it.
// A simulation replaces it before any node starts.
var ReadBootClock = func() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(now.Nano())
}
