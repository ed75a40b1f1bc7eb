package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// PunchHole implements File. It leaves the blocks that the range shares with other entries untouched.
func (f diskFile) PunchHole(offset, size int64) error {
	start, end := offset+int64(getPaddingSize(offset, directBlockSize)), (offset+size)/directBlockSize*directBlockSize
	if start >= end {
		return nil
	}
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
}

// FindFirstHole implements File.
func (f diskFile) FindFirstHole() (int64, error) { return f.Seek(0, unix.SEEK_HOLE) }

// allocateRange first compares size with the free space, because a failing allocation takes all of it from other programs.
func allocateRange(file *os.File, offset, size int64) error {
	var usage unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &usage) == nil && !hasFreeSpace(&usage, size, os.Geteuid() == 0) {
		return unix.ENOSPC
	}
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, offset, size); err != unix.EINTR {
			return err
		}
	}
}

// hasFreeSpace is true for a file system that reports no size. Only root may use the reserved blocks.
func hasFreeSpace(usage *unix.Statfs_t, size int64, isRoot bool) bool {
	blockCount := usage.Bavail
	if isRoot {
		blockCount = usage.Bfree
	}
	return usage.Blocks == 0 || blockCount*uint64(usage.Bsize) >= uint64(size)
}
