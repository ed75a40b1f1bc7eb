package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// A takeover that reaches only one of three members starts a new timeline. The other two may be cut off and running, so
// the writer holds a lease, and the takeover waits for it to expire.
//
// The lease lasts for leaseDuration after the writer's last evidence that no takeover has begun: a confirmation from
// etcd, or from all members. A generation may also name arbiters, which are origins that store nothing for it. Its
// writer then passes barriers only for arbitratedLeaseDuration after that evidence, or after a grant from half of the
// arbiters. A takeover that has stopped the grants at the others waits for just that time. See journal/fencing.md.
//
// A member that has restarted has forgotten any seal. Its new process can still extend the long lease, but only without an interruption.
// A takeover therefore needs one process that has refused the writer for the whole fence delay.

// maxArbiterCount leaves both the writer and a takeover their quorum after the loss of one zone.
const maxArbiterCount = 3

func calculateGrantQuorum(arbiterCount int) int { return (arbiterCount + 1) / 2 }

// calculateRevocationQuorum returns the number of arbiters without which the others form no quorum for a grant.
func calculateRevocationQuorum(arbiterCount int) int {
	return arbiterCount - calculateGrantQuorum(arbiterCount) + 1
}

// calculateFenceDelay returns the time in which a lease of the given duration expires, on any node's clock.
func calculateFenceDelay(duration time.Duration) time.Duration { return duration * 5 / 4 }

// lease is the writer's side.
type lease struct {
	// leaseStart is the last time at which no takeover can have started its fence delay.
	leaseStart time.Duration
	// extendedAt is leaseStart with the answers of restarted members.
	extendedAt time.Duration
	arbiters   []string
	// grantTimes holds, for each arbiter, when the last request that it granted was sent.
	grantTimes [maxArbiterCount]time.Duration
}

func (w *Writer) updateLeaseStart() {
	if w.isFrozen() {
		return
	}
	if !w.channel.state.IsClosing {
		w.leaseStart = max(w.leaseStart, w.channel.confirmationTime())
	}
	allConfirmedAt, hasFirstReplicas := w.followers[0].confirmed.SentAt, true
	for _, f := range w.listProbedFollowers() {
		allConfirmedAt, hasFirstReplicas = min(allConfirmedAt, f.confirmed.SentAt), hasFirstReplicas && f.hasFirstReplica
	}
	// A member forgets a sealed replica after StateRetention, and then answers with a new one.
	if hasFirstReplicas || allConfirmedAt-w.leaseStart < StateRetention/2 {
		w.leaseStart = max(w.leaseStart, allConfirmedAt)
	}
}

// extendLease handles a probe that a later process of f's node has answered unsealed.
func (w *Writer) extendLease(f *follower, probe Probe) {
	if w.isFrozen() || w.node.readClock() >= w.findLeaseEnd() {
		return
	}
	f.successorConfirmedAt = max(f.successorConfirmedAt, probe.SentAt)
	allConfirmedAt := probe.SentAt
	for _, other := range w.listProbedFollowers() {
		allConfirmedAt = min(allConfirmedAt, max(other.confirmed.SentAt, other.successorConfirmedAt))
	}
	w.extendedAt = max(w.extendedAt, allConfirmedAt)
}

func (w *Writer) findLongLeaseEnd() time.Duration {
	return max(w.leaseStart, w.extendedAt) + leaseDuration
}

// findLeaseEnd returns the time from which the writer may not confirm a barrier.
func (w *Writer) findLeaseEnd() time.Duration {
	end := min(w.findLongLeaseEnd(), w.findRegionLeaseEnd())
	if len(w.arbiters) == 0 {
		return end
	}
	sorted := w.grantTimes
	slices.Sort(sorted[:])
	grantedAt := sorted[maxArbiterCount-calculateGrantQuorum(len(w.arbiters))]
	return min(end, max(w.leaseStart, grantedAt)+arbitratedLeaseDuration)
}

// renewLease asks etcd and the arbiters, but only while a member is silent.
func (w *Writer) renewLease() {
	now := w.node.readClock()
	if now-w.leaseStart < suspicionTimeout {
		return
	}
	w.node.environment.RequestStateConfirmation()
	for _, name := range w.arbiters {
		w.node.send(name, &Message{Type: TypeLeaseRequest, Key: w.key, Probe: Probe{SentAt: now}})
	}
}

func (w *Writer) handleLeaseGrant(message *Message) {
	if index := slices.Index(w.arbiters, message.Sender.Name); index >= 0 {
		w.grantTimes[index] = max(w.grantTimes[index], message.Probe.SentAt)
		w.answerBarriers()
	}
}

