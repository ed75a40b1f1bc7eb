package scenario

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseScenario(t *testing.T, text string) *Scenario {
	scenario, err := Parse([]byte(text))
	require.NoError(t, err)
	return scenario
}

func TestShardsPartitionSlotsAndHistorySample(t *testing.T) {
	scenario := parseScenario(t, "{duration: 9s, history: {viewers: 50}, audiences: [{viewers: 1003}, {viewers: 17}]}")
	audienceBySlot, recordedCount := map[int]int{}, 0
	for index := range 7 {
		for session := range scenario.NewSchedule(Shard{Index: index, Count: 7}).Sessions() {
			require.NotContains(t, audienceBySlot, session.Slot)
			audienceBySlot[session.Slot] = session.Audience
			if session.IsRecorded {
				recordedCount++
			}
		}
	}
	require.Len(t, audienceBySlot, 1020)
	require.Equal(t, 0, audienceBySlot[1002])
	require.Equal(t, 1, audienceBySlot[1003])
	require.InDelta(t, 50, recordedCount, 2)
}

func TestSessionsFollowTheAudience(t *testing.T) {
	scenario := parseScenario(t, `
duration: 300s
channels: {count: 50}
audiences:
  - {viewers: 2000, start: 90s, ramp: 20s, mean_stay: 100s, mean_swipe_interval: 20s, abr: {a: 3, b: 1, c: 0}}`)
	sessions := slices.Collect(scenario.NewSchedule(OnlyShard).Sessions())
	require.Equal(t, sessions, slices.Collect(scenario.NewSchedule(OnlyShard).Sessions()))

	swipeCount, viewerCountByABR := 0, map[string]int{}
	for index, session := range sessions {
		require.Less(t, session.Join, session.Leave)
		if session.Ordinal == 0 {
			require.InDelta(t, 100*time.Second, session.Join, float64(10*time.Second))
		} else {
			require.Equal(t, sessions[index-1].Leave, session.Join)
			require.Equal(t, session.IsSwipe, sessions[index-1].Viewer == session.Viewer)
		}
		if session.IsSwipe {
			swipeCount++
		} else {
			viewerCountByABR[session.Viewer.ABR]++
		}
	}
	// The mean slot lasts 200 s, which gives 10 swipes and 3 viewers.
	require.InEpsilon(t, 2000*10, swipeCount, 0.05)
	require.InEpsilon(t, 2000*3*0.75, viewerCountByABR["a"], 0.05)
	require.InEpsilon(t, 2000*3*0.25, viewerCountByABR["b"], 0.1)
	require.Len(t, viewerCountByABR, 2)
}

func TestShardsWatchFewChannelsAndSumToZipf(t *testing.T) {
	const shardCount = 250
	scenario := parseScenario(t, "{duration: 9s, channels: {count: 2000}, audiences: [{viewers: 3000000}]}")
	viewerCountByChannel := make([]float64, 2001)
	for index := range shardCount {
		channels := map[int]bool{}
		for session := range scenario.NewSchedule(Shard{Index: index, Count: shardCount}).Sessions() {
			channels[session.Channel] = true
			viewerCountByChannel[session.Channel]++
		}
		require.InDelta(t, 2000/shardCount+1, len(channels), 2)
	}
	require.InEpsilon(t, 150_000, viewerCountByChannel[1], 0.02)
	for channel := 2; channel <= 2000; channel++ {
		expected := viewerCountByChannel[1] * math.Pow(float64(channel), -0.78)
		require.InDelta(t, expected, viewerCountByChannel[channel], 6*math.Sqrt(expected), "channel %d", channel)
	}
}

func TestShardsDivideFewChannelsAndPreserveEachProbability(t *testing.T) {
	for _, channels := range []Channels{
		{Count: 1, ZipfExponent: 0.78}, {Count: 7}, {Count: 200, ZipfExponent: 3}, {Count: 2000, ZipfExponent: 0.78},
	} {
		for _, shardCount := range []int{1, 2, 7, 12, 125} {
			sums, pairCount := make([]float64, channels.Count), 0
			for shardIndex := range shardCount {
				drawn, previous := newPopularity(channels, Shard{Index: shardIndex, Count: shardCount}), 0.0
				for index, number := range drawn.channelNumbers {
					sums[number-1] += (drawn.cumulative[index] - previous) / float64(shardCount)
					previous = drawn.cumulative[index]
				}
				require.InDelta(t, 1, previous, 1e-9)
				pairCount += len(drawn.channelNumbers)
			}
			require.InDeltaSlice(t, computeZipfProbabilities(channels), sums, 1e-9)
			require.Less(t, pairCount, channels.Count+shardCount)
		}
	}
}

func TestFewerRecordedViewersThanShardsAreAllRecorded(t *testing.T) {
	scenario := parseScenario(t, "{duration: 9s, history: {viewers: 7}, audiences: [{viewers: 5000}]}")
	recordedCount := 0
	for index := range 50 {
		for slot := range scenario.NewSchedule(Shard{Index: index, Count: 50}).Slots() {
			if slot.IsRecorded() {
				recordedCount++
			}
		}
	}
	require.Equal(t, 7, recordedCount)
}

func TestWeightedShardsKeepEveryViewerAndThePopularity(t *testing.T) {
	scenario := parseScenario(t, "{duration: 9s, channels: {count: 40, popular_per_shard: 3}, audiences: [{viewers: 200000}]}")
	weights, viewerCountByChannel := []float64{0.1, 4, 2.9, 3}, make([]float64, 40)
	for index, weight := range weights {
		sessions := slices.Collect(scenario.NewSchedule(Shard{Index: index, Count: 4, Weights: weights}).Sessions())
		require.Len(t, sessions, int(weight*20_000))
		for _, session := range sessions {
			viewerCountByChannel[session.Channel-1]++
		}
	}
	for index, probability := range computeZipfProbabilities(scenario.Channels) {
		expected := probability * 200_000
		require.InDelta(t, expected, viewerCountByChannel[index], 5*math.Sqrt(expected), "channel %d", index+1)
	}
	require.ErrorContains(t, Shard{Count: 3, Weights: weights}.Validate(), "expected 3 positive numbers")
}

func TestShardsOfAGroupDivideItsSessions(t *testing.T) {
	scenario := parseScenario(t, "{duration: 9s, channels: {count: 40}, audiences: [{viewers: 1000}]}")
	var sessions []Session
	for _, index := range []int{2, 3} {
		shard := Shard{Index: index, Count: 4, Weights: []float64{1, 1, 1, 2}, GroupSize: 2}
		sessions = slices.AppendSeq(sessions, scenario.NewSchedule(shard).Sessions())
	}
	require.Equal(t, slices.Collect(scenario.NewSchedule(Shard{Index: 1, Count: 2, Weights: []float64{2, 3}}).Sessions()), sessions)
	require.ErrorContains(t, Shard{Count: 4, GroupSize: 3}.Validate(), "expected a divisor of 4")
}
