package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
	"vaselka/internal/partlog/store/storetest"
)

// buildOtherEntry returns an entry of the channel "other". It is a gap if payloadSize is 0.
func buildOtherEntry(index uint64, payloadSize int) partlog.Entry {
	entry, payload := buildEntry(index), bytes.Repeat([]byte{1}, payloadSize)
	entry.Key.Channel, entry.Record.Payload = "other", payload
	entry.Record.Parts = []media.RungPart{{Size: payloadSize, Checksum: media.Checksum(payload)}}
	return entry
}

func TestFullDiskKeepsListedRecordsThroughRestarts(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	require.NoError(t, s.WriteBatch(buildEntries(0, 3), 0))
	fileSystem.IsFull = true
	for now := time.Second; now < 5*time.Minute; now += time.Second {
		require.True(t, store.IsDiskFull(s.WriteBatch(buildEntries(3, 4), now)))
		expireFiles(t, s, now, 0)
		require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, s), "at %v", now)
	}
	fileSystem.IsFull = false
	require.NoError(t, s.WriteBatch(buildEntries(3, 4), 5*time.Minute))
	require.Equal(t, []uint64{0, 1, 2, 3}, listReadableIndexes(t, openStore(t, fileSystem)))
}

func TestFullDiskStoresGapsAndReportsWhenItHasSpace(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	require.NoError(t, s.WriteBatch(buildEntries(0, 3), 0))
	fileSystem.Capacity = fileSystem.MeasureSize()
	fileSize, reserveSize := fileSystem.MeasureFileSize(), fileSystem.Capacity-fileSystem.MeasureFileSize()
	for second := range uint64(200) {
		now := time.Duration(second) * time.Second
		require.True(t, store.IsDiskFull(s.WriteBatch(buildEntries(3, 4), now)))
		require.NoError(t, s.WriteBatch([]partlog.Entry{buildOtherEntry(second, 0)}, now))
		expireFiles(t, s, now, 0)
		require.True(t, s.IsFull())
	}
	require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, openStore(t, fileSystem.Clone())))
	// Media resumes exactly when the reserves of both channels and two more files fit.
	fileSystem.Capacity = fileSystem.MeasureFileSize() + 2*reserveSize + 2*fileSize - 1
	expireFiles(t, s, 200*time.Second, 0)
	require.True(t, s.IsFull())
	fileSystem.Capacity++
	expireFiles(t, s, 200*time.Second, 0)
	require.False(t, s.IsFull())
}

func TestFullDiskFreesUnusedRecordsBesideListedOnes(t *testing.T) {
	for name, releaseOther := range map[string]func(*store.Store){
		"unlisted": func(s *store.Store) {
			s.StartRetentions(media.ListedDuration, func(channel string, _ uint64) bool { return channel == key.Channel })
		},
		"uncommitted": func(s *store.Store) {
			s.DiscardUncommitted(func(closed partlog.Key) (uint64, bool) { return 0, closed != key })
		},
	} {
		fileSystem, other := storetest.NewFileSystem(), buildOtherEntry(0, 10_000)
		s := openStore(t, fileSystem)
		require.NoError(t, s.WriteBatch([]partlog.Entry{buildEntry(0), other, buildEntry(1)}, 0))
		fileSystem.Capacity = fileSystem.MeasureSize()
		releaseOther(s)
		require.NoError(t, s.WriteBatch(buildEntries(2, 3), media.ListedDuration+partlog.RecordRetention), name)
		for _, s := range []*store.Store{s, openStore(t, fileSystem)} {
			require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, s), name)
			require.Empty(t, s.ListEntries(other.Key), name)
			require.Zero(t, s.DamagedFileCount(), name)
		}
	}
}

func TestFullDiskKeepsUnlistedRecordsForExactlyTheirRetention(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		const unlistedAt = 30 * time.Second
		fileSystem := storetest.NewFileSystem()
		s := openStore(t, fileSystem)
		for second := range uint64(30) {
			require.NoError(t, s.WriteBatch(buildEntries(second, second+1), time.Duration(second)*time.Second))
		}
		if fileSystem.Capacity = fileSystem.MeasureSize(); isRestarted {
			s = openStore(t, fileSystem)
		}
		for now := unlistedAt; now < unlistedAt+partlog.RecordRetention; now += time.Second {
			expireFiles(t, s, now, 1)
			require.True(t, store.IsDiskFull(s.WriteBatch(buildEntries(30, 31), now)), "at %v", now)
			require.Len(t, listReadableIndexes(t, s), 30)
		}
		require.NoError(t, s.WriteBatch(buildEntries(30, 31), unlistedAt+partlog.RecordRetention))
	}
}

func TestReserveOutlastsItsProcess(t *testing.T) {
	path := t.TempDir()
	for _, size := range []int64{1 << 20, 2 << 20, 0} {
		directory, err := store.OpenDirectory(path)
		require.NoError(t, err)
		require.NoError(t, directory.ReserveSpace(size))
		require.NoError(t, directory.Close())
		info, err := os.Stat(filepath.Join(path, "reserve"))
		require.NoError(t, err)
		require.Equal(t, size, info.Size())
	}
}

func TestRestartedStoreGivesNoChannelsReserveToMedia(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	require.NoError(t, openStore(t, fileSystem).WriteBatch([]partlog.Entry{buildEntry(0), buildOtherEntry(0, 10)}, 0))
	fileSystem.Capacity = fileSystem.MeasureSize()
	require.True(t, store.IsDiskFull(openStore(t, fileSystem).WriteBatch(buildEntries(1, 2), 0)))
}

// inodeLimitedFileSystem has space, but can create only freeInodeCount more files.
type inodeLimitedFileSystem struct {
	store.FileSystem
	freeInodeCount int
}

func (f *inodeLimitedFileSystem) Create(name string) (store.File, error) {
	if f.freeInodeCount == 0 {
		return nil, syscall.ENOSPC
	}
	f.freeInodeCount--
	return f.FileSystem.Create(name)
}

func (f *inodeLimitedFileSystem) Remove(name string) error {
	f.freeInodeCount++
	return f.FileSystem.Remove(name)
}

func TestDiskWithoutInodesStoresOnlyGapsInItsCurrentFile(t *testing.T) {
	fileSystem := &inodeLimitedFileSystem{storetest.NewFileSystem(), 1}
	s := openStore(t, fileSystem)
	require.NoError(t, s.WriteBatch(buildEntries(0, 1), 0))
	require.True(t, store.IsDiskFull(s.WriteBatch(buildEntries(1, 2), store.FileInterval)))
	expireFiles(t, s, store.FileInterval, 0)
	require.True(t, s.IsFull())
	gap := buildOtherEntry(0, 0)
	require.NoError(t, s.WriteBatch([]partlog.Entry{gap}, time.Minute))
	fileSystem.freeInodeCount = 1
	require.NoError(t, s.WriteBatch(buildEntries(1, 2), time.Minute))
	s = openStore(t, fileSystem)
	require.Equal(t, []uint64{0, 1}, listReadableIndexes(t, s))
	require.Len(t, s.ListEntries(gap.Key), 1)
}

func TestStoreWithoutRecordsReportsAFullDisk(t *testing.T) {
	fileSystem := storetest.NewFileSystem()
	s := openStore(t, fileSystem)
	for second, isFull := range []bool{false, true, true, false} {
		fileSystem.IsFull = isFull
		expireFiles(t, s, time.Duration(second)*time.Second, 0)
		require.Equal(t, isFull, s.IsFull(), "at second %d", second)
	}
}
