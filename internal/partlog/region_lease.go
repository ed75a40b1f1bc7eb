package partlog

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// The members of a generation are in one region, so none reports if that region is lost. The writer therefore also holds a lease from
// origins of other regions, without which it neither commits nor passes a barrier. It renews the lease in the background and for all of
// its channels at once, so no commit waits for it. region_fence.go has the other side. See journal/region-loss.md.

const (
	// With two arbiters in each of two regions, the writer outlasts the loss of either region or link, and a takeover that of one arbiter.
	arbitersPerRegion     = 2
	maxRegionArbiterCount = 4
	// regionCandidateCount origins of each other region are asked for grants, and as many again while those are unusable.
	regionCandidateCount = 3
	// regionSilenceTimeout is suspicionTimeout between regions. It covers the retransmission of one segment.
	regionSilenceTimeout = 600 * time.Millisecond
	// A writer asks for extended grants if even its fastest arbiter's round trip reaches minExtendedRoundTrip, or would if its recent growth
	// recurred. That is a queue in the region's egress. See journal/bugs/hang-610-far-viewers-stop-the-home-region.md.
	minExtendedRoundTrip = 500 * time.Millisecond
	// An extension of extensionRoundTripCount round trips outlasts the grant's own way, a retransmission, and further growth.
	extensionRoundTripCount = 3
	// maxBaseRoundTripGrowth applies per reply, so a longer route is the base after some 20 s.
	maxBaseRoundTripGrowth = time.Millisecond
	// arbiterExitTimeout keeps the arbiters of a region through a short partition, after which they answer sooner than they register.
	arbiterExitTimeout = 2 * HoldDownPeriod
	// arbiterRankingKey gives all origins the same candidates, so a takeover already has connections to a lost writer's arbiters.
	arbiterRankingKey = "arbiters"
)

// RegionLease names the processes in other regions of which half must keep granting the writer's lease. Without any, the writer needs
// no grant, and cannot be replaced while its region is unreachable.
type RegionLease struct {
	// Epoch is what a takeover revokes, for all channels of the writer's process. A writer that survives continues with a higher one.
	Epoch    uint64   `json:"epoch"`
	Arbiters []Member `json:"arbiters"`
}

// regionArbiter is a writer's view of a process in another region.
type regionArbiter struct {
	Member
	region string
	health Health
	// isRegionUnfit is the arbiter's verdict on its own region.
	isRegionUnfit bool
	// grantedAt is when the newest granted request was sent, plus its extension, and answeredAt when the last reply arrived.
	grantedAt, answeredAt time.Duration
	// baseRoundTrip is the recent minimum of roundTrip.
	roundTrip, baseRoundTrip time.Duration
	revokedEpoch             uint64
	// reversedSince is the first of the consecutive replies that had IsReversed, or 0.
	reversedSince time.Duration
}

// regionLeases is a node's side as a writer.
type regionLeases struct {
	// rankedOrigins holds the origins of each other region, in alternating zones.
	rankedOrigins [][]topology.Node
	// arbiters are the candidates in alternating regions, and then the others that this node's writers name.
	arbiters         []*regionArbiter
	arbitersByMember map[Member]*regionArbiter
	// answeredAt is the arrival of the last reply from another region, or 0.
	answeredAt  time.Duration
	requestedAt time.Duration
	// newestRequestAt is when the newest request with a reply was sent. extension follows from the round trip of its first reply.
	newestRequestAt, extension time.Duration
}

// leaseProposal is a writer's change of its RegionLease. etcd may apply it at any time while the state has revision.
type leaseProposal struct {
	lease    RegionLease
	revision int64
}

func (n *Node) rankDistantOrigins() {
	ranked, indexes := [][]topology.Node(nil), map[string]int{}
	for _, origin := range topology.RankNodes(arbiterRankingKey, n.origins) {
		if origin.Region == n.config.Self.Region {
			continue
		}
		if _, isKnown := indexes[origin.Region]; !isKnown {
			indexes[origin.Region], ranked = len(ranked), append(ranked, nil)
		}
		ranked[indexes[origin.Region]] = append(ranked[indexes[origin.Region]], origin)
	}
	for index := range ranked {
		ranked[index] = topology.InterleaveZones(ranked[index], func(origin topology.Node) string { return origin.Zone })
	}
	n.regionLeases.rankedOrigins = ranked
	n.updateRegionArbiters()
}

