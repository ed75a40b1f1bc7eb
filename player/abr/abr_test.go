package abr

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/player/estimator"
)

func newState(rung int, throughput float64) *State {
	return &State{
		Now: 100, Bitrates: []float64{300e3, 700e3, 1400e3, 2800e3, 5000e3}, Rung: rung, Throughput: throughput,
		RoundTrip: 0.06, Buffer: 2, Latency: 2.5, Rate: 1, PartDuration: 0.2, SegmentPartCount: 5, MinLatency: 0.53,
	}
}

func TestDeadlineAbandonsOnlyWhenARefetchIsSooner(t *testing.T) {
	selector := &Deadline{Deadline: 3, AbandonMargin: 1}
	newLateState := func(partIndex int, byteCount float64) *State {
		state := newState(4, 8e6)
		state.PartIndex, state.Lag = partIndex, 0.8
		state.Transfer = estimator.Sample{DueTime: 99.2, FirstByteTime: 99.2, EndTime: 100, ByteCount: byteCount}
		return state
	}
	assert.Equal(t, 0, selector.ReviseRung(newLateState(1, 30e3)))
	assert.Equal(t, 4, selector.ReviseRung(newLateState(4, 100e3)), "the last part has almost arrived")
	selector.AbandonLag = 1
	assert.Equal(t, 4, selector.ReviseRung(newLateState(1, 30e3)), "the lag is under AbandonLag")
}

func TestDeadlineBeginsOnlyASegmentThatCanFinish(t *testing.T) {
	selector, state := &Deadline{Deadline: 3}, newState(0, 150e3)
	state.Lag = 1.5
	assert.True(t, selector.ShouldSkip(state))
	state.PartIndex = 2
	assert.False(t, selector.ShouldSkip(state))
	state.PartIndex, state.Lag, state.Throughput = 0, 3, 20e6
	assert.False(t, selector.ShouldSkip(state), "a fast link catches up within the segment")
}

// Players that start at different levels see one lag, which grows with their total load.
func TestCongestionLimitsConvergeOnTwoAdjacentRungs(t *testing.T) {
	const playerCount, fairShare = 200, 2e6
	limits, rungs, state := make([]CongestionLimit, playerCount), make([]int, playerCount), newState(0, 0)
	for index := range limits {
		limits[index].CongestionSettings = CongestionSettings{
			StandingLag: 0.06, StandingSpan: 0.15, MeanLag: 0.02, MeanSpan: 0.3, StartLevel: float64(index % 5), Onset: 0.1,
			StartRise: 0.4, Rise: 0.02, MaxRise: 0.07, Fall: 0.7, FallExponent: 1.1, SlackWeight: 1,
		}
		limits[index].start(state.Now, math.Mod(float64(index)*math.Phi, 1))
	}
	var load float64
	for range 200 {
		lag := max(0, load/fairShare-0.9)
		load, state.Now = 0, state.Now+1
		for index := range limits {
			limits[index].addLag(lag)
			state.Rung = rungs[index]
			rungs[index] = min(limits[index].update(state), len(state.Bitrates)-1)
			load += state.Bitrates[rungs[index]] / playerCount
		}
	}
	assert.Equal(t, []int{2, 3}, []int{slices.Min(rungs), slices.Max(rungs)})
	assert.InEpsilon(t, fairShare, load, 0.1)
}

func TestOnlyCongestionPullsTheLimitTowardsTheRungInUse(t *testing.T) {
	for lag, expectedLimit := range map[float64]int{0: 3, 0.3: 1} {
		limit := CongestionLimit{CongestionSettings: CongestionSettings{
			StandingSpan: 0.1, MeanSpan: 0.1, StartLevel: 3, SlackWeight: 1, Pull: 0.2,
		}}
		state := newState(1, 0)
		limit.start(state.Now, 0.5)
		for range 20 {
			state.Now++
			limit.addLag(lag)
			limit.update(state)
		}
		assert.Equal(t, expectedLimit, limit.update(state), "lag %v", lag)
	}
}

func TestRungSetFindsTheNearestOtherRung(t *testing.T) {
	var set RungSet
	set.Add(0)
	set.Add(3)
	assert.Equal(t, []int{1, 2, 4}, []int{set.FindNearestOther(0, 5), set.FindNearestOther(3, 5), set.FindNearestOther(4, 5)})
}
