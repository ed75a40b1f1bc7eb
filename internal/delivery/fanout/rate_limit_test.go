package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wire"
)

func TestHighestLaneYieldsToQueueingDelayFirstAndRecovers(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	var rates laneRates
	now := time.Now()
	measure := func(queueingDelay time.Duration, roundCount int) (lowerLimit, higherLimit float64) {
		for range roundCount {
			path := wire.Path{RoundTrip: roundTrip + queueingDelay, MinRoundTrip: roundTrip, DeliveryRate: 1e6}
			rates.update(now, 5, path)
			rates.update(now, 2, path)
			now = now.Add(path.RoundTrip)
		}
		return rates.lanes[2].limit, rates.lanes[5].limit
	}
	lower, higher := measure(maxQueueingDelay/2, 10)
	require.Zero(t, lower+higher, "a path without a queue has no limit")

	lower, higher = measure(2*maxQueueingDelay, 2)
	require.Zero(t, lower)
	require.InDelta(t, 490e3, higher, 1)

	lower, higher = measure(2*maxQueueingDelay, 30)
	require.Equal(t, [2]float64{minLaneRate, minLaneRate}, [2]float64{lower, higher})

	lower, higher = measure(0, 100)
	require.InDelta(t, 1.5e6, lower, 0.2e6, "the limit grows only as far as the path has delivered")
	require.Equal(t, lower, higher)

	lower, higher = measure(0, int(limitDuration/roundTrip))
	require.Zero(t, lower+higher)
}

func TestLimitedLaneYieldsToTheBacklogOfALowerOne(t *testing.T) {
	var rates laneRates
	now, path := time.Now(), wire.Path{RoundTrip: time.Second, MinRoundTrip: time.Second, DeliveryRate: 1e6, UnsentSize: 1e6}
	require.Zero(t, rates.update(now, 1, path))
	require.Zero(t, rates.update(now, 5, path), "no queue has shown a bottleneck")

	rates.lanes[5].limit, rates.lanes[5].limitUntil = 1e6, now.Add(limitDuration)
	require.InDelta(t, 700e3, rates.update(now, 5, path), 1)
}

func TestLowestLaneInUseHasNoLimit(t *testing.T) {
	var rates laneRates
	now, path := time.Now(), wire.Path{RoundTrip: time.Second, MinRoundTrip: 100 * time.Millisecond, DeliveryRate: 1e6}
	require.InDelta(t, 700e3, rates.update(now, 5, path), 1)
	rates.lowestLane = 5
	require.Equal(t, maxLaneRate, rates.update(now.Add(time.Second), 5, path))
	require.Zero(t, rates.update(now.Add(2*time.Second), 5, path))
}

func TestLongerRouteLimitsTheLanesOnlyBriefly(t *testing.T) {
	var rates laneRates
	now := time.Now()
	measure := func(roundTrip, duration time.Duration) (limit float64) {
		for end := now.Add(duration); now.Before(end); now = now.Add(rateLimitInterval) {
			for _, lane := range []int{5, 2, 1} {
				rates.update(now, lane, wire.Path{RoundTrip: roundTrip, MinRoundTrip: 80 * time.Millisecond, DeliveryRate: 1e5})
			}
		}
		return rates.lanes[5].limit + rates.lanes[2].limit
	}
	require.Zero(t, measure(80*time.Millisecond, time.Second))
	require.NotZero(t, measure(200*time.Millisecond, routeChangeDuration))
	require.Zero(t, measure(200*time.Millisecond, 2*routeChangeDuration))
	require.NotZero(t, measure(300*time.Millisecond, time.Second), "a queue on the longer route")
	require.Zero(t, measure(80*time.Millisecond, 2*limitDuration))
	require.NotZero(t, measure(200*time.Millisecond, time.Second), "a queue after the return to the shorter route")
}

// The paths are from a link of 150 ms with 0.5% loss, before and after the retransmission of a part's last packet.
func TestCollapsedBandwidthEstimateRestartsBBR(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	healthy := wire.Path{RoundTrip: roundTrip, MinRoundTrip: roundTrip, DeliveryRate: 192383}
	collapsed := wire.Path{RoundTrip: roundTrip, MinRoundTrip: roundTrip, DeliveryRate: 9607, Bandwidth: 9580, UnsentSize: 27342}
	countRestarts := func(change func(*wire.Path, *laneRate)) (count int) {
		var rates laneRates
		require.False(t, rates.detectCollapse(2, healthy))
		path := collapsed
		change(&path, &rates.lanes[2])
		for range 100 {
			if rates.detectCollapse(2, path) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 4, countRestarts(func(*wire.Path, *laneRate) {}), "restarts must end if the path stays narrow")
	for name, change := range map[string]func(*wire.Path, *laneRate){
		"a queue":        func(path *wire.Path, _ *laneRate) { path.RoundTrip += 2 * maxQueueingDelay },
		"no backlog":     func(path *wire.Path, _ *laneRate) { path.UnsentSize = 1000 },
		"BBR's start-up": func(path *wire.Path, _ *laneRate) { path.Bandwidth = 0 },
		"a limit":        func(path *wire.Path, rate *laneRate) { path.Bandwidth, rate.limit = minLaneRate, minLaneRate },
	} {
		require.Zero(t, countRestarts(change), name)
	}
}
