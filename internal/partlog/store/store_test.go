package store_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
	"vaselka/internal/partlog/store/storetest"
)

const firstFileName = "0000000000000000.log"

var key = partlog.Key{Channel: "shop", Timeline: 9, Generation: 3}

func buildEntry(index uint64) partlog.Entry {
	payload := bytes.Repeat([]byte{byte(index + 1)}, 40)
	return partlog.Entry{Key: key, CommittedCount: index, Record: &media.Record{
		Header: media.Header{
			Timeline: key.Timeline, Index: index, CaptureDate: time.Unix(1, 0).UTC(), Ladder: media.Ladder{{Name: "240p"}},
			Parts: []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}},
		},
		Payload: payload,
	}}
}

func buildEntries(start, end uint64) (entries []partlog.Entry) {
	for index := start; index < end; index++ {
		entries = append(entries, buildEntry(index))
	}
	return entries
}

func openStore(t *testing.T, fileSystem store.FileSystem) *store.Store {
	t.Helper()
	s, err := store.Open(fileSystem, 0)
	require.NoError(t, err)
	return s
}

// listReadableIndexes returns the indexes that can be read, and checks that each has its original content.
func listReadableIndexes(t *testing.T, s *store.Store) []uint64 {
	t.Helper()
	indexes := []uint64{}
	for _, entry := range s.ListEntries(key) {
		expected := buildEntry(entry.Record.Index)
		require.Equal(t, expected.CommittedCount, entry.CommittedCount)
		require.Equal(t, expected.Record.Header, entry.Record.Header)
		if record, err := s.ReadRecord(key, entry.Record.Index); err == nil {
			require.Equal(t, expected.Record, record)
			indexes = append(indexes, record.Index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

func TestRecordsSurviveARestartOnDisk(t *testing.T) {
	path := t.TempDir() + "/new/records"
	directory, err := store.OpenDirectory(path)
	require.NoError(t, err)
	_, err = store.OpenDirectory(path)
	require.ErrorContains(t, err, "another process")

	s := openStore(t, directory)
	require.NoError(t, s.WriteBatch(buildEntries(0, 600), 0))
	require.NoError(t, s.WriteBatch(buildEntries(600, 601), 3*time.Second))
	require.NoError(t, s.Close())

	s = openStore(t, directory)
	require.Len(t, listReadableIndexes(t, s), 601)
	require.Zero(t, s.DamagedFileCount())
	_, err = s.ReadRecord(key, 601)
	require.ErrorIs(t, err, store.ErrNotFound)
	require.NoError(t, s.Close())
	require.NoError(t, directory.Close())
}

func TestPowerLossKeepsSyncedRecordsAndListsNoTornOne(t *testing.T) {
	for seed := range uint64(300) {
		fileSystem := storetest.NewFileSystem()
		s := openStore(t, fileSystem)
		require.NoError(t, s.WriteBatch(buildEntries(0, 2), 0))
		fileSystem.IsSyncSkipped = true
		require.NoError(t, s.WriteBatch(buildEntries(2, 6), 0))
		fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))

		s = openStore(t, fileSystem)
		indexes := listReadableIndexes(t, s)
		require.Equal(t, []uint64{0, 1}, indexes[:2], "seed %d", seed)
		require.Len(t, s.ListEntries(key), len(indexes), "seed %d", seed)
	}
}

func TestNoDamagedByteChangesARecord(t *testing.T) {
	original := storetest.NewFileSystem()
	s := openStore(t, original)
	require.NoError(t, s.WriteBatch(buildEntries(0, 1), 0))
	require.NoError(t, s.WriteBatch(buildEntries(1, 2), 0))
	const versionOffset = 7
	for offset := range original.Content(firstFileName) {
		damaged := original.Clone()
		damaged.Content(firstFileName)[offset] ^= 0x10
		if indexes := listReadableIndexes(t, openStore(t, damaged)); offset != versionOffset {
			require.Less(t, len(indexes), 2, "offset %d", offset)
		}
	}
}

func TestFailedWriteIsNotListedAndLaterWritesSurvive(t *testing.T) {
	for _, expected := range []error{syscall.ENOSPC, syscall.EIO} {
		fileSystem := storetest.NewFileSystem()
		s := openStore(t, fileSystem)
		require.NoError(t, s.WriteBatch(buildEntries(0, 1), 0))
		fileSystem.IsFull, fileSystem.IsSyncFailing = expected == syscall.ENOSPC, expected == syscall.EIO //nolint:errorlint // Constants.
		require.ErrorIs(t, s.WriteBatch(buildEntries(1, 2), 0), expected)
		fileSystem.IsFull, fileSystem.IsSyncFailing = false, false
		require.NoError(t, s.WriteBatch(buildEntries(2, 3), 0))

		require.Len(t, s.ListEntries(key), 2)
		require.Equal(t, []uint64{0, 2}, listReadableIndexes(t, openStore(t, fileSystem)))
	}
}

// expireFiles lets every sequence number below firstListedSequence leave the playlists.
func expireFiles(t *testing.T, s *store.Store, now time.Duration, firstListedSequence uint64) {
	t.Helper()
	s.StartRetentions(now, func(_ string, sequence uint64) bool { return sequence >= firstListedSequence })
	require.NoError(t, s.RemoveExpiredFiles(now))
}

func TestRetentionStartsWhenARecordLeavesThePlaylist(t *testing.T) {
	const listedCount = uint64(media.ListedDuration / media.PartTarget)
	for partInterval, maxFileCount := range map[time.Duration]int{media.PartTarget: 16, 2 * media.PartTarget: 22} {
		fileSystem := storetest.NewFileSystem()
		s := openStore(t, fileSystem)
		for index := range uint64(1000) {
			now, entry := time.Duration(index)*partInterval, buildEntry(index)
			entry.Record.Sequence = listedCount + index
			require.NoError(t, s.WriteBatch([]partlog.Entry{entry}, now))
			expireFiles(t, s, now, index)
			_, err := s.ReadRecord(key, index-min(index, listedCount+uint64(media.Retention/partInterval)))
			require.NoError(t, err)
			names, _ := fileSystem.ListNames()
			require.LessOrEqual(t, len(names), maxFileCount)
		}
		expireFiles(t, s, time.Hour, math.MaxUint64)
		expireFiles(t, s, 2*time.Hour, math.MaxUint64)
		require.Empty(t, s.ListEntries(key))
		require.NoError(t, s.WriteBatch(buildEntries(0, 1), 2*time.Hour))
	}
}

func TestStalledChannelKeepsItsRecordsAndNoOtherChannels(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	require.NoError(t, s.WriteBatch(buildEntries(0, 3), 0))
	for index := range uint64(600) {
		now, entry := time.Duration(index)*time.Second, buildEntry(index)
		entry.Key.Channel = "other"
		require.NoError(t, s.WriteBatch([]partlog.Entry{entry}, now))
		s.StartRetentions(now, func(channel string, _ uint64) bool { return channel == key.Channel })
		require.NoError(t, s.RemoveExpiredFiles(now))
		require.LessOrEqual(t, len(s.ListEntries(entry.Key)), 62)
		require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, s))
		require.Equal(t, []uint64{0, 1, 2}, slices.Compact(listReadableIndexes(t, openStore(t, fileSystem.Clone()))))
	}
}

