package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeIncludesASuspensionAndEarlierConfirmationsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var suspendedDuration time.Duration
		bootedAt := time.Now().Add(-time.Hour)
		c := newClock(func() time.Duration { return time.Since(bootedAt) + suspendedDuration })
		_, isKnown := c.convertToUptime(time.Time{})
		require.False(t, isKnown)

		time.Sleep(time.Second)
		confirmedAt := time.Now()
		require.Equal(t, time.Second, c.readUptime())
		suspendedDuration = time.Minute
		time.Sleep(time.Millisecond)
		require.Equal(t, time.Minute+time.Second+time.Millisecond, c.readUptime())
		_, isKnown = c.convertToUptime(confirmedAt)
		require.False(t, isKnown)

		time.Sleep(time.Second)
		uptime, isKnown := c.convertToUptime(time.Now())
		require.True(t, isKnown)
		require.Equal(t, c.readUptime(), uptime)
	})
}
