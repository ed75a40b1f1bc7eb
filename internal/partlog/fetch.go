package partlog

import (
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	// maxFetchSize bounds a node's payload bytes in flight in each fetchClass, so that history leaves bandwidth for live records.
	maxFetchSize = 1 << 20
	// historyBytesPerSecond limits the payloads that nobody waits for to 320 Mbit/s. After a zone loss a node loads many windows at once.
	historyBytesPerSecond = 40_000_000
	// minPacedSize is the payload that costs as much CPU time as the rest of a fetch. It limits small ones to 1,000 a second.
	minPacedSize = 40_000
)

// fetcher holds a node's requests for stored payloads, of all channels.
type fetcher struct {
	inFlight []*historyRecord
	// timedOutAt holds, by name, when a request last timed out at a holder that has sent no timely reply since.
	timedOutAt map[string]time.Duration
	// pacedAt is the time from which the next payload that nobody waits for may be requested.
	pacedAt time.Duration
}

// fetchClass separates the requests that must not wait for each other.
type fetchClass struct {
	isDemanded, isHolderSuspected bool
}

type fetchAttempts struct {
	// requestedHolder is empty unless a request is in flight.
	requestedHolder string
	requestClass    fetchClass
	requestDeadline time.Duration
	timeouts        backoff.ExponentialBackOff
}

// isSuspectedHolder reports whether a request to the named node is likely to get no reply. A node with a hung disk answers pings.
func (n *Node) isSuspectedHolder(name string) bool {
	if _, hasTimedOut := n.fetcher.timedOutAt[name]; hasTimedOut || name == n.self.Name {
		return hasTimedOut
	}
	p := n.peersByName[name]
	return p == nil || n.isSuspected(p)
}

func (n *Node) hasWorkingHolder(record *historyRecord) bool {
	return slices.ContainsFunc(record.holders, func(name string) bool { return !n.isSuspectedHolder(name) })
}

// selectHolder returns the first of a record's holders that is not suspected, or else the first.
func (n *Node) selectHolder(record *historyRecord) (name string, isSuspected bool) {
	index := slices.IndexFunc(record.holders, func(name string) bool { return !n.isSuspectedHolder(name) })
	return record.holders[max(index, 0)], index < 0
}

// expireFetches ends the requests that have timed out, and those whose holder has failed if another can take them.
func (n *Node) expireFetches() {
	now, f := n.readClock(), &n.fetcher
	maps.DeleteFunc(f.timedOutAt, func(_ string, timedOutAt time.Duration) bool { return now-timedOutAt > HoldDownPeriod })
	f.endRequests(func(record *historyRecord) bool {
		holder := record.requestedHolder
		if now > record.requestDeadline {
			f.timedOutAt[holder], record.holders = now, append(removeName(record.holders, holder), holder)
			return true
		}
		return n.isSuspectedHolder(holder) && n.hasWorkingHolder(record)
	})
}

func (f *fetcher) observeReply(message *Message) {
	f.endRequests(func(record *historyRecord) bool {
		if record.isAnsweredBy(message) && record.requestedHolder == message.Sender.Name {
			delete(f.timedOutAt, message.Sender.Name)
			return true
		}
		return record.isAnsweredBy(message) && message.Record != nil
	})
}

func (f *fetcher) endRequests(isEnded func(*historyRecord) bool) {
	f.inFlight = slices.DeleteFunc(f.inFlight, func(record *historyRecord) bool {
		if isEnded(record) {
			record.requestedHolder = ""
		}
		return record.requestedHolder == ""
	})
}

func (f *fetcher) isFull(class fetchClass) bool {
	size := 0
	for _, record := range f.inFlight {
		if record.requestClass == class {
			size += record.calculateFetchSize()
		}
	}
	return size >= maxFetchSize
}

// calculateFetchSize returns the record's share of maxFetchSize, which allows from 4 to 16 requests.
func (r *historyRecord) calculateFetchSize() int {
	return min(max(r.header.PayloadSize(), maxFetchSize/16), maxFetchSize/4)
}

// isRequested also covers a request by the channel's other loader, because both receive the reply.
func (f *fetcher) isRequested(record *historyRecord) bool {
	return slices.ContainsFunc(f.inFlight, func(other *historyRecord) bool {
		return other.header.Index == record.header.Index && other.key == record.key
	})
}

// fetchHistory fills the node's payload requests. Those that nobody waits for are paced, and yield to live records.
func (n *Node) fetchHistory() {
	now, f := n.readClock(), &n.fetcher
	for n.fetchNextRecord(true) != nil {
		continue
	}
	for !n.congestion.isBacklogged() && n.mayCopyRecords() && !n.shedding.hasUrgentTakeovers && now >= f.pacedAt {
		record := n.fetchNextRecord(false)
		if record == nil {
			return
		}
		f.pacedAt = max(f.pacedAt, now-TickInterval) + time.Duration(max(record.header.PayloadSize(), minPacedSize))*time.Second/historyBytesPerSecond
	}
}

// fetchNextRecord requests a record of the loader that has requested least, so that many channels advance together. It
// returns nil if no record can be requested.
func (n *Node) fetchNextRecord(isDemanded bool) (next *historyRecord) {
	var selected *historyLoader
	considerLoader := func(l *historyLoader) {
		// A new writer first serves its encoder's replay and its children's barriers.
		isDue := isDemanded || n.tickedAt-l.startedAt >= barrierTimeout
		if isDue && (selected == nil || l.requestCount < selected.requestCount) {
			if record := n.selectRecord(l, isDemanded); record != nil {
				selected, next = l, record
			}
		}
	}
	canStoreCopies := !isDemanded && n.canStoreCopies()
	for _, c := range n.activeChannels {
		if c.writer != nil {
			considerLoader(c.writer.history)
		}
		if c.repair != nil && canStoreCopies {
			considerLoader(c.repair.historyLoader)
		}
	}
	if next == nil {
		return nil
	}
	selected.requestCount++
	next.requestedHolder, next.requestClass.isHolderSuspected = n.selectHolder(next)
	next.requestClass.isDemanded, next.requestDeadline = isDemanded, n.readClock()+next.timeouts.NextBackOff()+calculateAllowance(n.GetQueueDelay())
	n.fetcher.inFlight = append(n.fetcher.inFlight, next)
	n.send(next.requestedHolder, &Message{Type: TypeFetch, Key: next.key, Index: next.header.Index})
	return next
}

// selectRecord returns the loader's newest record that can be requested, or nil.
func (n *Node) selectRecord(l *historyLoader, isDemanded bool) *historyRecord {
	if isDemanded {
		if l.mayHaveDemand = l.mayHaveDemand && slices.ContainsFunc(l.pending, func(r *historyRecord) bool { return r.isDemanded }); !l.mayHaveDemand {
			return nil
		}
	}
	for _, record := range l.pending {
		if record.isDemanded != isDemanded || len(record.holders) == 0 || n.fetcher.isRequested(record) {
			continue
		}
		_, isSuspected := n.selectHolder(record)
		if !n.fetcher.isFull(fetchClass{isDemanded, isSuspected}) {
			return record
		}
		if !isSuspected {
			break
		}
	}
	return nil
}
