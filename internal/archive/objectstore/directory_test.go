package objectstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media/mediatest"
)

func openDirectory(t *testing.T, directory string) objectstore.Store {
	store, err := objectstore.Open(objectstore.FormatDirectoryURL(directory))
	require.NoError(t, err)
	return store
}

func TestPausedLockHolderNeitherBlocksNorOverwrites(t *testing.T) {
	directory := t.TempDir()
	store := openDirectory(t, directory)
	version, err := store.CompareAndSwap(t.Context(), "root", "", []byte("0"))
	require.NoError(t, err)
	lock, err := os.Open(directory + "/.lock")
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	pausedPaths := []string{directory + "/.candidates/root~-1", directory + "/~1"}
	for _, path := range pausedPaths {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}

	var swaps sync.WaitGroup
	var successCount atomic.Int64
	for successCount.Load() == 0 && !t.Failed() { // Concurrent calls without the lock can all conflict.
		for index := range byte(8) {
			swaps.Go(func() {
				if _, err := store.CompareAndSwap(t.Context(), "root", version, []byte{index}); err == nil {
					successCount.Add(1)
				} else {
					assert.ErrorIs(t, err, objectstore.ErrConflict)
				}
			})
		}
		swaps.Wait()
	}
	require.EqualValues(t, 1, successCount.Load())
	for _, path := range pausedPaths {
		require.NoFileExists(t, path)
	}
}

func TestGroupThatMayWriteTheRootMayWriteEverything(t *testing.T) {
	for _, groupMode := range []fs.FileMode{0, 0o020} {
		directory := t.TempDir()
		require.NoError(t, errors.Join(os.Chmod(directory, 0o750|groupMode), os.Mkdir(directory+"/old", 0o750)))
		for _, key := range []string{"a/b/1", "old/1"} {
			_, err := openDirectory(t, directory).CompareAndSwap(t.Context(), key, "", nil)
			require.NoError(t, err)
		}
		require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			require.Equal(t, groupMode, info.Mode()&0o027, path)
			return err
		}))
	}
}

func TestFullDirectoryIsThinned(t *testing.T) {
	directory, id, log := t.TempDir(), archive.RecordingID{ChannelID: 1, BroadcastID: 2}, mediatest.NewLog(2, 100)
	log.AppendParts(1200)
	for _, record := range log.Records {
		record.Payload, record.Parts[1].Size = append(record.Payload, make([]byte, 100)...), record.Parts[1].Size+100
	}
	log.AppendEnd()
	archivetest.Write(t, archive.New(openDirectory(t, directory)), id, "shop", log.Records)
	full := objectstore.OpenFullDirectory(directory, func() {})
	require.ErrorIs(t, full.Put(t.Context(), "large", make([]byte, 1<<20)), syscall.ENOSPC)
	recording, err := archive.New(full).ReadRecording(t.Context(), id)
	require.NoError(t, err)
	_, err = recording.ApplyRetention(t.Context(), metadata.RecordingSettings{ThinningSeconds: 1}, recording.EndDate.Add(time.Hour))
	require.NoError(t, err)
	objects, err := os.ReadDir(filepath.Join(directory, "v1/objects", id.String()))
	require.NoError(t, err)
	require.Len(t, objects, 2, "the thinned media and the root's copy")
}

func TestWriterSyncsTheRootThatItReads(t *testing.T) {
	directory, id, log := t.TempDir(), archive.RecordingID{ChannelID: 1, BroadcastID: 2}, mediatest.NewLog(2, 100)
	log.AppendParts(5)
	archivetest.Write(t, archive.New(openDirectory(t, directory)), id, "shop", log.Records)
	syncCount := 0
	_, err := archive.New(objectstore.OpenFullDirectory(directory, func() { syncCount++ })).ReadOrCreateRecording(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, 1, syncCount)
}
