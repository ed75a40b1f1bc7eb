package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// payloadShare is the TCP payload of a full Ethernet frame over its size on the wire.
	payloadShare = 1448.0 / 1538

	// The bottleneck is the edge's own if it congests congestedShare of the sockets, and leaves none proven clear. One
	// client can supply any number of congested sockets, but cannot impair those of the others.
	congestedShare = 0.4
	// chanceSocketCount more must be congested, because in a small audience the weak links can coincide.
	chanceSocketCount = 10
	// rateCount is the number of updates whose median delivered rate is taken as the link's.
	rateCount = 3

	// After congestion the assumed rate starts probeMargin below the measured one. It is a cubic function of the
	// probe's progress, so it stays near the measured rate for long, and then finds a higher one fast.
	probeMargin = 0.1
	// The progress per second lies between these, in proportion to the share of unimpaired sockets. Beyond a
	// progress of 1, it is relative.
	minProbeSpeed, maxProbeSpeed = 0.05, 0.4
	// pacingGain lets bursts probe the link before the ceilings do.
	pacingGain = 1.1
	// drainGain applies instead below the measured rate, so that the bottleneck's queue empties.
	drainGain = 1.02
	// maxDrainShare allows for the error of the measured rate, which would refill that queue.
	maxDrainShare = 0.98
	// A probe that delivers less than minProbeDeliveredShare of its output returns to failedProbeProgress, which drains its queue.
	minProbeDeliveredShare, failedProbeProgress = 0.96, -0.9

	// The machine's own interface is the bottleneck if output waits for it for saturatedWaitShare of the time. Waits of
	// under minWaitShare say nothing about its rate.
	minWaitShare, saturatedWaitShare = 0.25, 0.95
	// The link is taken to be busy for unseenBusyShare of the other time, with bursts that fit into its queue.
	unseenBusyShare = 0.3
)

// linkEstimator finds the rate of the network that an edge's viewers share. Rates are in bit/s of TCP payload.
type linkEstimator struct {
	configuredBitrate float64
	// measuredBitrate is the rate that the link delivered just before congestedAt, or infinite.
	measuredBitrate                    float64
	congestedAt, suspectedAt, probedAt time.Duration
	// probeProgress is -1 at congestion, and 0 when the assumed rate reaches measuredBitrate.
	probeProgress float64
	// isConfirmed reports that many sockets became unimpaired after the last congestion, which slow links of the
	// viewers' own would not allow.
	isConfirmed bool
	// deliveredBitrates covers one period in which half of congestedShare of the sockets were congested.
	deliveredBitrates []float64
	// hasSlowedSockets holds until the congestion has ended and sockets are fast again.
	hasSlowedSockets bool
	// output is a moving average.
	output interfaceUsage
	// isInterfaceMeasured reports that measuredBitrate comes from waits for the interface.
	isInterfaceMeasured bool
	// previousSentBitrate is the output in the interval before the last.
	previousSentBitrate float64
}

// interfaceUsage is the output to the machine's network interface, and the share of the time for which it waited.
type interfaceUsage struct {
	sentBitrate, waitShare float64
	// isShared means that other programs keep a queue in it.
	isShared bool
}

// linkRates holds the rate that each use of the link may assume.
type linkRates struct {
	ceilings, admission, pacing float64
}

func newLinkEstimator(wireBitrate float64) linkEstimator {
	if wireBitrate == 0 {
		wireBitrate = math.Inf(1)
	}
	return linkEstimator{
		configuredBitrate: payloadShare * wireBitrate, measuredBitrate: math.Inf(1),
		congestedAt: -2 * measurementWindow, suspectedAt: -measurementWindow, probedAt: -measurementWindow,
	}
}

func (e *linkEstimator) isSuspect(now time.Duration) bool {
	return now-max(e.suspectedAt, e.probedAt) < measurementWindow
}

// isCongested holds while players step down, and then until the sockets' earlier signs of congestion have expired.
func (e *linkEstimator) isCongested(now time.Duration) bool {
	return now-e.congestedAt < 2*measurementWindow
}

