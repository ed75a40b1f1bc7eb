package abr

import (
	"math/rand/v2"
	"slices"
)

// keyframeWeight is the size of a segment's first part relative to the others.
const keyframeWeight = 11.0 / 6

// Deadline chooses the highest rung whose parts are predicted to arrive well before their display deadline.
type Deadline struct {
	passive
	// Deadline is the latency within which a frame must be displayed.
	Deadline float64
	// A rung is kept up to KeepFactor times the throughput, and entered up to UpFactor times.
	KeepFactor, UpFactor float64
	// MaxLag bounds the predicted lag of a segment on any rung but the lowest.
	MaxLag float64
	// AbandonMargin is the predicted time to spare below which a segment is refetched on a lower rung.
	AbandonMargin                                                                       float64
	StartMargin, SkipMargin, SkipFloor, OldestWeight, LowFactor, StallTime, RefetchBias float64
	Random                                                                              *rand.Rand
}

// SelectRung implements Selector.
func (d *Deadline) SelectRung(state *State) int {
	throughput := state.Throughput - d.LowFactor*state.Bitrates[0]
	rung := min(state.Rung, state.findHighestRung(d.KeepFactor*throughput))
	rung = max(rung, state.findHighestRung(d.UpFactor*throughput))
	startLag := max(d.OldestWeight*state.OldestLag, state.getStartLag(state.Throughput))
	for rung > 0 && slices.Max(state.predictLags(rung, 0, startLag, state.Throughput)) > d.MaxLag {
		rung--
	}
	return rung
}

func (s *State) getStartLag(throughput float64) float64 {
	return max(0, s.Lag+max(s.RoundTrip/2, 8*s.QueuedByteCount/throughput))
}

// ShouldSkip implements Selector.
func (d *Deadline) ShouldSkip(state *State) bool {
	throughput := max(state.Throughput, state.RecentThroughput, d.SkipFloor*state.Bitrates[0])
	lags := state.predictLags(0, state.PartIndex, state.getStartLag(throughput), throughput)
	if state.PartIndex == 0 {
		return lags[1] > d.Deadline-state.MinLatency-d.StartMargin
	}
	return slices.Min(lags) > d.Deadline-state.MinLatency-d.SkipMargin
}

// ReviseRung implements Selector.
func (d *Deadline) ReviseRung(state *State) int {
	throughput, startLag := state.Throughput, state.Lag+state.RoundTrip
	if state.Transfer.EndTime > 0 {
		if bitCount, busyTime := state.Transfer.MeasureService(); busyTime > d.StallTime {
			throughput = min(throughput, max(bitCount/busyTime, state.Bitrates[0]))
		}
		startLag = state.Lag - 8*state.Transfer.ByteCount/throughput
	}
	continuedLag := slices.Max(state.predictLags(state.Rung, state.PartIndex, startLag, throughput))
	if continuedLag < d.Deadline-state.MinLatency-d.AbandonMargin {
		return state.Rung
	}
	startLag = state.Lag + state.RoundTrip + state.predictTransferTime(0, 0, state.PartIndex, throughput) + d.RefetchBias
	if slices.Max(state.predictLags(0, state.PartIndex, startLag, throughput)) < continuedLag {
		return 0
	}
	return state.Rung
}

// predictTransferTime returns the time that the parts from firstPart up to but excluding endPart take.
func (s *State) predictTransferTime(rung, firstPart, endPart int, throughput float64) float64 {
	weight := float64(endPart - firstPart)
	if firstPart == 0 && endPart > 0 {
		weight += keyframeWeight - 1
	}
	share := weight / (float64(s.SegmentPartCount) + keyframeWeight - 1)
	return share * s.getSegmentDuration() * s.Bitrates[rung] / throughput
}

// predictLags returns the lags with which firstPart and the segment's last part complete, if the first begins at
// startLag. Lag changes linearly in between.
func (s *State) predictLags(rung, firstPart int, startLag, throughput float64) []float64 {
	laterDuration := float64(s.SegmentPartCount-1-firstPart) * s.PartDuration
	return []float64{startLag + s.predictTransferTime(rung, firstPart, firstPart+1, throughput),
		startLag + s.predictTransferTime(rung, firstPart, s.SegmentPartCount, throughput) - laterDuration}
}
