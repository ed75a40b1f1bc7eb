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

func TestClientClockEstimateHoldsIfWallClocksAgreeOrThePathIsSymmetric(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(minimum, maximum int) time.Duration {
			return time.Duration(rapid.IntRange(minimum, maximum).Draw(t, "milliseconds")) * time.Millisecond
		}
		outboundDelay, inboundDelay, skew := drawDuration(0, 300), drawDuration(0, 300), drawDuration(-400, 400)
		isSymmetric, isSynchronized := rapid.Bool().Draw(t, "is symmetric"), rapid.Bool().Draw(t, "is synchronized")
		if isSymmetric {
			inboundDelay = outboundDelay
		}
		if isSynchronized {
			skew = 0
		}
		epoch := time.Unix(1_800_000_000, 0)
		probeTime := epoch.Add(time.Hour)
		answerTime := probeTime.Add(outboundDelay)
		var clock clientClock
		clock.addWallTime(answerTime.Sub(epoch), answerTime.Add(skew).UnixNano(), answerTime.Add(inboundDelay))
		clock.addReading(answerTime.Sub(epoch), probeTime, answerTime.Add(inboundDelay))
		estimate := clock.estimateEpoch()
		if isSymmetric || isSynchronized || skew > inboundDelay || -skew > outboundDelay {
			require.WithinRange(t, epoch, estimate.earliest, estimate.latest)
		}
		if isSymmetric && isSynchronized {
			require.LessOrEqual(t, estimate.measureWidth(), targetClockError)
		}
	})
}