// updateRegionArbiters selects the processes that this node asks for grants.
func (n *Node) updateRegionArbiters() {
	l := &n.regionLeases
	if len(l.rankedOrigins) == 0 && len(l.arbiters) == 0 {
		return
	}
	previous, previousArbiters := l.arbitersByMember, l.arbiters
	l.arbiters, l.arbitersByMember = nil, map[Member]*regionArbiter{}
	addArbiter := func(member Member, region string) *regionArbiter {
		if l.arbitersByMember[member] == nil {
			l.arbitersByMember[member] = cmp.Or(previous[member], &regionArbiter{Member: member, region: region})
			l.arbiters = append(l.arbiters, l.arbitersByMember[member])
		}
		return l.arbitersByMember[member]
	}
	for _, origins := range l.rankedOrigins {
		for index, usableCount := 0, 0; index < min(len(origins), 2*regionCandidateCount) && usableCount < regionCandidateCount; index++ {
			if n.isUsableArbiter(addArbiter(Member{Name: origins[index].Name, BootID: origins[index].BootID}, origins[index].Region)) {
				usableCount++
			}
		}
	}
	// After a partition, they answer seconds before they have registered again. Leases that lack them cannot outlast another region's loss.
	for _, a := range previousArbiters {
		if p := n.peersByName[a.Name]; a.region != "" && (p == nil || !p.isRegistered) && !n.hasArbiterExited(a) {
			addArbiter(a.Member, a.region)
		}
	}
	l.arbiters = topology.InterleaveZones(l.arbiters, func(a *regionArbiter) string { return a.region })
	for _, c := range n.activeChannels {
		if w := c.writer; w != nil {
			for _, member := range slices.Concat(c.state.RegionLease.Arbiters, w.getProposedLease().Arbiters) {
				addArbiter(member, "")
			}
		}
	}
}

// isSilentArbiter allows for the retransmissions behind a full queue.
func (n *Node) isSilentArbiter(a *regionArbiter) bool {
	return a.answeredAt == 0 || n.measureSilence(max(a.answeredAt+n.regionLeases.extension, a.grantedAt)) > regionSilenceTimeout
}

func (n *Node) isUsableArbiter(a *regionArbiter) bool {
	return a.grantedAt != 0 && !n.isSilentArbiter(a) && a.health != HealthDraining
}

// requestRegionLeases asks no grant of a silent arbiter, only a reply. A writer that receives nothing thus counts as silent too.
func (n *Node) requestRegionLeases() {
	n.regionLeases.requestedAt = n.readClock()
	if silence := n.readClock() - n.regionLeases.answeredAt; silence > suspicionTimeout && silence < ProgressTimeout {
		n.environment.RequestStateConfirmation() // An answer shows that this region is not the one that is cut off.
	}
	if n.readClock()-n.regionLeases.answeredAt > regionSilenceTimeout+n.regionLeases.extension {
		n.regionLeases.extension = 0 // It would delay the fence of a region that only sends.
	}
	for _, a := range n.regionLeases.arbiters {
		request := &Message{Type: TypeRegionLeaseRequest, Probe: Probe{SentAt: n.regionLeases.requestedAt}, GrantExtension: n.regionLeases.extension}
		if n.isSilentArbiter(a) {
			request.Status = StatusRefused
		}
		n.send(a.Name, request)
	}
}

func (n *Node) handleRegionLeaseGrant(message *Message) {
	a, now := n.regionLeases.arbitersByMember[message.Sender], n.readClock()
	if a == nil || message.TargetBootID != n.self.BootID { // A grant for an earlier process has a time on another clock.
		return
	}
	if !message.IsReversed {
		a.reversedSince = 0
	} else if a.reversedSince == 0 || n.isSilentArbiter(a) {
		a.reversedSince = now
	}
	n.regionLeases.answeredAt, a.isRegionUnfit = now, message.IsRegionUnfit
	a.health, a.answeredAt, a.roundTrip, a.revokedEpoch = message.Health, now, now-message.Probe.SentAt, max(a.revokedEpoch, message.Index)
	if message.Status == StatusOK {
		a.grantedAt = max(a.grantedAt, message.Probe.SentAt+message.GrantExtension)
	}
	n.updateGrantExtension(a, message.Probe.SentAt)
}

