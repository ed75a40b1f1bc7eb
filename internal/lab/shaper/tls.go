package shaper

import (
	"time"

	"vaselka/internal/lab/ring"
)

const (
	// tlsHandshakeSize is a server's first flight: a hybrid key share and a chain of two certificates.
	tlsHandshakeSize  = 4000
	tlsRecordSize     = 16384
	tlsRecordOverhead = 22
)

// recordLayer decides which received bytes a TLS client can decrypt. A server cuts each write into full records, and
// what it writes in one instant is one write: a playlist is unreadable until the start of the part behind it arrives.
type recordLayer struct {
	// writes holds those that have not arrived completely.
	writes        ring.Queue[byteRange]
	lastWriteTime time.Duration
}

func (l *recordLayer) addWrite(now time.Duration, written byteRange) {
	if count := l.writes.Len(); count > 0 && now == l.lastWriteTime {
		l.writes.At(count - 1).end = written.end
	} else if written.end > written.start {
		l.writes.Push(written)
		l.lastWriteTime = now
	}
}

// getReadableOffset returns the end of the last whole record before receivedOffset.
func (l *recordLayer) getReadableOffset(receivedOffset int64) int64 {
	for l.writes.Len() > 0 && l.writes.At(0).end <= receivedOffset {
		l.writes.Pop()
	}
	if l.writes.Len() == 0 {
		return receivedOffset
	}
	return receivedOffset - (receivedOffset-l.writes.At(0).start)%(tlsRecordSize+tlsRecordOverhead)
}
