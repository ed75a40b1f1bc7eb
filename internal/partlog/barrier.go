package partlog

import (
	"slices"
	"time"
)

const (
	// probeInterval is the longest time between two rounds of probes.
	probeInterval = 100 * time.Millisecond
	// barrierTimeout is the age at which a barrier is of no use to an edge.
	barrierTimeout = 600 * time.Millisecond
	// maxBarrierCount bounds the barriers that wait at one writer. Further ones are unavailable at once.
	maxBarrierCount = 4096

	// leaseDuration is how long a writer continues after it has lost both etcd and one of its members.
	leaseDuration = 5 * time.Second
	// fenceDelay is how long a takeover waits for that lease to expire. The factor of two covers the clocks' rates.
	fenceDelay = 2 * leaseDuration
)

// barrierState is the part of a Writer that proves that it is still the writer. Barriers share rounds of probes, and
// only one round is started ahead of its interval, so the traffic to the stores does not grow with the requests.
type barrierState struct {
	round    uint64
	probedAt time.Duration
	// confirmedAt is the start of the last round that a quorum confirmed.
	confirmedAt time.Duration
	// leaseStart is the last time at which no takeover can have started its fence delay.
	leaseStart time.Duration
	barriers   []barrier
}

type barrier struct {
	// round is the first round that starts after the request.
	round    uint64
	deadline time.Duration
	reply    func(Confirmation)
}

// Confirm runs a read barrier. reply is called once, possibly before Confirm returns, and must not call the Node.
func (n *Node) Confirm(channelName string, reply func(Confirmation)) {
	c := n.channelsByName[channelName]
	switch {
	case c != nil && c.writer != nil:
		c.writer.startBarrier(reply)
	case c == nil || !c.mayHaveWriter():
		n.startAbsenceCheck(channelName, reply)
	case c.isLoaded && c.state.HasWriter() && c.state.WriterName() != n.self.Name:
		c.watchState()
		reply(Confirmation{Status: BarrierMoved, Writer: c.state.WriterName()})
	default:
		c.watchState()
		reply(Confirmation{Status: BarrierUnavailable})
	}
}

func (w *Writer) startBarrier(reply func(Confirmation)) {
	if w.lastCommitted == nil || len(w.barriers) == maxBarrierCount {
		reply(Confirmation{Status: BarrierUnavailable})
		return
	}
	w.barriers = append(w.barriers, barrier{round: w.round + 1, deadline: w.node.readClock() + barrierTimeout, reply: reply})
	w.answerBarriers()
}

func (w *Writer) startRound() {
	w.round++
	w.probedAt = w.node.readClock()
	for _, f := range w.followers {
		w.sendToFollower(f, &Message{Type: TypeProbe, Status: w.probeStatus(), Probe: Probe{Round: w.round, SentAt: w.probedAt}})
	}
}

// answerBarriers answers the barriers whose round is confirmed, and starts a round for the others if none is in flight.
func (w *Writer) answerBarriers() {
	if !w.isAuthorized() {
		return
	}
	confirmedRound := w.selectQuorumValue(func(f *follower) uint64 { return f.confirmed.Round })
	confirmedAt := w.selectQuorumValue(func(f *follower) uint64 { return uint64(f.confirmed.SentAt) })
	w.confirmedAt = max(w.confirmedAt, time.Duration(confirmedAt))
	count := 0
	for ; count < len(w.barriers) && w.barriers[count].round <= confirmedRound; count++ {
		w.barriers[count].reply(Confirmation{Status: BarrierConfirmed, Position: w.lastCommitted.Position})
	}
	w.barriers = slices.Delete(w.barriers, 0, count)
	if len(w.barriers) > 0 && confirmedRound == w.round {
		w.startRound()
	}
}

func (w *Writer) tickBarriers() {
	now, expiredCount := w.node.readClock(), 0
	for expiredCount < len(w.barriers) && w.barriers[expiredCount].deadline <= now {
		expiredCount++
	}
	w.failBarriers(expiredCount)
	if now-w.probedAt >= probeInterval {
		w.startRound()
	}
}

// failBarriers answers the oldest count barriers as unavailable.
func (w *Writer) failBarriers(count int) {
	for _, pending := range w.barriers[:count] {
		pending.reply(Confirmation{Status: BarrierUnavailable})
	}
	w.barriers = slices.Delete(w.barriers, 0, count)
}

// isAuthorized reports whether the writer may commit and confirm. A takeover that reaches only one member starts a
// new timeline fenceDelay after it has set the intent and sealed that member. The writer therefore needs recent
// evidence that there is no intent, or that no member is sealed.
func (w *Writer) isAuthorized() bool {
	if w.isFrozen() {
		return false
	}
	if !w.channel.state.IsClosing {
		w.leaseStart = max(w.leaseStart, w.channel.confirmationTime())
	}
	allConfirmedAt := w.followers[0].confirmed.SentAt
	for _, f := range w.followers {
		allConfirmedAt = min(allConfirmedAt, f.confirmed.SentAt)
	}
	w.leaseStart = max(w.leaseStart, allConfirmedAt)
	return w.node.readClock()-w.leaseStart < leaseDuration
}
