package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

const (
	// massFailureCount peers that fail within ProgressTimeout suggest the loss of a zone.
	massFailureCount = 4
	// candidateCount is how many usable peers per zone a node monitors and places channels on, so that its
	// connections do not grow with the cluster. As many again may be monitored while they are unusable.
	candidateCount = 6
)

// peer is another origin.
type peer struct {
	topology.Node
	// isRegistered is false for a node that has left the directory. It stays a peer while it answers.
	isRegistered bool
	// isMonitored reports that the peer is pinged. Nothing is known about the state of the others.
	isMonitored bool
	// isDisconnected is set from a connection failure until the next pong, or any message from another region.
	isDisconnected bool
	// disconnectedAt is when isDisconnected was last set.
	disconnectedAt time.Duration
	answeredAt     time.Duration
	// returnedAt is when the process registered, if a zone was missing then.
	returnedAt time.Duration
	// unansweredSince is the time of the first ping since the last pong, or 0.
	unansweredSince time.Duration
	roundTrip       time.Duration
	// roundTripSamples holds the highest round trip that ended in each of the last ping intervals, newest first.
	roundTripSamples [roundTripSampleCount]time.Duration
	sampledAt        time.Duration
	// answeredUpTo is when the newest request that the peer has answered was sent, and progressAt when that answer arrived.
	answeredUpTo, progressAt time.Duration
	// probedAt is when a working writer of this node last probed the peer, and workedAt when such a probe of the peer's last arrived.
	probedAt, workedAt time.Duration
	// queueDelay is the peer's Node.GetAnnouncedDelay.
	queueDelay       time.Duration
	cpuState         CPUState
	isEligibleWriter bool
	isDiskFull       bool
	health           Health
	diskFaults       diskFaults
	capacity         int
	load             Load
}

func (p *peer) member() Member { return Member{Name: p.Name, BootID: p.BootID} }

func (n *Node) isResponsive(p *peer) bool {
	return !p.isDisconnected && n.readClock()-p.answeredAt < failureTimeout+n.commonDelay || n.isSlowButAlive(p)
}

func (n *Node) isSuspected(p *peer) bool {
	return p.isDisconnected || p.unansweredSince != 0 && n.measureSilence(p.unansweredSince) > suspicionTimeout && !n.isSlowButAlive(p)
}

// isNewlyPartitioned reports whether this node, alone or with its zone, has lost all other monitored peers, of which one has become silent
// within ProgressTimeout without closing its connection. For that long, the states count as fresh even if etcd is unreachable too.
func (n *Node) isNewlyPartitioned() bool {
	var lostAt time.Duration
	reachesOwnZone := false
	for _, p := range n.peers {
		switch {
		case !p.isMonitored || p.isDisconnected:
		case n.isSuspected(p):
			lostAt = max(lostAt, p.answeredAt)
		case p.Zone != n.config.Self.Zone:
			return false
		default:
			reachesOwnZone = true
		}
	}
	// A zone that has lost only the others, or only some of its own origins, still has answers from etcd.
	isZoneWorking := reachesOwnZone && (n.stateConfirmedAt > lostAt+pingInterval || !n.hasLostOtherZone())
	return lostAt != 0 && n.readClock()-lostAt < ProgressTimeout && !isZoneWorking && !n.isOverloaded()
}

func (n *Node) hasLostOtherZone() bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool { return p.isMonitored && p.Zone != n.config.Self.Zone && !p.isDisconnected })
}

// SetOrigins passes the registered origins.
func (n *Node) SetOrigins(origins []topology.Node) {
	for _, p := range n.peers {
		p.isRegistered = false
	}
	ranked := make([]*peer, 0, len(origins))
	for _, origin := range topology.RankNodes(n.self.Name, origins) {
		if origin.Name == n.self.Name {
			n.hasRegistered = n.hasRegistered || origin.BootID == n.self.BootID
			continue
		}
		p := n.peersByName[origin.Name]
		if p == nil || p.BootID != origin.BootID {
			p = new(peer)
			n.peersByName[origin.Name] = p
			if n.isZoneMissing() {
				p.returnedAt = n.readClock()
				n.shedding.recoveredAt = p.returnedAt
			}
		}
		p.Node, p.isRegistered = origin, true
		ranked = append(ranked, p)
	}
	for _, p := range n.peers {
		if !p.isRegistered && n.peersByName[p.Name] == p {
			ranked = append(ranked, p)
		}
	}
	n.peers, n.origins = ranked, origins
	n.rankDistantOrigins()
	for _, c := range n.channels {
		c.updateLocator()
	}
	n.selectMonitoredPeers()
	for _, p := range n.peers {
		if p.isMonitored && p.answeredAt == 0 && p.unansweredSince == 0 {
			n.sendPing(p)
		}
	}
}

