package control

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/transport/wait"
)

const (
	accessSpoolRetryInterval = 3 * time.Second
	// maxSpooledChangeCount keeps a value small. A change has up to metadata.RevocationBatchSize viewers, unless the watch has coalesced several.
	maxSpooledChangeCount = 20
)

// accessSpool keeps the changes that the archive refuses in etcd, where they outlast a restart of all control nodes.
type accessSpool struct {
	archive *archive.Archive
	// batches is keyed by a hash, so that the equal ones of several control nodes are one key.
	batches *metadata.Table[[]metadata.AccessChange]
	// added has a capacity of one, and is signaled with each write of batches.
	added chan struct{}
}

func newAccessSpool(target *archive.Archive, etcd *metadata.Client) *accessSpool {
	return &accessSpool{target, metadata.NewTable[[]metadata.AccessChange](etcd, "access-log-spool"), make(chan struct{}, 1)}
}

// appendChanges returns nil once the archive or etcd has changes.
func (s *accessSpool) appendChanges(ctx context.Context, changes []metadata.AccessChange) error {
	archiveContext, cancel := context.WithTimeout(ctx, retentionTimeout)
	defer cancel()
	archiveErr := s.archive.AppendAccessChanges(archiveContext, changes)
	if archiveErr == nil {
		return nil
	}
	for batch := range slices.Chunk(changes, maxSpooledChangeCount) {
		data, _ := json.Marshal(batch) // CompareAndSwap reports the error.
		etcdContext, cancel := context.WithTimeout(ctx, retentionTimeout)
		_, _, err := s.batches.CompareAndSwap(etcdContext, fmt.Sprintf("%.16x", sha256.Sum256(data)), 0, batch)
		cancel()
		select {
		case s.added <- struct{}{}:
		default:
		}
		if err != nil {
			return errors.Join(archiveErr, err)
		}
	}
	return nil
}

// run moves the batches to the archive, at the start and after each addition, until ctx ends.
func (s *accessSpool) run(ctx context.Context, logger *slog.Logger) {
	for ctx.Err() == nil {
		if err := s.moveBatches(ctx); err != nil {
			logger.Debug("spooled changes of access will be copied to the archive later", "error", err)
			wait.Sleep(ctx, accessSpoolRetryInterval)
			continue
		}
		select {
		case <-s.added:
		case <-ctx.Done():
		}
	}
}

// moveBatches keeps what it has done before an error.
func (s *accessSpool) moveBatches(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	entries, err := s.batches.List(ctx)
	for index := 0; err == nil && index < len(entries); index++ {
		if err = s.archive.AppendAccessChanges(ctx, entries[index].Value); err == nil {
			_, err = s.batches.CompareAndDelete(ctx, entries[index].Key, entries[index].Revision)
		}
	}
	return err
}
