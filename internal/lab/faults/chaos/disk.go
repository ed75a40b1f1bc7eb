package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"vaselka/internal/lab/faults/namespace"
)

const (
	baseDiskSize = 512 << 20
	// diskSizePerChannel holds 100 s of the synthetic ladder.
	diskSizePerChannel = 128 << 20

	// File system ioctls from linux/fs.h and linux/ext4.h.
	ioctlFreeze          = 0xc0045877
	ioctlThaw            = 0xc0045878
	ioctlShutdown        = 0x8004587d
	shutdownWithoutFlush = 2
)

// disk is an ext4 file system in a file, mounted at a node's data directory.
type disk struct {
	imagePath string
	directory string
}

func createDisk(directory string, channelCount int) (*disk, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	d := &disk{imagePath: directory + ".img", directory: directory}
	kibibytes := fmt.Sprintf("%dk", (baseDiskSize+channelCount*diskSizePerChannel)>>10)
	if err := namespace.RunCommand("", "mkfs.ext4", "-qF", "-m0", "-N4096", "-Elazy_journal_init=1", d.imagePath, kibibytes); err != nil {
		return nil, err
	}
	return d, d.mount()
}

func (d *disk) mount() error {
	return namespace.RunCommand("", "mount", "-o", "loop,discard", d.imagePath, d.directory)
}

// unmount retries because a child process that is between fork and exec still holds the auditor's files.
func (d *disk) unmount() (err error) {
	const attemptCount, retryDelay = 50, 20 * time.Millisecond
	for range attemptCount {
		if err = namespace.RunCommand("", "umount", d.directory); err == nil {
			break
		}
		time.Sleep(retryDelay)
	}
	return err
}

func (d *disk) remount() error {
	if err := d.unmount(); err != nil {
		return err
	}
	return d.mount()
}

func (d *disk) remove() error { return errors.Join(d.unmount(), os.Remove(d.imagePath)) }

// cutPower stops the file system without writing its journal or any cached data.
func (d *disk) cutPower() error { return d.callIoctl(ioctlShutdown, shutdownWithoutFlush) }

// stallWrites blocks every write for the given duration.
func (d *disk) stallWrites(duration time.Duration) error {
	if err := d.callIoctl(ioctlFreeze, 0); err != nil {
		return err
	}
	time.Sleep(duration)
	return d.callIoctl(ioctlThaw, 0)
}

// callIoctl makes an ioctl that affects a whole file system, after verifying that the directory is the root of one.
func (d *disk) callIoctl(request uint, argument int) error {
	root, err := os.Open(d.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	var rootStatus, parentStatus syscall.Stat_t
	if err := errors.Join(syscall.Fstat(int(root.Fd()), &rootStatus), syscall.Stat(filepath.Dir(d.directory), &parentStatus)); err != nil {
		return err
	}
	if rootStatus.Dev == parentStatus.Dev {
		return fmt.Errorf("%s is not a mounted disk", d.directory)
	}
	if err := unix.IoctlSetPointerInt(int(root.Fd()), request, argument); err != nil {
		return fmt.Errorf("ioctl %#x on %s: %w", request, d.directory, err)
	}
	return nil
}

func (d *disk) fillerPath() string { return filepath.Join(d.directory, "filler") }

// fill takes all free space. It is called repeatedly, because the node frees space when its files expire.
func (d *disk) fill() error {
	var status syscall.Statfs_t
	if err := syscall.Statfs(d.directory, &status); err != nil {
		return err
	}
	size := int64(status.Bavail) * int64(status.Bsize) //nolint:unconvert // The types differ between systems.
	if info, err := os.Stat(d.fillerPath()); err == nil {
		size += info.Size()
	}
	// fallocate keeps what it has allocated when it runs out of space, which is the intended outcome.
	_ = namespace.RunCommand("", "fallocate", "--length", fmt.Sprint(size+1<<20), d.fillerPath())
	_, err := os.Stat(d.fillerPath())
	return err
}
