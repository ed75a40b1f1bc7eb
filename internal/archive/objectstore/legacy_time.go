package objectstore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// An earlier release wrote into a mount point whenever the store was not mounted, so objects do not show that a directory is the store.
// Nodes compare the times at which their directories got their newest broadcast. See journal/bugs/loss-604-absent-store-is-empty.md.

// MeasureUseTime returns when a directory got its identity or, without one, its newest broadcast, on the file system's clock. It is zero
// for a bucket or an unused directory. With an error, it is a lower bound.
func (s *SharedStore) MeasureUseTime(ctx context.Context) (time.Time, error) {
	if s.directory == nil {
		return time.Time{}, nil
	}
	var newestTime atomic.Pointer[time.Time]
	newestTime.Store(new(time.Time))
	_, err := runInterruptibly(ctx, s.store.(*interruptibleStore), func() (_ struct{}, err error) {
		if info, err := os.Stat(s.directory.getPath(s.IdentityKey)); err == nil && info.Size() > 0 {
			newestTime.Store(new(info.ModTime()))
			return struct{}{}, nil
		}
		historyPath := s.directory.getPath(s.HistoryPrefix)
		entries, err := os.ReadDir(historyPath)
		for index := 0; err == nil && index < len(entries); index++ {
			var info os.FileInfo
			if info, err = os.Stat(filepath.Join(historyPath, entries[index].Name())); err == nil && info.ModTime().After(*newestTime.Load()) {
				newestTime.Store(new(info.ModTime()))
			}
		}
		if os.IsNotExist(err) {
			err = nil
		}
		return struct{}{}, err
	})
	return *newestTime.Load(), err
}

// checkNewestDirectory returns an error if a running node has seen a directory that was used later than this one.
func (s *SharedStore) checkNewestDirectory(ctx context.Context) error {
	nodeName, seenTime, err := s.Registry.FindNewestUse(ctx)
	if err != nil || seenTime.IsZero() {
		return err
	}
	useTime, err := s.MeasureUseTime(ctx)
	if err == nil && useTime.Before(seenTime) {
		return fmt.Errorf("the directory got its newest broadcast at %s, but node %q has seen one that was used at %s; mount the store, or if this is it, create the empty file %s in it",
			useTime.UTC().Format(time.RFC3339), nodeName, seenTime.UTC().Format(time.RFC3339), s.IdentityKey)
	}
	return err
}
