package partlog

import (
	"slices"
	"time"
)

// A drain is planned, so it need not move all channels at once as a failure does. See journal/bugs/drain-suspends-channels.md.

const (
	// drainInterval separates a writer's changes for a drain, and busyDrainInterval does if a member has no spare CPU time. The latter
	// still moves as many channels within the default --drain-timeout as the changeBudget does.
	drainInterval, busyDrainInterval = 10 * time.Millisecond, 50 * time.Millisecond
	// drainBurstDuration is the time by which changes may be ahead of their pace.
	drainBurstDuration = probeInterval
)

// drainPace limits the rate of the changes that remove draining members.
type drainPace struct {
	dueAt time.Duration
}

func (p *drainPace) allows(now time.Duration) bool { return p.dueAt-now < drainBurstDuration }

func (p *drainPace) spend(interval, now time.Duration) { p.dueAt = max(p.dueAt, now) + interval }

func (w *Writer) hasDrainingMember() bool {
	return w.node.isDraining || slices.ContainsFunc(w.followers, func(f *follower) bool {
		p := w.node.peersByName[f.Name]
		return p != nil && p.health == HealthDraining && w.assessMember(f.Member) == HealthGood
	})
}

func (w *Writer) selectDrainInterval() time.Duration {
	isBusy := func(f *follower) bool {
		p := w.node.peersByName[f.Name]
		return p != nil && p.cpuState != cpuSpare
	}
	if w.node.cpuState != cpuSpare || slices.ContainsFunc(w.followers, isBusy) {
		return busyDrainInterval
	}
	return drainInterval
}

// mayCopyRecords also holds for a busy node while a peer drains, because that peer waits until its windows have been copied.
func (n *Node) mayCopyRecords() bool {
	return n.getPermissions().copiesRecords || n.cpuState == cpuBusy && n.readClock()-n.peerDrainAt < HoldDownPeriod
}
