package partlog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// Work has an order: the channels that run, then takeovers by audience, then new broadcasts, then copies and optional changes. If the
// first alone exceeds the CPU time, the node suspends the channels with the fewest viewers. A suspended writer keeps its
// generation, but takes no frames, lists no gaps, and confirms no barrier. See journal/collapse.md.

const (
	// audienceHalfLife lets a channel keep its rank after an outage has driven its viewers away.
	audienceHalfLife = time.Minute
	// sheddingInterval is the time in which the effect of a suspension shows.
	sheddingInterval = 2 * pingInterval
	// One step suspends a share of the running writers, or resumes a share of all.
	minSuspendedShare, maxSuspendedShare = 0.125, 0.5
	minResumedShare, maxResumedShare     = 0.01, 0.1
	// growthShare of the running writers is the step of a node without spare CPU time.
	growthShare = 0.05
	// marginShare of the channels that have saturated the node stay suspended, for at most maxMarginDuration.
	marginShare, maxMarginDuration = 0.05, 30 * time.Second
	// minRunningCount channels cost too little to be the cause of an overload.
	minRunningCount = 4
	// A channel is minor at a node that writes or stores another with minorAudienceRatio times its audience.
	minorAudienceRatio = 4
	// suspendedProbeInterval is below adoptionDelay.
	suspendedProbeInterval = failureTimeout
)

// ErrOverloaded is wrapped by the error of an Acquire that waits for CPU time. The caller should repeat it on the same node.
var ErrOverloaded = fmt.Errorf("%w: the origin lacks CPU time", ErrUnavailable)

// audience is a decaying maximum of a channel's number of viewers.
type audience struct {
	viewerCount float64
	observedAt  time.Duration
}

func (c *channel) estimateViewerCount() float64 {
	return c.audience.viewerCount * math.Exp2(-float64(c.node.tickedAt-c.audience.observedAt)/float64(audienceHalfLife))
}

func (c *channel) roundViewerCount() int { return int(min(c.estimateViewerCount()+0.5, math.MaxInt32)) }

func (c *channel) observeViewerCount(count int) {
	if count > 0 {
		c.audience = audience{max(float64(count), c.estimateViewerCount()), c.node.tickedAt}
	}
}

// ObserveViewerCount passes the number of viewers for whom the fan-out tree asks this node about a channel.
func (n *Node) ObserveViewerCount(channelName string, count int) {
	if c := n.channelsByName[channelName]; c != nil {
		if c.observeViewerCount(count); count > 0 && c.writer != nil {
			c.writer.viewedAt = n.tickedAt
		}
	}
}

// HasViewers reports whether the channel has had a viewer lately, or the writer is too new to know.
func (w *Writer) HasViewers() bool {
	return w.node.tickedAt-max(w.viewedAt, w.openedAt) < ProgressTimeout
}

// compareAudiences puts the larger audience first. The seed keeps the order of equal ones stable.
func compareAudiences(a, b *channel) int {
	return cmp.Or(cmp.Compare(b.estimateViewerCount(), a.estimateViewerCount()), cmp.Compare(a.seed, b.seed))
}

// shedding is the state of a node's admission of work.
type shedding struct {
	suspendedCount int
	// firstSuspendedAt is when suspendedCount was last 0.
	firstSuspendedAt time.Duration
	// suspendedAt is the time of the last suspension, and suspensionDelay the queue delay then.
	suspendedAt, suspensionDelay time.Duration
	// recoveredAt is when the takeover of a running broadcast was last in progress, or an origin of a missing zone returned.
	recoveredAt time.Duration
	// resumedAt is the time of the last resumption.
	resumedAt time.Duration
	// marginCount, unless it is 0, is a little below the number of running channels to which resumptions led before the last suspension.
	// More run only after ProgressTimeout of spare CPU time, since they would be suspended again.
	marginCount int
	// resumedShare doubles while resumptions leave spare CPU time.
	resumedShare float64
	// resumedFraction is the part of a channel that earlier steps have left over.
	resumedFraction float64
	// hasUrgentTakeovers reports that a channel had hasUrgentTakeover at the last tick. Repairs then wait.
	hasUrgentTakeovers bool
}

// isWaitingForCPU reports that a request for the channel's writer is postponed on purpose.
func (c *channel) isWaitingForCPU() bool {
	return c.writer != nil && c.writer.isSuspended || c.takeover != nil && c.takeover.isQueued && c.node.cpuState != cpuSpare
}

// suspendChannels runs after each sample of the queue delay, since the ticks of a saturated node are late.
func (n *Node) suspendChannels() {
	now, s, delay := n.readClock(), &n.shedding, n.saturation.delay
	// While the queues shrink quickly, the last step has been enough.
	if !n.isSaturated() || now-s.suspendedAt < sheddingInterval || delay <= s.suspensionDelay*2/3 && now-s.suspendedAt <= ProgressTimeout {
		return
	}
	if s.suspendedCount == 0 {
		if delay < min(n.GetLoadDelay()*9/10, maxRecoveryDelay) && now-n.saturation.saturatedSince < ProgressTimeout {
			return // The queues shrink by themselves.
		}
		s.firstSuspendedAt = now
	}
	running, _ := n.rankWriters()
	share := minSuspendedShare * float64(delay) / float64(SaturatedDelay)
	if s.resumedAt > s.suspendedAt {
		s.marginCount = len(running) - calculateShare(marginShare, len(running))
	}
	setSuspended(running[max(len(running)-calculateShare(share, len(running)), n.countProtectedChannels(running)):], true)
	s.suspendedAt, s.suspensionDelay, s.resumedShare = now, delay, 0
}

