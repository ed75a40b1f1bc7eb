package abr

import (
	"math/rand/v2"

	"vaselka/player/estimator"
)

const (
	// A transfer tells its own rate after minMeasuredTime.
	minMeasuredTime = 0.2
	// The factor for a step up has grown by Probe after probeTime without congestion.
	probeTime = 20.0
	// minSkipThroughput, relative to the lowest rung, keeps an estimate near zero from skipping everything.
	minSkipThroughput = 0.3
)

// Deadline chooses the highest rung whose parts are predicted to arrive well before their display deadline, within
// a CongestionLimit. When a part is late anyway, it refetches on the lowest rung or skips, whichever saves frames.
type Deadline struct {
	// Deadline is the latency within which a frame must be displayed.
	Deadline float64
	// A rung is entered up to UpFactor times the throughput. A sender that paces by the rate in use makes the
	// throughput read low, so the factor grows by the share Probe while there is no congestion.
	UpFactor, Probe float64
	// Caution lowers the probability of a step up after congestion, so that a crowd does not return all at once.
	Caution float64
	// While parts lag by more than KeepLag, a rung is kept only up to KeepFactor times the throughput.
	KeepFactor, KeepLag float64
	// MaxLag plus two round trips bounds the predicted lag of a segment on any rung but the lowest. The prediction
	// starts from at least BacklogWeight times the lag of the oldest outstanding part.
	MaxLag, BacklogWeight float64
	// MaxLimitedLag replaces MaxLag while Limit determines the rung. The lag is then a shared queue's, and if all
	// players reacted to it at once they would also return at once.
	MaxLimitedLag float64
	// A part that lags by less than AbandonLag is not abandoned. Most such delays are one retransmission or a short
	// dip, after which the part arrives sooner than a refetch would.
	AbandonLag float64
	// AbandonMargin is the predicted time to spare below which a segment is refetched on the lowest rung.
	AbandonMargin float64
	// SkipMargin is the predicted time to spare below which a segment is not begun.
	SkipMargin float64
	Limit      CongestionLimit
	Random     *rand.Rand

	hasStarted bool
	meanLag    float64
}

// ObserveTransfer implements Selector.
func (d *Deadline) ObserveTransfer(sample *estimator.Sample) {
	const gain = 1.0 / 3
	d.meanLag += gain * (sample.Lag - d.meanLag)
	d.Limit.addLag(sample.PlaylistLag)
}

// SelectRung implements Selector.
func (d *Deadline) SelectRung(state *State) int {
	if !d.hasStarted {
		d.hasStarted = true
		d.Limit.start(state.Now, d.Random.Float64())
		return 0 // The first frame comes soonest on the lowest rung, and the backlog measures the link.
	}
	limit, rung := d.Limit.update(state), state.Rung
	if d.meanLag > d.KeepLag {
		rung = min(rung, state.FindHighestRung(d.KeepFactor*state.Throughput))
	} else if caution := d.Caution * d.Limit.meanCongestion; d.Random.Float64()*(1+caution*caution) < 1 {
		factor := d.UpFactor * (1 + d.Probe*min(1, d.Limit.calmTime(state)/probeTime))
		rung = max(rung, state.FindHighestRung(factor*state.Throughput))
	}
	// A keyframe that exceeds the congestion window waits for round trips, however fast the link is.
	maxLag := d.MaxLag + 2*state.MinRoundTrip
	if state.Rung >= limit && limit < len(state.Bitrates)-1 {
		maxLag = max(maxLag, d.MaxLimitedLag)
	}
	rung = min(rung, limit)
	// The edge may not have sent the outstanding parts yet.
	startLag := max(0, d.BacklogWeight*(state.OldestLag-state.MinRoundTrip-state.ServerDelay),
		state.predictStartLag(state.Throughput)-state.ServerDelay)
	for rung > 0 && state.predictPeakLag(rung, startLag, state.Throughput) > maxLag {
		rung--
	}
	return rung
}

// ShouldSkip implements Selector. A segment is begun only if all of it can be on time, because its keyframe costs
// the most. It is continued while any part can.
func (d *Deadline) ShouldSkip(state *State) bool {
	throughput := max(state.Throughput, state.RecentThroughput, minSkipThroughput*state.Bitrates[0])
	first, last := state.predictLags(0, state.predictStartLag(throughput), throughput)
	if state.PartIndex == 0 {
		return last > state.allowedLag(d.Deadline)-d.SkipMargin
	}
	return min(first, last) > state.allowedLag(d.Deadline)
}

// ReviseRung implements Selector.
func (d *Deadline) ReviseRung(state *State) int {
	if state.Lag < d.AbandonLag {
		return state.Rung
	}
	throughput, startLag := state.Throughput, state.Lag+state.RoundTrip
	if isRequested := state.Transfer.EndTime > 0; isRequested {
		if bitCount, busyTime := state.Transfer.MeasureService(); busyTime > minMeasuredTime {
			throughput = min(throughput, max(bitCount/busyTime, state.Bitrates[0]))
		}
		startLag = state.Lag - 8*state.Transfer.ByteCount/throughput
	}
	continuedLag := state.predictPeakLag(state.Rung, startLag, throughput)
	if continuedLag < state.allowedLag(d.Deadline)-d.AbandonMargin {
		return state.Rung
	}
	// The parts before this one are needed again, as references.
	startLag = state.Lag + state.RoundTrip + state.predictTransferTime(0, 0, state.PartIndex, throughput)
	if state.predictPeakLag(0, startLag, throughput) < continuedLag {
		return 0
	}
	return state.Rung
}
