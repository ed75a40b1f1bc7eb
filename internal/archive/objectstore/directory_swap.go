package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// lockFileName is the file that serializes the calls of CompareAndSwap in its directory, unless its holder stalls for lockTimeout.
	lockFileName = ".lock"
	lockTimeout  = 200 * time.Millisecond
	// candidateDirectoryName has the files that are about to replace an object.
	candidateDirectoryName = ".candidates"
)

// CompareAndSwap is atomic without the lock, which only saves retries. A caller announces its file, deletes those of the other callers, and
// then compares. So of two concurrent ones, either the later one reads the result of the earlier, or the earlier one's rename fails.
func (d *directoryStore) CompareAndSwap(ctx context.Context, key string, expected Version, data []byte) (Version, error) {
	path := d.getPath(key)
	directory, namePrefix := filepath.Dir(path), filepath.Base(path)+TemporaryPrefix
	candidates := filepath.Join(directory, candidateDirectoryName)
	return hashContent(data), d.writeAtomically(path, [][]byte{data}, func(temporaryPath string) error {
		if err := d.createDirectory(candidates); err != nil {
			return err
		}
		lock, err := d.acquireLock(ctx, directory)
		if err != nil {
			return err
		}
		defer lock.Close()
		ownName := filepath.Base(path) + filepath.Base(temporaryPath)
		candidatePath := filepath.Join(candidates, ownName)
		if err := os.Rename(temporaryPath, candidatePath); err != nil {
			return err
		}
		defer os.Remove(candidatePath) // It is absent after a success.
		if err := removeFiles(candidates, func(name string) bool { return strings.HasPrefix(name, namePrefix) && name != ownName }); err != nil {
			return err
		}
		if _, actual, err := d.readFile(key); err != nil && !errors.Is(err, ErrNotFound) && actual != unreadableVersion {
			return err
		} else if actual != expected {
			return fmt.Errorf("%w: %s", ErrConflict, key)
		}
		if err = os.Rename(candidatePath, path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", ErrConflict, key)
		}
		return err
	})
}

// acquireLock returns the lock's file, which is locked unless lockTimeout has passed. It polls, because a blocking flock has no timeout.
func (d *directoryStore) acquireLock(ctx context.Context, directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o640)
	if err != nil {
		return nil, err
	}
	_ = file.Chmod(d.getFileMode()) // Only its owner can.
	tryLock := func() (struct{}, error) {
		return struct{}{}, syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	_, err = backoff.Retry(ctx, tryLock, backoff.WithBackOff(backoff.NewConstantBackOff(2*time.Millisecond)), backoff.WithMaxElapsedTime(lockTimeout))
	if errors.Is(err, syscall.EWOULDBLOCK) { // The holder may be of the previous release, which announces no file.
		err = removeFiles(directory, func(name string) bool {
			return strings.HasPrefix(name, TemporaryPrefix) && !strings.HasPrefix(name, ownTemporaryPrefix)
		})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

func removeFiles(directory string, matches func(name string) bool) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if matches(entry.Name()) {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return err
}
