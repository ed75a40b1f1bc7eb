package media_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestPauseOfTimestampsWhileAQueueShrinksIsNoQueue(t *testing.T) {
	var clock media.CaptureClock
	for index, frame := range []struct{ pause, queueDelay time.Duration }{{0, 0}, {0, time.Second}, {2 * time.Second, 600 * time.Millisecond}} {
		captureTime := time.Unix(1e9+int64(index), 0).Add(frame.pause)
		clock.Observe(int64(index)*media.Timescale, captureTime, captureTime.Add(frame.queueDelay))
		require.InDelta(t, frame.queueDelay.Seconds(), clock.QueueDelay().Seconds(), 0.01)
	}
}

func TestDatesAreEstimatesWhileAPauseAndAStepOfTheClockLookAlike(t *testing.T) {
	type frame struct {
		pause, clockStep, queueDelay time.Duration
		isMeasured                   bool
	}
	for name, frames := range map[string][]frame{
		"a shrinking queue hides a pause": {{0, 0, 0, true}, {0, 0, 3 * time.Second, true}, {2 * time.Second, 0, time.Second, false}, {2 * time.Second, 0, 0, false}},
		"a pause in a queue":              {{0, 0, 0, true}, {0, 0, time.Second, true}, {2 * time.Second, 0, time.Second, false}, {2 * time.Second, 0, 0, true}},
		"a pause without a queue":         {{0, 0, 0, true}, {2 * time.Second, 0, 0, true}},
		"a step in a queue":               {{0, 0, 0, true}, {0, 0, 3 * time.Second, true}, {0, 2 * time.Second, 3 * time.Second, false}, {0, 2 * time.Second, 0, true}},
		"a step without a queue":          {{0, 0, 0, true}, {0, 2 * time.Second, 0, true}},
	} {
		var clock media.CaptureClock
		for index, next := range frames {
			captureTime := time.Unix(1e9+4*int64(index), 0).Add(next.pause)
			clock.Observe(4*int64(index)*media.Timescale, captureTime.Add(next.clockStep), captureTime.Add(next.queueDelay))
			require.Equal(t, next.isMeasured, clock.SelectSourceDelay(media.SourceDelay{}).IsMeasured, "%s: frame %d", name, index)
		}
	}
}
