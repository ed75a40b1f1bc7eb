package shaper

import (
	"math"
	"slices"
	"time"

	"vaselka/internal/lab/network/ring"
)

const (
	// socketBufferSize is the unit in which Linux accepts a write. It checks TCP_NOTSENT_LOWAT only before it
	// allocates another buffer, so a socket holds up to this much more than the limit.
	socketBufferSize = 45 * segmentSize

	tlsRecordSize     = 16384
	tlsRecordOverhead = 22
)

// message is one Write.
type message struct {
	stream   uint32
	isUrgent bool
	// acceptedSize of its size bytes have been written to the socket.
	size, acceptedSize int
}

// fragment is a piece of a message that has its place in the byte stream.
type fragment struct {
	byteRange
	stream uint32
	// priorSize is the size of the message's earlier fragments.
	priorSize int
	isLast    bool
	// writeTime is when the socket accepted the fragment.
	writeTime time.Duration
}

// output is a server's queue of responses in front of its socket. Until the socket accepts a byte, an urgent
// message can overtake it and a cancel can remove it.
type output struct {
	unsentLimit int
	pending     []message
	// fragments holds what the socket has accepted and the client has not read.
	fragments ring.Queue[fragment]
	endOffset int64
}

func (o *output) add(added message) {
	index := len(o.pending)
	for added.isUrgent && index > 0 && !o.pending[index-1].isUrgent {
		index--
	}
	o.pending = slices.Insert(o.pending, index, added)
}

func (o *output) cancel(stream uint32) {
	o.pending = slices.DeleteFunc(o.pending, func(m message) bool { return m.stream == stream })
}

// room returns how many bytes a write would add to a socket that has sent everything before sentOffset.
func (o *output) room(sentOffset int64) int {
	if o.unsentLimit == 0 {
		return math.MaxInt
	}
	unsentSize := int(o.endOffset - sentOffset)
	bufferCount := (max(unsentSize, o.unsentLimit) + socketBufferSize - 1) / socketBufferSize
	return bufferCount*socketBufferSize - unsentSize
}

// isWritable is the condition on which the kernel wakes a writer that has filled the socket.
func (o *output) isWritable(sentOffset int64) bool {
	return len(o.pending) > 0 && o.endOffset-sentOffset < int64(max(1, o.unsentLimit/2))
}

// fill moves pending bytes to the socket.
func (o *output) fill(now time.Duration, sentOffset int64) {
	for room := o.room(sentOffset); room > 0 && len(o.pending) > 0; {
		m := &o.pending[0]
		size := min(room, m.size-m.acceptedSize)
		isLast := m.acceptedSize+size == m.size
		o.fragments.Push(fragment{byteRange{o.endOffset, o.endOffset + int64(size)}, m.stream, m.acceptedSize, isLast, now})
		o.endOffset += int64(size)
		room -= size
		if m.acceptedSize += size; isLast {
			o.pending = slices.Delete(o.pending, 0, 1)
		}
	}
}

// findBoundary returns the offset after the next byte whose arrival time a player measures: the first or the last
// of a message.
func (o *output) findBoundary(offset int64) int64 {
	for index := range o.fragments.Len() {
		if f := o.fragments.At(index); f.start == offset && f.priorSize == 0 {
			return offset + 1
		} else if f.end > offset {
			return f.end
		}
	}
	return o.endOffset
}
