package partlog

import (
	"math"
	"slices"
	"time"
)

// A node that lacks CPU time knows it from the time that work waits in its own queues, and tells its peers. Lateness that such
// a delay explains is no evidence of a fault, as long as answers keep arriving. See journal/collapse.md.

const (
	// busyDelay is the queue delay from which a node has no spare CPU time.
	busyDelay = 10 * time.Millisecond
	// SaturatedDelay is the queue delay from which barriers, which wait in about ten queues, begin to expire.
	SaturatedDelay = 40 * time.Millisecond
	// maxRecoveryDelay is the queue delay that the burst of a failover may have for ProgressTimeout.
	maxRecoveryDelay = 4 * SaturatedDelay
	// delaySampleCount samples make one median, so that a pause or a burst of records does not count.
	delaySampleCount = 7
	// stallCount stalls show a lack of CPU time if they cover most of the time since the first. One pause or two do not.
	stallCount = 3
	// maxStallSeriesCount expected stalls can follow each other by chance, without a pause in which the node would catch up.
	maxStallSeriesCount = 6
	// caughtUpCount timely samples in a row show that the work of the last stall is done. A process that exceeds a quota never has them.
	caughtUpCount = 3
	// allowanceFactor is the number of queues in which a request and its answer wait.
	allowanceFactor = 8
)

// saturation is a node's evidence that it lacks CPU time.
type saturation struct {
	samples [delaySampleCount]time.Duration
	// tickCount is the number of ticks since sampledAt.
	tickCount int
	sampledAt time.Duration
	// timelyCount is the number of consecutive samples without a stall or a wait.
	timelyCount int
	// timelyAt is the time of the last such sample. timerDelay is that of the newest sample.
	timelyAt, timerDelay time.Duration
	// stalls are the last periods in which the process did not run, newest first.
	stalls [stallCount]delay
	// delay is the time that work waits at this node: the median of samples, or what the stalls cause.
	delay time.Duration
	// backlogDelay is delay without the stalls between which the node has caught up, since less work would not shorten those.
	// backloggedAt is the last time at which it was at least busyDelay.
	backlogDelay, backloggedAt time.Duration
	// peakDelays holds the highest delay of the current period and of the previous one, or 0 if that was below busyDelay.
	peakDelays    [2]time.Duration
	periodStartAt time.Duration
	// busyAt is the last time at which delay was at least busyDelay. Since busySince, that has recurred within each ProgressTimeout.
	busyAt, busySince time.Duration
	// saturatedSince is when delay reached SaturatedDelay, or 0 if it has been below half of that or the node has caught up since.
	saturatedSince time.Duration
	// priorStall is the stall that was expected at saturatedSince.
	priorStall time.Duration
	// saturatedUntil is the time of the newest sample or stall that has shown SaturatedDelay.
	saturatedUntil time.Duration
}

// ObserveQueueDelay passes one sample: how late a timer has fired, and how long its task has then waited for a processor and for the
// node. It must be called for a timer of TickInterval, or never.
func (n *Node) ObserveQueueDelay(timerDelay, taskDelay time.Duration) {
	now, s := n.readClock(), &n.saturation
	s.addSample(timerDelay, taskDelay)
	if s.tickCount, s.sampledAt = 0, now; timerDelay >= TickInterval {
		copy(s.stalls[1:], s.stalls[:])
		s.stalls[0] = delay{now - taskDelay - timerDelay, now - taskDelay}
	}
	if s.timelyCount++; max(timerDelay/2, taskDelay) >= busyDelay {
		s.timelyCount = 0
	} else {
		s.timelyAt = now
	}
	n.stalls.record(timerDelay, now)
	sorted := s.samples
	median := selectMedian(sorted[:])
	s.delay = max(median, s.calculateStallDelay(now-taskDelay))
	if s.backlogDelay = s.delay; s.timelyAt > s.stalls[1].end {
		s.backlogDelay = median
	}
	if s.backlogDelay >= busyDelay {
		s.backloggedAt = now
	}
	if median >= SaturatedDelay || s.delay >= SaturatedDelay && timerDelay >= TickInterval {
		s.saturatedUntil = now
	}
	if now-s.periodStartAt >= ProgressTimeout {
		s.peakDelays, s.periodStartAt = [2]time.Duration{0, s.peakDelays[0]}, now
	}
	if s.delay >= busyDelay {
		if now-timerDelay-taskDelay-s.busyAt > ProgressTimeout { // A starved node takes a sample only every few seconds.
			s.busySince = now
		}
		s.busyAt, s.peakDelays[0] = now, max(s.peakDelays[0], s.delay)
	} else if now-s.busyAt > max(s.busyAt-s.busySince, pingInterval) {
		s.peakDelays = [2]time.Duration{} // A burst must not slow a failover for longer than it has lasted.
	}
	if s.delay < SaturatedDelay/2 || s.timelyCount >= caughtUpCount && median < SaturatedDelay/2 {
		s.saturatedSince = 0
	} else if s.delay >= SaturatedDelay && s.saturatedSince == 0 {
		s.saturatedSince, s.priorStall = now, n.stalls.expected
	}
	n.updateCPUState()
	n.updateStarvation()
	n.updateCommonDelay()
	n.suspendChannels()
}

