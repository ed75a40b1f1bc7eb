package objectstore

import "syscall"

// OpenFullDirectory returns a directory whose file system has reached its reserve. onSync is called for each sync of a directory.
func OpenFullDirectory(root string, onSync func()) Store {
	return &directoryStore{
		root: root,
		readUsage: func(_ string, usage *syscall.Statfs_t) error {
			usage.Bsize, usage.Blocks, usage.Bavail = 4096, 1000, 100
			return nil
		},
		syncDirectory: func(string) error {
			onSync()
			return nil
		},
	}
}
