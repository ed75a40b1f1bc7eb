// Package storetest provides an in-memory store.FileSystem that loses and damages data as a disk does.
package storetest

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"vaselka/internal/store"
)

// FileSystem is a directory in memory. It is not safe for concurrent use.
type FileSystem struct {
	// IsFull makes an append write half of its bytes and fail.
	IsFull bool
	// IsSyncFailing makes a sync fail. As on ext4, the unsynced bytes then stay readable but never reach the disk,
	// and the next sync succeeds.
	IsSyncFailing bool
	// IsSyncSkipped makes a sync return without effect, which models a crash that happens before it completes.
	IsSyncSkipped bool

	files map[string]*file
}

type file struct {
	fileSystem *FileSystem
	data       []byte
	syncedSize int
	// droppedStart and droppedEnd bound the bytes of a failed sync, which only the page cache holds.
	droppedStart, droppedEnd int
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

// Remove implements store.FileSystem.
func (f *FileSystem) Remove(name string) error {
	delete(f.files, name)
	return nil
}

// GetContent returns a file's bytes, which the caller may modify in place.
func (f *FileSystem) GetContent(name string) []byte { return f.files[name].data }

// LosePower keeps a random prefix of each file's unsynced bytes, and may leave a hole of zeros in it.
func (f *FileSystem) LosePower(random *rand.Rand) {
	for _, name := range f.sortNames() {
		damaged := f.files[name]
		clear(damaged.data[damaged.droppedStart:damaged.droppedEnd])
		damaged.data = damaged.data[:damaged.syncedSize+random.IntN(len(damaged.data)-damaged.syncedSize+1)]
		if tail := damaged.data[damaged.syncedSize:]; len(tail) > 0 && random.IntN(2) == 0 {
			start := random.IntN(len(tail))
			clear(tail[start : start+random.IntN(len(tail)-start+1)])
		}
		damaged.syncedSize = len(damaged.data)
	}
}

// FlipBits inverts one random bit of each file.
func (f *FileSystem) FlipBits(random *rand.Rand) {
	for _, name := range f.sortNames() {
		if data := f.files[name].data; len(data) > 0 {
			data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		}
	}
}

// Clone returns a snapshot of the synced bytes.
func (f *FileSystem) Clone() *FileSystem {
	clone := NewFileSystem()
	for name, original := range f.files {
		data := bytes.Clone(original.data[:original.syncedSize])
		clear(data[original.droppedStart:original.droppedEnd])
		clone.files[name] = &file{fileSystem: clone, data: data, syncedSize: len(data)}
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

func (f *file) Append(slices [][]byte) error {
	start := len(f.data)
	for _, slice := range slices {
		f.data = append(f.data, slice...)
	}
	if f.fileSystem.IsFull {
		f.data = f.data[:(start+len(f.data))/2]
		return syscall.ENOSPC
	}
	return nil
}

func (f *file) Sync() error {
	if f.fileSystem.IsSyncSkipped {
		return nil
	}
	start := f.syncedSize
	f.syncedSize = len(f.data)
	if f.fileSystem.IsSyncFailing && start < len(f.data) {
		f.droppedStart, f.droppedEnd = start, len(f.data)
		return syscall.EIO
	}
	return nil
}

func (f *file) Truncate(size int64) error {
	f.data, f.syncedSize = f.data[:size], min(f.syncedSize, int(size))
	f.droppedStart, f.droppedEnd = min(f.droppedStart, int(size)), min(f.droppedEnd, int(size))
	return nil
}

func (f *file) Close() error { return nil }
