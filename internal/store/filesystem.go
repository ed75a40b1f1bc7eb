package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// FileSystem is the one directory that a Store uses.
type FileSystem interface {
	// ListNames returns the names of the files in ascending order.
	ListNames() ([]string, error)
	// Create returns a new, empty file whose name survives a power loss.
	Create(name string) (File, error)
	// Open returns an existing file and its size.
	Open(name string) (File, int64, error)
	Remove(name string) error
}

// File is an append-only file. ReadAt may run concurrently with the other methods.
type File interface {
	io.ReaderAt
	io.Closer
	// Append writes the concatenation of slices at the end of the file.
	Append(slices [][]byte) error
	// Sync returns once everything appended survives a power loss.
	Sync() error
	// Truncate removes the bytes from size on.
	Truncate(size int64) error
}

// Directory is a FileSystem on the operating system's disk.
type Directory struct {
	handle *os.File
}

// OpenDirectory creates the directory if necessary, and locks it against other processes until Close.
func OpenDirectory(path string) (*Directory, error) {
	if err := createDurableDirectory(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(handle.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another process may be using: %w", path, err), handle.Close())
	}
	return &Directory{handle: handle}, nil
}

// createDurableDirectory is os.MkdirAll with a sync of each parent that gains an entry.
func createDurableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parentPath := filepath.Dir(path)
	if err := createDurableDirectory(parentPath); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// Close releases the lock.
func (d *Directory) Close() error { return d.handle.Close() }

// ListNames implements FileSystem.
func (d *Directory) ListNames() ([]string, error) {
	entries, err := os.ReadDir(d.handle.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// Create implements FileSystem.
func (d *Directory) Create(name string) (File, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := d.handle.Sync(); err != nil {
		return nil, errors.Join(err, file.Close(), d.Remove(name))
	}
	return diskFile{file}, nil
}

// Open implements FileSystem.
func (d *Directory) Open(name string) (File, int64, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return diskFile{file}, info.Size(), nil
}

// Remove implements FileSystem.
func (d *Directory) Remove(name string) error { return os.Remove(d.getPath(name)) }

func (d *Directory) getPath(name string) string { return filepath.Join(d.handle.Name(), name) }

type diskFile struct {
	*os.File
}

// Append uses writev, so that payloads go from their network buffers to the page cache with no copy in between.
func (f diskFile) Append(slices [][]byte) error {
	const maxVectorLength = 1024
	for len(slices) > 0 {
		size, err := unix.Writev(int(f.Fd()), slices[:min(len(slices), maxVectorLength)])
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return &os.PathError{Op: "writev", Path: f.Name(), Err: err}
		}
		for len(slices) > 0 && size >= len(slices[0]) {
			size, slices = size-len(slices[0]), slices[1:]
		}
		if size > 0 {
			slices[0] = slices[0][size:]
		}
	}
	return nil
}
