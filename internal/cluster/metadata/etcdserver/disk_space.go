package etcdserver

import (
	"context"
	"errors"
	"fmt"
	"os"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/time/rate"

	"vaselka/internal/transport/durablefile"
	"vaselka/internal/transport/wait"
)

// etcd ends its process when a write fails. Its log is preallocated, and the member does the same for the database. It can therefore
// outlast a disk that fills at once, stop in order, and start again when there is space. See journal/bugs/hang-605-full-disk-stops-a-control-node.md.

const (
	// logFileSize is that of a file of etcd's log. etcd allocates the next when it starts to use one.
	logFileSize = 64 << 20
	// databaseReserveSize covers two of the steps in which etcd enlarges the database.
	databaseReserveSize = 32 << 20
	// minRunningSpace and minStartingSpace are free bytes. A start allocates a log file, which a stop frees.
	minRunningSpace  = logFileSize + 8<<20
	minStartingSpace = minRunningSpace + logFileSize
)

var errDiskFull = errors.New("the disk is full")

// checkSpace returns an error that wraps errDiskFull, or nil. A directory that does not exist yet has space.
func (d dataDirectory) checkSpace(size int64) error {
	directory, err := os.Open(string(d))
	if err != nil {
		return nil // etcd reports a directory that it cannot use.
	}
	defer directory.Close()
	if durablefile.LacksSpace(directory, size) {
		return fmt.Errorf("%w: %s has less than %d MiB free", errDiskFull, d, size>>20)
	}
	return nil
}

// monitorSpace returns an error that wraps errDiskFull, or nil when ctx ends.
func (d dataDirectory) monitorSpace(ctx context.Context) error {
	var reserved os.FileInfo
	for {
		if err := d.checkSpace(minRunningSpace); err != nil {
			return err
		}
		// A snapshot or a defragmentation replaces the file.
		path := datadir.ToBackendFileName(string(d))
		if current, err := os.Stat(path); err == nil && (reserved == nil || !os.SameFile(reserved, current) || reserved.Size() != current.Size()) {
			reserved = current
			reserveDatabaseSpace(path, current.Size())
		}
		if !wait.Sleep(ctx, retryDelay) {
			return nil
		}
	}
}

// reserveDatabaseSpace includes the end of the file, which is sparse. Without the reserve, only a disk that fills gradually is noticed in time.
func reserveDatabaseSpace(path string, size int64) {
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		offset := max(0, size-databaseReserveSize)
		_ = durablefile.ReserveRange(file, offset, size+databaseReserveSize-offset)
		_ = file.Close()
	}
}

// waitForSpace returns nil once etcd can start. Meanwhile, the node uses the other members.
func (m *Member) waitForSpace(ctx context.Context) error {
	for spaceLog := (&rate.Sometimes{Interval: warningInterval}); ; {
		err := m.directory.checkSpace(minStartingSpace)
		if err == nil {
			return nil
		}
		spaceLog.Do(func() { m.config.Logger.Error("this etcd member is stopped until its disk has space", "error", err) })
		if m.config.OnLeaderCheck(false); !wait.Sleep(ctx, clusterCheckDelay) {
			return ctx.Err()
		}
	}
}
