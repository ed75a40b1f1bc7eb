package eventloop

import "time"

// interest is the set of conditions for which a socket is polled. A poller may report a condition only once, until
// it arises again or the interest is modified. A short read proves that a socket is empty, so no system call is spent
// on learning that.
type interest uint8

const (
	interestRead interest = 1 << iota
	interestWrite
)

// conditions is the non-empty set of facts that an event reports.
type conditions uint8

const (
	conditionReadable conditions = 1 << iota
	conditionWritable
	// conditionInputEnded means that the end of input follows the readable data.
	conditionInputEnded
	// conditionFailed is reported whatever the interest.
	conditionFailed
)

type event struct {
	descriptor int
	conditions conditions
}

// selectIf returns c if mask is not 0, and the empty set otherwise.
func (c conditions) selectIf(mask uint32) conditions {
	if mask == 0 {
		return 0
	}
	return c
}

type pollResult struct {
	// events lists every ready socket unless isInterrupted, and is valid until the next poll.
	events        []event
	isWoken       bool
	isInterrupted bool
}

func roundUpToMilliseconds(timeout time.Duration) int {
	return int((timeout + time.Millisecond - 1) / time.Millisecond)
}
