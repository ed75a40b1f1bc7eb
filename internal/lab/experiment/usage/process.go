package usage

import (
	"runtime"
	"syscall"
	"time"
)

// ReadOwnProcess returns the CPU time and the peak resident size of the calling process.
func ReadOwnProcess() Usage {
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	residentBytes := float64(resources.Maxrss)
	if runtime.GOOS == "linux" {
		residentBytes *= 1024
	}
	cpuTime := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	return Usage{CPUSeconds: cpuTime.Seconds(), ResidentBytes: residentBytes}
}
