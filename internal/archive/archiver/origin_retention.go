package archiver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// A chunk that an archiver has collected can wait in its spool for a whole outage of the store, and no other archiver has it. So the
// origin retains the file until its upload, or until a write needs the space. See journal/bugs/loss-609-one-archiver-has-the-only-copy.md.

// collectedListKey has the keys of the collected chunks, one a line in the order of their collection, for the next process. A key without a file has no effect.
const collectedListKey = "collected-chunks"

// loadChunks offers the chunks of an earlier process. Without a readable list, none is evicted until it has been collected again.
func (s *OriginSpool) loadChunks(ctx context.Context) {
	list, _, err := s.Files.Get(ctx, collectedListKey)
	if err != nil && !errors.Is(err, archive.ErrNotFound) {
		s.warn("the list of collected chunks was not read", "error", err)
	}
	entries, entriesByKey := s.spool.loadEntries(ctx), map[string]*spoolEntry{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		s.insertChunk(entry)
		entriesByKey[entry.key] = entry
	}
	for key := range strings.FieldsSeq(string(list)) {
		if entry := entriesByKey[key]; entry != nil {
			s.markCollected(entry)
		}
	}
}

// markCollected lets a write evict the entry. It requires the mutex.
func (s *OriginSpool) markCollected(entry *spoolEntry) {
	if !entry.isCollected.Swap(true) {
		s.collectionCount++
		entry.collectionIndex = s.collectionCount
		s.collected[entry.id.ChannelID], s.isCollectedListStale = append(s.collected[entry.id.ChannelID], entry), true
	}
}

// maintainCollectedList returns when ctx has ended. One write covers many chunks, so a collection waits for none.
func (s *OriginSpool) maintainCollectedList(ctx context.Context) {
	for wait.Sleep(ctx, reportInterval) {
		s.storeCollectedList(ctx)
	}
}

func (s *OriginSpool) storeCollectedList(ctx context.Context) {
	type listedKey struct {
		key             string
		collectionIndex uint64
	}
	var keys []listedKey
	s.mutex.Lock()
	if s.isCollectedListStale {
		for _, entries := range s.collected {
			for _, entry := range entries {
				keys = append(keys, listedKey{entry.key, entry.collectionIndex})
			}
		}
	}
	s.isCollectedListStale = false
	s.mutex.Unlock()
	if len(keys) == 0 {
		return
	}
	slices.SortFunc(keys, func(a, b listedKey) int { return cmp.Compare(a.collectionIndex, b.collectionIndex) })
	var list []byte
	for _, listed := range keys {
		list = append(append(list, listed.key...), '\n')
	}
	if err := s.Files.Put(objectstore.WithReserve(context.WithoutCancel(ctx)), collectedListKey, list); err != nil {
		s.warn("the list of collected chunks will be written later", "error", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isCollectedListStale = true
	}
}

// retainChunk takes an entry that conn's archiver has spooled. It returns false if the entry is no longer queued.
func (s *OriginSpool) retainChunk(conn *wire.Conn, entry *spoolEntry) (isRetained bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRetained = s.dequeueChunk(conn, entry); isRetained {
		s.markCollected(entry)
		s.setRetained(entry, true)
	}
	return isRetained
}

// setRetained requires the mutex.
func (s *OriginSpool) setRetained(entry *spoolEntry, isRetained bool) {
	if entry.isRetained != isRetained && entry.hasMedia {
		if isRetained {
			s.retainedSize.Add(int64(entry.size))
		} else {
			s.retainedSize.Add(-int64(entry.size))
		}
	}
	entry.isRetained = isRetained
}

// requeueChunks offers the retained entries of an ended connection again.
func (s *OriginSpool) requeueChunks(retained map[string]*spoolEntry) {
	for _, entry := range retained {
		s.mutex.Lock()
		if entry.isRetained {
			s.setRetained(entry, false)
			s.insertChunk(entry)
		}
		s.mutex.Unlock()
	}
}

// releaseChunks deletes the files of uploadedKeys, and those that a limit which has fallen no longer allows.
func (s *OriginSpool) releaseChunks(ctx context.Context, retained map[string]*spoolEntry, uploadedKeys []string) {
	for _, key := range uploadedKeys {
		entry := retained[key]
		delete(retained, key)
		s.mutex.Lock()
		isRetained := entry != nil && entry.isRetained
		if isRetained {
			s.forgetChunk(entry)
		}
		s.mutex.Unlock()
		if isRetained {
			s.spool.removeChunk(ctx, entry)
		}
	}
	for s.retainedSize.Load() > 0 && s.spool.mediaSize.Load() > s.spool.getLimit() {
		s.evictChunk(ctx)
	}
}

// selectEvictedChunk returns a chunk with media that a connected archiver has, or else the one that was collected last, or nil. An
// archiver that has lost its disk collects again, so an earlier collection is weaker evidence of a second copy. It requires the mutex.
func (s *OriginSpool) selectEvictedChunk() (evicted *spoolEntry) {
	hasRetained := s.retainedSize.Load() > 0
	for _, entries := range s.collected {
		if hasRetained {
			if index := slices.IndexFunc(entries, func(entry *spoolEntry) bool { return entry.hasMedia && entry.isRetained }); index >= 0 {
				return entries[index]
			}
			continue
		}
		for _, entry := range slices.Backward(entries) {
			if entry.hasMedia {
				if evicted == nil || entry.collectionIndex > evicted.collectionIndex {
					evicted = entry
				}
				break
			}
		}
	}
	return evicted
}

// evictChunk deletes a collected chunk with media, and returns false if there is none.
func (s *OriginSpool) evictChunk(ctx context.Context) (isEvicted bool) {
	s.mutex.Lock()
	evicted := s.selectEvictedChunk()
	if evicted != nil {
		s.forgetChunk(evicted)
	}
	s.mutex.Unlock()
	if evicted != nil {
		s.spool.removeChunk(ctx, evicted)
		s.warn("the spool is full, so chunks that await their upload are left to the archiver that has collected them")
	}
	return evicted != nil
}

// forgetChunk removes an entry from every collection. It requires the mutex.
func (s *OriginSpool) forgetChunk(entry *spoolEntry) {
	channelID := entry.id.ChannelID
	s.setRetained(entry, false)
	entry.isCollected.Store(false)
	s.uncopied, s.nonRedundant = removeEntry(s.uncopied, entry), removeEntry(s.nonRedundant, entry)
	if s.collected[channelID] = removeEntry(s.collected[channelID], entry); len(s.collected[channelID]) == 0 {
		delete(s.collected, channelID)
	}
	if queue := s.queues[channelID]; queue != nil {
		if queue.entries = removeEntry(queue.entries, entry); len(queue.entries) == 0 {
			delete(s.queues, channelID)
		}
	}
}
