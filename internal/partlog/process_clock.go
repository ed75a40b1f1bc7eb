package partlog

import (
	"maps"
	"time"
)

// A wall clock can step, and can be another after a restart. The successor of a writer therefore relates the dates to that process's
// readClock, which its pings and lease requests carry. Nothing in the protocol depends on it.

// clockDriftDivisor bounds the drift between two processes' clocks to one part in that many.
const clockDriftDivisor = 2000

// ProcessClock places the clock of another process on this node's wall clock.
type ProcessClock struct {
	// ZeroTime is this node's wall time at which that clock read 0, within MaxError.
	ZeroTime time.Time
	MaxError time.Duration
}

// clockSample is how far another process's readClock is ahead of this node's.
type clockSample struct {
	offset, maxError, measuredAt time.Duration
}

// observeProcessClock keeps the sample that has been on its way for the shortest time, which is the one with the highest offset.
func (n *Node) observeProcessClock(bootID uint64, reading, maxError time.Duration) {
	now := n.readClock()
	sample := clockSample{reading - now, maxError, now}
	if previous, isKnown := n.processClocks[bootID]; isKnown {
		sample.offset = max(sample.offset, previous.offset-(now-previous.measuredAt)/clockDriftDivisor)
	}
	n.processClocks[bootID] = sample
}

// observeClocks measures the writer of a lost region through its arbiters, because it asks only a few origins of each region for grants.
func (n *Node) observeClocks(message *Message) {
	switch message.Type {
	case TypePing:
		n.observeProcessClock(message.Sender.BootID, message.Probe.SentAt, delayLimit)
	case TypeRegionLeaseRequest:
		n.observeProcessClock(message.Sender.BootID, message.Probe.SentAt, regionSilenceTimeout)
	case TypeFenceReply:
		if roundTrip := n.readClock() - message.Probe.SentAt; len(message.Members) > 0 && roundTrip >= 0 && roundTrip <= regionSilenceTimeout {
			n.observeProcessClock(message.Members[0].BootID, message.MemberClock+roundTrip/2, regionSilenceTimeout)
		}
	default:
	}
}

// addMemberClock completes the reply to a TypeFenceRequest with the clock of its writer, if this node has measured that.
func (n *Node) addMemberClock(request, response *Message) {
	if sample, isKnown := n.processClocks[request.Members[0].BootID]; isKnown {
		response.Members, response.MemberClock, response.Probe = request.Members[:1], n.readClock()+sample.offset, request.Probe
	}
}

func (n *Node) expireProcessClocks() {
	now := n.readClock()
	maps.DeleteFunc(n.processClocks, func(_ uint64, sample clockSample) bool { return now-sample.measuredAt > clockOffsetRetention })
}

// readZeroTime returns the wall time, as it is now, at which readClock was 0.
func (n *Node) readZeroTime() time.Time { return n.environment.WallTime().Round(0).Add(-n.readClock()) }

// listProcessClocks returns a WriterInfo.ProcessClocks.
func (n *Node) listProcessClocks() map[uint64]ProcessClock {
	zeroTime, clocks := n.readZeroTime(), make(map[uint64]ProcessClock, len(n.processClocks)+1)
	for bootID, sample := range n.processClocks {
		clocks[bootID] = ProcessClock{zeroTime.Add(-sample.offset), sample.maxError}
	}
	clocks[n.self.BootID] = ProcessClock{zeroTime, delayLimit}
	return clocks
}
