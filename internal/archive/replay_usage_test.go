package archive_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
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

const replayMonthKey = "v1/replay-usage/0000000000000007/2027-02"

var replayMonthStart = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

func addReplayHour(t testing.TB, destination *archive.Archive, hourIndex int) error {
	date := replayMonthStart.Add(time.Duration(hourIndex) * time.Hour)
	return destination.AddReplayUsage(t.Context(), 7, []status.ReplayCounter{{ID: 1, StartDate: date, EndDate: date.Add(time.Minute), Seconds: 100.5}}, date)
}

func buildReplayMonth(t testing.TB) (store archivetest.MemoryStore, data []byte) {
	store = archivetest.NewMemoryStore()
	for _, hourIndex := range []int{0, 1, 10, 25} {
		require.NoError(t, addReplayHour(t, archive.New(store), hourIndex))
	}
	data, _, err := store.Get(t.Context(), replayMonthKey)
	require.NoError(t, err)
	return store, data
}

func TestNoChangedByteGivesWrongReplayUsage(t *testing.T) {
	store, data := buildReplayMonth(t)
	expected, err := archive.New(store).ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
	require.NoError(t, err)
	for index := range data {
		for mask := byte(1); mask < 16; mask++ {
			damaged := slices.Clone(data)
			damaged[index] ^= mask
			require.NoError(t, store.Put(t.Context(), replayMonthKey, damaged))
			actual, err := archive.New(store).ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
			if require.Subset(t, expected, actual, "%s", damaged); len(actual) < len(expected) {
				require.ErrorIs(t, err, archive.ErrDamaged, "%s", damaged)
			}
		}
	}
}

func TestReplayUsageKeepsCountingBesideADamagedHour(t *testing.T) {
	store, data := buildReplayMonth(t)
	require.NoError(t, store.Put(t.Context(), replayMonthKey, bytes.Replace(data, []byte("100.5"), []byte("900.5"), 1)))
	require.NoError(t, addReplayHour(t, archive.New(store), 26))
	hours, err := archive.New(store).ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
	require.ErrorIs(t, err, archive.ErrDamaged)
	require.Len(t, hours, 4)
}

// An earlier release decodes the month into a map of hours, and encodes that map.
func TestReplayUsageIsSharedWithAnEarlierRelease(t *testing.T) {
	store, data := buildReplayMonth(t)
	var month map[int64]*archive.ReplayHour
	require.NoError(t, json.Unmarshal(data, &month))
	data, err := json.Marshal(month)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), replayMonthKey, data))
	hours, err := archive.New(store).ListReplayUsage(t.Context(), 7, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, hours, 4)
	require.ElementsMatch(t, slices.Collect(maps.Values(month)), hours)
}

func FuzzReplayMonth(f *testing.F) {
	_, data := buildReplayMonth(f)
	f.Add(data)
	f.Add([]byte(`{"1801440000":null}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		store := archivetest.NewMemoryStore()
		require.NoError(t, store.Put(t.Context(), replayMonthKey, data))
		if err := addReplayHour(t, archive.New(store), 0); err != nil {
			require.ErrorIs(t, err, archive.ErrDamaged)
		}
	})
}