// addSample adds the wait for a core to taskDelay. A process that shares its cores has that wait at each wakeup, whereas a stall
// follows a timely one.
func (s *saturation) addSample(timerDelay, taskDelay time.Duration) {
	coreDelay := min(timerDelay, s.timerDelay)
	s.timerDelay = timerDelay
	// The wait has displaced the samples of its time, without which the median would follow a growing delay seconds late.
	count := min(1+int(coreDelay/TickInterval), delaySampleCount)
	copy(s.samples[count:], s.samples[:])
	for index := range count {
		s.samples[index] = coreDelay + taskDelay
	}
}

// observeOverdueSample runs at each tick. Ticks pass the queue, so they show a growing delay long before its samples arrive.
func (n *Node) observeOverdueSample() {
	const overdueTickCount = 3
	s := &n.saturation
	if s.tickCount++; s.tickCount >= overdueTickCount && s.sampledAt != 0 {
		timerDelay := s.timerDelay // This sample has no timer.
		n.ObserveQueueDelay(0, s.samples[0]+n.tickedAt-s.sampledAt-TickInterval)
		s.timerDelay = timerDelay
	}
}

// calculateStallDelay returns the mean wait of input that arrives during a typical stall, or 0 if stalls are rare. A process that
// exceeds a quota is stopped as a whole, so its queues are in the kernel.
func (s *saturation) calculateStallDelay(now time.Duration) time.Duration {
	var durations [stallCount]time.Duration
	for index, stall := range s.stalls {
		durations[index] = stall.end - stall.start
	}
	// The shortest counts, so that separate faults do not add up to a shortage.
	typical, runTime := slices.Min(durations[:]), now-s.stalls[stallCount-1].start
	for _, duration := range durations {
		runTime -= duration
	}
	if runTime > stallCount*typical/2 {
		return 0
	}
	return typical / 2
}

// GetQueueDelay returns GetLoadDelay, or the delay of the node's stalls.
func (n *Node) GetQueueDelay() time.Duration { return max(n.GetLoadDelay(), n.stalls.calculateDelay()) }

// GetLoadDelay returns the highest queue delay of the last seconds, or 0 if the node has had spare CPU time throughout. A node that
// has suspended a channel has none.
func (n *Node) GetLoadDelay() time.Duration {
	delay := slices.Max(n.saturation.peakDelays[:])
	if n.shedding.suspendedCount > 0 {
		return max(delay, busyDelay)
	}
	return delay
}

// isSaturated reports that the delay is no burst, and ends only if the node has fewer channels.
func (n *Node) isSaturated() bool {
	s := &n.saturation
	if s.delay < SaturatedDelay || s.saturatedSince == 0 {
		return false
	}
	// A burst drains by itself within failureTimeout, unless it is so long that the channels have stopped already. That of a
	// failover or of a zone's return takes longer.
	now, burstDuration := n.readClock(), max(failureTimeout/(s.delay/SaturatedDelay), pingInterval)
	if now-n.shedding.recoveredAt < ProgressTimeout {
		burstDuration = max(ProgressTimeout/max(s.delay/maxRecoveryDelay, 1), pingInterval)
	}
	if n.shedding.suspendedCount == 0 { // So does the backlog of a stall, which others can interrupt.
		burstDuration = max(burstDuration, maxStallSeriesCount*s.priorStall)
	}
	return s.saturatedUntil-s.saturatedSince >= burstDuration // The delay of stalls outlasts the last one.
}

// calculateAllowance returns the time by which a node's queue delay makes an answer late. The timeouts have room for busyDelay.
func calculateAllowance(queueDelay time.Duration) time.Duration {
	// A delay is known only at its end, so one that is still growing needs the second term.
	return min(allowanceFactor*max(queueDelay-busyDelay, 0), max(ProgressTimeout, 2*queueDelay))
}

