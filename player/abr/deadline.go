package abr

import (
	"math"
	"math/rand/v2"

	"vaselka/player/estimator"
)

const (
	// A transfer tells its own rate after minMeasuredSeconds.
	minMeasuredSeconds = 0.2
	// maxElapsedSeconds keeps the time without decisions, in an outage, from counting as experience of the link.
	maxElapsedSeconds = 1.5
	// catchUpSpeed is how much faster than real time the buffer must fill after a change of channel.
	catchUpSpeed = 4
	// maxLagShare is the share of the time to the deadline, less a round trip, that a rung's predicted lag may use.
	// The rest is for a refetch.
	maxLagShare = 0.4
	// skipMarginSeconds is the predicted time to spare below which a segment is not begun.
	skipMarginSeconds = 0.15
	// minSkipThroughput, relative to the lowest rung, keeps an estimate near zero from skipping everything.
	minSkipThroughput = 0.3
	// A rung above neutralBitrate needs more headroom than UpFactor, and one below it less, by usableExponent. A large
	// part blocks a fading link for longer, and small parts measure less than the link could carry.
	neutralBitrate = 1.4e6
	usableExponent = 0.86
	// A source delay shortens the buffer. Between these two delays, UpFactor and MaxLag fall by maxBufferReduction, or only by
	// minBufferReduction if the lowest rung has up to maxCheapBitrate, because a refetch on that is quick.
	shortSourceDelaySeconds                = 0.3
	longSourceDelaySeconds                 = 0.9
	minBufferReduction, maxBufferReduction = 0.17, 0.7
	maxCheapBitrate                        = 150e3
)

// Deadline chooses the highest rung whose parts are predicted to arrive well before their display deadline, within
// a CongestionLimit. When a part is late anyway, it refetches on the lowest rung or skips, whichever saves frames.
type Deadline struct {
	// Deadline is the latency within which a frame must be displayed.
	Deadline float64
	// A rung is entered up to UpFactor times the throughput, once it has earned a credit of about SwitchCost.
	UpFactor, SwitchCost float64
	// MaxLag plus two round trips bounds the predicted lag of a segment on any rung but the lowest, as does maxLagShare.
	MaxLag float64
	// ProbeInterval is the mean time without congestion after which a rung just under the limit is left by a probe.
	ProbeInterval float64
	// A part that lags by less than AbandonLag is not abandoned. Most such delays are one retransmission or a short
	// dip, after which the part arrives sooner than a refetch would.
	AbandonLag float64
	Limit      CongestionLimit
	Random     *rand.Rand

	hasStarted   bool
	decisionTime float64
	// rung and maxRung are the result and the State.MaxRung of the last decision.
	rung, maxRung int
	stepUp        stepUpCredit
	probe         probe
	sizes         sizeShare
}

// ObserveTransfer implements Selector.
func (d *Deadline) ObserveTransfer(sample *estimator.Sample) {
	d.Limit.addLag(sample.PlaylistLag)
	d.sizes.addSample(sample)
}

// SelectRung implements Selector.
func (d *Deadline) SelectRung(state *State) int {
	state.Bitrates = d.sizes.scaleBitrates(state.Bitrates, d.stepUp.penalty)
	elapsed := min(state.Now-d.decisionTime, maxElapsedSeconds)
	if state.MaxRung > d.maxRung {
		// Playback starts, or a ceiling has risen. Any congestion so far was probably the edge's, which has ended.
		d.Limit.enterSlowStart()
		d.stepUp.cost = 0
	}
	d.decisionTime, d.maxRung = state.Now, state.MaxRung
	if !d.hasStarted {
		d.hasStarted, d.Limit.offset = true, d.Random.Float64()
		return 0 // The first frame comes soonest on the lowest rung, and the backlog measures the link.
	}
	if state.PrecedesJoin && state.Lag < state.allowedLag(d.Deadline) {
		// After a change of channel the link is known, and this lag is no queue.
		d.rung = min(d.rung, state.FindHighestRung(state.Throughput/catchUpSpeed))
		return d.rung
	}
	limit := min(d.Limit.update(state, elapsed), state.MaxRung)
	usableThroughput := min(state.Throughput, neutralBitrate*math.Pow(d.UpFactor*getBufferFactor(state)*state.Throughput/neutralBitrate, usableExponent))
	rung := d.findTimelyRung(state, min(limit, state.Rung))
	safeRung := d.findTimelyRung(state, min(limit, state.FindHighestRung(usableThroughput)))
	if rung < d.rung {
		// The cost is random, so that a crowd that stepped down together does not return together.
		d.stepUp.cost = d.SwitchCost * (0.5 + d.Random.Float64())
	}
	d.stepUp.updatePenalty(max(state.OldestLag, state.Lag), elapsed)
	if d.rung = rung; d.stepUp.update(state.Bitrates, rung, safeRung, usableThroughput, elapsed) {
		d.rung = safeRung
	}
	distance := limit - rung
	if d.rung != state.Rung || d.Limit.isCongested {
		distance = 0
	}
	if d.probe.update(state, distance, elapsed, d.ProbeInterval*(1.5-d.Limit.offset)) {
		d.rung++
	}
	return d.rung
}

