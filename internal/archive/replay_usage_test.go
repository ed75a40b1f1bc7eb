package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/status"
)

func TestReplayCountersAreStoredOnceInAnyOrder(t *testing.T) {
	destination, _ := archivetest.Open(t)
	midnight := time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	addCounter := func(id uint64, startDate time.Time, seconds float64, now time.Time) {
		counter := status.ReplayCounter{ID: id, StartDate: startDate, EndDate: startDate.Add(time.Minute), Seconds: seconds}
		require.NoError(t, destination.AddReplayUsage(t.Context(), 7, []status.ReplayCounter{counter}, now))
	}
	sumSeconds := func(startDate, endDate time.Time) (seconds float64) {
		hours, err := destination.ListReplayUsage(t.Context(), 7, startDate, endDate)
		require.NoError(t, err)
		for _, hour := range hours {
			seconds += hour.SelectSeconds(startDate, endDate)
		}
		return seconds
	}
	addCounter(1, midnight.Add(-time.Minute), 5, midnight)
	for _, seconds := range []float64{10, 30, 20, 30} {
		addCounter(2, midnight, seconds, midnight)
	}
	addCounter(3, midnight, 10, midnight)
	require.InDelta(t, 45, sumSeconds(time.Time{}, time.Time{}), 1e-9)
	require.InDelta(t, 5, sumSeconds(time.Time{}, midnight), 1e-9)
	require.InDelta(t, 20, sumSeconds(midnight.Add(30*time.Second), time.Time{}), 1e-9)

	nextDay := midnight.Add(24 * time.Hour)
	addCounter(4, nextDay, 1, nextDay)
	addCounter(2, midnight, 30, midnight) // The closed hour has forgotten that counter.
	require.InDelta(t, 46, sumSeconds(time.Time{}, time.Time{}), 1e-9)
}
