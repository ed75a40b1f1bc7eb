package partlog

import (
	"cmp"
	"slices"
)

// assessMember returns what the writer knows about the health of a process. Late acknowledgements do not count: the
// writer cannot tell a slow member from its own saturated link, and a member with a slow disk reports that itself.
func (w *Writer) assessMember(member Member) Health {
	for _, f := range w.followers {
		switch {
		case !f.isSameProcess(member):
		case f.isLost:
			return HealthDegraded
		case w.node.isDisconnected(f.Name), w.measureSilence(f) > suspicionTimeout:
			return HealthFailed
		}
	}
	return HealthGood
}

// maintainWriters makes the urgent changes that the budget allows, and at most one other.
func (n *Node) maintainWriters() {
	now := n.readClock()
	isMaintenanceDue := n.probedAt == n.tickedAt && n.areStatesFresh() && !n.isolation.hasLasted(0, now) && !n.shedding.hasUrgentTakeovers
	start, channelCount := n.maintenanceIndex, len(n.activeChannels)
	for offset := range channelCount {
		index := (start + 1 + offset) % channelCount
		w := n.activeChannels[index].writer
		if w == nil || w.channel.takeover != nil || w.canSkipTick() {
			continue
		}
		if n.probedAt == n.tickedAt {
			w.maintainRegionLease()
			w.maintainRegionHandover()
		}
		if w.awaitsDistantSuccessor() || w.awaitsEvacuation() || now-w.changedAt < suspicionTimeout {
			continue
		}
		w.updateCoverage()
		level, isDue := w.selectPriority()
		if !isDue || level != priorityUrgent && !isMaintenanceDue || !n.budget.allows(level, now) {
			continue
		}
		if !w.changeMembers(level) {
			w.placedAt = now
			continue
		}
		if w.changedAt = now; w.hasDrainingMember() {
			n.drainChanges.spend(w.selectDrainInterval(), now)
		}
		n.budget.spend(level, len(n.origins), now)
		if level != priorityUrgent {
			isMaintenanceDue, n.maintenanceIndex = false, index
		}
	}
}

// selectPriority returns the priority that a change would have, and whether this is a time for one.
func (w *Writer) selectPriority() (level priority, isDue bool) {
	n, state := w.node, &w.channel.state
	if state.IsClosing { // Another node may have left its takeover unfinished.
		w.closingAt = cmp.Or(w.closingAt, n.readClock())
		return priorityUrgent, n.measureSilence(w.closingAt) >= suspicionTimeout
	}
	usableCount := 0
	level, isDue = priorityOptional, n.readClock()-max(w.openedAt, w.changedAt) >= failureTimeout
	for _, f := range w.followers {
		isGood := w.assessMember(f.Member) == HealthGood
		// A new generation is quicker than sending a starved spare all that it has missed.
		if isGood && f.syncedCount+maxInFlightCount >= w.committedCount {
			usableCount++
		} else if f.isRequired {
			return priorityUrgent, true
		}
		p := n.peersByName[f.Name]
		if !isGood || p != nil && p.health != HealthGood {
			level = priorityRepair
			isDue = isDue && (isGood || f.isLost || w.measureSilence(f) >= failureTimeout)
		}
	}
	switch {
	case usableCount < copyCount:
		return priorityUrgent, !w.mayShareDelay()
	case w.hasDrainingMember():
		return priorityUrgent, n.areStatesFresh() && n.drainChanges.allows(n.readClock())
	case w.findSuccessor() != nil:
		return priorityUrgent, true
	}
	// A generation that starts between two records delays neither, and sends none again.
	return level, isDue && (level == priorityRepair || w.uncommittedCount() == 0 && n.tickedAt-w.placedAt >= 2*pingInterval && !n.isOverloaded() && n.getPermissions().balancesLoad &&
		!n.congestion.slowCommits.hasLasted(0, n.readClock()))
}

