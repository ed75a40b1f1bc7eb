package partlog

import (
	"time"
)

// A disk counts as degraded when a write has taken slowWriteThreshold, and as failed after blockedWriteThreshold.
const (
	slowWriteThreshold    = failureTimeout / 2
	blockedWriteThreshold = ProgressTimeout + slowWriteThreshold
)

// Health is a node's own assessment of its disk. A lack of CPU time is no part of it, since that must not move stores. Lower is better.
type Health uint8

const (
	// HealthGood means that the node may receive any work.
	HealthGood Health = iota
	// HealthDegraded means that the disk is full, or was slow or failed recently. It is chosen only if no other is left.
	HealthDegraded
	// HealthDraining means that the node is about to exit.
	HealthDraining
	// HealthFailed means that the last write failed, or does not return.
	HealthFailed
)

// diskHealth summarizes the node's recent writes.
type diskHealth struct {
	pendingCount int
	// progressAt is the time of the last completion, or of the first write after an idle period.
	progressAt time.Duration
	slowAt     time.Duration
	failedAt   time.Duration
	// stalledAt is the last completion that followed failureTimeout without one.
	stalledAt time.Duration
	// lackedSpaceAt is the time of the last ObserveLackOfSpace.
	lackedSpaceAt time.Duration
	isFull        bool
}

func (n *Node) health() Health {
	now, disk := n.readClock(), &n.disk
	switch {
	case now-disk.failedAt < failureTimeout, n.IsDiskBlocked():
		return HealthFailed
	case n.isDraining:
		return HealthDraining
	case disk.isFull, now-max(disk.failedAt, disk.slowAt) < HoldDownPeriod,
		disk.pendingCount > 0 && n.measureSilence(disk.progressAt) > slowWriteThreshold:
		return HealthDegraded
	default:
		return HealthGood
	}
}

// IsDiskBlocked reports whether a write is pending, and none has returned for blockedWriteThreshold.
func (n *Node) IsDiskBlocked() bool {
	return n.disk.pendingCount > 0 && n.measureSilence(n.disk.progressAt) > blockedWriteThreshold
}

// isDiskLagging reports whether the write after a stall is slow too. Commits that depend on such a disk stop a show.
func (n *Node) isDiskLagging() bool {
	disk := &n.disk
	return disk.pendingCount > 0 && disk.progressAt-disk.stalledAt < pingInterval && n.measureSilence(disk.progressAt) > slowWriteThreshold
}

// diskFaults is what a peer's messages have shown of its disk.
type diskFaults struct {
	// failedAt is the last message with HealthFailed, and previousFailedAt the last one of the failure before.
	failedAt, previousFailedAt time.Duration
	laggedAt                   time.Duration
}

func (f *diskFaults) record(previous Health, message *Message, now time.Duration) {
	if message.IsDiskLagging {
		f.laggedAt = now
	}
	if message.Health == HealthFailed {
		if previous != HealthFailed {
			f.previousFailedAt = f.failedAt
		}
		f.failedAt = now
	}
}

// areRecurring reports whether the disk's next write is likely to stall or fail as well.
func (f *diskFaults) areRecurring(now time.Duration) bool {
	return now-f.laggedAt < HoldDownPeriod || now-f.failedAt < HoldDownPeriod && f.failedAt-f.previousFailedAt < RecoveryPeriod
}

// ObserveLackOfSpace suspends repairs for RecoveryPeriod, so that their copies do not fill the disk again.
func (n *Node) ObserveLackOfSpace() { n.disk.lackedSpaceAt = n.readClock() }

func (n *Node) lacksSpace() bool {
	return n.disk.isFull || n.readClock()-n.disk.lackedSpaceAt < RecoveryPeriod
}

// canBecomeWriter reports whether the node may take on another channel.
func (n *Node) canBecomeWriter() bool { return n.hasRegistered && n.health() <= HealthDegraded }

// writeEntry is Environment.WriteEntry with an update of the disk's health.
func (n *Node) writeEntry(entry Entry, done func(error)) {
	startedAt, disk := n.readClock(), &n.disk
	if disk.pendingCount++; disk.pendingCount == 1 {
		disk.progressAt = startedAt
	}
	n.environment.WriteEntry(entry, func(err error) {
		if disk.pendingCount--; n.measureSilence(disk.progressAt) > failureTimeout {
			disk.stalledAt = n.readClock()
		}
		disk.progressAt = n.readClock()
		if err != nil {
			disk.failedAt = disk.progressAt
		} else if n.measureSilence(startedAt) > slowWriteThreshold {
			disk.slowAt = disk.progressAt
		}
		done(err)
	})
}
