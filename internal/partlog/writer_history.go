package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// A writer passes the window that preceded it to its observer. Commits do not wait for that. All headers arrive in one round
// trip, and the payloads follow, newest first.

// tickHistory asks for the window until it has expired. It asks for an abandoned generation for as long as that may lack a
// committed record, because no other node can have given its last records to an archiver.
func (w *Writer) tickHistory() {
	l, now := w.history, w.node.readClock()
	isExpired, interval := len(l.generations) > 0 && now-l.startedAt > RecoveryPeriod && l.isExpired(), pingInterval
	if isExpired {
		interval = ProgressTimeout
	}
	if now-l.listedAt < interval+2*calculateAllowance(w.node.GetQueueDelay()) {
		return
	}
	l.listedAt = now
	l.pending = slices.DeleteFunc(l.pending, func(record *historyRecord) bool { return now > record.abandonAt })
	isListed, isLocal := true, w.defersRemoteLists()
	for _, generation := range l.generations {
		if isLocal && !generation.IsAbandoned {
			if isListed = false; slices.Contains(generation.unlistedHolders, w.node.self.Name) {
				w.node.send(w.node.self.Name, &Message{Type: TypeList, Key: generation.key})
			}
		} else if !isExpired || generation.IsAbandoned && !l.hasAllCommits(generation) {
			l.requestList(generation)
			isListed = !w.requestTailList(generation) && len(generation.unlistedHolders) == 0 && isListed
		}
	}
	if w.provePreviousEnd(); isListed {
		l.generations = nil
	}
}

// defersRemoteLists reports that the node's own disk has the window, and that takeovers may still need the CPU time that the other holders'
// lists would cost. Those only name further holders, for a record that turns out to be damaged.
func (w *Writer) defersRemoteLists() bool {
	delay := barrierTimeout + time.Duration(w.channel.seed%uint64(failureTimeout))
	return w.node.readClock()-w.history.startedAt < delay && !slices.Contains(w.channel.state.IncompleteStores, w.node.self.Name)
}

// requestTailList reports whether an abandoned generation ends with records that are on one machine, and asks the members
// whether they have copied them. Such a record may have been committed on a store that is lost.
func (w *Writer) requestTailList(generation *generationHistory) bool {
	if !generation.IsAbandoned {
		return false
	}
	w.announceRecords(generation) // A holder's machine may have become known since its list arrived.
	if !slices.ContainsFunc(generation.records, func(record *historyRecord) bool { return !record.isAnnounced }) {
		return false
	}
	for _, member := range w.channel.state.Members {
		w.node.send(member.Name, &Message{Type: TypeList, Key: generation.key, FirstIndex: generation.findEnd(w.node)})
	}
	return true
}

func (w *Writer) receiveHistory(message *Message) {
	if message.Type == TypeListReply {
		if generation := w.history.addList(message); generation != nil {
			w.announceRecords(generation)
			w.provePreviousEnd()
		}
	} else if w.history.takePending(message) != nil {
		w.node.observer.OnHistoryLoaded(w, []*media.Record{message.Record})
	}
}

func (w *Writer) announceRecords(generation *generationHistory) {
	var announced []*media.Record
	end := generation.findEnd(w.node)
	for _, record := range generation.records {
		if !record.isAnnounced && record.header.Index < end {
			record.isAnnounced, record.abandonAt = true, w.node.readClock()+RecoveryPeriod
			announced = append(announced, &media.Record{Header: *record.header})
			if record.header.PayloadSize() > 0 {
				w.history.pending = append(w.history.pending, record)
			}
		}
	}
	if len(announced) > 0 {
		w.history.sortPending()
		w.node.observer.OnHistoryLoaded(w, announced)
	}
}

// recordAnswer considers only a holder's first list.
func (g *generationHistory) recordAnswer(holder string, hasOwnRecords bool) {
	if slices.Contains(g.Holders, holder) && !slices.Contains(g.answeredHolders, holder) {
		if g.answeredHolders = append(g.answeredHolders, holder); hasOwnRecords {
			g.storingHolders = append(g.storingHolders, holder)
		}
	}
}

// provePreviousEnd sets previousEnd once the lists contain every record that the previous timeline can have committed.
func (w *Writer) provePreviousEnd() {
	l := w.history
	if l.previousEnd.Timeline != 0 || w.Timeline == w.BroadcastID() {
		return
	}
	for _, generation := range l.generations {
		if generation.Timeline == w.Timeline {
			continue
		} else if generation.IsAbandoned && !l.hasAllCommits(generation) {
			return
		}
		if end := generation.findEnd(w.node); end > 0 {
			l.previousEnd = media.TimelineEnd{Timeline: generation.Timeline, EndIndex: end}
			return
		}
	}
}

// hasAllCommits reports whether each record that an abandoned generation has committed is announced. Such a record is on copyCount
// of at most storeCount members. An empty list counts only from a holder that has earlier records, and so has kept its disk.
func (l *historyLoader) hasAllCommits(abandoned *generationHistory) bool {
	intactCount, earlier := 0, l.generations[slices.Index(l.generations, abandoned):]
	for _, holder := range abandoned.answeredHolders {
		if slices.ContainsFunc(earlier, func(g *generationHistory) bool { return slices.Contains(g.storingHolders, holder) }) {
			intactCount++
		}
	}
	unknownCount := min(len(abandoned.Holders)-intactCount, max(storeCount-len(abandoned.storingHolders), 0))
	return unknownCount < copyCount && !slices.ContainsFunc(abandoned.records, func(record *historyRecord) bool {
		return !record.isAnnounced && len(record.holders)+unknownCount >= copyCount
	})
}

// RequestPayload makes the channel's local writer pass a committed record to Observer.OnHistoryLoaded, ahead of its history.
func (n *Node) RequestPayload(channelName string, header *media.Header) {
	c := n.channelsByName[channelName]
	if c == nil || c.writer == nil {
		return
	}
	l := c.writer.history
	index, isPending := slices.BinarySearchFunc(l.pending, header.Position, func(record *historyRecord, position media.Position) int {
		return position.Compare(record.header.Position)
	})
	generation, holders := c.state.locateRecord(header)
	if !isPending {
		l.pending = slices.Insert(l.pending, index, newHistoryRecord(header, Key{Channel: c.name, Timeline: header.Timeline, Generation: generation}))
	}
	record := l.pending[index]
	l.mayHaveDemand, record.isDemanded, record.abandonAt = true, true, n.readClock()+RecoveryPeriod
	for _, name := range holders {
		record.addHolder(name, name == n.self.Name)
	}
	n.fetchHistory()
}
