package partlog

import (
	"slices"

	"vaselka/internal/media"
)

// windowRepair runs on a member that State.IncompleteStores names. It copies the retained records of the closed generations
// to the node's disk, and then removes the name. See journal/bugs/loss-1-drain-loses-window.md.
type windowRepair struct {
	*historyLoader
	generation uint64
	// writing holds the records whose write is in progress.
	writing    map[*historyRecord]bool
	isComplete bool
}

// updateRepair starts or ends the repair after a change of the state.
func (c *channel) updateRepair(previous State) {
	repaired := slices.DeleteFunc(slices.Clone(previous.IncompleteStores), func(name string) bool { return slices.Contains(c.state.IncompleteStores, name) })
	if c.writer != nil {
		c.writer.history.renewLists(repaired)
	}
	switch {
	case !c.isMember() || !slices.Contains(c.state.IncompleteStores, c.node.self.Name):
		c.repair = nil
	case c.repair == nil || c.repair.generation != c.state.Generation:
		c.repair = &windowRepair{historyLoader: newHistoryLoader(c), generation: c.state.Generation, writing: map[*historyRecord]bool{}}
		c.repair.listedAt = c.repair.startedAt
		c.activate()
	default:
		c.repair.renewLists(repaired)
	}
}

func (r *windowRepair) tick() {
	c, n := r.channel, r.channel.node
	now := n.readClock()
	if now-r.listedAt < pingInterval+n.commonDelay || !n.mayCopyRecords() && !r.isExpired() {
		return
	}
	r.listedAt = now
	r.isComplete = r.isComplete || r.updatePending()
	if !r.isComplete {
		for _, name := range removeName(c.state.listHolders(len(c.state.ClosedGenerations)), n.self.Name) {
			n.send(name, &Message{Type: TypePlaylistQuery, Key: c.state.key(c.name)})
		}
		return
	}
	// After the loss of a zone, takeovers need etcd first.
	if !c.state.IsClosing && c.takeover == nil && n.areStatesFresh() && now-n.massFailureAt > 2*ProgressTimeout {
		state := c.state
		state.IncompleteStores = removeName(state.IncompleteStores, n.self.Name)
		c.propose(state, writeRepairDone)
	}
}

// updatePending compares the disk with the holders' lists, and reports whether nothing remains to be copied. A holder that does not
// answer matters only if the disk has a hole.
func (r *windowRepair) updatePending() (isComplete bool) {
	if r.pending = nil; r.isExpired() {
		return true
	}
	n, start := r.channel.node, media.Position{Sequence: r.channel.findFirstRetainedSequence()}
	isListed := true
	for index, generation := range r.generations {
		positions := n.environment.ListPositions(generation.key)
		stored := make(map[uint64]*EntryPosition, len(positions))
		for offset := range positions {
			stored[positions[offset].Index] = &positions[offset]
		}
		// The disk has every record from firstIndex to the generation's end.
		firstIndex := generation.EndIndex
		for firstIndex > 0 && stored[firstIndex-1] != nil {
			firstIndex--
		}
		if firstIndex < generation.EndIndex && !start.IsBefore(stored[firstIndex].Position) {
			break
		}
		if !generation.IsAbandoned && firstIndex <= r.findFirstIndex(index) {
			continue
		}
		r.requestList(generation)
		isListed = isListed && len(generation.unlistedHolders) == 0
		for _, record := range generation.records {
			isRetained := (generation.IsAbandoned || record.header.Index < generation.EndIndex) && !record.header.IsBefore(start)
			if isRetained && stored[record.header.Index] == nil && !r.writing[record] && len(record.holders) > 0 {
				r.pending = append(r.pending, record)
			}
		}
	}
	r.sortPending()
	return isListed && len(r.pending) == 0 && len(r.writing) == 0
}

// findFirstIndex returns the index of the first record of generations[index], or 0 if State.ClosedGenerations does not show it.
func (r *windowRepair) findFirstIndex(index int) uint64 {
	if index+1 < len(r.generations) && r.generations[index+1].Timeline == r.generations[index].Timeline {
		return r.generations[index+1].EndIndex
	}
	return 0
}