func (n *Node) updateCommonDelay() {
	n.commonDelay = max(min(2*n.overload.sharedDelay, ProgressTimeout), calculateAllowance(n.GetLoadDelay()))
}

// getRetryInterval returns the period of probes and of other repeated requests. It grows with the node's queues, which they lengthen.
func (n *Node) getRetryInterval() time.Duration {
	return min(probeInterval+calculateAllowance(n.GetLoadDelay()), failureTimeout)
}

// getLossProbeInterval adds the time for which the named node's own load delays an acknowledgement.
func (n *Node) getLossProbeInterval(nodeName string) time.Duration {
	if p := n.peersByName[nodeName]; p != nil && p.cpuState != cpuSpare {
		return min(n.getRetryInterval()+calculateAllowance(p.queueDelay), failureTimeout)
	}
	return n.getRetryInterval()
}

// calculatePostponement returns the time by which a node without spare CPU time delays its housekeeping.
func (n *Node) calculatePostponement() time.Duration {
	if n.getPermissions().copiesRecords {
		return 0
	}
	return HoldDownPeriod / 2
}

// observeAnswer records the answer to a request on LaneControl. That lane keeps its order, so the peer has handled or lost every
// earlier request.
func (p *peer) observeAnswer(sentAt, now time.Duration) {
	if sentAt > p.answeredUpTo {
		p.answeredUpTo, p.progressAt = sentAt, now
	}
}

// isSlowButAlive reports that this node or the peer lacks CPU time, and that the peer keeps answering, however late.
func (n *Node) isSlowButAlive(p *peer) bool {
	if p == nil || p.isDisconnected || p.queueDelay == 0 && n.GetQueueDelay() == 0 {
		return false
	}
	return n.measureSilence(p.progressAt) < suspicionTimeout+calculateAllowance(p.queueDelay)
}

// isWaitingForCPU reports that the writer would have a quorum if no node were slow. A successor would need the same nodes.
func (w *Writer) isWaitingForCPU() bool {
	if w.isFrozen() || w.channel.state.IsClosing {
		return false
	}
	isAnyNodeBusy := false
	hasQuorum := w.selectQuorumValue(func(f *follower) uint64 {
		p := w.node.peersByName[f.Name]
		isAnyNodeBusy = isAnyNodeBusy || w.node.isSlowButAlive(p)
		if f.isLost || p != nil && w.measureSilence(f) > suspicionTimeout || p == nil && f.Name != w.node.self.Name {
			return 0
		}
		return 1
	}) == 1
	return hasQuorum && isAnyNodeBusy
}

// mayShareDelay reports that both other members have just fallen silent together, while this node has been delayed too. The onset
// of an overload is a likelier cause than two faults, and a new generation for each channel would add to it.
func (w *Writer) mayShareDelay() bool {
	n := w.node
	isDelayed := max(n.GetQueueDelay(), n.saturation.samples[0]) >= busyDelay || n.readClock()-n.saturation.stalls[0].end < ProgressTimeout
	return isDelayed && len(w.followers) == storeCount && !slices.ContainsFunc(w.followers[1:], func(f *follower) bool {
		silence := w.measureSilence(f)
		return f.isLost || w.node.isDisconnected(f.Name) || silence <= suspicionTimeout || silence >= failureTimeout
	})
}

// measureQuorumSilence returns the part of the time since the last confirmed round that is evidence of a fault.
func (w *Writer) measureQuorumSilence() time.Duration {
	w.updateCoverage()
	silence := w.node.measureSilence(max(w.confirmedAt, w.idleAt))
	if silence > suspicionTimeout && w.isWaitingForCPU() {
		return 0
	}
	return silence
}

// getQueueDelay returns the highest queue delay among the members that a commit needs.
func (w *Writer) getQueueDelay() time.Duration {
	const maxDelay = uint64(math.MaxInt64)
	return max(w.node.GetQueueDelay(), time.Duration(maxDelay-w.selectQuorumValue(func(f *follower) uint64 {
		if p := w.node.peersByName[f.Name]; w.node.isSlowButAlive(p) {
			return maxDelay - uint64(p.queueDelay)
		}
		return maxDelay
	})))
}

// lacksCPU reports whether this node, or a member that every quorum needs and that keeps answering, has no spare CPU time.
func (w *Writer) lacksCPU() bool {
	return w.node.cpuState != cpuSpare || w.selectQuorumValue(func(f *follower) uint64 {
		if p := w.node.peersByName[f.Name]; w.node.isSlowButAlive(p) && p.cpuState != cpuSpare {
			return 0
		}
		return 1
	}) == 0
}
