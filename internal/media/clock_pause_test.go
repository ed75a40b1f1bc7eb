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