func (r *windowRepair) receive(message *Message) {
	if message.Type == TypeListReply {
		r.addList(message)
		return
	}
	n, record := r.channel.node, r.takePending(message)
	// The local writer's requests do not wait for the disk, so their replies can exceed the bound. The repair then asks again.
	if record == nil || n.lacksSpace() || n.copyWriteSize >= 2*maxFetchSize {
		return
	}
	index := slices.IndexFunc(r.generations, func(g *generationHistory) bool { return g.key == record.key })
	r.writing[record] = true
	n.copyWriteSize += record.calculateFetchSize()
	n.writeEntry(Entry{Key: record.key, CommittedCount: r.generations[index].findEnd(n), Record: message.Record, IsCopy: true}, func(error) {
		delete(r.writing, record) // After an error, updatePending finds the record missing again.
		n.copyWriteSize -= record.calculateFetchSize()
		n.fetchHistory()
	})
}

// canStoreCopies reports whether repairs may request more records. They get only what live records leave of the disk.
func (n *Node) canStoreCopies() bool {
	if n.lacksSpace() {
		return false
	}
	if n.isOverloaded() || n.health() == HealthDegraded {
		return n.copyWriteSize == 0 && len(n.fetcher.inFlight) == 0
	}
	return n.copyWriteSize < maxFetchSize && n.health() != HealthFailed
}

// expireIncompleteStores empties State.IncompleteStores when nothing is left to copy. A member whose disk is full never
// removes its own name.
func (w *Writer) expireIncompleteStores() {
	c := w.channel
	if len(c.state.IncompleteStores) > 0 && !c.state.IsClosing && c.findFirstRetainedSequence() >= w.historyEndSequence {
		state := c.state
		state.IncompleteStores = nil
		c.propose(state, writeRepairDone)
	}
}

// removeRepairedStores returns state without the names in IncompleteStores whose repair is complete. A member's own
// write loses every conflict with a writer that writes without a pause, as in an auction far from etcd's leader.
func (w *Writer) removeRepairedStores(state State) State {
	for _, f := range w.followers {
		if f.isRepairComplete && !w.isFrozen() && slices.Contains(state.IncompleteStores, f.Name) {
			state.IncompleteStores = removeName(state.IncompleteStores, f.Name)
		}
	}
	return state
}

// listIncompleteStores returns the State.IncompleteStores of the generation in which members follow closed.
func (t *takeover) listIncompleteStores(closed State, members []Member, isAbandoned bool) (names []string) {
	for _, member := range members {
		if isAbandoned || slices.Contains(closed.IncompleteStores, member.Name) || !t.hasSynced(member, closed.FirstIndex) {
			names = append(names, member.Name)
		}
	}
	return names
}

// hasSynced reports whether a process is known to have stored the closing generation's records up to endIndex.
func (t *takeover) hasSynced(member Member, endIndex uint64) bool {
	c := t.channel
	index := slices.IndexFunc(c.state.Members, member.isSameProcess)
	switch {
	case index < 0:
		return false
	case endIndex == c.state.FirstIndex:
		return true
	case c.writer != nil:
		return slices.ContainsFunc(c.writer.followers, func(f *follower) bool { return f.isSameProcess(member) && f.syncedCount >= endIndex })
	}
	// A final report has the writer's commits, which its own disk may lack.
	result := t.reports[index]
	return result != nil && result.status == StatusOK && result.syncedCount >= endIndex
}

// isNeededForRepair reports whether the window has fewer than two other complete stores, and a member can still copy from this node.
func (c *channel) isNeededForRepair() bool {
	n := c.node
	hasRecords := func(closed ClosedGeneration) bool {
		return len(n.environment.ListPositions(closed.buildKey(c.name))) > 0
	}
	if !slices.Contains(c.state.listHolders(len(c.state.ClosedGenerations)), n.self.Name) {
		return false
	}
	if c.watchState(); !c.isLoaded {
		return n.areStatesFresh()
	}
	completeCount, isRepairing := 0, false
	for _, member := range c.state.Members {
		switch p := n.peersByName[member.Name]; {
		case p == nil || p.BootID != member.BootID || p.isDisconnected && p.isMonitored:
		case slices.Contains(c.state.IncompleteStores, member.Name):
			isRepairing = true
		case !n.isSuspected(p):
			completeCount++
		}
	}
	return completeCount < copyCount && isRepairing && slices.ContainsFunc(c.state.ClosedGenerations, hasRecords)
}
