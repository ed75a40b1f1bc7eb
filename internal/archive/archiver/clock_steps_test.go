package archiver

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"vaselka/internal/archive"
	"vaselka/internal/media/mediatest"
)

func TestClockHistoryNeverOverstatesAnAge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var history clockHistory
		reading, datesByUptime := ClockReading{BootID: "boot", WallTime: mediatest.StartDate}, map[time.Duration]time.Time{}
		history.addReading(reading)
		for range rapid.IntRange(1, 3*maxClockStepCount).Draw(t, "count") {
			elapsed := time.Duration(rapid.IntRange(1, 600).Draw(t, "minutes")) * time.Minute
			step := time.Duration(rapid.IntRange(-48, 48).Draw(t, "hours")) * time.Hour
			datesByUptime[reading.Uptime] = reading.WallTime
			datesByUptime[reading.Uptime+elapsed/2] = reading.WallTime.Add(elapsed/2 + step*time.Duration(rapid.IntRange(0, 1).Draw(t, "follows the step")))
			reading.Uptime, reading.WallTime = reading.Uptime+elapsed, reading.WallTime.Add(elapsed+step)
			history.addReading(reading)
		}
		require.LessOrEqual(t, len(history.Steps), maxClockStepCount)
		for uptime, date := range datesByUptime {
			require.LessOrEqual(t, reading.WallTime.Sub(date)-history.measureLead(date), reading.Uptime-uptime)
		}
	})
}

func TestDowntimeCountsOnceTheClockHasHadTimeToBeCorrected(t *testing.T) {
	const day = 24 * time.Hour
	for _, clockError := range []time.Duration{0, 400 * day} {
		var history clockHistory
		date := mediatest.StartDate
		history.addReading(ClockReading{"first", day, date})
		history.addReading(ClockReading{"second", time.Minute, date.Add(day + time.Minute + clockError)})
		require.Equal(t, day+clockError, history.measureLead(date))
		history.addReading(ClockReading{"second", bootSettlingDuration, date.Add(day + bootSettlingDuration)})
		require.Zero(t, history.measureLead(date))
		history.addReading(ClockReading{"second", 2 * time.Hour, date.Add(day + 5*time.Hour)})
		require.Equal(t, 3*time.Hour, history.measureLead(date))
		require.Zero(t, history.measureLead(history.Last.WallTime))
	}
}

// The uptime stands still for two hours, in which the wall clocks of the archiver and the store advance.
func TestStepOfTheOnlyWallClockExpiresNothingEarly(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint(isRestarted), func(t *testing.T) {
			runCluster(t, 1, func(c *testCluster) {
				stepTime := time.Now().Add(10 * time.Minute)
				c.readClocks = func() ClockReading {
					return ClockReading{"boot", time.Since(mediatest.StartDate) - min(max(time.Since(stepTime), 0), 2*time.Hour), time.Now().UTC()}
				}
				c.setRetention(3600)
				c.recordShortBroadcast()
				if time.Sleep(time.Until(stepTime)); isRestarted {
					c.killArchivers()
				}
				if time.Sleep(2 * time.Hour); isRestarted {
					c.startNodes(c.nodes...)
				}
				time.Sleep(time.Minute)
				requestCount := c.store.CountRequests()
				time.Sleep(45 * time.Minute)
				require.Less(t, c.store.CountRequests()-requestCount, int(2*45*time.Minute/listingInterval), "a due review must not be repeated in each pass")
				require.True(t, c.readRecording().HasMedia())
				time.Sleep(5*time.Minute + archive.MaxClockError)
				require.True(t, c.readRecording().IsExpired)
			})
		})
	}
}

func TestKnownIssueClockThatIsAheadFromTheBootCountsAsDowntime(t *testing.T) {
	var history clockHistory
	history.addReading(ClockReading{"first", time.Hour, mediatest.StartDate})
	history.addReading(ClockReading{"second", bootSettlingDuration, mediatest.StartDate.AddDate(1, 0, 0)})
	require.Zero(t, history.measureLead(mediatest.StartDate), "if the year does not count, make this test assert that")
	t.Skip("expected failure of LOSS-601: the readings are those of a machine that was off for a year")
}