func TestIsCopySurvivesARestartAndACompaction(t *testing.T) {
	for _, areCopies := range [][]bool{{true, false, true}, {false, true, false}} {
		fileSystem, entries := storetest.NewFileSystem(), buildEntries(0, 3)
		for index, isCopy := range areCopies {
			entries[index].IsCopy = isCopy
		}
		s := openStore(t, fileSystem)
		require.NoError(t, s.WriteBatch(entries, 0))
		for now := time.Duration(0); now < 10*time.Minute; now += store.FileInterval {
			other := buildEntry(0)
			other.Key.Channel = "other"
			require.NoError(t, s.WriteBatch([]partlog.Entry{other}, now))
			s.StartRetentions(now, func(channel string, _ uint64) bool { return channel == key.Channel })
			require.NoError(t, s.RemoveExpiredFiles(now))
			reopened := openStore(t, fileSystem.Clone())
			require.Equal(t, []uint64{0, 1, 2}, slices.Compact(listReadableIndexes(t, reopened)))
			for _, entry := range slices.Concat(s.ListEntries(key), reopened.ListEntries(key)) {
				require.Equal(t, areCopies[entry.Record.Index], entry.IsCopy, "index %d at %v", entry.Record.Index, now)
			}
		}
		names, err := fileSystem.ListNames()
		require.NoError(t, err)
		require.NotContains(t, names, firstFileName, "the first file was not compacted")
	}
}

// A process learns only after a moment which of the recovered records may be listed.
func TestRepeatedRestartsCopyOnlyAStalledChannelsRecords(t *testing.T) {
	const secondsPerRun = 10
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	require.NoError(t, s.WriteBatch(buildEntries(0, 3), 0))
	for index := range uint64(600) {
		now, entry := time.Duration(index%secondsPerRun)*time.Second, buildEntry(index)
		if entry.Key.Channel = "other"; now == 0 {
			s = openStore(t, fileSystem)
		}
		require.NoError(t, s.WriteBatch([]partlog.Entry{entry}, now))
		s.StartRetentions(now, func(channel string, _ uint64) bool { return channel == key.Channel || now < 2*time.Second })
		require.NoError(t, s.RemoveExpiredFiles(now))
		require.LessOrEqual(t, len(s.ListEntries(entry.Key)), 120)
		require.LessOrEqual(t, len(s.ListEntries(key)), 6)
		require.Equal(t, []uint64{0, 1, 2}, slices.Compact(listReadableIndexes(t, s)))
	}
}

