package wire

import (
	"encoding/binary"
	"net"
	"time"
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

func (c *Conn) signalWriter() {
	select {
	case c.wakeWriter <- struct{}{}:
	default:
	}
}

// runWriter writes everything that is queued in one batch, so that the batch grows when the socket is slow.
func (c *Conn) runWriter() {
	heartbeatTimer := time.NewTimer(0)
	heartbeatTimer.Stop()
	var batch sendQueue
	for {
		if c.options.HeartbeatInterval > 0 {
			heartbeatTimer.Reset(c.getHeartbeatInterval())
		}
		select {
		case <-c.done:
			return
		case <-heartbeatTimer.C:
			_ = c.Send(typeHeartbeat) // A failure closes c.done.
		case <-c.wakeWriter:
			c.writeQueue(&batch)
		}
	}
}

// writeQueue swaps the queue with the empty batch, and writes it.
func (c *Conn) writeQueue(batch *sendQueue) {
	c.mutex.Lock()
	*batch, c.queue = c.queue, *batch
	batchSize, isFinishing := c.queuedBytes, c.isFinishing
	if c.err == nil {
		c.heartbeats.recordWrite(time.Now(), c.getHeartbeatInterval())
	}
	c.mutex.Unlock()

	err := c.transport.writeSlices(batch.slices)
	batch.reset()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queuedBytes -= batchSize
	switch {
	case err != nil:
		c.closeLocked(err)
	case isFinishing:
		c.closeLocked(net.ErrClosed)
	}
}