// resumeChannels runs once per pingInterval.
func (n *Node) resumeChannels() {
	now, s := n.readClock(), &n.shedding
	if s.suspendedCount == 0 || n.isSaturated() {
		return
	}
	running, suspended := n.rankWriters()
	if !n.mayResumeChannels() {
		s.resumedShare = 0
		exchangeChannels(running, suspended)
		return
	}
	if s.resumedShare = min(max(2*s.resumedShare, minResumedShare), maxResumedShare); now-n.saturation.backloggedAt <= pingInterval {
		s.resumedShare = 0
	}
	// Fractions add up, because a whole channel in each step would double the load of a node that runs few within a second.
	step := max(s.resumedShare*float64(len(running)+len(suspended)), growthShare*float64(max(len(running), minRunningCount)))
	wholeCount, fraction := math.Modf(s.resumedFraction + step)
	count := min(int(wholeCount), len(suspended))
	s.resumedFraction = fraction
	if now-max(s.suspendedAt, n.saturation.backloggedAt) >= ProgressTimeout || now-s.suspendedAt >= maxMarginDuration {
		s.marginCount = 0
	} else if s.marginCount > 0 {
		count = min(count, max(s.marginCount-len(running), 0))
	}
	if setSuspended(suspended[:count], false); count > 0 {
		s.resumedAt = now
	}
	exchangeChannels(running, suspended[count:])
}

// mayResumeChannels also holds at a lasting delay below SaturatedDelay. That would suspend no channel, so it must keep none suspended.
func (n *Node) mayResumeChannels() bool {
	now, s := n.readClock(), &n.saturation
	return now-n.shedding.suspendedAt >= sheddingInterval && (s.backlogDelay < SaturatedDelay/2 || now-s.saturatedUntil >= 2*ProgressTimeout)
}

// exchangeChannels lets suspended channels that have gained viewers replace running ones. An exchange interrupts a broadcast, so it is
// worth only a large difference.
func exchangeChannels(running, suspended []*channel) {
	for index := range min(calculateShare(maxResumedShare, len(running)), len(suspended)) {
		if replaced := running[len(running)-1-index]; suspended[index].estimateViewerCount() > 2*replaced.estimateViewerCount() {
			replaced.writer.setSuspended(true)
			suspended[index].writer.setSuspended(false)
		}
	}
}

// countProtectedChannels returns the number of running channels that one step must not suspend. Minor channels have no such protection:
// while they go step by step, the backlog of the most watched ones grows. They also lose that of minRunningCount after the first step.
func (n *Node) countProtectedChannels(running []*channel) int {
	largestCount := 0.0
	for _, c := range n.channels {
		if c.replica != nil || c.writer != nil {
			largestCount = max(largestCount, c.estimateViewerCount())
		}
	}
	majorCount := sort.Search(len(running), func(index int) bool {
		return minorAudienceRatio*max(running[index].estimateViewerCount(), 1) < largestCount
	})
	count := min(majorCount, max(minRunningCount, len(running)-calculateShare(maxSuspendedShare, len(running))))
	if n.shedding.suspendedCount == 0 {
		return max(count, min(len(running), minRunningCount))
	}
	return count
}

func calculateShare(share float64, count int) int { return int(math.Ceil(share * float64(count))) }

// rankWriters returns the channels that can be suspended, and those that are, by descending audience.
func (n *Node) rankWriters() (running, suspended []*channel) {
	for _, c := range n.activeChannels {
		if w := c.writer; w != nil && w.isSuspended {
			suspended = append(suspended, c)
		} else if w != nil && w.canBeSuspended() {
			running = append(running, c)
		}
	}
	slices.SortFunc(running, compareAudiences)
	slices.SortFunc(suspended, compareAudiences)
	return running, suspended
}

func (w *Writer) canBeSuspended() bool { return w.lastCommitted != nil && !w.isEndAppended() }

// suspendIfOutranked keeps a new writer from passing a suspended channel that has more viewers.
func (w *Writer) suspendIfOutranked() {
	if w.node.shedding.suspendedCount > 0 && w.canBeSuspended() {
		_, suspended := w.node.rankWriters()
		w.setSuspended(compareAudiences(suspended[0], w.channel) < 0)
	}
}

func setSuspended(channels []*channel, isSuspended bool) {
	for _, c := range channels {
		c.writer.setSuspended(isSuspended)
	}
}

func (w *Writer) setSuspended(isSuspended bool) {
	if w.isSuspended == isSuspended {
		return
	}
	if w.isSuspended = isSuspended; isSuspended {
		w.node.shedding.suspendedCount++
	} else {
		w.node.shedding.suspendedCount--
	}
	w.node.updateCPUState()
	w.node.observer.OnWriterSuspended(w, isSuspended)
}

// mayOmitRound reports whether a suspended writer can postpone its probes, because every member has answered the last ones.
func (w *Writer) mayOmitRound() bool {
	interval := suspendedProbeInterval - time.Duration(w.channel.seed%uint64(pingInterval)) // The channels' probes must not form a burst.
	return w.isSuspended && w.node.tickedAt-w.probedAt < interval &&
		!slices.ContainsFunc(w.followers, func(f *follower) bool { return f.confirmed.Round < w.round })
}

// CountSuspendedChannels returns the number of this node's writers that take no frames for lack of CPU time.
func (n *Node) CountSuspendedChannels() int { return n.shedding.suspendedCount }
