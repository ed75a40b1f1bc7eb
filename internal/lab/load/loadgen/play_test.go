package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

func TestStallTimeExcludesTheIntervalInProgress(t *testing.T) {
	var w watcher
	w.ReportInterval(player.Interval{Start: time.Second, End: 2 * time.Second})
	assert.Zero(t, w.stallTime(2100*time.Millisecond, player.StatePlaying))
	assert.Equal(t, 300*time.Millisecond, w.stallTime(2300*time.Millisecond, player.StateStalled))
	w.ReportInterval(player.Interval{Start: 2500 * time.Millisecond, End: 3 * time.Second})
	assert.Equal(t, 500*time.Millisecond, w.stallTime(3100*time.Millisecond, player.StatePlaying))
}
