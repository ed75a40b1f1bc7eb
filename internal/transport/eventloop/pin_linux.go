package eventloop

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// IsPinned makes each connection's two ends run on one processor.
var IsPinned = os.Getenv("PIN_LOOPS") != ""

// PinThread binds the calling goroutine to a processor.
func PinThread(processor int) {
	if IsPinned {
		runtime.LockOSThread()
		var set unix.CPUSet
		set.Set(processor % runtime.NumCPU())
		_ = unix.SchedSetaffinity(0, &set)
	}
}
