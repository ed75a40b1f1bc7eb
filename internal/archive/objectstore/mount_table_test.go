package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMountedFileSystemPassesTheCheckOfMounts(t *testing.T) {
	tablePath := filepath.Join(t.TempDir(), "fstab")
	require.NoError(t, os.WriteFile(tablePath, []byte("devfs /dev devfs defaults\n"), 0o600))
	require.NoError(t, checkMounts(tablePath, "/dev/recordings"))
}

func FuzzMountTable(f *testing.F) {
	f.Add("# comment\r\nserver:/export /absent\\040store/ nfs defaults 0 0\r\n/swapfile none swap sw\nshort\n")
	tablePath := filepath.Join(f.TempDir(), "fstab")
	f.Fuzz(func(t *testing.T, table string) {
		require.NoError(t, os.WriteFile(tablePath, []byte(table), 0o600))
		require.NoError(t, checkMounts(tablePath, "/"))
	})
}
