package eventloop

import (
	"os"
	"time"
)

// This file has the ways in which a load generator changes how a connection is read.

// maxLimitedReadCount is the number of further reads that a connection with a read limit makes in one turn.
const maxLimitedReadCount = 8

// SetReadLimit bounds each read of a cleartext connection to size bytes, or restores the default if size is 0.
func (c *Conn) SetReadLimit(size int) { c.readLimit = int32(min(size, c.loop.readSize)) }

func (c *Conn) continueLimitedRead() {
	for range maxLimitedReadCount {
		if c.readLimit == 0 || !c.hasUnreadInput || c.state != stateOpen || c.isReadingPaused {
			return
		}
		c.hasUnreadInput = false
		c.readCleartext()
	}
}

// EnableDiscard lets Discard learn from the kernel whether more input is queued, which saves a read.
func (c *Conn) EnableDiscard() { enableQueueSizes(c.descriptor) }

// Discard drops up to size bytes of a cleartext connection's input, on Linux without copying them, and returns their
// number. Only HandleData may call it, and must then consume all of its data.
func (c *Conn) Discard(size int) int {
	discardedSize, isDrained, err := discard(c.descriptor, size)
	if err != nil {
		if !isTransient(err) {
			c.fail(os.NewSyscallError("read", err))
		}
		return 0
	}
	// The kernel reports later input with a new event, so a drained socket needs no further read.
	if c.hasUnreadInput = !isDrained || c.hasInputEnded; c.hasUnreadInput {
		c.loop.continueRead(c)
	}
	return discardedSize
}

// HandleQueuedInput reads the input that a poll has reported ahead of its turn. Only a Schedule may call it.
func (c *Conn) HandleQueuedInput() {
	if c.HasQueuedInput() {
		c.read()
	}
}

// HasQueuedInput reports that input which a poll has reported is waiting for its turn, since InputStart.
func (c *Conn) HasQueuedInput() bool { return c.state == stateOpen && c.hasUnreadInput }

// EventTime returns, during HandleData, when a poll last reported the connection. The data had arrived by then,
// except for any that arrived after the current iteration's poll.
func (l *Loop) EventTime() time.Time { return l.eventTime }

// EnableArrivalTimes asks the kernel for the time at which each read's input arrived, where it can tell.
func (c *Conn) EnableArrivalTimes() { c.hasArrivalTimes = enableArrivalTimes(c.descriptor) }

// LatestArrival returns a time by which the data being handled had reached the kernel, however late it was read.
// It is zero without EnableArrivalTimes, or if the kernel did not tell.
func (l *Loop) LatestArrival() time.Time { return l.latestArrival }

func (c *Conn) receiveInput(buffer []byte) (size int, err error) {
	if !c.hasArrivalTimes {
		c.loop.latestArrival = time.Time{}
		return receive(c.descriptor, buffer)
	}
	size, c.loop.latestArrival, err = receiveWithArrivalTime(c.descriptor, buffer)
	return size, err
}
