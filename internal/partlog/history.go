package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// historyLoader finds the records of a state's closed generations on the nodes that hold them.
type historyLoader struct {
	channel     *channel
	generations []*generationHistory
	// endSequence is above the sequence number of each of those records.
	endSequence uint64
	startedAt   time.Duration
	listedAt    time.Duration
	// pending holds the records whose payload Node.fetchHistory must request, newest first.
	pending      []*historyRecord
	requestCount int
	// mayHaveDemand is false if no pending record is demanded, which saves a search.
	mayHaveDemand bool
	// previousEnd is zero until a writer has proven where the broadcast's previous timeline ends.
	previousEnd media.TimelineEnd
}

type generationHistory struct {
	ClosedGeneration
	key Key
	// unlistedHolders have not said what they hold.
	unlistedHolders []string
	// answeredHolders have said it, and storingHolders are those of them that had records of their own.
	answeredHolders, storingHolders []string
	committedCount                  uint64
	records                         []*historyRecord
}

type historyRecord struct {
	header      *media.Header
	key         Key
	holders     []string
	isAnnounced bool
	// hasLostHolders reports that the record has once been left without a holder.
	hasLostHolders bool
	// isDemanded reports that a fan-out child waits for the payload.
	isDemanded bool
	// abandonAt is when a writer stops requesting the payload.
	abandonAt time.Duration
	fetchAttempts
}

func newHistoryRecord(header *media.Header, key Key) *historyRecord {
	return &historyRecord{header: header, key: key, fetchAttempts: fetchAttempts{timeouts: newRequestTimeouts(2 * pingInterval)}}
}

func newHistoryLoader(c *channel) *historyLoader {
	l := &historyLoader{channel: c, endSequence: c.state.findClosedSequenceEnd(), startedAt: c.node.readClock()}
	for index, closed := range c.state.ClosedGenerations {
		l.generations = append(l.generations, &generationHistory{
			ClosedGeneration: closed, key: closed.buildKey(c.name), unlistedHolders: c.state.listHolders(index + 1),
		})
	}
	return l
}

func (l *historyLoader) isExpired() bool {
	return l.channel.findFirstRetainedSequence() >= l.endSequence
}

func (l *historyLoader) requestList(generation *generationHistory) {
	for _, holder := range generation.unlistedHolders {
		l.channel.node.send(holder, &Message{Type: TypeList, Key: generation.key})
	}
}

// renewLists marks the lists of the named nodes as outdated. Their repairs may have allowed other holders to drain.
func (l *historyLoader) renewLists(names []string) {
	for _, generation := range l.generations {
		generation.unlistedHolders = mergeNames(generation.unlistedHolders, names)
	}
}

// addList records a TypeListReply, and returns its generation, or nil if the loader has none with that key.
func (l *historyLoader) addList(message *Message) *generationHistory {
	index := slices.IndexFunc(l.generations, func(g *generationHistory) bool { return g.key == message.Key })
	if index < 0 {
		return nil
	}
	generation, holder := l.generations[index], message.Sender.Name
	if message.FirstIndex == 0 {
		generation.unlistedHolders = removeName(generation.unlistedHolders, holder)
		generation.recordAnswer(holder, message.HasOwnRecords)
	}
	generation.committedCount = max(generation.committedCount, message.CommittedCount)
	for _, header := range message.Headers {
		generation.record(header).addHolder(holder, holder == l.channel.node.self.Name)
	}
	return generation
}

// takePending records a TypeFetchReply, and returns the pending record whose payload it has, or nil.
func (l *historyLoader) takePending(message *Message) *historyRecord {
	index := slices.IndexFunc(l.pending, func(record *historyRecord) bool { return record.isAnsweredBy(message) })
	if index < 0 {
		return nil
	}
	record := l.pending[index]
	if message.Record == nil {
		if record.holders = removeName(record.holders, message.Sender.Name); len(record.holders) == 0 && !record.hasLostHolders {
			record.hasLostHolders = true
			l.renewLists(l.channel.state.ListStoreNames())
		}
		return nil
	}
	l.pending = slices.Delete(l.pending, index, index+1)
	return record
}

func (l *historyLoader) sortPending() {
	slices.SortFunc(l.pending, func(a, b *historyRecord) int { return b.header.Compare(a.header.Position) })
}

func (g *generationHistory) record(header *media.Header) *historyRecord {
	for _, record := range g.records {
		if record.header.Index == header.Index {
			return record
		}
	}
	g.records = append(g.records, newHistoryRecord(header, g.key))
	return g.records[len(g.records)-1]
}

// findEnd returns the index after the last record that may be served. An abandoned generation has no end index, but
// nothing has reused its names, so it extends past the last known commit for as long as records are on two machines.
func (g *generationHistory) findEnd(n *Node) uint64 {
	if !g.IsAbandoned {
		return g.EndIndex
	}
	end := g.committedCount
	for slices.ContainsFunc(g.records, func(r *historyRecord) bool {
		return r.header.Index == end && (r.isAnnounced || n.countMachines(r.holders) >= copyCount)
	}) {
		end++
	}
	return end
}

// countMachines returns the number of machines that are known to run the named nodes.
func (n *Node) countMachines(names []string) int {
	machines := map[string]bool{}
	for _, name := range names {
		if p := n.peersByName[name]; p != nil {
			machines[p.Machine] = true
		} else if name == n.self.Name {
			machines[n.config.Self.Machine] = true
		}
	}
	return len(machines)
}

func (r *historyRecord) addHolder(name string, isLocal bool) {
	switch {
	case slices.Contains(r.holders, name):
	case isLocal:
		r.holders = slices.Insert(r.holders, 0, name)
	default:
		r.holders = append(r.holders, name)
	}
}

func (r *historyRecord) isAnsweredBy(message *Message) bool {
	return r.key == message.Key && r.header.Index == message.Index
}