// updateGrantExtension takes the reply to a request of requestedAt. One slow link or arbiter causes no extension, nor does a pause of this node.
func (n *Node) updateGrantExtension(a *regionArbiter, requestedAt time.Duration) {
	l := &n.regionLeases
	a.baseRoundTrip = min(cmp.Or(a.baseRoundTrip, a.roundTrip)+maxBaseRoundTripGrowth, a.roundTrip)
	if requestedAt <= l.newestRequestAt {
		return
	}
	l.newestRequestAt, l.extension = requestedAt, 0
	if roundTrip := n.measureSilence(requestedAt); 2*roundTrip-a.baseRoundTrip >= minExtendedRoundTrip {
		l.extension = min(extensionRoundTripCount*roundTrip, maxGrantExtension)
	}
}

// isEgressCongested reports whether extended grants are requested or in force.
func (n *Node) isEgressCongested() bool {
	return n.regionLeases.extension > 0 || slices.ContainsFunc(n.regionLeases.arbiters, func(a *regionArbiter) bool { return a.grantedAt > n.readClock() })
}

// allowForLateGrants returns the time from which a lease that ends at leaseEnd makes its writer count as stalled. While extended grants are
// on their way, a successor would wait for them too, and for etcd behind the same queue.
func (n *Node) allowForLateGrants(leaseEnd time.Duration) time.Duration {
	return leaseEnd + n.regionLeases.extension
}

// findRegionLeaseEnd returns the time from which the writer may neither commit nor pass a barrier. A takeover revokes whichever lease
// etcd has, so a proposed one must hold too.
func (w *Writer) findRegionLeaseEnd() time.Duration {
	return min(w.node.calculateLeaseEnd(w.channel.state.RegionLease), w.node.calculateLeaseEnd(w.getProposedLease()))
}

// mayBeFencedWithSuccessor reports whether a quorum, which has acknowledged the record at index, is not known to have been unsealed within
// regionLeaseDuration. A later generation may then have been fenced, which revokes no lease of this writer. The next confirmed round ends that.
func (w *Writer) mayBeFencedWithSuccessor(index uint64) bool {
	if w.node.config.Self.Region == "" {
		return false
	}
	confirmedAt := time.Duration(w.selectQuorumValue(func(f *follower) uint64 { return uint64(f.confirmed.SentAt) }))
	return w.node.readClock() >= max(confirmedAt, w.queuedRecord(index).appendedAt)+regionLeaseDuration
}

func (n *Node) calculateLeaseEnd(lease RegionLease) time.Duration {
	if len(lease.Arbiters) == 0 {
		return n.readClock() + leaseDuration
	}
	var grantTimes [maxRegionArbiterCount]time.Duration
	for index, member := range lease.Arbiters {
		if a := n.regionLeases.arbitersByMember[member]; a != nil && a.revokedEpoch < lease.Epoch {
			grantTimes[index] = a.grantedAt
		}
	}
	slices.Sort(grantTimes[:])
	return grantTimes[maxRegionArbiterCount-calculateGrantQuorum(len(lease.Arbiters))] + regionLeaseDuration
}

// getProposedLease returns the lease that etcd may still accept, or the zero value.
func (w *Writer) getProposedLease() RegionLease {
	if w.leaseProposal.revision != w.channel.revision {
		return RegionLease{}
	}
	return w.leaseProposal.lease
}

