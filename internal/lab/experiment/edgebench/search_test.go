//go:build linux

package edgebench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/scenario"
)

// modelServer has a delay that reaches the limit at capacity, and timers that are late above maxValidCount.
func modelServer(capacity, maxValidCount int) func(Trial) (*Outcome, error) {
	return func(trial Trial) (*Outcome, error) {
		outcome := &Outcome{Trial: trial, DelayP99Milliseconds: 10 + 190*float64(trial.ViewerCount)/float64(capacity)}
		if trial.ViewerCount > maxValidCount {
			outcome.TimerDelayP99Milliseconds = 21
		}
		return outcome, nil
	}
}

func TestSearchFindsCapacityFromAboveAndBelow(t *testing.T) {
	for _, expected := range []int{150, 500, 2600, 14_000} {
		capacity, err := searchCapacity(Case{Protocol: scenario.ProtocolHTTP2}, 500, modelServer(expected, maxSocketCount))
		require.NoError(t, err)
		require.LessOrEqual(t, capacity.Best.ViewerCount, expected)
		require.GreaterOrEqual(t, float64(capacity.Best.ViewerCount)*searchResolution+1, float64(expected))
		require.False(t, capacity.IsLowerBound)
	}
}

func TestSearchMarksLimitsThatAreNotTheServers(t *testing.T) {
	capacity, err := searchCapacity(Case{Protocol: scenario.ProtocolHTTP2}, 500, modelServer(9000, 3000))
	require.NoError(t, err)
	require.LessOrEqual(t, capacity.Best.ViewerCount, 3000)
	require.True(t, capacity.IsLowerBound)

	twoSockets := Case{Protocol: scenario.ProtocolHTTP1, Style: StyleHinted}
	capacity, err = searchCapacity(twoSockets, 500, modelServer(50_000, 50_000))
	require.NoError(t, err)
	require.Equal(t, maxSocketCount/2, capacity.Best.ViewerCount)
	require.True(t, capacity.IsLowerBound)
}

func TestPartsThatNeverArriveCountAsLate(t *testing.T) {
	start := time.Now()
	observed := newMeasurement(start, start.Add(time.Second))
	observed.addMissingParts(start.Add(850 * time.Millisecond))
	require.Zero(t, observed.deliveryDelay.TotalCount())
	observed.addMissingParts(start.Add(450 * time.Millisecond))
	require.EqualValues(t, 2, observed.deliveryDelay.TotalCount())
	require.GreaterOrEqual(t, observed.deliveryDelay.Min(), delayLimit.Microseconds())
}
