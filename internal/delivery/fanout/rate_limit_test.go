package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wire"
)

func TestLaneYieldsToQueueingDelayAndRecovers(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	var limiter rateLimiter
	clearPath := wire.Path{RoundTrip: roundTrip + maxQueueingDelay/2, MinRoundTrip: roundTrip, DeliveryRate: 1e6}
	require.Zero(t, limiter.update(clearPath), "a path without a queue has no limit")

	fullPath := wire.Path{RoundTrip: roundTrip + 2*maxQueueingDelay, MinRoundTrip: roundTrip, DeliveryRate: 1e6}
	require.InDelta(t, 700e3, limiter.update(fullPath), 1)
	for range 20 {
		limiter.update(fullPath)
	}
	require.Equal(t, minLaneRate, limiter.update(fullPath))

	for range 100 {
		limiter.update(clearPath)
	}
	require.InDelta(t, 1.5e6, limiter.rate, 0.2e6, "the limit grows only as far as the path has delivered")
}
