package suspension

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadBootTime returns the time since the boot, with suspensions.
func ReadBootTime() time.Duration {
	var now unix.Timespec
	// Every kernel that Go supports has this clock. unix.ClockGettime would wake the scheduler's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
