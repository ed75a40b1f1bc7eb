package origin

import (
	"time"

	"vaselka/internal/origin/native"
)

// The loss timeout counts only time in which a running host's frames would have arrived. See journal/bugs/state-350.

const (
	// minExplainedSilence exceeds the time in which a forwarder reports a silent source.
	minExplainedSilence = 900 * time.Millisecond
	// maxShortageDelay bounds how long a lack of CPU time postpones the gaps of a host that may have stopped.
	maxShortageDelay = 30 * time.Second
)

// encoderPath is what a broadcast knows about the way of its encoder's frames.
type encoderPath struct {
	// conn is the session's connection, also after it has failed. It is nil if there was none, or this node has ended it.
	conn interface{ IsClusterSuspected() bool }
	// inputTime is the arrival of the last batch, or the start of the broadcast.
	inputTime time.Time
	// shortageTime is the last time since then at which this node was seen to lack CPU time.
	shortageTime time.Time
}

// isHeldByCluster reports whether the lack of frames may be the cluster's fault, and the encoder may still be on its way.
func (p *encoderPath) isHeldByCluster(now time.Time, lacksCPU bool) bool {
	silence := now.Sub(p.inputTime)
	if lacksCPU && silence < maxShortageDelay {
		p.shortageTime = now
	}
	isSuspected := p.conn != nil && p.conn.IsClusterSuspected() && silence < native.MaxReturnDelay
	return silence >= minExplainedSilence && (isSuspected || now.Sub(p.shortageTime) < native.MaxReturnDelay)
}

// postponeLossIfHeld reports whether it has restarted a loss timeout that has just expired.
func (b *broadcast) postponeLossIfHeld(now time.Time) bool {
	if b.packager.IsLossMarked() || b.session.isFinishing || b.hostSession.EndCause != "" ||
		!b.path.isHeldByCluster(now, b.service.config.Replication.LacksCPU()) && !b.awaitsDistantEncoder(now) {
		return false
	}
	b.recordClusterDelay(now)
	return true
}

// awaitsDistantEncoder reports whether the previous writer's encoder may still be on its way here from another region. After the
// loss of a region, which starts a new timeline, it may not exist any more.
func (b *broadcast) awaitsDistantEncoder(now time.Time) bool {
	return b.writer.Last != nil && b.session.attempt == 0 && b.hostSession.Region != b.service.config.Self.Region && b.hostSession.Region != "" &&
		now.Sub(b.startTime) < native.MaxReturnDelay
}

// handleStall runs repeatedly while the writer cannot commit. No encoder can connect in that time, so it is not the host's absence.
func (b *broadcast) handleStall(now time.Time) {
	refusal := native.NewRefusal(native.ReasonUnavailable, "the channel's writer cannot commit")
	b.refuseEncoder(refusal)
	b.refuseStandby(refusal)
	if !b.packager.IsLossMarked() {
		b.health.restartIntervals(now)
	}
	b.recordClusterDelay(now)
}

// recordClusterDelay is called when the cluster has held the encoder's frames back until now. That makes the host neither away nor late.
func (b *broadcast) recordClusterDelay(now time.Time) {
	b.packager.RecordRequestDelay(now)
	if b.clusterDelayEndTime = now; !b.packager.IsLossMarked() {
		b.packager.RestartLossTimeout(now)
	}
}

// hasOverdueWork reports whether a commit or the loss timer is late, as when the process has been paused.
func (b *broadcast) hasOverdueWork(now time.Time) bool {
	dueTime := b.deadline()
	if len(b.uncommitted) > 0 {
		dueTime = b.uncommitted[0].readyTime
	}
	return !dueTime.IsZero() && now.Sub(dueTime) > maxClusterDelay
}
