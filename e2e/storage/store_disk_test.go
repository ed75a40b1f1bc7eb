//go:build e2e

package storage

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
)

const firstRecordFileName = "0000000000000000.log"

// After a failed sync and a crash, the page cache holds a batch that the disk lacks, and a second sync succeeds.
// The test produces that state by erasing the payload from the image below a mounted file system.
func TestRestartedStoreListsNoBatchThatOnlyThePageCacheHolds(t *testing.T) {
	imagePath, mountPath, directory := mountStoreDisk(t)
	entry := buildStoreEntry()
	records, err := store.Open(directory, 0)
	require.NoError(t, err)
	require.NoError(t, records.WriteBatch([]partlog.Entry{entry}, 0))
	require.NoError(t, records.Close())

	recordPath := filepath.Join(mountPath, firstRecordFileName)
	cached, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	eraseFromImage(t, imagePath, entry.Record.Payload)
	reread, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	if !bytes.Equal(cached, reread) {
		t.Skip("the kernel evicted the file from the page cache")
	}

	records, err = store.Open(directory, 0)
	require.NoError(t, err)
	defer records.Close()
	require.Empty(t, records.ListEntries(entry.Key))

	// A store without O_DIRECT reads as this does.
	reread, err = os.ReadFile(recordPath)
	require.NoError(t, err)
	require.False(t, bytes.Contains(reread, entry.Record.Payload), "the page cache still has the batch")
}

// A direct overwrite survives a loop device's power loss without a sync, so only the device's counter shows the flush
// that a disk with a volatile cache needs.
func TestWriteToARecycledFileFlushesTheDisk(t *testing.T) {
	_, mountPath, directory := mountStoreDisk(t)
	records, err := store.Open(directory, 0)
	require.NoError(t, err)
	defer records.Close()
	const batchCount = 20
	writeBatches := func(now time.Duration) {
		for range batchCount {
			require.NoError(t, records.WriteBatch([]partlog.Entry{buildStoreEntry()}, now))
		}
	}
	writeBatches(0)
	records.StartRetentions(media.ListedDuration, func(string, uint64) bool { return false })
	require.NoError(t, records.RemoveExpiredFiles(time.Minute))
	require.FileExists(t, filepath.Join(mountPath, firstRecordFileName))

	initialCount := readFlushCount(t, mountPath)
	writeBatches(time.Minute)
	require.NoFileExists(t, filepath.Join(mountPath, firstRecordFileName))
	require.GreaterOrEqual(t, readFlushCount(t, mountPath)-initialCount, batchCount)
}

// mountStoreDisk mounts a new ext4 image, and opens its root directory.
func mountStoreDisk(t *testing.T) (imagePath, mountPath string, directory *store.Directory) {
	t.Helper()
	harness.SkipUnlessRoot(t)
	imagePath, mountPath = filepath.Join(t.TempDir(), "disk.img"), t.TempDir()
	runDiskCommand(t, "mkfs.ext4", "-qF", imagePath, "16m")
	runDiskCommand(t, "mount", "-o", "loop", imagePath, mountPath)
	t.Cleanup(func() { runDiskCommand(t, "umount", "--lazy", mountPath) })
	directory, err := store.OpenDirectory(mountPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	return imagePath, mountPath, directory
}

func buildStoreEntry() partlog.Entry {
	payload := bytes.Repeat([]byte("payload "), 64)
	return partlog.Entry{Key: partlog.Key{Channel: "shop", Timeline: 1}, Record: &media.Record{Payload: payload, Header: media.Header{
		Timeline: 1, Ladder: media.Ladder{{Name: "240p"}},
		Parts: []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}},
	}}}
}

// readFlushCount returns the number of flushes that the block device under path has completed.
func readFlushCount(t *testing.T, path string) int {
	t.Helper()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	const flushFieldIndex = 15
	device := uint64(status.Dev) //nolint:unconvert // Its type differs between systems.
	fields := strings.Fields(harness.ReadTextFile(t, fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device))))
	count, err := strconv.Atoi(fields[flushFieldIndex])
	require.NoError(t, err)
	return count
}

func runDiskCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}

func eraseFromImage(t *testing.T, imagePath string, content []byte) {
	t.Helper()
	data, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	image, err := os.OpenFile(imagePath, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer image.Close()
	_, err = image.WriteAt(make([]byte, len(content)), int64(bytes.Index(data, content)))
	require.NoError(t, err)
}
