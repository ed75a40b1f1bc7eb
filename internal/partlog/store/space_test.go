package store_test

import (
	"bytes"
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
	for second := range uint64(200) {
		now := time.Duration(second) * time.Second
		require.True(t, store.IsDiskFull(s.WriteBatch(buildEntries(3, 4), now)))
		require.NoError(t, s.WriteBatch([]partlog.Entry{buildOtherEntry(second, 0)}, now))
		expireFiles(t, s, now, 0)
		require.True(t, s.IsFull())
	}
	require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, openStore(t, fileSystem.Clone())))
	fileSystem.Capacity *= 3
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
		require.NoError(t, s.WriteBatch(buildEntries(2, 3), 25*time.Second), name)
		for _, s := range []*store.Store{s, openStore(t, fileSystem)} {
			require.Equal(t, []uint64{0, 1, 2}, listReadableIndexes(t, s), name)
			require.Empty(t, s.ListEntries(other.Key), name)
			require.Zero(t, s.DamagedFileCount(), name)
		}
	}
}
