//go:build linux

package edgebench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorstLoopDecidesTheTimerDelay(t *testing.T) {
	var start time.Time
	total, timely, late := newMeasurement(start, start), newMeasurement(start, start), newMeasurement(start, start)
	recordDelay(timely.timerDelay, time.Millisecond, 1000)
	recordDelay(late.timerDelay, time.Millisecond, 985)
	recordDelay(late.timerDelay, 50*time.Millisecond, 15)
	total.merge(&late)
	total.merge(&timely)
	require.InDelta(t, 50_000, total.timerDelay.ValueAtQuantile(99), 100)
}
