//go:build e2e

package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/store"
)

// After a failed sync and a crash, the page cache holds a batch that the disk lacks, and a second sync succeeds.
// The test produces that state by erasing the payload from the image below a mounted file system.
func TestRestartedStoreListsNoBatchThatOnlyThePageCacheHolds(t *testing.T) {
	skipUnlessRoot(t)
	imagePath, mountPath := filepath.Join(t.TempDir(), "disk.img"), t.TempDir()
	runDiskCommand(t, "mkfs.ext4", "-qF", imagePath, "16m")
	runDiskCommand(t, "mount", "-o", "loop", imagePath, mountPath)
	t.Cleanup(func() { runDiskCommand(t, "umount", "--lazy", mountPath) })
	directory, err := store.OpenDirectory(mountPath)
	require.NoError(t, err)
	defer directory.Close()

	key := store.Key{Channel: "shop", Timeline: 1}
	payload := bytes.Repeat([]byte("payload "), 64)
	records, err := store.Open(directory, 0)
	require.NoError(t, err)
	require.NoError(t, records.WriteBatch([]store.Entry{{Key: key, Record: &media.Record{Payload: payload, Header: media.Header{
		Timeline: key.Timeline, Ladder: media.Ladder{{Name: "240p"}},
		Parts: []media.RungPart{{Size: len(payload), Checksum: media.Checksum(payload)}},
	}}}}, 0))
	require.NoError(t, records.Close())

	recordPath := filepath.Join(mountPath, "0000000000000000.log")
	cached, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	eraseFromImage(t, imagePath, payload)
	reread, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	if !bytes.Equal(cached, reread) {
		t.Skip("the kernel evicted the file from the page cache")
	}

	records, err = store.Open(directory, 0)
	require.NoError(t, err)
	defer records.Close()
	require.Empty(t, records.ListEntries(key))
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
