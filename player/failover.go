package player

import "time"

const (
	// routerAttemptPeriod makes every fourth attempt of a failover ask the router for other edges.
	routerAttemptPeriod = 4
	// staleTimeout is the time without a new part after which an edge that still answers is raced against another.
	// Gap segments arrive once a second, so gapStaleTimeout applies while the channel has no media.
	staleTimeout    = 900 * time.Millisecond
	gapStaleTimeout = 2500 * time.Millisecond
	// handshakeTimeout lets the oldest attempt survive a long round trip while newer ones replace each other.
	handshakeTimeout = 4 * time.Second
	// maxHandshakeGrace bounds the extra silence that a connection is allowed after a slow handshake.
	maxHandshakeGrace = 500 * time.Millisecond
	// backupDelay, plus the duration of its handshake, is how long a connection to the backup stays unused while the
	// current edge may still answer. One request makes the backup subscribe to the channel.
	backupDelay = 250 * time.Millisecond
	// Attempts that reach no server cost the servers nothing, and slow down only after fastAttemptCount of them.
	fastAttemptCount    = 120
	slowAttemptInterval = 2 * time.Second
	// Attempts that reach a server and bring no media back off exponentially after one rotation. The whole service
	// may be failing, and then every viewer is retrying.
	minBackoff = time.Second
	maxBackoff = 8 * time.Second
)

// failover is the state of the search for a working connection.
type failover struct {
	active ConnectionID
	// Attempts go through the servers in rotation, from the edge that delivered the newest part.
	firstEdgeIndex int
	rotation       int
	// hasEdgeFailed reports a refusal, a reset or a stale answer from that edge. Silence alone does not set it,
	// because its usual cause is the viewer's own link.
	hasEdgeFailed bool
	// receiveTime is the last arrival of any byte on the active connection, and progressTime that of a new part or
	// of media bytes.
	receiveTime  time.Duration
	progressTime time.Duration
	attemptCount int
	// contactCount is the number of attempts that a server accepted or refused.
	contactCount    int
	nextAttemptTime time.Duration
}

// silenceDeadline returns the time at which the active connection counts as dead. An edge answers every playlist
// request within 600 ms, so a longer silence is an outage, a retransmission backoff or a changed address.
func (p *Player) silenceDeadline() time.Duration {
	return p.failover.receiveTime + p.strategy.SilenceTimeout + p.roundTrip.minimum
}

// failureDeadline returns the time from which other connections are attempted.
func (p *Player) failureDeadline() time.Duration {
	timeout := max(staleTimeout, p.strategy.SilenceTimeout)
	if p.playlist != nil && p.playlist.lastPart().IsGap {
		timeout = max(timeout, gapStaleTimeout)
	}
	return min(p.silenceDeadline(), p.failover.progressTime+timeout+p.roundTrip.minimum)
}

// maintainConnections starts attempts while the active connection is failing, and ends them when it works. The
// failing one stays open, because it is often the first to recover.
func (p *Player) maintainConnections(now time.Duration) {
	if deadline := p.failureDeadline(); p.failover.active != 0 && now < deadline {
		p.maintainFailback(now)
		p.wakeAt(deadline)
		return
	}
	if p.failover.active != 0 && p.failover.hasEdgeFailed && now >= p.silenceDeadline() {
		for index := range p.connections {
			if candidate := &p.connections[index]; candidate.isEdge() && candidate.id != p.failover.active {
				p.activate(now, candidate)
				p.maintainConnections(now)
				return
			}
		}
	}
	if now >= p.failover.nextAttemptTime {
		p.startAttempt(now)
	}
	p.wakeAt(p.failover.nextAttemptTime)
}

