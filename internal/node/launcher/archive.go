package launcher

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"vaselka/internal/archive"
)

// createArchiveDirectory gives a new directory an empty identity, so that a cluster of an earlier release does not take it for a mount point.
func createArchiveDirectory(directory string) error {
	if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path := filepath.Join(directory, archive.IdentityKey)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
}
