// Package storetest provides an in-memory store.FileSystem that loses and damages data as a disk does.
package storetest

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"vaselka/internal/partlog/store"
)

// blockSize is small, so that padding does not dominate a simulation.
const blockSize = 32

// FileSystem is a directory in memory. It is not safe for concurrent use.
type FileSystem struct {
	// IsFull makes a write store half of its bytes and fail.
	IsFull bool
	// Capacity, unless it is 0, is the size from which the disk is full.
	Capacity int
	// IsSyncFailing makes a sync fail. As on ext4 without direct I/O, the unsynced bytes then stay readable but never reach the disk,
	// and the next sync succeeds.
	IsSyncFailing bool
	// IsSyncSkipped makes a sync return without effect, which models a crash that happens before it completes.
	IsSyncSkipped bool

	files       map[string]*file
	reserveSize int
}

type file struct {
	fileSystem *FileSystem
	// data is what reads return, and durableData is what the disk holds.
	data, durableData []byte
	// dirtyStart and dirtyEnd bound the bytes written since the last sync.
	dirtyStart, dirtyEnd int
	// holeSizes holds the size of each hole by its offset.
	holeSizes map[int]int
}

// NewFileSystem returns an empty directory.
func NewFileSystem() *FileSystem { return &FileSystem{files: map[string]*file{}} }

// ListNames implements store.FileSystem.
func (f *FileSystem) ListNames() ([]string, error) { return f.sortNames(), nil }

func (f *FileSystem) sortNames() []string { return slices.Sorted(maps.Keys(f.files)) }

// Create implements store.FileSystem.
func (f *FileSystem) Create(name string) (store.File, error) {
	if f.files[name] != nil {
		return nil, syscall.EEXIST
	}
	f.files[name] = &file{fileSystem: f}
	return f.files[name], nil
}

// Open implements store.FileSystem.
func (f *FileSystem) Open(name string) (store.File, int64, error) {
	if f.files[name] == nil {
		return nil, 0, syscall.ENOENT
	}
	return f.files[name], int64(len(f.files[name].data)), nil
}

// Rename implements store.FileSystem.
func (f *FileSystem) Rename(oldName, newName string) error {
	f.files[newName] = f.files[oldName]
	return f.Remove(oldName)
}

// BlockSize implements store.FileSystem.
func (*FileSystem) BlockSize() int { return blockSize }

// Remove implements store.FileSystem.
func (f *FileSystem) Remove(name string) error {
	delete(f.files, name)
	return nil
}

// Content returns a file's bytes, which the caller may modify in place.
func (f *FileSystem) Content(name string) []byte { return f.files[name].data }

// MeasureSize returns the space that the files and the reserve occupy.
func (f *FileSystem) MeasureSize() int { return f.MeasureFileSize() + f.reserveSize }

// MeasureFileSize returns the space that the files occupy.
func (f *FileSystem) MeasureFileSize() (size int) {
	for _, stored := range f.files {
		size += len(stored.data)
		for _, holeSize := range stored.holeSizes {
			size -= holeSize
		}
	}
	return size
}

// ReserveSpace implements store.FileSystem.
func (f *FileSystem) ReserveSpace(size int64) error {
	if int(size) > f.reserveSize && (f.IsFull || f.Capacity > 0 && f.MeasureFileSize()+int(size) > f.Capacity) {
		return syscall.ENOSPC
	}
	f.reserveSize = int(size)
	return nil
}

// LosePower keeps a random prefix of each file's unsynced bytes, and may leave a range in it unwritten.
func (f *FileSystem) LosePower(random *rand.Rand) {
	for _, name := range f.sortNames() {
		damaged := f.files[name]
		end := damaged.dirtyStart + random.IntN(damaged.dirtyEnd-damaged.dirtyStart+1)
		holeStart, holeEnd := end, end
		if end > damaged.dirtyStart && random.IntN(2) == 0 {
			holeStart = damaged.dirtyStart + random.IntN(end-damaged.dirtyStart)
			holeEnd = holeStart + random.IntN(end-holeStart+1)
		}
		damaged.persistRange(damaged.dirtyStart, holeStart)
		damaged.persistRange(holeEnd, end)
		damaged.data, damaged.dirtyStart, damaged.dirtyEnd = bytes.Clone(damaged.durableData), 0, 0
	}
}

// FlipBits inverts one random bit of each file.
func (f *FileSystem) FlipBits(random *rand.Rand) {
	for _, name := range f.sortNames() {
		if damaged := f.files[name]; len(damaged.data) > 0 {
			offset := random.IntN(len(damaged.data))
			damaged.data[offset] ^= 1 << random.IntN(8)
			damaged.persistRange(offset, offset+1)
		}
	}
}

// Clone returns a snapshot of the synced bytes.
func (f *FileSystem) Clone() *FileSystem {
	clone := NewFileSystem()
	for name, original := range f.files {
		data := original.durableData
		clone.files[name] = &file{fileSystem: clone, data: bytes.Clone(data), durableData: bytes.Clone(data)}
	}
	return clone
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	size := copy(buffer, f.data[min(int(offset), len(f.data)):])
	if size < len(buffer) {
		return size, io.EOF
	}
	return size, nil
}

func (f *file) WriteSlices(slices [][]byte, offset int64) (err error) {
	data, start := bytes.Join(slices, nil), int(offset)
	if start%blockSize != 0 || len(data)%blockSize != 0 {
		return syscall.EINVAL
	}
	if f.fileSystem.IsFull || f.fileSystem.Capacity > 0 && f.fileSystem.MeasureSize() >= f.fileSystem.Capacity {
		data, err = data[:len(data)/2], syscall.ENOSPC
	}
	f.data = writeAt(f.data, data, start)
	maps.DeleteFunc(f.holeSizes, func(holeOffset, _ int) bool { return holeOffset >= start })
	if f.dirtyStart == f.dirtyEnd {
		f.dirtyStart = start
	}
	f.dirtyEnd = start + len(data)
	return err
}

func (f *file) Sync() error {
	if f.fileSystem.IsSyncSkipped || f.dirtyStart == f.dirtyEnd {
		return nil
	}
	start, end := f.dirtyStart, f.dirtyEnd
	f.dirtyStart, f.dirtyEnd = 0, 0
	if f.fileSystem.IsSyncFailing {
		f.persistRange(end, end)
		return syscall.EIO
	}
	f.persistRange(start, end)
	return nil
}

func (f *file) persistRange(start, end int) {
	f.durableData = writeAt(f.durableData, f.data[start:end], start)
}

// writeAt copies source into destination at offset, and first extends destination with zeros if it is too short.
func writeAt(destination, source []byte, offset int) []byte {
	destination = append(destination, make([]byte, max(offset+len(source)-len(destination), 0))...)
	copy(destination[offset:], source)
	return destination
}

func (f *file) Truncate(size int64) error {
	end := int(size)
	f.data, f.durableData = f.data[:end], f.durableData[:min(len(f.durableData), end)]
	f.dirtyStart, f.dirtyEnd = min(f.dirtyStart, end), min(f.dirtyEnd, end)
	return nil
}

func (f *file) Close() error { return nil }

func (f *file) PunchHole(offset, size int64) error {
	if f.holeSizes == nil {
		f.holeSizes = map[int]int{}
	}
	f.holeSizes[int(offset)] = int(size)
	clear(f.data[offset : offset+size])
	f.persistRange(int(offset), int(offset+size))
	return nil
}

func (f *file) FindFirstHole() (int64, error) {
	return int64(slices.Min(append(slices.Collect(maps.Keys(f.holeSizes)), len(f.data)))), nil
}
