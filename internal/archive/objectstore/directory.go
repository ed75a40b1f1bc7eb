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
)

const (
	// TemporaryPrefix starts the name of a file that is being written. List returns such files, so that their owner can delete those
	// that a crash has left.
	TemporaryPrefix    = "~"
	ownTemporaryPrefix = TemporaryPrefix + "-"
	// maxReservedSize is the free space that Put leaves, unless a tenth of the file system is less. Origins may share the disk.
	maxReservedSize = 4 << 30
	// maxUnreservedSize is that of the largest object that may use the reserved space, as those must that record a deletion.
	maxUnreservedSize = 32 << 10
)

// directoryStore has one file per object.
type directoryStore struct {
	root string
	// Tests replace these system calls.
	readUsage     func(path string, usage *syscall.Statfs_t) error
	syncDirectory func(path string) error
}

type (
	reserveKey     struct{}
	durableReadKey struct{}
)

// WithDurableRead makes Get return only durable content, so that its caller may drop its own copy. A file is visible before its writer's sync.
func WithDurableRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, durableReadKey{}, true)
}

// WithReserve lets a Put use the space that a directory otherwise leaves free. It is for writes that free more than they take,
// and for a spool's headers.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveKey{}, true)
}

// MayUseReserve reports whether ctx is from WithReserve.
func MayUseReserve(ctx context.Context) bool { return ctx.Value(reserveKey{}) != nil }

func (d *directoryStore) getPath(key string) string { return filepath.Join(d.root, key) }

func convertFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return err
}

// unreadableVersion lets CompareAndSwap replace a file for which isUnreadable is true.
const unreadableVersion Version = "unreadable"

// isUnreadable reports whether err is that of a bad sector or of a file system's failed checksum.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

func hashContent(data []byte) Version { return Version(fmt.Sprintf("%x", sha256.Sum256(data))) }

func (d *directoryStore) Get(ctx context.Context, key string) ([]byte, Version, error) {
	data, version, err := d.readFile(key)
	if err == nil && ctx.Value(durableReadKey{}) != nil {
		// A read-only file system has nothing to sync.
		if err = d.syncDirectory(filepath.Dir(d.getPath(key))); errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			err = nil
		}
	}
	return data, version, err
}

func (d *directoryStore) readFile(key string) ([]byte, Version, error) {
	data, err := os.ReadFile(d.getPath(key))
	if isUnreadable(err) {
		return nil, unreadableVersion, err
	} else if err != nil {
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

func (d *directoryStore) Put(ctx context.Context, key string, slices ...[]byte) error {
	path := d.getPath(key)
	var usage syscall.Statfs_t
	if size := measureSize(slices); size > maxUnreservedSize && !MayUseReserve(ctx) && d.readUsage(d.root, &usage) == nil { // A write reports any other failure.
		blockSize := uint64(usage.Bsize)
		if reservedSize := min(usage.Blocks*blockSize/10, maxReservedSize); usage.Bavail*blockSize < reservedSize+uint64(size) {
			return fmt.Errorf("write %s: the last %d MiB are left to others: %w", path, reservedSize>>20, syscall.ENOSPC)
		}
	}
	return d.writeAtomically(path, slices, func(temporaryPath string) error { return os.Rename(temporaryPath, path) })
}

// getDirectoryMode lets the group write if it may write the root, whatever the umask, because each role can have its own user.
func (d *directoryStore) getDirectoryMode() fs.FileMode {
	info, err := os.Stat(d.root)
	if err != nil {
		return 0o750
	}
	return 0o750 | info.Mode()&(0o020|fs.ModeSetgid)
}

func (d *directoryStore) getFileMode() fs.FileMode { return d.getDirectoryMode() & 0o660 }

// writeAtomically syncs a temporary file, has rename move it to path, and syncs the directory.
func (d *directoryStore) writeAtomically(path string, slices [][]byte, rename func(temporaryPath string) error) error {
	directory := filepath.Dir(path)
	if err := d.createDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, ownTemporaryPrefix)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	for _, slice := range slices {
		_, _ = writer.Write(slice) // Flush returns the error.
	}
	if err = errors.Join(writer.Flush(), file.Chmod(d.getFileMode()), file.Sync(), file.Close()); err == nil {
		err = rename(file.Name())
	}
	if err != nil {
		_ = os.Remove(file.Name()) // rename may have moved it.
		return err
	}
	return d.syncDirectory(directory)
}

// createDirectory is os.MkdirAll, and also syncs the parent of each new directory. It sets the mode of an existing one too, which a
// crash or an earlier release can have left without the group's write permission.
func (d *directoryStore) createDirectory(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := d.createDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := d.syncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		info, err = os.Stat(path)
	}
	if mode := d.getDirectoryMode(); err == nil && mode&^info.Mode()&0o020 != 0 {
		_ = os.Chmod(path, info.Mode()|mode) // Only its owner can.
	}
	return err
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
