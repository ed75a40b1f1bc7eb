package durablefile

import (
	"os"

	"golang.org/x/sys/unix"
)

// LacksSpace reports whether the file system of file is known to have less than size bytes for this process.
func LacksSpace(file *os.File, size int64) bool {
	var usage unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &usage) == nil && !hasFreeSpace(&usage, size, os.Geteuid() == 0)
}

// hasFreeSpace is true for a file system that reports no size. Only root may use the reserved blocks.
func hasFreeSpace(usage *unix.Statfs_t, size int64, isRoot bool) bool {
	blockCount := usage.Bavail
	if isRoot {
		blockCount = usage.Bfree
	}
	return usage.Blocks == 0 || blockCount*uint64(usage.Bsize) >= uint64(size)
}

// ReserveRange allocates the blocks of a range, which may exceed the file's size, and leaves that size as it is.
func ReserveRange(file *os.File, offset, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, size)
}
