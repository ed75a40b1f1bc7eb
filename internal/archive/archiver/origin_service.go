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
	s.insertChunk(entry)
}

// insertChunk requires the mutex.
func (s *OriginSpool) insertChunk(entry *spoolEntry) {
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
		// retained has the chunks that the archiver has collected and not uploaded, by key. Some may have been evicted.
		retained := map[string]*spoolEntry{}
		defer s.requeueChunks(retained)
		_ = conn.ReceiveAll(func(received wire.Message) (err error) { // The archiver connects again.
			var request, answer spoolMessage
			var file []byte
			if _, err := codec.Unmarshal(received.Body, request.visitFields); err != nil {
				return err
			}
			switch received.Type {
			case typeReport:
				s.releaseChunks(ctx, retained, request.uploadedKeys)
				answer = s.applyReport(conn, request)
			case typeFetch:
				if fetched, file = s.readOldestChunk(ctx, conn, request.channelID); fetched != nil {
					answer.key, answer.fetchDelay = fetched.key, s.paceFetch(len(file))
				}
			case typeRemove:
				switch {
				case fetched == nil || fetched.key != request.key:
				case request.reportsUpload:
					if s.retainChunk(conn, fetched) {
						retained[fetched.key] = fetched
					}
				case s.takeChunk(conn, fetched):
					s.spool.removeChunk(ctx, fetched)
				}
			}
			return conn.Send(received.Type, codec.Marshal(nil, answer.visitFields), file)
		})
	})
}

func (s *OriginSpool) applyReport(conn *wire.Conn, request spoolMessage) (answer spoolMessage) {
	answer.isDraining = s.IsDraining()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.reportedAt = time.Now(); !request.provesContinuity {
		s.legacyReportedAt = s.reportedAt
	}
	for _, report := range request.channels {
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
		if s.takeChunk(conn, entry) {
			s.spool.rejectEntry(ctx, entry, err)
		}
		return nil, nil
	}
	return entry, file
}

// takeChunk is dequeueChunk for a caller that lacks the mutex.
func (s *OriginSpool) takeChunk(conn *wire.Conn, entry *spoolEntry) (wasQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.dequeueChunk(conn, entry)
}

// dequeueChunk returns false if another connection or an eviction has removed the chunk. It requires the mutex.
func (s *OriginSpool) dequeueChunk(conn *wire.Conn, entry *spoolEntry) (wasQueued bool) {
	queue := s.queues[entry.id.ChannelID]
	if queue == nil || !slices.Contains(queue.entries, entry) {
		return false
	}
	queue.collector, queue.progressAt = conn, time.Now()
	s.forgetChunk(entry)
	return true
}
