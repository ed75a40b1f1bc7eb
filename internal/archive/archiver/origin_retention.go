package archiver

import (
	"context"
	"slices"

	"vaselka/internal/transport/wire"
)

// A chunk that an archiver has collected can wait in its spool for a whole outage of the store, and no other archiver has it. So the
// origin retains the file until its upload, or until a write needs the space. See journal/bugs/loss-609-one-archiver-has-the-only-copy.md.

// retainChunk takes an entry that conn's archiver has spooled. It returns false if the entry is no longer queued.
func (s *OriginSpool) retainChunk(conn *wire.Conn, entry *spoolEntry) (isRetained bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRetained = s.dequeueChunk(conn, entry); isRetained {
		s.collected[entry.id.ChannelID] = append(s.collected[entry.id.ChannelID], entry)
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

// evictChunk deletes a collected chunk with media, and returns false if there is none. Those of a connected archiver go first.
func (s *OriginSpool) evictChunk(ctx context.Context) (isEvicted bool) {
	s.mutex.Lock()
	var evicted *spoolEntry
	hasRetained := s.retainedSize.Load() > 0
	for _, entries := range s.collected {
		if index := slices.IndexFunc(entries, func(entry *spoolEntry) bool { return entry.hasMedia && entry.isRetained == hasRetained }); index >= 0 {
			evicted = entries[index]
			s.forgetChunk(evicted)
			break
		}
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
