package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestClientClockBoundsHoldUnderAnyDelayAndDrift(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		startTime := time.Unix(1_800_000_000, 0)
		rate, offset := rapid.Float64Range(0.9991, 1.0009).Draw(t, "rate"), time.Duration(rapid.Int64Range(1, 1<<50).Draw(t, "offset"))
		readClient := func(now time.Time) time.Duration { return offset + time.Duration(float64(now.Sub(startTime))*rate) }
		drawDelay := func() time.Duration {
			return time.Duration(rapid.IntRange(0, 500_000).Draw(t, "delay")) * time.Microsecond
		}
		var clock clientClock
		for now, index := startTime, 0; index < 30; index++ {
			probeTime := now
			answerTime := probeTime.Add(drawDelay())
			if now = answerTime.Add(drawDelay()); index > 0 && rapid.Bool().Draw(t, "is a request") {
				probeTime = time.Time{}
			}
			clock.addReading(readClient(answerTime), probeTime, now)
			const maxDriftInTransit = 2 * time.Millisecond
			require.WithinRange(t, now.Add(-readClient(now)), clock.epoch.earliest.Add(-maxDriftInTransit), clock.epoch.latest.Add(maxDriftInTransit))
			require.True(t, probeTime.IsZero() || clock.epoch.measureWidth() <= now.Sub(probeTime))
		}
	})
}