// handleLeaseRequest grants nothing after a start, until the leases that an earlier process may have revoked have expired.
func (n *Node) handleLeaseRequest(request *Message) {
	c := n.channelsByName[request.Key.Channel]
	isRevoked := c != nil && request.Key.Generation <= c.revokedGeneration
	if !isRevoked && n.environment.Uptime() > calculateFenceDelay(leaseDuration) {
		n.reply(request, &Message{Type: TypeLeaseGrant, Probe: request.Probe})
	}
}

func (c *channel) handleLeaseRevocation(request *Message) {
	c.revokedGeneration = max(c.revokedGeneration, request.Key.Generation)
	c.node.reply(request, &Message{Type: TypeLeaseRevoked, Probe: request.Probe, TargetBootID: request.Sender.BootID})
}

// leaseRevocation is a takeover's side. It begins once neither etcd nor all members can renew the lease.
type leaseRevocation struct {
	memberRefusals, arbiterRefusals refusalSpans
}

// refusalSpans holds, for each process, a period throughout which it was running and refused the writer.
type refusalSpans map[Member]refusalSpan

type refusalSpan struct {
	firstReceivedAt, lastRequestedAt time.Duration
}

// recordRefusal takes a reply that echoes its request's Probe.
func (t *takeover) recordRefusal(spans *refusalSpans, message *Message) {
	if !t.canRevokeLease() || message.TargetBootID != t.node.self.BootID {
		return
	}
	if *spans == nil {
		*spans = refusalSpans{}
	}
	span := (*spans)[message.Sender]
	(*spans)[message.Sender] = refusalSpan{cmp.Or(span.firstReceivedAt, t.node.readClock()), max(span.lastRequestedAt, message.Probe.SentAt)}
}

// outlastLease reports whether count processes have refused at once, for as long as a lease of the given duration takes to expire.
func (s refusalSpans) outlastLease(duration time.Duration, count int) bool {
	for _, latest := range s {
		overlapCount := 0
		for _, span := range s {
			if span.firstReceivedAt <= latest.firstReceivedAt && span.lastRequestedAt >= latest.firstReceivedAt+calculateFenceDelay(duration) {
				overlapCount++
			}
		}
		if overlapCount >= count {
			return true
		}
	}
	return false
}

func (t *takeover) canRevokeLease() bool { return t.channel.state.IsClosing && t.firstReportAt != 0 }

func (t *takeover) revokeLease() {
	for _, name := range t.channel.state.Arbiters {
		t.node.send(name, &Message{Type: TypeLeaseRevocation, Key: t.key, Probe: Probe{SentAt: t.node.readClock()}})
	}
}

func (t *takeover) isLeaseExpired() bool {
	state := &t.channel.state
	return t.memberRefusals.outlastLease(state.LeaseDuration, 1) ||
		t.arbiterRefusals.outlastLease(arbitratedLeaseDuration, calculateRevocationQuorum(len(state.Arbiters)))
}

// selectArbiters returns the arbiters of the generation that follows previous. Two members need none, because each of
// them alone can stop the writer. If all other origins are down, it names some, which serve as soon as they return.
func (n *Node) selectArbiters(members []Member, previous State) []string {
	if len(members) < storeCount {
		return nil
	}
	names := n.listArbiterCandidates(members)
	if len(names) == 0 && previous.Region == n.config.Self.Region {
		isMember := func(name string) bool { return Membership{Members: members}.findMember(name) >= 0 }
		names = slices.DeleteFunc(slices.Concat(previous.ListStoreNames(), previous.Arbiters), isMember)
	}
	return names[:min(len(names), maxArbiterCount)]
}

// listArbiterCandidates returns the responsive peers that are not members, in alternating zones.
func (n *Node) listArbiterCandidates(members []Member) (names []string) {
	eligible := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		return !n.isResponsive(p) || slices.ContainsFunc(members, p.member().isSameProcess)
	})
	for _, p := range topology.InterleaveZones(eligible, func(p *peer) string { return p.Zone }) {
		names = append(names, p.Name)
	}
	return names
}

// needsNewArbiters reports whether a takeover would find no quorum of state's arbiters, and others are available.
func (n *Node) needsNewArbiters(state State) bool {
	knownCount := 0
	for _, name := range state.Arbiters {
		if n.peersByName[name] != nil {
			knownCount++
		}
	}
	return knownCount < calculateRevocationQuorum(len(state.Arbiters)) && len(state.Members) == storeCount && len(n.listArbiterCandidates(state.Members)) > 0
}