func (e *linkEstimator) update(previousTime, now time.Duration, sockets socketSummary) {
	share, unimpairedShare := sockets.calculateCongestedShare(), float64(sockets.unimpairedCount+1)/float64(sockets.count+1)
	e.isConfirmed = e.isConfirmed || sockets.unimpairedCount >= chanceSocketCount && unimpairedShare > congestedShare/2
	// Near a confirmed bottleneck, the probe reacts before any viewer is slowed.
	isProbing := e.isConfirmed && e.calculateProbedBitrate() < 2*e.measuredBitrate
	speed := (minProbeSpeed + unimpairedShare*(maxProbeSpeed-minProbeSpeed)) * max(e.probeProgress, 1)
	// A deep buffer delays every socket for seconds before it drops a packet. A shallow one spares some for as long.
	isQueueing := sockets.unimpairedCount == 0 && sockets.count >= chanceSocketCount
	isFallingShort := e.probeProgress > 0 && share >= congestedShare/2 && !sockets.isSample &&
		sockets.deliveredBitrate < linkThresholds.target*e.calculateProbedBitrate()*(1-probeMargin/2)
	if isProbing && (isQueueing || isFallingShort) {
		speed = -2 * maxProbeSpeed
	}
	e.probeProgress = max(e.probeProgress+speed*(now-previousTime).Seconds(), -1)
	if share < congestedShare/2 {
		// Players that step down by themselves end the congestion, and leave no fast socket to show the next one.
		e.deliveredBitrates, e.hasSlowedSockets = nil, e.hasSlowedSockets && 4*sockets.fastCount < sockets.count
		return
	}
	// A slowed player soon replaces its connection, and with it the evidence.
	e.suspectedAt, e.hasSlowedSockets = now, e.hasSlowedSockets || 4*sockets.slowedCount > sockets.fastCount+chanceSocketCount
	if sockets.isSample {
		return
	}
	// A link that carries no viewer's playlists is down. Its rate is unknown, and the probe could not multiply its way up from 0.
	if sockets.deliveredBitrate < typicalOverheadBitrate {
		e.deliveredBitrates = nil
		return
	}
	e.deliveredBitrates = append(e.deliveredBitrates[max(len(e.deliveredBitrates)-rateCount+1, 0):], sockets.deliveredBitrate)
	isShared := float64(sockets.congestedCount) >= congestedShare*float64(sockets.count)+chanceSocketCount &&
		sockets.provenCount == 0 && (isProbing || e.hasSlowedSockets)
	if isShared && len(e.deliveredBitrates) == rateCount && !e.isCongested(now) {
		e.congestedAt, e.probeProgress, e.isConfirmed = now, -1, isProbing
		e.measuredBitrate, e.isInterfaceMeasured = slices.Sorted(slices.Values(e.deliveredBitrates))[rateCount/2], false
	}
}

// updateInterface needs no evidence from the sockets, because no client can make the edge's own interface slow.
func (e *linkEstimator) updateInterface(usage interfaceUsage) {
	if usage.isShared && e.isInterfaceMeasured {
		// The waits so far measured only the share that the edge left itself.
		e.measuredBitrate, e.isInterfaceMeasured = math.Inf(1), false
	}
	if usage.isShared {
		e.output.waitShare, usage.waitShare = 0, 0
	}
	e.output.sentBitrate += (usage.sentBitrate - e.output.sentBitrate) / 2
	if e.output.waitShare += (usage.waitShare - e.output.waitShare) / 2; e.output.waitShare > saturatedWaitShare {
		e.measuredBitrate, e.probeProgress, e.isInterfaceMeasured = max(e.output.sentBitrate, typicalMinBitrate), 0, true
	}
}

// checkProbe ends a probe whose further output is not delivered. The bottleneck's queue takes that for some 100 ms, and a verdict
// from losses would come seconds later, after the answers that they make late.
func (e *linkEstimator) checkProbe(now time.Duration, sentBitrate float64, sockets socketSummary) {
	// Acknowledgments lag the output, so it must have been high for two intervals.
	lastingBitrate := min(sentBitrate, e.previousSentBitrate)
	e.previousSentBitrate = sentBitrate
	if e.isInterfaceMeasured || e.calculateProbedBitrate() >= 2*e.measuredBitrate {
		return
	}
	e.probedAt = now
	if e.probeProgress > 0 && !sockets.isSample && lastingBitrate > e.measuredBitrate && sockets.deliveredBitrate < minProbeDeliveredShare*lastingBitrate {
		e.probeProgress = failedProbeProgress
	}
}

// calculateInterfaceBitrate returns a high estimate of the link's rate.
func (e *linkEstimator) calculateInterfaceBitrate() float64 {
	if e.output.waitShare < minWaitShare {
		return math.Inf(1)
	}
	return max(e.output.sentBitrate/min(e.output.waitShare+unseenBusyShare*(1-e.output.waitShare), 1), typicalMinBitrate)
}

func (e *linkEstimator) calculateProbedBitrate() float64 {
	return e.measuredBitrate * (1 + probeMargin*e.probeProgress*e.probeProgress*e.probeProgress)
}

// calculateRates takes the output that the present viewers need on the lowest rung.
func (e *linkEstimator) calculateRates(minBitrate float64) linkRates {
	probed, limit := e.calculateProbedBitrate(), min(e.configuredBitrate, e.calculateInterfaceBitrate())
	// An admission cannot be undone, so it lags behind the probe, and ignores it while the interface is seen to be busy.
	admission := max(e.measuredBitrate, probed/2)
	if e.output.waitShare > saturatedWaitShare {
		admission = (1 - probeMargin) * e.measuredBitrate // The backlog must drain too.
	} else if e.output.waitShare >= minWaitShare {
		admission = max(e.measuredBitrate, e.output.sentBitrate)
	}
	// Losses that a lower rate does not cure must not throttle the edge to a standstill.
	pacing := pacingGain * max(probed, minBitrate)
	if e.probeProgress < 0 {
		pacing = max(min(drainGain*probed, maxDrainShare*e.measuredBitrate), (1-2*probeMargin)*minBitrate)
	}
	return linkRates{
		ceilings:  min(probed, limit),
		admission: min(admission, limit),
		pacing:    min(pacing, e.configuredBitrate),
	}
}
