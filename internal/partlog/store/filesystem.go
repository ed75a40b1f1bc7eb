package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const reserveName = "reserve"

// FileSystem is the one directory that a Store uses.
type FileSystem interface {
	// ListNames returns the names of the files in ascending order.
	ListNames() ([]string, error)
	// Create returns a new, empty file whose name survives a power loss.
	Create(name string) (File, error)
	// Open returns an existing file and its size.
	Open(name string) (File, int64, error)
	// Rename changes the name of a file, which may be open. The new name survives a power loss.
	Rename(oldName, newName string) error
	Remove(name string) error
	// BlockSize returns the number of bytes of which each write's offset and size must be a multiple.
	BlockSize() int
	// ReserveSpace sets the number of bytes that no file may use. After an error, the previous number applies.
	ReserveSpace(size int64) error
}

// File is an open file. ReadAt may run concurrently with the other methods.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteSlices writes the concatenation of slices at offset. The files of a FileSystem take one write at a time.
	WriteSlices(slices [][]byte, offset int64) error
	// Sync returns once everything written survives a power loss.
	Sync() error
	// Truncate removes the bytes from size on.
	Truncate(size int64) error
	// PunchHole frees the blocks within size bytes at offset, which then read as zeros.
	PunchHole(offset, size int64) error
	// FindFirstHole returns an offset before which PunchHole has freed nothing.
	FindFirstHole() (int64, error)
}

// Directory is a FileSystem on the operating system's disk.
type Directory struct {
	handle      *os.File
	writeBuffer alignedBuffer
	// reserve is nil, or a file that occupies reserveSize bytes. It outlasts the process, so that no other program takes them during a restart.
	reserve     *os.File
	reserveSize int64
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

// ProbeDirectIO reports whether the directory's files will use O_DIRECT.
func (d *Directory) ProbeDirectIO() (bool, error) {
	file, err := os.Create(d.path("probe"))
	if err != nil {
		return false, err
	}
	defer file.Close()
	return enableDirectIO(file), os.Remove(file.Name())
}

// Close releases the lock.
func (d *Directory) Close() error {
	if d.reserve != nil {
		return errors.Join(d.reserve.Close(), d.handle.Close())
	}
	return d.handle.Close()
}

// ReserveSpace implements FileSystem.
func (d *Directory) ReserveSpace(size int64) (err error) {
	if err := d.openReserve(); err != nil || size == d.reserveSize {
		return err
	}
	if size < d.reserveSize {
		err = d.reserve.Truncate(size)
	} else if err = allocateRange(d.reserve, d.reserveSize, size-d.reserveSize); errors.Is(err, errors.ErrUnsupported) {
		_, err = io.CopyN(io.NewOffsetWriter(d.reserve, d.reserveSize), rand.Reader, size-d.reserveSize) // Zeros could be compressed.
	}
	if err != nil {
		return errors.Join(err, d.reserve.Truncate(d.reserveSize))
	}
	d.reserveSize = size
	return nil
}

func (d *Directory) openReserve() error {
	if d.reserve != nil {
		return nil
	}
	file, err := os.OpenFile(d.path(reserveName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return errors.Join(err, file.Close())
	}
	const statBlockSize = 512
	d.reserve, d.reserveSize = file, min(status.Size, status.Blocks*statBlockSize) // A copy of the file may be sparse.
	return nil
}

// ListNames implements FileSystem.
func (d *Directory) ListNames() ([]string, error) {
	entries, err := os.ReadDir(d.handle.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == reserveName }), err
}

// Create implements FileSystem.
func (d *Directory) Create(name string) (File, error) {
	file, err := os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := d.handle.Sync(); err != nil {
		return nil, errors.Join(err, file.Close(), d.Remove(name))
	}
	return d.wrapFile(file), nil
}

// Open implements FileSystem.
func (d *Directory) Open(name string) (File, int64, error) {
	file, err := os.OpenFile(d.path(name), os.O_RDWR, 0)
	if err != nil { // Only PunchHole needs to write, so a read-only disk still supplies its records.
		file, err = os.Open(d.path(name))
	}
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	dropCleanPages(file)
	return d.wrapFile(file), info.Size(), nil
}

// Rename implements FileSystem.
func (d *Directory) Rename(oldName, newName string) error {
	if err := os.Rename(d.path(oldName), d.path(newName)); err != nil {
		return err
	}
	if err := d.handle.Sync(); err != nil {
		return errors.Join(err, d.Remove(newName))
	}
	return nil
}

// BlockSize implements FileSystem.
func (*Directory) BlockSize() int { return directBlockSize }

// Remove implements FileSystem.
func (d *Directory) Remove(name string) error { return os.Remove(d.path(name)) }

func (d *Directory) path(name string) string { return filepath.Join(d.handle.Name(), name) }

func (d *Directory) wrapFile(file *os.File) diskFile {
	enableDirectIO(file)
	return diskFile{File: file, writeBuffer: &d.writeBuffer}
}
