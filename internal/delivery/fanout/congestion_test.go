package fanout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wire"
)

// bottleneck is a fluid model of links that always have data, and share a queue without a bound. Sizes are in bytes.
type bottleneck struct {
	now                       time.Time
	baseRoundTrip             time.Duration
	capacity, demand, backlog float64
	windows                   []sendWindow
	limits                    []float64
	// roundTrips holds one for each interval. A sender measures the one that its acknowledged packets have met.
	roundTrips []time.Duration
}

func (b *bottleneck) run(duration time.Duration) (maxRoundTrip time.Duration, meanRate float64) {
	stepCount := int(duration / rateLimitInterval)
	for range stepCount {
		b.roundTrips = append(b.roundTrips, b.baseRoundTrip+time.Duration(b.backlog/b.capacity*float64(time.Second)))
		index := len(b.roundTrips) - 1
		maxRoundTrip = max(maxRoundTrip, b.roundTrips[index])
		for index > 0 && time.Duration(len(b.roundTrips)-1-index)*rateLimitInterval < b.roundTrips[index] {
			index--
		}
		for link, limit := range b.limits {
			rate, roundTrip := min(limit, b.demand), b.roundTrips[index]
			path := wire.Path{RoundTrip: roundTrip, MinRoundTrip: b.baseRoundTrip, DeliveryRate: min(rate, b.capacity), UnacknowledgedSize: int(rate * roundTrip.Seconds()), UnsentSize: int(b.demand - rate)}
			b.limits[link] = float64(b.windows[link].update(b.now, []wire.Path{path}))
			b.backlog, meanRate = b.backlog+rate*rateLimitInterval.Seconds(), meanRate+rate/float64(stepCount)
		}
		b.now, b.backlog = b.now.Add(rateLimitInterval), max(b.backlog-b.capacity*rateLimitInterval.Seconds(), 0)
	}
	return maxRoundTrip, meanRate
}

func TestSendWindowsKeepTheRoundTripWithinARegionLease(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 170 * time.Millisecond, 350 * time.Millisecond} {
		for _, capacity := range []float64{2e5, 1e8} {
			t.Run(fmt.Sprint(roundTrip, "/", capacity), func(t *testing.T) {
				const linkCount = 4
				b := bottleneck{now: time.Now(), baseRoundTrip: roundTrip, capacity: capacity, demand: capacity / 2, windows: make([]sendWindow, linkCount), limits: make([]float64, linkCount)}
				b.run(10 * time.Second)
				maxRoundTrip, meanRate := b.run(10 * time.Minute)
				require.Less(t, maxRoundTrip, 750*time.Millisecond)
				require.Greater(t, meanRate, 0.6*capacity)

				b.capacity *= 10
				b.run(5 * time.Second)
				_, meanRate = b.run(limitDuration)
				require.InEpsilon(t, linkCount*b.demand, meanRate, 0.01)
				require.Equal(t, float64(maxLaneRate), b.limits[0])
			})
		}
	}
}

func TestSendWindowIsExhaustedOnlyByLastingCongestion(t *testing.T) {
	for _, test := range []struct {
		minRoundTrip, roundTrip time.Duration
		isExhausted             bool
	}{{80 * time.Millisecond, 440 * time.Millisecond, false}, {80 * time.Millisecond, 900 * time.Millisecond, true}, {600 * time.Millisecond, 640 * time.Millisecond, false}} {
		var window sendWindow
		now, paths := time.Now(), []wire.Path{{RoundTrip: test.roundTrip, MinRoundTrip: test.minRoundTrip, UnacknowledgedSize: 100}}
		window.update(now, paths)
		require.False(t, window.isExhausted, test)
		limit := window.update(now.Add(test.roundTrip), paths)
		require.Equal(t, test.isExhausted, window.isExhausted, test)
		require.Equal(t, test.isExhausted, limit < maxLaneRate, test)
	}
}

func TestLinksAreAdmittedInTurnAfterCongestion(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	var admission linkAdmission
	now := time.Now()
	require.NoError(t, admission.admitLink(now, roundTrip))
	require.Error(t, admission.admitLink(now, synTimeout+roundTrip))
	require.NoError(t, admission.admitLink(now, congestedRoundTrip), "a lost packet limits no other link")

	now = now.Add(admissionInterval)
	require.Error(t, admission.admitLink(now, 2*congestedRoundTrip))
	require.Error(t, admission.admitLink(now, roundTrip+2*maxQueueingDelay), "the queue is not empty yet")
	require.NoError(t, admission.admitLink(now, roundTrip))
	require.Error(t, admission.admitLink(now, roundTrip), "a second link within admissionInterval")
	require.NoError(t, admission.admitLink(now, time.Millisecond), "a near link")
	require.NoError(t, admission.admitLink(now.Add(admissionInterval), roundTrip))

	for range 2 {
		require.NoError(t, admission.admitLink(now.Add(admissionLimitDuration), congestedRoundTrip), "a longer route")
	}
}
