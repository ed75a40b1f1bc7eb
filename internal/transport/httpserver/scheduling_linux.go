package httpserver

import (
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice replaces the kernel's default of about 3 ms.
const timeSlice = 500 * time.Microsecond

// handshakeNiceIncrement gives a thread for handshakes a quarter of a core that it shares with a busy worker.
const handshakeNiceIncrement = 5

// lowerThreadPriority applies handshakeNiceIncrement to the calling thread.
func lowerThreadPriority() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	return os.NewSyscallError("setpriority", unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)+handshakeNiceIncrement))
}

// requestShortTimeSlices makes the kernel run the process's threads sooner and for less time on a busy machine. Their
// share of the CPU is unchanged, so this needs no privilege. Linux ignores it before version 6.12.
func requestShortTimeSlices() error {
	// A thread inherits its creator's setting, so a second pass covers those that were created during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := setTimeSlice(thread.Name()); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// setTimeSlice keeps the thread's nice value, and any other policy that the operator has chosen.
func setTimeSlice(threadName string) error {
	threadID, err := strconv.Atoi(threadName)
	if err != nil {
		return err
	}
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return os.NewSyscallError("sched_getattr", err)
	}
	attributes.Runtime = uint64(timeSlice)
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(threadID, attributes, 0))
}
