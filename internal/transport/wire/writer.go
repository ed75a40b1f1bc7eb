package wire

import (
	"encoding/binary"
	"net"
)

// sendQueue holds messages as the slices of one vectored write.
type sendQueue struct {
	slices   [][]byte
	prefixes []byte
}

// add appends a message and returns its size on the wire.
func (q *sendQueue) add(messageType MessageType, body [][]byte) int {
	bodySize := 0
	for _, slice := range body {
		bodySize += len(slice)
	}
	start := len(q.prefixes)
	q.prefixes = append(binary.BigEndian.AppendUint32(q.prefixes, uint32(bodySize)), byte(messageType))
	q.slices = append(append(q.slices, q.prefixes[start:]), body...)
	return prefixSize + bodySize
}

func (q *sendQueue) reset() {
	clear(q.slices)
	q.slices, q.prefixes = q.slices[:0], q.prefixes[:0]
}

// writerState says which goroutine, if any, writes to the transport.
type writerState uint8

const (
	writerIdle writerState = iota
	writerInFlush
	writerInBackground
)

// signalWriter requires the mutex. It passes the queue to runWriter, unless a write is in progress, which then does that.
func (c *Conn) signalWriter() {
	if c.writer == writerIdle {
		c.writer = writerInBackground
		c.wakeWriter <- struct{}{} // runWriter has received the previous signal before it became idle.
	}
}

// Flush starts the write of the queued messages, and never blocks. If the socket has room for them, the caller's goroutine encrypts
// and writes them, which saves the wake-up of another thread.
func (c *Conn) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != writerIdle || len(c.queue.slices) == 0 {
		return
	}
	if c.transport != nil && c.transport.socket != nil && c.queuedBytes <= maxDirectWriteSize {
		c.writer = writerInFlush
		c.writeQueue(c.transport.writeSlices)
		if c.writer = writerIdle; len(c.queue.slices) == 0 && !c.isFinishing && !c.transport.socket.hasDeferredBytes() {
			return
		}
	}
	c.signalWriter()
}

// runWriter writes everything that is queued in one batch, so that the batch grows when the socket is slow.
func (c *Conn) runWriter() {
	for {
		select {
		case <-c.done:
			return
		case <-c.heartbeatTimer.C:
			_ = c.Queue(typeHeartbeat) // A failure closes c.done.
			c.Flush()
		case <-c.wakeWriter:
			c.drainQueue()
		}
	}
}

func (c *Conn) drainQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for isEmpty := false; !isEmpty && c.err == nil; isEmpty = len(c.queue.slices) == 0 {
		c.writeQueue(c.transport.writeSlicesAndWait)
	}
	if c.writer = writerIdle; c.isFinishing {
		c.closeLocked(net.ErrClosed)
	}
}

// writeQueue requires the mutex, and releases it during write.
func (c *Conn) writeQueue(write func([][]byte) error) {
	c.batch, c.queue = c.queue, c.batch
	batchSize, extension := c.queuedBytes, c.heartbeatExtension
	c.mutex.Unlock()
	err := write(c.batch.slices)
	c.batch.reset()
	c.mutex.Lock()
	if c.queuedBytes -= batchSize; err != nil {
		c.closeLocked(err)
	} else if c.err == nil {
		c.restartHeartbeatTimer(extension)
	}
}
