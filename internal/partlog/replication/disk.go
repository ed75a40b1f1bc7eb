package replication

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store"
)

const (
	// maxQueuedWriteBytes and maxQueuedWriteCount bound the write queue. A write beyond them fails like a full disk.
	maxQueuedWriteBytes = 256 << 20
	maxQueuedWriteCount = 8192
	// maxBatchBytes ends a batch, so that the first records of a burst do not wait for the last.
	maxBatchBytes = 4 << 20
	// maxQueuedReadCount bounds the read queue. A read beyond it is dropped, and its requester asks another holder.
	maxQueuedReadCount = 256
	readerCount        = 2
)

var (
	errWriteQueueFull = errors.New("the disk's write queue is full")
	errWriteBlocked   = errors.New("a write does not return")
)

type diskWrite struct {
	entry partlog.Entry
	done  func(error)
}

// disk runs the store's blocking calls outside the loop.
type disk struct {
	service     *Service
	directory   *store.Directory
	store       *store.Store
	writes      chan diskWrite
	queuedBytes atomic.Int64
	reads       chan func()
	// writeErr is set from a failed write until the next one. It excludes a lack of space.
	writeErr atomic.Pointer[error]
	// isBlocked is the loop's last result of partlog.Node.IsDiskBlocked.
	isBlocked      atomic.Bool
	blockedReports rate.Sometimes
}

func openDisk(s *Service) (*disk, error) {
	directory, err := store.OpenDirectory(filepath.Join(s.config.DataDirectory, "records"))
	if err != nil {
		return nil, err
	}
	records, err := store.Open(directory, s.clock.readUptime())
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	if count := records.DamagedFileCount(); count > 0 {
		s.config.Logger.Warn("skipped torn or corrupt records", "file_count", count)
	}
	if isDirect, err := directory.ProbeDirectIO(); err != nil {
		s.config.Logger.Warn("the store cannot create a file", "error", err)
	} else {
		s.config.Logger.Info("store opened", "O_DIRECT", isDirect)
	}
	return &disk{
		service: s, directory: directory, store: records, blockedReports: rate.Sometimes{Interval: partlog.HoldDownPeriod},
		writes: make(chan diskWrite, maxQueuedWriteCount), reads: make(chan func(), maxQueuedReadCount),
	}, nil
}

// run serves the queues until ctx ends, and closes the store.
func (d *disk) run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { serveQueue(ctx, d.writes, d.writeBatch) })
	for range readerCount {
		tasks.Go(func() { serveQueue(ctx, d.reads, func(read func()) { read() }) })
	}
	ticker := time.NewTicker(store.FileInterval / 4)
	defer ticker.Stop()
	serveQueue(ctx, ticker.C, func(time.Time) {
		d.service.post(func() {
			d.store.DiscardUncommitted(d.service.node.FindEndIndex)
			d.store.StartRetentions(d.service.clock.readUptime(), d.service.node.MayBeListed)
		})
		d.reportError("expire", d.store.RemoveExpiredFiles(d.service.clock.readUptime()))
		d.service.post(d.reportSpace)
	})
	tasks.Wait()
	d.reportError("close", errors.Join(d.store.Close(), d.directory.Close()))
}

func serveQueue[T any](ctx context.Context, queue <-chan T, handle func(T)) {
	for {
		select {
		case <-ctx.Done():
			return
		case item := <-queue:
			handle(item)
		}
	}
}

func (d *disk) queueWrite(entry partlog.Entry, done func(error)) error {
	size := int64(len(entry.Record.Payload))
	if d.queuedBytes.Load()+size > maxQueuedWriteBytes || len(d.writes) == cap(d.writes) {
		d.service.metrics.overflows.WithLabelValues("disk_writes").Inc()
		return errWriteQueueFull
	}
	d.queuedBytes.Add(size)
	d.writes <- diskWrite{entry, done} // Only the loop sends, so the space remains.
	return nil
}

// writeBatch is the group commit: one write and one sync for whatever all channels queued during the previous sync.
func (d *disk) writeBatch(first diskWrite) {
	batch, entries, size := []diskWrite{first}, []partlog.Entry{first.entry}, len(first.entry.Record.Payload)
	for size < maxBatchBytes && len(d.writes) > 0 {
		next := <-d.writes
		batch, entries, size = append(batch, next), append(entries, next.entry), size+len(next.entry.Record.Payload)
	}
	startedAt := time.Now()
	err := d.store.WriteBatch(entries, d.service.clock.readUptime())
	// A full disk still takes the batch's gaps and ends.
	gapErr := err
	if gaps := slices.DeleteFunc(entries, store.HasPayload); store.IsDiskFull(err) && len(gaps) > 0 && len(gaps) < len(batch) {
		gapErr = d.store.WriteBatch(gaps, d.service.clock.readUptime())
	}
	d.queuedBytes.Add(-int64(size))
	if err != nil && !store.IsDiskFull(err) {
		d.writeErr.Store(&err)
	} else {
		d.writeErr.Store(nil)
	}
	d.service.metrics.syncSeconds.Observe(time.Since(startedAt).Seconds())
	d.service.run(func() {
		d.reportSpace()
		for _, write := range batch {
			if store.HasPayload(write.entry) {
				write.done(err)
			} else {
				write.done(gapErr)
			}
		}
	})
	d.service.metrics.writtenBytes.Add(float64(size))
	d.reportError("write", err)
}

// reportSpace runs in the loop.
func (d *disk) reportSpace() {
	isFull := d.store.IsFull()
	if d.service.node.SetDiskFull(isFull); isFull {
		d.service.node.ObserveLackOfSpace()
	}
}

// reportBlockedWrite runs in the loop, because the disk's own goroutines wait for that write.
func (d *disk) reportBlockedWrite() {
	if d.isBlocked.Store(d.service.node.IsDiskBlocked()); d.isBlocked.Load() {
		d.blockedReports.Do(func() { d.reportError("write", errWriteBlocked) })
	}
}

func (d *disk) queueRead(key partlog.Key, index uint64, done func(*media.Record)) {
	select {
	case d.reads <- func() {
		record, err := d.store.ReadRecord(key, index)
		if !errors.Is(err, store.ErrNotFound) {
			d.reportError("read", err)
		}
		d.service.post(func() { done(record) })
	}:
	default:
		d.service.metrics.overflows.WithLabelValues("disk_reads").Inc()
	}
}

func (d *disk) reportError(operation string, err error) {
	// The series must exist before the first error, or that error is not seen as an increase.
	errorCount := d.service.metrics.diskErrors.WithLabelValues(operation)
	if err != nil {
		errorCount.Inc()
		d.service.config.Logger.Error("disk operation failed", "operation", operation, "error", err)
	}
}
