package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

const (
	// maxFetchCount bounds a node's payload requests in flight, so that history leaves bandwidth for live records.
	maxFetchCount = 4
	// urgentRecordCount is how many payloads a channel loads while live records are backlogged: the 3 s that players buffer.
	urgentRecordCount = 15
	// historyBytesPerSecond limits a node's other payloads to 320 Mbit/s. After a zone loss it loads many windows at once.
	historyBytesPerSecond = 40_000_000
)

// historyLoader reads the window that preceded a writer from the nodes that hold it. Commits do not wait for it.
// All headers arrive in one round trip, and the payloads follow, newest first.
type historyLoader struct {
	writer      *Writer
	generations []*generationHistory
	startedAt   time.Duration
	listedAt    time.Duration
	// pending holds the records whose payload is missing, newest first.
	pending     []*historyRecord
	loadedCount int
}

type generationHistory struct {
	ClosedGeneration
	key Key
	// unlistedHolders have not said what they hold.
	unlistedHolders []string
	committedCount  uint64
	records         []*historyRecord
}

type historyRecord struct {
	header      *media.Header
	key         Key
	holders     []string
	isAnnounced bool
	// requestedAt is 0 unless a request is in flight, which is then addressed to the first of holders.
	requestedAt  time.Duration
	requestCount int
}

func startHistoryLoader(w *Writer, history []ClosedGeneration) *historyLoader {
	if len(history) == 0 {
		return nil
	}
	l := &historyLoader{writer: w, startedAt: w.node.readClock()}
	for _, closed := range history {
		l.generations = append(l.generations, &generationHistory{
			ClosedGeneration: closed,
			key:              Key{Channel: w.Channel, Timeline: closed.Timeline, Generation: closed.Generation},
			unlistedHolders:  slices.Clone(closed.Holders),
		})
	}
	l.requestLists()
	return l
}

func (l *historyLoader) requestLists() {
	l.listedAt = l.writer.node.readClock()
	for _, generation := range l.generations {
		for _, holder := range generation.unlistedHolders {
			l.writer.node.send(holder, &Message{Type: TypeList, Key: generation.key})
		}
	}
}

func (l *historyLoader) tick() {
	now := l.writer.node.readClock()
	isListed := !slices.ContainsFunc(l.generations, func(g *generationHistory) bool { return len(g.unlistedHolders) > 0 })
	if now-l.startedAt > recoveryPeriod || isListed && len(l.pending) == 0 {
		l.writer.history = nil
		return
	}
	if now-l.listedAt >= pingInterval {
		l.requestLists()
	}
	for _, record := range l.pending {
		if record.requestedAt != 0 && now-record.requestedAt > backOff(2*pingInterval, record.requestCount) {
			record.requestedAt, record.holders = 0, append(record.holders[1:], record.holders[0])
		}
	}
}

func (l *historyLoader) receive(message *Message) {
	if message.Type == TypeFetchReply {
		l.handlePayload(message)
	} else if index := slices.IndexFunc(l.generations, func(g *generationHistory) bool { return g.key == message.Key }); index >= 0 {
		l.handleList(l.generations[index], message)
	}
	l.writer.node.fetchHistory()
}

func (l *historyLoader) handleList(generation *generationHistory, message *Message) {
	holder := message.Sender.Name
	generation.unlistedHolders = slices.DeleteFunc(generation.unlistedHolders, func(name string) bool { return name == holder })
	generation.committedCount = max(generation.committedCount, message.CommittedCount)
	for _, header := range message.Headers {
		generation.record(header).addHolder(holder, holder == l.writer.node.self.Name)
	}
	var announced []*media.Record
	end := generation.findEnd()
	for _, record := range generation.records {
		if !record.isAnnounced && record.header.Index < end {
			record.isAnnounced = true
			announced = append(announced, &media.Record{Header: *record.header})
			if record.header.PayloadSize() > 0 {
				l.pending = append(l.pending, record)
			}
		}
	}
	if len(announced) > 0 {
		slices.SortFunc(l.pending, func(a, b *historyRecord) int { return b.header.Compare(a.header.Position) })
		l.writer.node.observer.OnHistoryLoaded(l.writer, announced)
	}
}

func (g *generationHistory) record(header *media.Header) *historyRecord {
	for _, record := range g.records {
		if record.header.Index == header.Index {
			return record
		}
	}
	g.records = append(g.records, &historyRecord{header: header, key: g.key})
	return g.records[len(g.records)-1]
}

// findEnd returns the index after the last record that may be served. An abandoned generation has no end index, but
// nothing has reused its names, so it extends past the last known commit for as long as records are on two disks.
func (g *generationHistory) findEnd() uint64 {
	if !g.IsAbandoned {
		return g.EndIndex
	}
	end := g.committedCount
	for slices.ContainsFunc(g.records, func(r *historyRecord) bool { return r.header.Index == end && len(r.holders) >= copyCount }) {
		end++
	}
	return end
}

func (r *historyRecord) addHolder(name string, isLocal bool) {
	switch {
	case slices.Contains(r.holders, name):
	case isLocal && r.requestedAt == 0:
		r.holders = slices.Insert(r.holders, 0, name)
	default:
		r.holders = append(r.holders, name)
	}
}

func (l *historyLoader) handlePayload(message *Message) {
	index := slices.IndexFunc(l.pending, func(record *historyRecord) bool {
		return record.key == message.Key && record.header.Index == message.Index
	})
	if index < 0 {
		return
	}
	if record := l.pending[index]; message.Record == nil {
		record.requestedAt = 0
		record.holders = slices.DeleteFunc(record.holders, func(name string) bool { return name == message.Sender.Name })
		return
	}
	l.pending = slices.Delete(l.pending, index, index+1)
	l.loadedCount++
	l.writer.node.observer.OnHistoryLoaded(l.writer, []*media.Record{message.Record})
}

// fetchHistory fills the node's payload requests. The channel that has loaded least goes first, so after many
// takeovers at once, every channel gets the parts that viewers are waiting for before any gets its oldest.
func (n *Node) fetchHistory() {
	for {
		var next *historyRecord
		inFlightCount, nextRank := 0, 0
		for _, c := range n.activeChannels {
			if c.writer == nil || c.writer.history == nil {
				continue
			}
			record, requestedCount := c.writer.history.findNextRecord()
			inFlightCount += requestedCount
			if rank := c.writer.history.loadedCount + requestedCount; record != nil && (next == nil || rank < nextRank) {
				next, nextRank = record, rank
			}
		}
		now := n.readClock()
		if next == nil || inFlightCount >= maxFetchCount {
			return
		}
		if nextRank >= urgentRecordCount {
			if n.congestion.isBacklogged() || now < n.historyPacedAt {
				return
			}
			n.historyPacedAt = max(n.historyPacedAt, now-TickInterval) + time.Duration(next.header.PayloadSize())*time.Second/historyBytesPerSecond
		}
		next.requestedAt = now
		next.requestCount++
		n.send(next.holders[0], &Message{Type: TypeFetch, Key: next.key, Index: next.header.Index})
	}
}

// findNextRecord returns the newest record that can be requested, or nil, and the number of requests in flight.
func (l *historyLoader) findNextRecord() (next *historyRecord, requestedCount int) {
	for _, record := range l.pending {
		if record.requestedAt != 0 {
			requestedCount++
		} else if next == nil && len(record.holders) > 0 {
			next = record
		}
	}
	return next, requestedCount
}
