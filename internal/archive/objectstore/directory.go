package objectstore

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// lockFileName is the file that serializes the calls of CompareAndSwap in its directory.
	lockFileName = ".lock"
	// TemporaryPrefix starts the name of a file that is being written. List returns such files, so that their owner can delete those
	// that a crash has left.
	TemporaryPrefix = "~"
	// maxReservedSize is the free space that Put leaves, unless a tenth of the file system is less. Origins may share the disk.
	maxReservedSize = 4 << 30
	// maxUnreservedSize is that of the largest object that may use the reserved space, as those must that record a deletion.
	maxUnreservedSize = 32 << 10
)

// directoryStore has one file per object.
type directoryStore struct{ root string }

func (d *directoryStore) getPath(key string) string { return filepath.Join(d.root, key) }

func convertFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return err
}

func hashContent(data []byte) Version { return Version(fmt.Sprintf("%x", sha256.Sum256(data))) }

func (d *directoryStore) Get(_ context.Context, key string) ([]byte, Version, error) {
	data, err := os.ReadFile(d.getPath(key))
	if err != nil {
		return nil, "", convertFileError(err)
	}
	return data, hashContent(data), nil
}

func (d *directoryStore) OpenRange(_ context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	file, err := os.Open(d.getPath(key))
	if err != nil {
		return nil, convertFileError(err)
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, size), file}, nil
}

func (d *directoryStore) Put(_ context.Context, key string, slices ...[]byte) error {
	path := d.getPath(key)
	var usage syscall.Statfs_t
	if size := measureSize(slices); size > maxUnreservedSize && syscall.Statfs(d.root, &usage) == nil { // A write reports any other failure.
		blockSize := uint64(usage.Bsize)
		if reservedSize := min(usage.Blocks*blockSize/10, maxReservedSize); usage.Bavail*blockSize < reservedSize+uint64(size) {
			return fmt.Errorf("write %s: the last %d MiB are left to others: %w", path, reservedSize>>20, syscall.ENOSPC)
		}
	}
	return writeAtomically(path, slices, func(temporaryPath string) error { return os.Rename(temporaryPath, path) })
}

func (d *directoryStore) CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (Version, error) {
	path := d.getPath(key)
	return hashContent(data), writeAtomically(path, [][]byte{data}, func(temporaryPath string) error {
		lock, err := acquireLock(ctx, filepath.Join(filepath.Dir(path), lockFileName))
		if err != nil {
			return err
		}
		defer lock.Close()
		if _, actual, err := d.Get(ctx, key); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		} else if actual != expected {
			return fmt.Errorf("%w: %s", ErrConflict, key)
		}
		return os.Rename(temporaryPath, path)
	})
}

// acquireLock returns the locked file. It polls, because a blocking flock ignores ctx.
func acquireLock(ctx context.Context, path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o640)
	if err != nil {
		return nil, err
	}
	tryLock := func() (struct{}, error) {
		return struct{}{}, syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if _, err := backoff.Retry(ctx, tryLock, backoff.WithBackOff(backoff.NewConstantBackOff(2*time.Millisecond))); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// writeAtomically syncs a temporary file, has rename move it to path, and syncs the directory.
func writeAtomically(path string, slices [][]byte, rename func(temporaryPath string) error) error {
	directory := filepath.Dir(path)
	if err := createDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, TemporaryPrefix)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, slice := range slices {
		_, _ = writer.Write(slice) // Flush returns the error.
	}
	if err = errors.Join(writer.Flush(), file.Chmod(0o640), file.Sync(), file.Close()); err == nil {
		err = rename(file.Name())
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(directory)
}

// createDirectory is os.MkdirAll, and also syncs the parent of each new directory.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d *directoryStore) List(_ context.Context, prefix, afterKey string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		entries, err := os.ReadDir(d.getPath(prefix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Entry{}, err)
			return
		}
		for _, entry := range entries {
			key := prefix + entry.Name()
			if entry.IsDir() || strings.HasPrefix(entry.Name(), ".") || key <= afterKey {
				continue
			}
			if info, err := entry.Info(); err == nil && !yield(Entry{Key: key, ModifiedAt: info.ModTime()}, nil) {
				return
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
				yield(Entry{}, err)
				return
			}
		}
	}
}

// Delete also removes an empty directory that a key names.
func (d *directoryStore) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		if err := os.Remove(d.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTEMPTY) {
			return err
		}
	}
	return nil
}
