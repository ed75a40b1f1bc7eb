package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/store"
	"vaselka/internal/topology"
)

const (
	pingInterval = 250 * time.Millisecond
	// pingTimeout is the time without a pong after which a peer receives no new generation.
	pingTimeout = 800 * time.Millisecond
	// maxCommonDelay bounds how far overload extends the timeouts.
	maxCommonDelay = 2 * time.Second

	// slowWriteThreshold is the duration of a write from which a disk counts as degraded.
	slowWriteThreshold = 500 * time.Millisecond
	// failedPeriod and degradedPeriod are how long a failed or slow write affects the node's health.
	failedPeriod   = time.Second
	degradedPeriod = 10 * time.Second
)

// Health is a node's own assessment of its fitness as a store. Lower is better.
type Health uint8

const (
	// HealthGood means that the node may receive any work.
	HealthGood Health = iota
	// HealthDegraded means that the disk was slow or failed recently. The node is chosen only if no other is left.
	HealthDegraded
	// HealthDraining means that the node is about to exit.
	HealthDraining
	// HealthFailed means that the last write failed.
	HealthFailed
)

// peer is another origin.
type peer struct {
	topology.Node
	// isRegistered is false for a node that has left the directory. It stays a peer while it answers.
	isRegistered bool
	// isDisconnected is set from a connection failure until the next pong.
	isDisconnected bool
	answeredAt     time.Duration
	// unansweredSince is the time of the first ping since the last pong, or 0.
	unansweredSince time.Duration
	roundTrip       time.Duration
	health          Health
	capacity        int
}

func (p *peer) getMember() Member { return Member{Name: p.Name, BootID: p.BootID} }

func (n *Node) isResponsive(p *peer) bool {
	return !p.isDisconnected && n.readClock()-p.answeredAt < pingTimeout+n.commonDelay
}

// SetOrigins passes the registered origins.
func (n *Node) SetOrigins(origins []topology.Node) {
	for _, p := range n.peers {
		p.isRegistered = false
	}
	for _, origin := range origins {
		if origin.Name == n.self.Name {
			continue
		}
		p := n.peersByName[origin.Name]
		if p == nil {
			p = new(peer)
			n.peersByName[origin.Name] = p
			n.peers = append(n.peers, p)
		}
		if p.BootID != origin.BootID {
			*p = peer{Node: origin}
			n.sendPing(p)
		}
		p.Node, p.isRegistered = origin, true
	}
}

// ObserveDisconnection reports that the connection to a node failed or was refused. It only shortens timeouts.
func (n *Node) ObserveDisconnection(nodeName string) {
	if p := n.peersByName[nodeName]; p != nil && !p.isDisconnected {
		p.isDisconnected = true
		n.sendPing(p)
	}
	for _, c := range n.activeChannels {
		if c.takeover != nil && c.state.GetWriterName() == nodeName {
			c.takeover.isWriterUnavailable = true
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
		isGone := !p.isRegistered && n.measureSilence(p.answeredAt) > pingTimeout
		if isGone {
			delete(n.peersByName, p.Name)
			delete(n.congestion.progressAt, p.Name)
		}
		return isGone
	})
	roundTrips := make([]time.Duration, 0, len(n.peers))
	for _, p := range n.peers {
		n.sendPing(p)
		if n.isResponsive(p) {
			roundTrips = append(roundTrips, p.roundTrip)
		}
	}
	if n.commonDelay = 0; len(roundTrips) > 0 {
		slices.Sort(roundTrips)
		n.commonDelay = min(2*roundTrips[(len(roundTrips)-1)/2], maxCommonDelay)
	}
}

func (n *Node) sendPing(p *peer) {
	now := n.readClock()
	p.unansweredSince = cmp.Or(p.unansweredSince, now)
	n.send(p.Name, &Message{Type: TypePing, Probe: Probe{SentAt: now}})
}

func (n *Node) observeSender(message *Message) {
	p := n.peersByName[message.Sender.Name]
	if p == nil || p.BootID != message.Sender.BootID {
		return
	}
	p.health = message.Health
	if message.Type == TypePong {
		p.answeredAt, p.isDisconnected, p.capacity = n.readClock(), false, message.Capacity
		p.roundTrip, p.unansweredSince = p.answeredAt-message.Probe.SentAt, 0
	}
}

// diskHealth summarizes the node's recent writes.
type diskHealth struct {
	pendingCount int
	// progressAt is the time of the last completion, or of the first write after an idle period.
	progressAt time.Duration
	slowAt     time.Duration
	failedAt   time.Duration
}

func (n *Node) getHealth() Health {
	now, disk := n.readClock(), &n.disk
	switch {
	case now-disk.failedAt < failedPeriod:
		return HealthFailed
	case n.isDraining:
		return HealthDraining
	case now-max(disk.failedAt, disk.slowAt) < degradedPeriod,
		disk.pendingCount > 0 && n.measureSilence(disk.progressAt) > slowWriteThreshold:
		return HealthDegraded
	default:
		return HealthGood
	}
}

// canBecomeWriter reports whether the node may take on another channel.
func (n *Node) canBecomeWriter() bool { return n.getHealth() <= HealthDegraded }

// writeEntry is Environment.WriteEntry with an update of the disk's health.
func (n *Node) writeEntry(entry store.Entry, done func(error)) {
	startedAt, disk := n.readClock(), &n.disk
	if disk.pendingCount++; disk.pendingCount == 1 {
		disk.progressAt = startedAt
	}
	n.environment.WriteEntry(entry, func(err error) {
		disk.pendingCount--
		disk.progressAt = n.readClock()
		if err != nil {
			disk.failedAt = disk.progressAt
		} else if n.measureSilence(startedAt) > slowWriteThreshold {
			disk.slowAt = disk.progressAt
		}
		done(err)
	})
}