// changeMembers hands the channel over or changes its stores if either is an improvement, and reports whether one is.
func (w *Writer) changeMembers(level priority) bool {
	c := w.channel
	if level != priorityUrgent && !w.node.getPermissions().replacesStores {
		return w.dropFailedFollower()
	}
	if !c.state.IsClosing {
		successor := w.findSuccessor()
		if level == priorityOptional {
			successor = w.findIdleSuccessor()
		}
		if successor != nil {
			c.pauseEventsForHandover()
			w.sendToFollower(successor, &Message{Type: TypeHandover, Reason: w.findChangeReason(level, true)})
			return true
		}
		members := c.placeMembers(w.assessMember)
		isNew := func(member Member) bool {
			return !slices.ContainsFunc(w.followers, func(f *follower) bool { return !f.isLost && f.isSameProcess(member) })
		}
		hasNewMember := slices.ContainsFunc(members, isNew)
		switch {
		case members == nil:
			return false
		case !hasNewMember && len(members) == len(w.followers):
			if level != priorityOptional || !w.node.needsNewArbiters(c.state) {
				return false
			}
		case level == priorityOptional && !c.drawOptionalChange(members):
			return true
		case !hasNewMember && (w.dropFollower(members) || level == priorityOptional):
			return true
		}
	}
	c.startTakeover(CauseStores)
	c.takeover.reason = w.findChangeReason(level, false)
	c.advance()
	return true
}

// dropFailedFollower needs no new generation and no copy, so even a node without spare CPU time does it. Until then, the loss of the
// writer would end the timeline. A member that has not refused a connection may only lack CPU time too.
func (w *Writer) dropFailedFollower() (isDropped bool) {
	var members []Member
	for _, f := range w.followers {
		if !f.isLost && !w.node.isDisconnected(f.Name) && w.measureSilence(f) < failureTimeout+ProgressTimeout {
			members = append(members, f.Member)
		}
	}
	return len(members) == copyCount && len(w.followers) > copyCount && members[0] == w.followers[0].Member && w.dropFollower(members)
}

// dropFollower continues the generation with only members, if each of them has every committed record. Commits then
// need them all, so the report of any one determines the end. updateState tells etcd, and the channel never stops.
func (w *Writer) dropFollower(members []Member) (isDropped bool) {
	kept := slices.DeleteFunc(slices.Clone(w.followers), func(f *follower) bool { return !slices.ContainsFunc(members, f.isSameProcess) })
	if slices.ContainsFunc(kept, func(f *follower) bool { return f.syncedCount < w.committedCount }) ||
		slices.ContainsFunc(w.followers, func(f *follower) bool { return f.isRequired && !slices.Contains(kept, f) }) {
		return false
	}
	w.dropped = w.followers[slices.IndexFunc(w.followers, func(f *follower) bool { return !slices.Contains(kept, f) })]
	w.followers = kept
	return true
}

// StartDrain makes the node hand over its channels and refuse new ones.
func (n *Node) StartDrain() {
	n.isDraining = true
	n.pingPeers()
}

// ListUndrainedChannels returns the names of the channels of which the node is a member although it drains.
func (n *Node) ListUndrainedChannels() (names []string) {
	for _, c := range n.channels {
		if n.isDraining && (c.isMember() || c.replica != nil) {
			names = append(names, c.name)
		}
	}
	return names
}

// IsDrained reports whether no window depends on the node, and it is in no open generation unless too few healthy peers remain to
// replace it and no other region can take over.
func (n *Node) IsDrained() bool {
	if n.hasPostdatedGrant() {
		return false
	}
	machineCount := n.countReplacementMachines()
	if n.mayEvacuate() {
		machineCount = copyCount
	}
	return machineCount == 0 || !slices.ContainsFunc(n.channels, func(c *channel) bool {
		isMember := c.isMember() || c.replica != nil && c.replica.key.Generation > c.state.Generation || c.takeover != nil && c.isSwapping
		return isMember && machineCount >= copyCount || c.isNeededForRepair()
	})
}

// countReplacementMachines returns the number of machines in the region whose origins can take on channels.
func (n *Node) countReplacementMachines() int {
	machines := map[string]bool{}
	for _, p := range n.peers {
		isStarting := p.answeredAt == 0 && p.unansweredSince != 0 && n.measureSilence(p.unansweredSince) < failureTimeout
		if (n.isResponsive(p) || isStarting) && p.health <= HealthDegraded {
			machines[p.Machine] = true
		}
	}
	return len(machines)
}