// writeUntilRecycling fills 11 files with two batches of two records each, and expires the first file.
func writeUntilRecycling(t *testing.T, s *store.Store) (nextIndex uint64, now time.Duration) {
	t.Helper()
	for ; now < 22*time.Second; now, nextIndex = now+2*time.Second, nextIndex+4 {
		require.NoError(t, s.WriteBatch(buildEntries(nextIndex, nextIndex+2), now))
		require.NoError(t, s.WriteBatch(buildEntries(nextIndex+2, nextIndex+4), now))
		expireFiles(t, s, now, 1)
	}
	now = media.ListedDuration + media.Retention + media.MaxListingDelay
	expireFiles(t, s, now, 1)
	return nextIndex, now
}

func TestRecycledFileListsNoStaleEntry(t *testing.T) {
	directory, err := store.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	for _, fileSystem := range []store.FileSystem{directory, storetest.NewFileSystem()} {
		s := openStore(t, fileSystem)
		index, now := writeUntilRecycling(t, s)
		// This batch is as long as the stale first one, so an intact stale entry follows it.
		require.NoError(t, s.WriteBatch(buildEntries(index, index+2), now))
		names, _ := fileSystem.ListNames()
		require.Len(t, names, 11)
		require.NotContains(t, names, firstFileName)
		expected := listReadableIndexes(t, s)
		require.Len(t, expected, 42)
		require.NoError(t, s.Close())

		s = openStore(t, fileSystem)
		require.Len(t, s.ListEntries(key), len(expected))
		require.Equal(t, expected, listReadableIndexes(t, s))
		require.Zero(t, s.DamagedFileCount())
		require.NoError(t, s.Close())
	}
}

func TestPowerLossInARecycledFileListsNoStaleOrTornEntry(t *testing.T) {
	for seed := range uint64(300) {
		fileSystem := storetest.NewFileSystem()
		s := openStore(t, fileSystem)
		index, now := writeUntilRecycling(t, s)
		fileSystem.IsSyncSkipped = true
		require.NoError(t, s.WriteBatch(buildEntries(index, index+2), now))
		fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0)))

		s = openStore(t, fileSystem)
		indexes := listReadableIndexes(t, s)
		require.EqualValues(t, 4, indexes[0], "seed %d", seed)
		require.GreaterOrEqual(t, len(indexes), 40, "seed %d", seed)
		require.Len(t, s.ListEntries(key), len(indexes), "seed %d", seed)
	}
}

func TestDiskUseFollowsAFallingLoad(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	index, now := writeUntilRecycling(t, s)
	largeSize := len(fileSystem.Content(firstFileName))
	for ; now < 100*time.Second; now, index = now+2*time.Second, index+1 {
		expireFiles(t, s, now, 1)
		require.NoError(t, s.WriteBatch(buildEntries(index, index+1), now))
	}
	names, _ := fileSystem.ListNames()
	for _, name := range names {
		require.Less(t, len(fileSystem.Content(name)), largeSize/2)
	}
	for ; now < 140*time.Second; now += time.Second {
		expireFiles(t, s, now, 1)
	}
	names, _ = fileSystem.ListNames()
	require.Empty(t, names)
}

func TestRepeatedRestartsKeepTheWindowAndNoMore(t *testing.T) {
	for runTime, expectedCount := range map[time.Duration]int{100 * time.Millisecond: 100, 2 * time.Second: 39} {
		fileSystem := storetest.NewFileSystem()
		for index := range uint64(100) {
			require.NoError(t, openStore(t, fileSystem).WriteBatch(buildEntries(index, index+1), runTime))
		}
		indexes := listReadableIndexes(t, openStore(t, fileSystem))
		require.Len(t, indexes, expectedCount)
		require.EqualValues(t, 100-expectedCount, indexes[0])
	}
}

func TestFileOfALaterVersionIsRefused(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	file, err := fileSystem.Create(firstFileName)
	require.NoError(t, err)
	require.NoError(t, file.WriteSlices([][]byte{[]byte("VSLKLOG\x03 entries, another format")}, 0))
	_, err = store.Open(fileSystem, 0)
	require.ErrorIs(t, err, store.ErrUnknownVersion)
}

func TestFileWithACorruptVersionAndSaltIsSkipped(t *testing.T) {
	for corruptIndex := range 3 {
		fileSystem := storetest.NewFileSystem()
		for index := range uint64(3) {
			require.NoError(t, openStore(t, fileSystem).WriteBatch(buildEntries(index, index+1), 0))
		}
		names, err := fileSystem.ListNames()
		require.NoError(t, err)
		copy(fileSystem.Content(names[corruptIndex])[7:], "ZZZ")
		reopened := openStore(t, fileSystem)
		require.Equal(t, 1, reopened.DamagedFileCount())
		require.Len(t, listReadableIndexes(t, reopened), 2)
	}
}
