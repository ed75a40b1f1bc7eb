package media_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// clockSample holds a frame's times as offsets from its true capture time.
type clockSample struct{ timestamp, encoderTime, arrivalTime time.Duration }

func TestCaptureClockAfterAChange(t *testing.T) {
	const delay = 700 * time.Millisecond
	startTime := time.Unix(1_800_000_000, 0)
	for name, test := range map[string]struct {
		// The first sample holds for 5 s, and the second for ten minutes.
		before, after         clockSample
		isUnmeasured          bool
		dateError, queueDelay time.Duration
	}{
		"a queue of 2 s stands":           {after: clockSample{arrivalTime: 2 * time.Second}, queueDelay: 2 * time.Second},
		"an initial queue drains":         {before: clockSample{arrivalTime: 2 * time.Second}},
		"the encoder's clock steps ahead": {after: clockSample{encoderTime: 5 * time.Second}},
		"the encoder's clock steps back":  {after: clockSample{encoderTime: -5 * time.Second}},
		"only the timestamps pause":       {after: clockSample{timestamp: -3 * time.Second}},
		"the timestamps jump ahead":       {after: clockSample{timestamp: time.Hour}},
		"both clocks pause": {
			after: clockSample{timestamp: -3 * time.Second, encoderTime: -3 * time.Second}, dateError: -3 * time.Second, queueDelay: 3 * time.Second,
		},
		"the encoder's clock is 1 s ahead": {
			before: clockSample{encoderTime: time.Second}, after: clockSample{encoderTime: time.Second}, isUnmeasured: true, dateError: delay,
		},
		"the encoder's clock is 1 min behind": {
			before: clockSample{encoderTime: -time.Minute}, after: clockSample{encoderTime: -time.Minute}, isUnmeasured: true, dateError: delay,
		},
	} {
		var clock media.CaptureClock
		var captureTime time.Time
		for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += 100 * time.Millisecond {
			sample := test.after
			if captureTime = startTime.Add(elapsed); elapsed < 5*time.Second {
				sample = test.before
			}
			clock.Observe(media.DurationToTicks(elapsed+sample.timestamp), captureTime.Add(sample.encoderTime), captureTime.Add(delay+sample.arrivalTime))
		}
		// A queue hides drift, for which the clock allows 250 ppm.
		tolerance := 15*time.Millisecond + min(test.queueDelay, 150*time.Millisecond)
		sourceDelay := clock.SelectSourceDelay(media.SourceDelay{})
		require.Equal(t, !test.isUnmeasured, sourceDelay.IsMeasured, name)
		require.WithinDuration(t, captureTime.Add(test.dateError), clock.CalculateDueTime(clock.Timestamp()).Add(-sourceDelay.Duration), tolerance, name)
		require.InDelta(t, test.queueDelay, clock.QueueDelay(), float64(tolerance), name)
	}
}

// An overload causes takeovers, and keeps the successor's frames queued for as long as it lasts.
func TestQueueThatOutlastsATakeoverChangesNoDate(t *testing.T) {
	const queueDelay = 1500 * time.Millisecond
	startTime := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		hasEncoderClock bool
		skew            time.Duration
	}{{true, 0}, {true, time.Minute}, {true, -time.Minute}, {false, 0}, {false, time.Minute}} {
		var clock media.CaptureClock
		for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += 100 * time.Millisecond {
			captureTime := startTime.Add(elapsed)
			encoderTime, arrivalTime := time.Time{}, captureTime.Add(media.AssumedSourceDelay)
			if test.hasEncoderClock {
				encoderTime = captureTime
			}
			if elapsed == 5*time.Second {
				transferClock(t, &clock)
			}
			if elapsed >= 5*time.Second {
				arrivalTime = arrivalTime.Add(test.skew + min(queueDelay, max(30*time.Second-elapsed, 0)/4))
			}
			clock.Observe(media.DurationToTicks(elapsed), encoderTime, arrivalTime)
			sourceDelay := clock.SelectSourceDelay(media.SourceDelay{Duration: media.AssumedSourceDelay})
			date := clock.CalculateDueTime(clock.Timestamp()).Add(-sourceDelay.Duration)
			require.WithinDuration(t, captureTime, date, 150*time.Millisecond, "%+v after %v", test, elapsed)
		}
	}
}
