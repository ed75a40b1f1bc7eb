package baseline

import (
	"math"

	"vaselka/player/abr"
	"vaselka/player/estimator"
)

// DashAbandonRule is the AbandonRequestsRule of dash.js 5, which runs beside each of its bitrate rules.
type DashAbandonRule struct {
	passive
	// DurationMultiplier is the projected download time, in segment durations, from which a segment is abandoned.
	DurationMultiplier float64

	// The segment in progress has received completedByteCount in whole parts since startTime.
	startTime, completedByteCount float64
	// Rungs above limitRung are avoided until limitEndTime.
	limitRung    int
	limitEndTime float64
}

// ObserveTransfer implements abr.Selector.
func (d *DashAbandonRule) ObserveTransfer(sample *estimator.Sample) {
	d.completedByteCount += sample.ByteCount
}

// beginSegment applies the limit that follows an abandoned download to a rule's choice.
func (d *DashAbandonRule) beginSegment(state *abr.State, rung int) int {
	d.startTime, d.completedByteCount = state.Now, 0
	if state.Now < d.limitEndTime {
		return min(rung, d.limitRung)
	}
	return rung
}

// ReviseRung implements abr.Selector.
func (d *DashAbandonRule) ReviseRung(state *abr.State) int {
	const minElapsed, limitDuration = 0.5, 10
	elapsed, bitCount := state.Now-d.startTime, 8*(d.completedByteCount+state.Transfer.ByteCount)
	if elapsed < minElapsed || bitCount == 0 {
		return state.Rung
	}
	duration, rate := state.SegmentDuration(), bitCount/elapsed
	segmentBitCount, rung := state.Bitrates[state.Rung]*duration, state.FindHighestRung(rate)
	if segmentBitCount/rate < d.DurationMultiplier*duration || segmentBitCount-bitCount <= state.Bitrates[rung]*duration {
		return state.Rung
	}
	d.limitRung, d.limitEndTime = rung, state.Now+limitDuration
	return d.beginSegment(state, rung)
}

// BOLA is the buffer-based rule of Spiteri, Urgaonkar and Sitaraman, as dash.js 5 implements it.
type BOLA struct {
	DashAbandonRule
	// The lowest rung is chosen at MinBuffer and the highest at TargetBuffer.
	MinBuffer, TargetBuffer float64
	SafetyFactor            float64

	// placeholder is virtual buffer, which makes up for the media that a live stream cannot supply.
	placeholder float64
	isSteady    bool
	stallCount  int
}

// SelectRung implements abr.Selector.
func (b *BOLA) SelectRung(state *abr.State) int {
	throughputRung := state.FindHighestRung(b.SafetyFactor * state.Throughput)
	if state.StallCount != b.stallCount {
		b.stallCount, b.placeholder = state.StallCount, 0
	}
	if !b.isSteady {
		b.placeholder = max(0, b.threshold(state, throughputRung)-state.Buffer)
		b.isSteady = state.Buffer >= state.SegmentDuration()
		return b.beginSegment(state, throughputRung)
	}
	// The time spent waiting for the live edge is credited, as dash.js does for the delay between two requests.
	b.placeholder = 0.99*b.placeholder + max(0, -state.Lag)
	rung := len(state.Bitrates) - 1
	for rung > 0 && state.Buffer+b.placeholder < b.threshold(state, rung) {
		rung--
	}
	rung = min(rung, max(state.Rung, throughputRung))
	b.placeholder = min(b.placeholder, max(0, b.scaledUtility(state, rung)-state.Buffer))
	return b.beginSegment(state, rung)
}

// scaledUtility returns V * (utility + gamma), the buffer above which BOLA would not download rung at all.
func (b *BOLA) scaledUtility(state *abr.State, rung int) float64 {
	span := math.Log(state.Bitrates[len(state.Bitrates)-1] / state.Bitrates[0])
	if span == 0 {
		return b.MinBuffer
	}
	return b.MinBuffer + (b.TargetBuffer-b.MinBuffer)*math.Log(state.Bitrates[rung]/state.Bitrates[0])/span
}

// threshold returns the buffer from which rung scores higher than the one below it.
func (b *BOLA) threshold(state *abr.State, rung int) float64 {
	if rung == 0 {
		return 0
	}
	lower, upper := state.Bitrates[rung-1], state.Bitrates[rung]
	return (upper*b.scaledUtility(state, rung-1) - lower*b.scaledUtility(state, rung)) / (upper - lower)
}