// selectMonitoredPeers chooses the candidates for placement, and the members of the channels that this node writes or
// takes over.
func (n *Node) selectMonitoredPeers() {
	memberNames := map[string]bool{}
	for _, c := range n.activeChannels {
		for _, member := range c.state.Members {
			memberNames[member.Name] = true
		}
	}
	usableCounts, totalCounts := map[string]int{}, map[string]int{}
	for _, p := range n.peers {
		isCandidate := !n.isDistant(p) && usableCounts[p.Zone] < candidateCount && totalCounts[p.Zone] < 2*candidateCount
		if isCandidate {
			totalCounts[p.Zone]++
			if p.health == HealthGood && (p.unansweredSince == 0 || n.measureSilence(p.unansweredSince) < failureTimeout) {
				usableCounts[p.Zone]++
			}
		}
		if p.isMonitored = isCandidate || memberNames[p.Name] && !n.isDistant(p); !p.isMonitored {
			p.unansweredSince, p.health = 0, HealthGood
		}
	}
}

// ObserveDisconnection reports that the connection to a node failed or was refused. It only shortens timeouts.
func (n *Node) ObserveDisconnection(nodeName string) {
	if p := n.peersByName[nodeName]; n.isDistant(p) {
		p.isDisconnected, p.disconnectedAt = true, n.readClock()
	} else if p != nil && !p.isDisconnected {
		p.isDisconnected, n.probedAt = true, 0 // No writer may skip the next tick.
		if p.disconnectedAt = n.readClock(); n.config.Self.Region == "" {
			n.environment.RequestStateConfirmation() // isWriterProvenStopped needs it.
		}
		n.sendPing(p)
		n.detectMassFailure()
	}
	for _, c := range n.activeChannels {
		if c.takeover != nil && c.state.WriterName() == nodeName {
			c.takeover.isWriterUnavailable, c.takeover.isWriterRefusing = true, true
			c.advance()
		}
	}
}

func (n *Node) isDisconnected(nodeName string) bool {
	p := n.peersByName[nodeName]
	return p != nil && p.isDisconnected
}

func (n *Node) pingPeers() {
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool {
		isGone := !p.isRegistered && n.measureSilence(p.answeredAt) > failureTimeout
		if isGone {
			delete(n.peersByName, p.Name)
			delete(n.congestion.progressAt, p.Name)
		}
		return isGone
	})
	n.selectMonitoredPeers()
	n.detectMassFailure()
	for _, p := range n.peers {
		if p.isMonitored {
			n.sendPing(p)
		}
	}
	n.assessDelays()
}

func (n *Node) detectMassFailure() {
	now, failedCount := n.readClock(), 0
	for _, p := range n.peers {
		if n.isSuspected(p) && now-p.answeredAt < ProgressTimeout {
			failedCount++
		}
	}
	if failedCount >= massFailureCount && now-n.massFailureAt > ProgressTimeout {
		n.massFailureAt = now
		n.budget.limitTokens(massFailureTokenCount, now)
	}
}

func (n *Node) sendPing(p *peer) {
	now := n.readClock()
	p.unansweredSince = cmp.Or(p.unansweredSince, now)
	n.send(p.Name, &Message{Type: TypePing, ReplyAddress: n.config.Self.PeerAddress, Probe: Probe{SentAt: now}})
}

func (n *Node) observeSender(message *Message) {
	p := n.peersByName[message.Sender.Name]
	if p == nil || p.BootID != message.Sender.BootID {
		return
	}
	p.diskFaults.record(p.health, message, n.readClock())
	p.health, p.queueDelay, p.cpuState = message.Health, message.QueueDelay, message.CPUState
	if !permissionsByState[p.cpuState].acceptsStores {
		n.peerShortageAt = n.readClock()
	}
	if p.health == HealthDraining {
		n.peerDrainAt = n.readClock()
	}
	p.isDisconnected = p.isDisconnected && !n.isDistant(p)
	if message.Type == TypeProbe && message.Status == StatusOK {
		p.workedAt = n.readClock()
	}
	if message.Probe.SentAt > n.readClock() { // An answer with such a time is for an earlier process of this node.
		return
	}
	if message.Type == TypePong || message.Type == TypeAcknowledge && message.Probe.Round != 0 {
		p.observeAnswer(message.Probe.SentAt, n.readClock())
	}
	if message.Type == TypePong {
		p.answeredAt, p.isDisconnected, p.capacity, p.load = n.readClock(), false, message.Capacity, message.Load
		silentSince := min(cmp.Or(p.unansweredSince, message.Probe.SentAt), message.Probe.SentAt)
		p.roundTrip, p.unansweredSince = p.answeredAt-message.Probe.SentAt, 0
		p.isEligibleWriter, p.isDiskFull = message.Status == StatusOK, message.FirstIndex != 0
		n.measurePeerClock(p, message)
		// One outage delays many pongs, so only one ping per round trip gives a sample.
		if message.Probe.SentAt >= p.sampledAt {
			p.roundTripSamples[0], p.sampledAt = max(p.roundTripSamples[0], p.roundTrip), p.answeredAt
			if p.roundTrip > delayLimit {
				n.overload.recordDelay(delay{silentSince, p.answeredAt})
			}
		}
		n.answeredPingAt = max(n.answeredPingAt, message.Probe.SentAt)
	}
}
