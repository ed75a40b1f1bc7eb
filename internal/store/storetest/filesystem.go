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
	// IsSyncFailing makes a sync fail. As on Linux, the unsynced bytes are then dropped, and the next sync succeeds.
	IsSyncFailing bool
	// IsSyncSkipped makes a sync return without effect, which models a crash that happens before it completes.
	IsSyncSkipped bool

	files map[string]*file
}

type file struct {
	fileSystem *FileSystem
	data       []byte
	syncedSize int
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
	unsynced := f.data[f.syncedSize:]
	f.syncedSize = len(f.data)
	if f.fileSystem.IsSyncFailing && len(unsynced) > 0 {
		clear(unsynced)
		return syscall.EIO
	}
	return nil
}

func (f *file) Close() error { return nil }
