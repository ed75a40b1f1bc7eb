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

type event struct {
	descriptor int
	isReadable bool
	isWritable bool
	// hasInputEnded reports that the end of input follows the readable data.
	hasInputEnded bool
	// isFailed is reported whatever the interest.
	isFailed bool
}

type pollResult struct {
	// events is valid until the next poll.
	events  []event
	isWoken bool
	// isTruncated reports that more sockets may be ready than events lists.
	isTruncated bool
}

func roundUpToMilliseconds(timeout time.Duration) int {
	return int((timeout + time.Millisecond - 1) / time.Millisecond)
}
