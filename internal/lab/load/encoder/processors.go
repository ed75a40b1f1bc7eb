package encoder

import "runtime"

// hostsPerProcessor is about a fifth of a core.
const hostsPerProcessor = 32

// LimitProcessors lowers GOMAXPROCS for a process that runs hostCount hosts and nothing else. With an idle processor,
// the Go scheduler wakes a second thread for each frame, which costs more than building the frame.
// See journal/origin-data-path.md.
func LimitProcessors(hostCount int) (restore func()) {
	previous := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(previous, 1+hostCount/hostsPerProcessor))
	return func() { runtime.GOMAXPROCS(previous) }
}
