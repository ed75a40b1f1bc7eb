package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
)

func TestStallOfTheWriterIsNoAbsenceOfTheHost(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	session := encoder.NewSession("shop", 1, now)
	started, err := packager.New(packager.Config{InheritedLadder: new(session.Format()).Ladder(), IdleTimeout: time.Hour}, now)
	require.NoError(t, err)
	b := &broadcast{packager: started}
	for range 3 * packager.LossTimeout / partlog.TickInterval {
		now = now.Add(partlog.TickInterval)
		b.handleStall(now)
		started.Tick(now)
	}
	require.Empty(t, started.TakeOutputs())

	now = now.Add(packager.LossTimeout)
	started.Tick(now)
	require.True(t, started.IsLossMarked(), "the host has not returned after the stall")

	nextGapTime := started.Deadline()
	b.handleStall(now)
	require.Equal(t, nextGapTime, started.Deadline(), "a stall does not postpone the gaps of an absent host")
}

func TestLackOfCPUTimePostponesGapsForABoundedTime(t *testing.T) {
	startTime := time.Unix(1_800_000_000, 0)
	path := encoderPath{inputTime: startTime}
	require.False(t, path.isHeldByCluster(startTime.Add(packager.LossTimeout), false))
	require.True(t, path.isHeldByCluster(startTime.Add(10*time.Second), true))
	require.True(t, path.isHeldByCluster(startTime.Add(13*time.Second), false), "the encoder has had no time to return")
	require.False(t, path.isHeldByCluster(startTime.Add(14*time.Second), false))
	require.False(t, path.isHeldByCluster(startTime.Add(maxShortageDelay), true))
}
