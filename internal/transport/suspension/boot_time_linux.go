package suspension

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootTime returns the time since the boot, with suspensions.
func ReadBootTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every kernel that Go supports has this clock.
	return time.Duration(now.Nano())
}
