package partlog

import (
	"slices"
	"time"
)

// A takeover that reaches no member asks the arbiters of the RegionLease. Each that hears no member either revokes the lease. Once
// more than half have, the takeover waits until their last grants have expired, and starts a new timeline. That time has mostly passed already, and
// nothing is written to etcd before, so the fence runs during etcd's election.
//
// A writer of an earlier generation may still run, with a RegionLease of its own. It commits nothing later than regionLeaseDuration after
// its seal, so the takeover also waits until the generation is as old as an expired grant.

// regionGrants is a node's side as an arbiter.
type regionGrants struct {
	// lastGrants holds the last grant to each origin, by name.
	lastGrants map[string]regionGrant
	// revocations lasts as long as the process, because a writer can be cut off for any time. A later process is no arbiter of its leases.
	revocations map[Member]epochRevocation
}

type regionGrant struct {
	// requestedAt is on the clock of the process bootID. grantedAt is receivedAt, postdated by the grant's extension.
	bootID                             uint64
	requestedAt, receivedAt, grantedAt time.Duration
}

type epochRevocation struct {
	epoch uint64
	// grantedAt is the time of the last grant that counts for epoch or a lower one. requestedAt is its GrantRequestedAt.
	grantedAt, requestedAt time.Duration
}

func (n *Node) handleRegionLeaseRequest(request *Message) {
	var extension time.Duration
	if grants := n.regionGrants.lastGrants; request.Status == StatusOK {
		if !n.isDraining {
			extension = min(max(request.GrantExtension, 0), maxGrantExtension)
		}
		grantedAt := max(grants[request.Sender.Name].grantedAt, n.readClock()+calculateFenceDelay(extension))
		grants[request.Sender.Name] = regionGrant{request.Sender.BootID, request.Probe.SentAt, n.readClock(), grantedAt}
	}
	n.reply(request, &Message{
		Type: TypeRegionLeaseGrant, Status: request.Status, Probe: request.Probe, TargetBootID: request.Sender.BootID, GrantExtension: extension,
		Index: n.regionGrants.revocations[request.Sender].epoch, IsRegionUnfit: n.refusesDistantChannels(),
	})
}

// hasPostdatedGrant delays the end of a drain, because a next process of an earlier release would assume no extension.
func (n *Node) hasPostdatedGrant() bool {
	for _, grant := range n.regionGrants.lastGrants {
		if grant.grantedAt > n.readClock() {
			return true
		}
	}
	return false
}

func (n *Node) handleFenceRequest(request *Message) {
	g, writer, receivedAt, grantedAt := &n.regionGrants, request.Members[0], clockOffset, clockOffset
	for _, member := range request.Members {
		grant := g.lastGrants[member.Name]
		receivedAt, grantedAt = max(receivedAt, grant.receivedAt), max(grantedAt, grant.grantedAt)
	}
	revocation, isSilent := g.revocations[writer], n.measureSilence(grantedAt) >= regionSilenceTimeout
	if request.TargetBootID != n.self.BootID { // The arbiter ended before this process started, perhaps just after an extended grant.
		revocation = epochRevocation{epoch: request.Index, grantedAt: clockOffset + calculateFenceDelay(maxGrantExtension)}
	} else if isSilent && request.Index > revocation.epoch {
		grant := g.lastGrants[writer.Name]
		revocation = epochRevocation{epoch: request.Index, grantedAt: max(grant.grantedAt, clockOffset)}
		if grant.bootID == writer.BootID {
			revocation.requestedAt = grant.requestedAt
		}
		g.revocations[writer] = revocation
	}
	response := &Message{
		Type: TypeFenceReply, TargetBootID: request.TargetBootID, Index: revocation.epoch,
		GrantAge: n.readClock() - revocation.grantedAt, GrantRequestedAt: revocation.requestedAt,
	}
	if !isSilent {
		response.Status, response.TimeToSilence = StatusRefused, receivedAt+regionSilenceTimeout-n.readClock()
	}
	n.addMemberClock(request, response)
	n.reply(request, response)
}

// regionFence is a takeover's side.
type regionFence struct {
	// reachedAt is when a member, or a later process of its node, last answered the takeover.
	reachedAt time.Duration
	// leaseEnd is the time by which the revoked lease has expired, once the takeover has proposed a new timeline, and otherwise 0.
	leaseEnd     time.Duration
	fenceSentAt  time.Duration
	fenceReports map[Member]fenceReport
}

// fenceReport is an arbiter's newest reply.
type fenceReport struct {
	// silentAt is the arrival of the reply if the arbiter heard no member, and otherwise 0.
	silentAt time.Duration
	// heardAt is its arrival, less the time since the arbiter may last have heard one, or 0 if it heard none.
	heardAt      time.Duration
	revokedEpoch uint64
	// grantedAt is not before the last grant for revokedEpoch. requestedAt is its GrantRequestedAt.
	grantedAt, requestedAt time.Duration
}

