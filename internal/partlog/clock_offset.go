package partlog

import (
	"maps"
	"time"
)

// clockOffsetRetention outlasts the outages after which a dead writer's dates are continued.
const clockOffsetRetention = time.Hour

// peerClock is how far another origin's wall clock was ahead of this node's. Nothing in the protocol depends on it.
type peerClock struct {
	offset time.Duration
	// zeroTime is the result of readZeroTime then, and reveals a later step of this node's wall clock.
	zeroTime   time.Time
	measuredAt time.Duration
}

// measurePeerClock uses only a pong whose round trip bounds the error, and takes an offset within that bound for none.
func (n *Node) measurePeerClock(p *peer, pong *Message) {
	if pong.Index == 0 || p.roundTrip > delayLimit {
		return
	}
	offset := time.UnixMilli(int64(pong.Index)).Add(p.roundTrip / 2).Sub(n.environment.WallTime())
	if offset.Abs() <= delayLimit {
		offset = 0
	}
	n.peerClocks[p.Name] = peerClock{offset: offset, zeroTime: n.readZeroTime(), measuredAt: p.answeredAt}
}

func (n *Node) expirePeerClocks() {
	now := n.readClock()
	maps.DeleteFunc(n.peerClocks, func(_ string, clock peerClock) bool { return now-clock.measuredAt > clockOffsetRetention })
}

// listClockOffsets returns a WriterInfo.ClockOffsets.
func (n *Node) listClockOffsets() map[string]time.Duration {
	zeroTime, offsets := n.readZeroTime(), map[string]time.Duration{n.self.Name: 0}
	for name, clock := range n.peerClocks {
		offsets[name] = clock.offset
		if step := zeroTime.Sub(clock.zeroTime); step.Abs() > delayLimit {
			offsets[name] -= step
		}
	}
	return offsets
}