func getBufferFactor(state *State) float64 {
	share := (state.MaxSourceDelay - shortSourceDelaySeconds) / (longSourceDelaySeconds - shortSourceDelaySeconds)
	reduction := maxBufferReduction
	if state.Bitrates[0] <= maxCheapBitrate {
		reduction = minBufferReduction
	}
	return 1 - reduction*min(max(share, 0), 1)
}

// findTimelyRung returns the highest rung up to rung whose predicted lag is within MaxLag, or the lowest.
func (d *Deadline) findTimelyRung(state *State, rung int) int {
	// The edge may not have sent the outstanding parts yet.
	startLag := max(0, state.OldestLag-state.MinRoundTrip-state.ServerDelay, state.predictStartLag(state.Throughput)-state.ServerDelay)
	// A keyframe that exceeds the congestion window waits for round trips, however fast the link is.
	maxLag := min(d.MaxLag*getBufferFactor(state)+2*state.MinRoundTrip, maxLagShare*(state.allowedLag(d.Deadline)-state.MinRoundTrip))
	for rung > 0 && state.predictPeakLag(rung, startLag, state.Throughput) > maxLag {
		rung--
	}
	return rung
}

// ShouldSkip implements Selector. A segment is begun only if all of it can be on time, because its keyframe costs
// the most. It is continued while any part can.
func (d *Deadline) ShouldSkip(state *State) bool {
	throughput := max(state.Throughput, state.RecentThroughput, minSkipThroughput*state.Bitrates[0])
	first, last := state.predictLags(0, max(state.predictStartLag(throughput), state.Lag+state.RoundTrip), throughput)
	if state.PartIndex == 0 {
		return last > state.allowedLag(d.Deadline)-skipMarginSeconds
	}
	return min(first, last) > state.allowedLag(d.Deadline)
}

// ReviseRung implements Selector.
func (d *Deadline) ReviseRung(state *State) int {
	if state.Lag < d.AbandonLag {
		return state.Rung
	}
	state.Bitrates = d.sizes.scaleBitrates(state.Bitrates, d.stepUp.penalty)
	throughput, startLag := state.Throughput, state.Lag+state.RoundTrip
	if isRequested := state.Transfer.EndTime > 0; isRequested {
		if bitCount, busyTime := state.Transfer.MeasureService(); busyTime > minMeasuredSeconds {
			throughput = min(throughput, max(bitCount/busyTime, state.Bitrates[0]))
		}
		startLag = state.Lag - 8*state.Transfer.ByteCount/throughput
	}
	continuedLag := state.predictPeakLag(state.Rung, startLag, throughput)
	if continuedLag-state.ServerDelay < d.MaxLag {
		return state.Rung // The lag is the edge's, and the link catches up.
	}
	// The parts before this one are needed again, as references.
	startLag = state.Lag + state.RoundTrip + state.predictTransferTime(0, 0, state.PartIndex, throughput)
	if state.predictPeakLag(0, startLag, throughput) < continuedLag {
		return 0
	}
	return state.Rung
}