func (t *takeover) handleFenceReply(message *Message) {
	if t.fenceReports == nil {
		t.fenceReports = map[Member]fenceReport{}
	}
	now, arbiter := t.node.readClock(), Member{Name: message.Sender.Name, BootID: message.TargetBootID}
	result := t.fenceReports[arbiter]
	if result.silentAt, result.heardAt = 0, now+message.TimeToSilence-regionSilenceTimeout; message.Status == StatusOK {
		result.silentAt, result.heardAt = now, 0
	} else if message.TimeToSilence < 0 {
		result.heardAt = 0
	}
	if message.Index > result.revokedEpoch {
		result.revokedEpoch, result.grantedAt, result.requestedAt = message.Index, now-message.GrantAge, message.GrantRequestedAt
	}
	t.fenceReports[arbiter] = result
}

func (t *takeover) reachesMember() bool { return t.node.readClock()-t.reachedAt < failureTimeout }

// areMembersSilent reports whether the arbiters that hear no member are enough to end the lease.
func (t *takeover) areMembersSilent() bool {
	arbiters, silentCount := t.channel.state.RegionLease.Arbiters, 0
	for _, arbiter := range arbiters {
		if t.node.readClock()-t.fenceReports[arbiter].silentAt < failureTimeout {
			silentCount++
		}
	}
	return !t.reachesMember() && silentCount >= calculateRevocationQuorum(len(arbiters))
}

// findLastGrant returns a time after which the writer has had no quorum of grants, and never will. It is not before findSealTime.
func (t *takeover) findLastGrant() (grantedAt time.Duration, isRevoked bool) {
	lease := t.channel.state.RegionLease
	var grantTimes []time.Duration
	for _, arbiter := range lease.Arbiters {
		if result := t.fenceReports[arbiter]; result.revokedEpoch >= lease.Epoch {
			grantTimes = append(grantTimes, result.grantedAt)
		}
	}
	quorum := calculateRevocationQuorum(len(lease.Arbiters))
	if len(grantTimes) < quorum {
		return 0, false
	}
	slices.Sort(grantTimes)
	return max(grantTimes[quorum-1], t.findSealTime()), true
}

// findSealTime returns a time by which the earlier generations were sealed. A grant that the writer requested after its proposal gives
// an earlier one than this node's first sight of the state, which may follow the region's loss.
func (t *takeover) findSealTime() time.Duration {
	state, sealedAt := &t.channel.state, t.channel.generationObservedAt
	for _, arbiter := range state.RegionLease.Arbiters {
		if result := t.fenceReports[arbiter]; result.revokedEpoch > 0 && result.requestedAt >= state.ProposedAt {
			sealedAt = min(sealedAt, result.grantedAt)
		}
	}
	return sealedAt
}

// advanceFence reports whether the generation may be abandoned without a report.
func (t *takeover) advanceFence() (isFenced bool) {
	n, state, now := t.node, &t.channel.state, t.node.readClock()
	// Within a region, a member answers sooner than an arbiter could.
	if t.reachesMember() || len(state.RegionLease.Arbiters) == 0 || state.findMember(n.self.Name) >= 0 || !t.isDistant() && now-t.startedAt < suspicionTimeout {
		return false
	}
	if grantedAt, _ := t.findLastGrant(); t.areMembersSilent() && t.isRegionLeaseExpired() {
		isFenced, t.leaseEnd = true, grantedAt+regionLeaseDuration
	}
	t.sendFenceRequests(state.Members)
	return isFenced
}

// isRegionLeaseExpired reports whether the writer can neither commit nor pass a barrier, and never will with the state's RegionLease.
func (t *takeover) isRegionLeaseExpired() bool {
	now := t.node.readClock()
	grantedAt, isRevoked := t.findLastGrant()
	return isRevoked && now-grantedAt >= calculateFenceDelay(regionLeaseDuration)
}

// fenceWriter revokes the RegionLease of a silent writer if too few members report. That lease is far shorter than the one from etcd.
func (t *takeover) fenceWriter() {
	if t.firstReportAt != 0 && t.reports[0] == nil && t.node.measureSilence(t.firstReportAt) >= regionSilenceTimeout {
		t.sendFenceRequests(t.channel.state.Members[:1])
	}
}

// sendFenceRequests asks each arbiter that hears none of members to revoke the writer's lease.
func (t *takeover) sendFenceRequests(members []Member) {
	n, state, now := t.node, &t.channel.state, t.node.readClock()
	if now-t.fenceSentAt >= n.getRetryInterval() {
		t.fenceSentAt = now
		var epoch uint64
		// Only a write to etcd restores a revoked lease, so a long outage of etcd must not be the time to revoke one.
		if now-n.stateConfirmedAt < leaseDuration {
			epoch = state.RegionLease.Epoch
		}
		for _, arbiter := range state.RegionLease.Arbiters {
			n.send(arbiter.Name, &Message{Type: TypeFenceRequest, Key: t.key, TargetBootID: arbiter.BootID, Members: members, Index: epoch, Probe: Probe{SentAt: now}})
		}
	}
}

// measureFencedDuration returns WriterInfo.FencedDuration. t may be nil.
func (t *takeover) measureFencedDuration() time.Duration {
	if t == nil || t.leaseEnd == 0 {
		return 0
	}
	return t.node.readClock() - t.leaseEnd
}

// findOwnLease returns the lease from which the next generation's is selected.
func (t *takeover) findOwnLease() RegionLease {
	if t.isDistant() {
		return RegionLease{}
	}
	return t.channel.state.RegionLease
}
