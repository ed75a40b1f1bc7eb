package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/cluster/topology"
)

const (
	// timerSlack is the time by which the kernel may delay a timer. The Go runtime polls every 20 µs after a blocking system
	// call, and an idle thread sleeps for 3 µs before it takes another's goroutine. With the default, those wake-ups are
	// a sixth of a node's CPU time. See journal/system-cost.md.
	timerSlack        = time.Millisecond
	defaultTimerSlack = 50 * time.Microsecond
)

// rolesWithTimerSlack omits the ingest node, whose encoders would inherit the slack.
var rolesWithTimerSlack = []topology.Role{
	topology.RoleControl, topology.RoleOrigin, topology.RoleRelay, topology.RoleEdge, topology.RoleRouter, topology.RoleArchiver,
}

// init executes the program again with timerSlack, unless the operator has set one. Only that reaches the threads which the runtime
// has already started. It runs on the main thread, which holds the parent-death signal. After a failure, the node only costs more.
func init() {
	if len(os.Args) < 2 || !slices.Contains(rolesWithTimerSlack, topology.Role(os.Args[1])) || readTimerSlack() != defaultTimerSlack {
		return
	}
	var descriptorLimit unix.Rlimit
	path, err := findExecutable()
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit) != nil {
		return
	}
	if setTimerSlack(timerSlack); readTimerSlack() == timerSlack {
		_ = unix.Exec(path, os.Args, os.Environ())
		// Exec has restored the soft RLIMIT_NOFILE from before the runtime raised it, which is usually 1,024.
		_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &descriptorLimit)
		setTimerSlack(defaultTimerSlack)
	}
}

// setTimerSlack affects the calling thread. The kernel ignores it for a real-time thread.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

func readTimerSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // A failure returns 0.
	return time.Duration(nanoseconds)
}
