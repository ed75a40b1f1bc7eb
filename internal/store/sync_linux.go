package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// Sync is fdatasync. Other systems use the fsync of os.File.
func (f diskFile) Sync() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
