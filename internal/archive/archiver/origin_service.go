package archiver

import (
	"context"
	"slices"
	"time"

	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// collectorTimeout is the time without a collected chunk after which another archiver may take a channel's chunks.
const collectorTimeout = 5 * reportInterval

// chunkQueue has an origin's chunks of one channel ID. One archiver at a time takes them, since each of two would wait for the other's uploads.
type chunkQueue struct {
	// entries is sorted by sequence number, and is not empty.
	entries []*spoolEntry
	// collector is nil, or the connection that removed a chunk at progressAt. Without one, progressAt is the queue's first offer.
	collector  *wire.Conn
	progressAt time.Time
}

func (q *chunkQueue) isStalled() bool { return time.Since(q.progressAt) >= collectorTimeout }

// listKeptRecords returns the records of the window that archivers need not fetch, because two origins have synced them.
func (q *chunkQueue) listKeptRecords(now time.Time) (kept coverage) {
	for _, entry := range q.entries {
		if !entry.isRedundant || now.Sub(entry.createdAt) >= partlog.RecordRetention {
			continue
		}
		for _, segment := range entry.segments {
			if !segment.IsUnproven {
				kept = kept.withSegment(segment)
			}
		}
	}
	return kept
}

func (s *OriginSpool) enqueueChunk(entry *spoolEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[entry.id.ChannelID]
	if queue == nil {
		queue = new(chunkQueue)
		s.queues[entry.id.ChannelID] = queue
	}
	queue.entries = insertEntry(queue.entries, entry)
}

// RegisterServices adds the services that archivers and origins call.
func (s *OriginSpool) RegisterServices(server *wire.Server) {
	server.Handle(peerServiceName, serviceOptions, s.servePeer)
	server.Handle(serviceName, serviceOptions, func(conn *wire.Conn) {
		ctx := context.Background()
		s.writeMarker(ctx)
		var fetched *spoolEntry
		// retained has the chunks that the archiver has collected and not uploaded, by key. They can wait there behind a gap for a whole
		// catch-up, and no other archiver has them, so they are offered again if the connection ends.
		retained := map[string]*spoolEntry{}
		defer func() {
			for _, entry := range retained {
				s.enqueueChunk(entry)
			}
		}()
		_ = conn.ReceiveAll(func(received wire.Message) (err error) { // The archiver connects again.
			var request, answer spoolMessage
			var file []byte
			if _, err := codec.Unmarshal(received.Body, request.visitFields); err != nil {
				return err
			}
			switch received.Type {
			case typeReport:
				s.releaseRetainedChunks(ctx, retained, request.uploadedKeys)
				answer = s.applyReport(conn, request.channels)
			case typeFetch:
				if fetched, file = s.readOldestChunk(ctx, conn, request.channelID); fetched != nil {
					answer.key, answer.fetchDelay = fetched.key, s.paceFetch(len(file))
				}
			case typeRemove:
				if fetched == nil || fetched.key != request.key || !s.dequeueChunk(conn, fetched) {
					break
				}
				if request.reportsUpload && s.canRetainChunks() {
					retained[fetched.key] = fetched
				} else {
					s.spool.removeChunk(ctx, fetched)
				}
			}
			return conn.Send(received.Type, codec.Marshal(nil, answer.visitFields), file)
		})
	})
}

// canRetainChunks leaves half of the spool to the records that no archiver has.
func (s *OriginSpool) canRetainChunks() bool {
	return !s.IsDraining() && s.spool.mediaSize.Load() <= s.spool.getLimit()/2
}

func (s *OriginSpool) releaseRetainedChunks(ctx context.Context, retained map[string]*spoolEntry, uploadedKeys []string) {
	release := func(key string) {
		if entry := retained[key]; entry != nil {
			delete(retained, key)
			s.spool.removeChunk(ctx, entry)
		}
	}
	for _, key := range uploadedKeys {
		release(key)
	}
	for key := range retained {
		if s.canRetainChunks() {
			break
		}
		release(key)
	}
}

func (s *OriginSpool) applyReport(conn *wire.Conn, reports []channelCoverage) (answer spoolMessage) {
	answer.isDraining = s.IsDraining()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reportedAt = time.Now()
	for _, report := range reports {
		for _, written := range s.channels[report.name] {
			written.addReport(report.coverage)
		}
	}
	for channelID, queue := range s.queues {
		if queue.progressAt.IsZero() {
			queue.progressAt = s.reportedAt
		}
		if answer.channelIDs = append(answer.channelIDs, channelID); queue.collector == conn || queue.isStalled() {
			answer.offeredChannelIDs = append(answer.offeredChannelIDs, channelID)
		}
	}
	for name, channels := range s.channels {
		answer.channelNames = append(answer.channelNames, name)
		if queue := s.queues[channels[len(channels)-1].channel.ID]; queue != nil {
			if kept := queue.listKeptRecords(s.reportedAt); len(kept) > 0 {
				answer.channels = append(answer.channels, channelCoverage{name, kept})
			}
		}
	}
	return answer
}

// readOldestChunk returns nil if the channel has no readable chunk, or if another connection collects its chunks.
func (s *OriginSpool) readOldestChunk(ctx context.Context, conn *wire.Conn, channelID uint64) (entry *spoolEntry, file []byte) {
	s.mutex.Lock()
	if queue := s.queues[channelID]; queue != nil && (queue.collector == nil || queue.collector == conn || queue.isStalled()) {
		entry = queue.entries[0]
	}
	s.mutex.Unlock()
	if entry == nil {
		return nil, nil
	}
	file = make([]byte, entry.size)
	if err := s.spool.readStart(ctx, entry.key, file); err != nil {
		if s.dequeueChunk(conn, entry) {
			s.spool.rejectEntry(ctx, entry, err)
		}
		return nil, nil
	}
	return entry, file
}

// dequeueChunk returns false if another connection has removed the chunk.
func (s *OriginSpool) dequeueChunk(conn *wire.Conn, entry *spoolEntry) (wasQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[entry.id.ChannelID]
	if queue == nil || !slices.Contains(queue.entries, entry) {
		return false
	}
	s.uncopied, s.nonRedundant = removeEntry(s.uncopied, entry), removeEntry(s.nonRedundant, entry)
	queue.collector, queue.progressAt = conn, time.Now()
	if queue.entries = slices.DeleteFunc(queue.entries, func(other *spoolEntry) bool { return other == entry }); len(queue.entries) == 0 {
		delete(s.queues, entry.id.ChannelID)
	}
	return true
}
