package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/status"
)

func TestReplayUsageIgnoresAFileThatIsBeingWritten(t *testing.T) {
	const prefix = "v1/replay-usage/0000000000000007/"
	store, date := archivetest.NewMemoryStore(), time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)
	destination := archive.New(store)
	require.NoError(t, destination.AddReplayUsage(t.Context(), 7, []status.ReplayCounter{{ID: 1, StartDate: date, EndDate: date, Seconds: 1}}, date))
	data, _, err := store.Get(t.Context(), prefix+"2027-02")
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), prefix+objectstore.TemporaryPrefix+"1", data))
	hours, err := destination.ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, hours, 1)
}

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