// selectRegionLease returns the lease that should follow current. Silent arbiters stay while the others form a quorum, so the loss
// of a region causes no write to etcd during its failovers. They go once they have exited, because a fence would need their answers.
func (n *Node) selectRegionLease(current RegionLease) RegionLease {
	rankArbiter := func(a *regionArbiter) int {
		switch isCurrent, isUsable := slices.Contains(current.Arbiters, a.Member), n.isUsableArbiter(a); {
		case isCurrent && isUsable:
			return 0
		case isUsable && n.readClock()-a.grantedAt < regionSilenceTimeout:
			return 1
		case isCurrent && !n.hasArbiterExited(a):
			return 2
		}
		return -1
	}
	var selected []*regionArbiter
	for rank := range 3 {
		for _, a := range n.regionLeases.arbiters {
			isTaken := slices.ContainsFunc(selected, func(other *regionArbiter) bool { return other.Name == a.Name })
			if rankArbiter(a) == rank && !isTaken && len(selected) < maxRegionArbiterCount && countInRegion(selected, a.region) < arbitersPerRegion {
				selected = append(selected, a)
			}
		}
	}
	// If etcd has answered since, the silence is the arbiters' fault, and not a partition of this region.
	isLost := func(a *regionArbiter) bool {
		return n.isSilentArbiter(a) && n.stateConfirmedAt > a.answeredAt+suspicionTimeout
	}
	if working := slices.DeleteFunc(slices.Clone(selected), isLost); len(working) < calculateGrantQuorum(len(selected)) {
		selected = working
	}
	var next RegionLease
	for _, a := range selected {
		next.Arbiters, next.Epoch = append(next.Arbiters, a.Member), max(next.Epoch, current.Epoch, a.revokedEpoch+1)
	}
	slices.SortFunc(next.Arbiters, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return next
}

// mayArbiterResume reports whether a process has become silent within HoldDownPeriod, and is not known to have ended.
func (n *Node) mayArbiterResume(a *regionArbiter) bool {
	p := n.peersByName[a.Name]
	return n.isSilentArbiter(a) && n.readClock()-a.answeredAt < HoldDownPeriod && a.health != HealthDraining &&
		p != nil && p.isRegistered && p.BootID == a.BootID && !p.isDisconnected
}

// hasArbiterExited reports whether the process has left the directory and does not answer, after a drain or for arbiterExitTimeout.
func (n *Node) hasArbiterExited(a *regionArbiter) bool {
	p := n.peersByName[a.Name]
	return n.isSilentArbiter(a) && (a.health == HealthDraining || n.readClock()-a.answeredAt > arbiterExitTimeout) && (p == nil || !p.isRegistered || p.BootID != a.BootID)
}

func countInRegion(arbiters []*regionArbiter, region string) (count int) {
	for _, a := range arbiters {
		if a.region == region {
			count++
		}
	}
	return count
}

// maintainRegionLease replaces failed arbiters and a revoked epoch. The generation continues meanwhile.
func (w *Writer) maintainRegionLease() {
	n, c := w.node, w.channel
	current, workingCount, usableCount, hasPausedArbiter := c.state.RegionLease, 0, 0, false
	if len(n.regionLeases.arbiters) == 0 || c.state.IsClosing || w.isFrozen() || !c.canPropose() {
		return
	}
	for _, member := range current.Arbiters {
		a := n.regionLeases.arbitersByMember[member]
		if a == nil {
			return // updateRegionArbiters adds it.
		}
		if !n.isSilentArbiter(a) && a.revokedEpoch < current.Epoch {
			if workingCount++; n.isUsableArbiter(a) {
				usableCount++
			}
		}
		hasPausedArbiter = hasPausedArbiter || a.revokedEpoch < current.Epoch && n.mayArbiterResume(a)
	}
	if w.leaseProposal.revision != c.revision {
		// The others suffice for a fence, and leave the writer a spare grant. A replacement would rewrite every state of two regions.
		if usableCount == maxRegionArbiterCount || usableCount == maxRegionArbiterCount-1 && hasPausedArbiter {
			return
		}
		next, level := n.selectRegionLease(current), priorityRepair
		// One more failure would stop the channel. It does so too after a change that only removes arbiters.
		if quorum := calculateGrantQuorum(len(current.Arbiters)); workingCount < quorum || workingCount == quorum && len(next.Arbiters) > workingCount {
			level = priorityUrgent
		}
		if next.Epoch == current.Epoch && slices.Equal(next.Arbiters, current.Arbiters) || !n.areStatesFresh() || !n.budget.allows(level, n.readClock()) {
			return
		}
		n.budget.spend(level, len(n.origins), n.readClock())
		w.leaseProposal = leaseProposal{next, c.revision}
	}
	state := c.state
	state.RegionLease = w.leaseProposal.lease
	c.propose(state, writeRegionLease)
}

// isRegionCutOff reports whether the other regions and etcd have become silent together.
func (n *Node) isRegionCutOff() bool {
	answeredAt := n.regionLeases.answeredAt
	return answeredAt != 0 && n.measureSilence(answeredAt) > regionSilenceTimeout && n.stateConfirmedAt <= answeredAt+suspicionTimeout &&
		!slices.ContainsFunc(n.regionLeases.arbiters, func(a *regionArbiter) bool { return !n.isSilentArbiter(a) })
}

// describeCutOff returns the error of an Acquire while isRegionCutOff. It is certain once an election would have ended, or if two regions
// have become silent together.
func (n *Node) describeCutOff() error {
	l := &n.regionLeases
	recent := slices.DeleteFunc(slices.Clone(l.arbiters), func(a *regionArbiter) bool { return l.answeredAt-a.answeredAt > failureTimeout })
	if n.measureSilence(l.answeredAt) > n.getIsolationTimeout() || slices.ContainsFunc(recent, func(a *regionArbiter) bool { return a.region != recent[0].region }) {
		return ErrRegionCutOff
	}
	return ErrRegionMayBeCutOff
}
