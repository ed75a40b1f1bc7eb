package partlog

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// replica is a node's membership in one generation. It lives only in memory, seal included: a restarted process has
// another boot ID, and is no member of any earlier generation.
type replica struct {
	key           Key
	createdAt     time.Duration
	receivedCount uint64
	syncedCount   uint64
	// committedCount is the writer's, as last heard.
	committedCount uint64
	lastSynced     *media.Header
	// discontinuityCount is that of the writer's newest record, as last heard. It needs no working disk.
	discontinuityCount uint64
	// tail holds the records from committedCount on, which a takeover may have to copy.
	tail []*media.Record
	// writerWorkedAt is the arrival of the last probe of a writer that had a quorum.
	writerWorkedAt time.Duration
	// isWriterWorking reports that no later probe has said otherwise.
	isWriterWorking bool
	isSealed        bool
	isFailed        bool
}

// report is what a takeover learns from a sealed member.
type report struct {
	status         Status
	syncedCount    uint64
	committedCount uint64
	// last is the header at syncedCount-1. It may be nil if the generation is empty.
	last *media.Header
	// discontinuityCount is the replica's.
	discontinuityCount uint64
}

// joinGeneration returns the replica that a request addresses. If there can be none, it returns the reason.
func (c *channel) joinGeneration(request *Message) (*replica, Status) {
	generation := request.Key.Generation
	switch {
	case request.TargetBootID != c.node.self.BootID:
		return nil, StatusRestarted
	case generation < c.state.Generation, c.replica != nil && generation < c.replica.key.Generation:
		return nil, StatusRefused
	case c.replica == nil || generation > c.replica.key.Generation:
		first := request.FirstIndex
		c.replica = &replica{key: request.Key, createdAt: c.node.readClock(), receivedCount: first, syncedCount: first, committedCount: first}
	}
	return c.replica, StatusOK
}

// admitWriterRequest returns the unsealed replica that an append or a probe addresses, or refuses the request.
func (c *channel) admitWriterRequest(request *Message) *replica {
	r, status := c.joinGeneration(request)
	if r != nil && r.isSealed {
		r, status = nil, StatusRefused
	}
	if r == nil {
		response := &Message{Type: TypeAcknowledge, Status: status}
		if generation := request.Key.Generation; status == StatusRestarted && generation > c.revokedGeneration && generation >= c.state.Generation {
			response.Probe = request.Probe
		}
		c.node.reply(request, response)
		return nil
	}
	if !c.state.IsClosing && request.Index == 0 { // A writer that stays in a closing generation, or receives nothing, cannot commit, although it runs.
		c.writerSeenAt = c.node.readClock()
	}
	r.committedCount, r.discontinuityCount = max(r.committedCount, request.CommittedCount), max(r.discontinuityCount, request.DiscontinuityCount)
	for ; len(r.tail) > 0 && r.tail[0].Index < r.committedCount; r.tail = slices.Delete(r.tail, 0, 1) {
		c.playlistStart.recordCommit(&r.tail[0].Header, c.node.readClock())
	}
	return r
}

func (c *channel) handleAppend(request *Message) {
	r, record := c.admitWriterRequest(request), request.Record
	if r == nil || r.isFailed || record.Index != r.receivedCount {
		return // The reply to the next probe makes the writer send what is missing.
	}
	r.receivedCount++
	r.tail = append(r.tail, record)
	c.node.writeEntry(Entry{Key: r.key, CommittedCount: r.committedCount, Record: record}, func(err error) {
		// A seal during the sync has reported the tail without this record, so it must not be acknowledged.
		if r.isSealed {
			return
		}
		if r.isFailed = r.isFailed || err != nil; !r.isFailed {
			r.syncedCount, r.lastSynced = record.Index+1, new(record.Header)
		}
		c.node.reply(request, r.buildAcknowledgement(Probe{}))
	})
}

func (c *channel) handleProbe(request *Message) {
	if r := c.admitWriterRequest(request); r != nil {
		if request.Type == TypeProbe {
			if r.isWriterWorking = request.Status == StatusOK; r.isWriterWorking {
				r.writerWorkedAt = c.node.readClock()
			}
		}
		response := r.buildAcknowledgement(request.Probe)
		response.IsRepairComplete = c.repair != nil && c.repair.generation == r.key.Generation && c.repair.isComplete
		c.node.reply(request, response)
	}
}

func (r *replica) buildAcknowledgement(probe Probe) *Message {
	message := &Message{
		Type: TypeAcknowledge, ReceivedCount: r.receivedCount, SyncedCount: r.syncedCount, Index: uint64(r.createdAt), Probe: probe,
		DiscontinuityCount: r.discontinuityCount,
	}
	if r.isFailed {
		message.Status = StatusDiskFailed
	}
	return message
}

func (c *channel) handleSeal(request *Message) {
	r, status := c.joinGeneration(request)
	result := report{status: status}
	if r != nil {
		result = c.sealReplica(r)
	} else if status == StatusRestarted {
		c.revokedGeneration = max(c.revokedGeneration, request.Key.Generation)
	}
	response := &Message{
		Type: TypeReport, Status: result.status, SyncedCount: result.syncedCount, CommittedCount: result.committedCount,
		DiscontinuityCount: result.discontinuityCount, Probe: request.Probe, TargetBootID: request.Sender.BootID,
	}
	if result.last != nil {
		response.Headers = []*media.Header{result.last}
	}
	c.node.reply(request, response)
}

// sealReplica seals the replica, and stops the generation's writer if it is local.
func (c *channel) sealReplica(r *replica) report {
	r.isSealed = true
	if c.writer != nil && c.writer.key == r.key {
		c.writer.freeze()
	}
	if c.finalReport != nil && r.key.Generation == c.state.Generation {
		return *c.finalReport
	}
	return report{status: StatusOK, syncedCount: r.syncedCount, committedCount: r.committedCount, last: r.lastSynced, discontinuityCount: r.discontinuityCount}
}

func (c *channel) handleFetchTail(request *Message) {
	if c.replica == nil || c.replica.key != request.Key {
		return
	}
	for _, record := range c.replica.tail {
		if record.Index == request.Index {
			c.node.reply(request, &Message{Type: TypeFetchTailReply, Record: record})
		}
	}
}

// The remaining requests concern only the disk, so any node answers them, whatever its boot ID.

func (n *Node) handleCopy(request *Message) {
	n.writeEntry(Entry{Key: request.Key, Record: request.Record, IsCopy: true}, func(err error) {
		if err == nil {
			n.reply(request, &Message{Type: TypeCopyReply, Index: request.Record.Index})
		}
	})
}

func (n *Node) handleList(request *Message) {
	response := &Message{Type: TypeListReply, FirstIndex: request.FirstIndex}
	for _, entry := range n.environment.ListEntries(request.Key) {
		response.CommittedCount = max(response.CommittedCount, entry.CommittedCount)
		if entry.Record.Index >= request.FirstIndex {
			response.Headers = append(response.Headers, &entry.Record.Header)
			response.HasOwnRecords = response.HasOwnRecords || !entry.IsCopy
		}
	}
	n.reply(request, response)
}

func (n *Node) handleFetch(request *Message) {
	n.environment.ReadRecord(request.Key, request.Index, func(record *media.Record) {
		n.reply(request, &Message{Type: TypeFetchReply, Index: request.Index, Record: record})
	})
}