// startAttempt connects to the next server in the order backup, primary, backup, router. A new handshake finds the
// end of an outage within one interval, whereas the old connection's retransmission timer has doubled many times.
// Until the current edge is known to have failed, each attempt on the backup races one on the current edge.
func (p *Player) startAttempt(now time.Duration) {
	p.failover.attemptCount++
	p.failover.rotation = (p.failover.rotation + 1) % routerAttemptPeriod
	if p.isStale(now) || p.failover.contactCount >= routerAttemptPeriod {
		p.recordEdgeFailure()
	}
	if p.failover.rotation > 1 && p.isStale(now) {
		p.failover.rotation = 0 // The backup is no better than the primary, which still answers.
	}
	edgeIndex := routerIndex
	if p.multivariant != nil && p.failover.rotation != 0 {
		edgeIndex = (p.failover.firstEdgeIndex + p.failover.rotation) % len(p.multivariant.Rungs[0].Sources)
	}
	if p.isDelayedBackup(edgeIndex) {
		p.connect(now, p.failover.firstEdgeIndex)
	}
	p.connect(now, edgeIndex)
}

// isDelayedBackup reports whether a new connection to edgeIndex must wait for backupDelay.
func (p *Player) isDelayedBackup(edgeIndex int) bool {
	return !p.failover.hasEdgeFailed && edgeIndex != routerIndex && edgeIndex != p.failover.firstEdgeIndex
}

// recordEdgeFailure ends the preference for the current edge, and the delay of any connection to the backup.
func (p *Player) recordEdgeFailure() {
	for index := range p.connections {
		if slot := &p.connections[index]; p.isDelayedBackup(slot.edgeIndex) {
			slot.retryTime = 0
		}
	}
	p.failover.hasEdgeFailed = true
}

// isStale reports, for a failing connection, that its edge answers but has no new part.
func (p *Player) isStale(now time.Duration) bool {
	return p.failover.active != 0 && now < p.silenceDeadline()
}

func (p *Player) connect(now time.Duration, edgeIndex int) {
	slot := p.findFreeSlot(now)
	p.lastConnectionID++
	*slot = connection{id: p.lastConnectionID, edgeIndex: edgeIndex, openTime: now}
	p.driver.Connect(slot.id, p.activeSource(edgeIndex, 0).Server)

	interval := max(p.strategy.AttemptInterval, 2*p.roundTrip.minimum)
	if p.playlist == nil {
		interval = max(interval, p.strategy.SilenceTimeout)
	}
	if p.failover.attemptCount > fastAttemptCount {
		interval = max(interval, slowAttemptInterval)
	}
	p.scheduleAttempt(now, interval)
}

// scheduleAttempt sets the time of the next attempt, which is after delay or after the backoff.
func (p *Player) scheduleAttempt(now, delay time.Duration) {
	if excessCount := p.failover.contactCount - routerAttemptPeriod; excessCount >= 0 {
		delay = max(delay, min(minBackoff<<min(excessCount, 8), maxBackoff))
	}
	p.failover.nextAttemptTime = now + p.addJitter(delay)
}

// findFreeSlot returns an unused slot. If there is none, it closes the second-oldest attempt, or the oldest after
// handshakeTimeout.
func (p *Player) findFreeSlot(now time.Duration) *connection {
	var oldest, secondOldest *connection
	for index := range p.connections {
		switch slot := &p.connections[index]; {
		case slot.id == 0:
			return slot
		case slot.id == p.failover.active:
		case oldest == nil || slot.id < oldest.id:
			oldest, secondOldest = slot, oldest
		case secondOldest == nil || slot.id < secondOldest.id:
			secondOldest = slot
		}
	}
	if now-oldest.openTime < handshakeTimeout {
		oldest = secondOldest
	}
	p.closeConnection(oldest)
	return oldest
}

// scheduleRetry follows an explicit refusal. Another server is tried at once, and the only one after a delay.
func (p *Player) scheduleRetry(now time.Duration) {
	if p.multivariant == nil {
		p.scheduleAttempt(now, 2*refusalDelay)
	} else {
		p.scheduleAttempt(now, 0)
	}
}

// addJitter spreads a delay by 25% either way, so that the viewers of a failed server do not retry together.
func (p *Player) addJitter(delay time.Duration) time.Duration {
	return delay*3/4 + delay*time.Duration(p.random.Uint64()>>56)/512
}
