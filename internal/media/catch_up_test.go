package media_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
)

func TestCatchUpExcludesDriftAndQueuesThatTheClockHasDetected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		getLatency func(elapsed time.Duration) time.Duration
		expected   time.Duration
	}{
		"fast clock": {func(elapsed time.Duration) time.Duration { return -elapsed / 1000 }, 0},
		"slow clock": {func(elapsed time.Duration) time.Duration { return elapsed / 1000 }, 0},
		"recurring queues": {func(elapsed time.Duration) time.Duration {
			return elapsed / (100 * time.Second) % 2 * 300 * time.Millisecond
		}, 0},
		"initial queue": {func(elapsed time.Duration) time.Duration { return min(max(8*time.Second-elapsed/2, 0), 3*time.Second) }, 3 * time.Second},
	} {
		var clock media.CaptureClock
		var meter media.CatchUpMeter
		var catchUp time.Duration
		for timestamp := int64(0); timestamp < 1000*media.Timescale; timestamp += media.Timescale / 2 {
			elapsed := media.TicksToDuration(timestamp)
			clock.Observe(timestamp, time.Time{}, time.Unix(1e9, 0).Add(elapsed+test.getLatency(elapsed)))
			catchUp = meter.Observe(timestamp, clock.CalculateDueTime(timestamp))
		}
		assert.InDelta(t, test.expected, catchUp, float64(50*time.Millisecond), name)
	}
}
