package media_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

func transferClock(t *testing.T, clock *media.CaptureClock) {
	encoded := codec.Marshal(nil, clock.VisitFields)
	*clock = media.CaptureClock{}
	_, err := codec.Unmarshal(encoded, clock.VisitFields)
	require.NoError(t, err)
}

// Each period starts with any combination of a takeover, a pause of the timestamps and a queue, which drains later.
func TestDatesRecoverFromEveryPassingDisturbance(t *testing.T) {
	const sourceDelay, frameInterval, period, tolerance = 200 * time.Millisecond, 100 * time.Millisecond, 20 * time.Second, 300 * time.Millisecond
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		drawDuration := func(limit time.Duration) time.Duration {
			return time.Duration(random.IntN(2)) * (time.Second/2 + time.Duration(random.Int64N(int64(limit-time.Second/2))))
		}
		var clock media.CaptureClock
		var timestamp time.Duration
		captureTime := time.Unix(1_800_000_000, 0)
		arrivalTime := captureTime
		deliverFrames := func(duration, queueDelay time.Duration) {
			for range duration / frameInterval {
				captureTime, timestamp = captureTime.Add(frameInterval), timestamp+frameInterval
				arrivalTime = arrivalTime.Add(max(captureTime.Add(sourceDelay+queueDelay).Sub(arrivalTime), 0))
				clock.Observe(media.DurationToTicks(timestamp), captureTime, arrivalTime)
			}
		}
		deliverFrames(5*time.Second, drawDuration(2500*time.Millisecond))
		for index := range 5 {
			if random.IntN(3) > 0 {
				transferClock(t, &clock)
			}
			if index > 0 { // A pause beside the end of the first queue looks like a step of the encoder's clock.
				captureTime = captureTime.Add(drawDuration(10 * time.Second))
			}
			deliverFrames(drawDuration(period), drawDuration(5*time.Second))
			deliverFrames(period, 0)

			measured := clock.SelectSourceDelay(media.SourceDelay{})
			require.InDelta(t, sourceDelay, measured.Duration+clock.QueueDelay(), float64(tolerance), "seed %d", seed)
			require.WithinDuration(t, captureTime, clock.CalculateDueTime(clock.Timestamp()).Add(-measured.Duration), tolerance, "seed %d", seed)
			require.WithinDuration(t, arrivalTime, clock.ConvertToDate(arrivalTime), tolerance, "seed %d", seed)
		}
	}
}

func TestFastTimestampsAfterATakeoverAreNotTakenForSkew(t *testing.T) {
	var clock media.CaptureClock
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 100 * time.Millisecond {
		if elapsed == 5*time.Second {
			transferClock(t, &clock)
		}
		captureTime := time.Unix(1_800_000_000, 0).Add(elapsed)
		clock.Observe(media.DurationToTicks(elapsed*105/100), captureTime, captureTime.Add(media.AssumedSourceDelay))
		require.WithinDuration(t, captureTime.Add(media.AssumedSourceDelay), clock.CalculateDueTime(clock.Timestamp()), 50*time.Millisecond)
	}
}

func TestQueueThatDrainsSlowlyAfterATakeoverDoesNotShiftTheDates(t *testing.T) {
	var clock media.CaptureClock
	const frameInterval, takeoverAt = 20 * time.Millisecond, 5 * time.Second
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += frameInterval {
		var queueDelay time.Duration
		if elapsed == takeoverAt {
			transferClock(t, &clock)
		}
		if elapsed >= takeoverAt {
			queueDelay = max(900*time.Millisecond-(elapsed-takeoverAt)/40, 0)
		}
		dueTime := time.Unix(1_800_000_000, 0).Add(elapsed)
		clock.Observe(media.DurationToTicks(elapsed), dueTime.Add(-media.AssumedSourceDelay), dueTime.Add(queueDelay))
		require.WithinDuration(t, dueTime, clock.CalculateDueTime(clock.Timestamp()), 200*time.Millisecond)
	}
}
