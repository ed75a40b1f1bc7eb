package partlog

import (
	"errors"
	"fmt"
	"time"

	"vaselka/internal/media"
)

// ErrSuperseded is wrapped by the reason of a writer that stopped because a takeover replaced it.
var ErrSuperseded = errors.New("the writer was superseded")

// channel is everything that a node knows about one channel name. It is driven by the state in etcd: a proposal has
// no effect until it is observed, so a write whose reply was lost needs no handling of its own.
type channel struct {
	node *Node
	name string
	// seed varies this node's placements and timeouts between channels.
	seed     uint64
	isActive bool
	stateWatch
	audience audience

	state    State
	revision int64
	swapProgress
	// proposedAt is the time of this node's first proposal of proposedGeneration, the highest that it has proposed.
	proposedGeneration uint64
	proposedAt         time.Duration
	// generationObservedAt is when this node first observed the state's generation.
	generationObservedAt time.Duration
	// writerSeenAt is the time of the last evidence that the state's writer is running.
	writerSeenAt time.Duration
	referredAt   time.Duration
	// endObservedAt is when this node first observed the state's EndSequence, or an earlier time that the end is known to precede.
	endObservedAt time.Duration
	// revokedGeneration is the highest generation for which this node, as an arbiter or a restarted member, extends no lease.
	revokedGeneration uint64
	playlistStart     playlistStart

	replica      *replica
	writer       *Writer
	takeover     *takeover
	repair       *windowRepair
	acquisitions []acquisition

	regionHandover regionHandover
	// finalReport is set once this node, as the writer of the state's generation, has stopped committing in it.
	finalReport *report
	frozenAt    time.Duration
	isReleasing bool
	// releaseReason is the EndReason of that release, if the broadcast is open.
	releaseReason EndReason
}

func (c *channel) activate() {
	if !c.isActive {
		c.isActive = true
		c.node.activeChannels = append(c.node.activeChannels, c)
	}
}

func (c *channel) receive(message *Message) {
	c.watchState()
	c.observeViewerCount(message.ViewerCount)
	switch message.Type {
	case TypeLocate:
		c.handleLocate(message)
	case TypeLocateReply:
		c.handleLocateReply(message)
	case TypeAppend:
		c.handleAppend(message)
	case TypeProbe, TypeLossProbe:
		c.handleProbe(message)
	case TypeSeal:
		c.handleSeal(message)
	case TypeFetchTail:
		c.handleFetchTail(message)
	case TypeQuery:
		c.handleQuery(message)
	case TypeWitnessQuery:
		c.handleWitnessQuery(message)
	case TypeHandover:
		c.handleHandover(message)
	case TypePlaylistQuery:
		c.node.reply(message, &Message{Type: TypePlaylistReply, Index: c.playlistStart.firstListedSequence, FirstIndex: c.findFirstRetainedSequence()})
	case TypePlaylistReply:
		c.playlistStart.advanceTo(message.Index, c.node.readClock())
		c.playlistStart.firstRetainedSequence = max(c.playlistStart.firstRetainedSequence, message.FirstIndex)
	case TypeAcknowledge:
		if c.writer != nil && message.Key == c.writer.key {
			c.writer.handleAcknowledgement(message)
		}
	case TypeLeaseGrant:
		if c.writer != nil && message.Key == c.writer.key {
			c.writer.handleLeaseGrant(message)
		}
	case TypeLeaseRevocation:
		c.handleLeaseRevocation(message)
	case TypeReferral:
		if c.writer != nil {
			c.writer.handleReferral()
		}
	case TypeListReply, TypeFetchReply:
		c.receiveHistory(message)
	case TypeQueryReply, TypeWitnessReply, TypeReport, TypeFetchTailReply, TypeCopyReply, TypeLeaseRevoked, TypeFenceReply:
		if c.takeover != nil && message.Key == c.takeover.key {
			c.takeover.receive(message)
			c.advance()
		}
	}
}

func (c *channel) receiveHistory(message *Message) {
	if message.Type == TypeFetchReply {
		c.node.fetcher.observeReply(message)
	} else if c.takeover != nil && message.Key == c.takeover.key {
		c.takeover.receive(message)
	}
	if c.writer != nil {
		c.writer.receiveHistory(message)
	}
	if c.repair != nil {
		c.repair.receive(message)
	}
	c.node.fetchHistory()
}

func (c *channel) observeState(state State, revision int64) {
	if revision <= c.revision {
		return
	}
	previous := c.state
	c.state, c.revision, c.queuedSwap = state, revision, nil
	if state.EndSequence != previous.EndSequence {
		c.endObservedAt = c.node.readClock()
	}
	if state.Phase == PhaseUnlisted || state.Phase == PhaseExpired { // The writer's clock has measured media.Retention since the end.
		c.endObservedAt = min(c.endObservedAt, c.node.readClock()-media.Retention*3/4)
	}
	c.node.addLoad(previous.Members, -1, c.isNamedAsWriter())
	c.node.addLoad(state.Members, 1, c.isNamedAsWriter())
	if state.Generation != previous.Generation {
		c.enterGeneration(previous)
	}
	c.updateRepair(previous)
	c.advance()
}

// enterGeneration discards what belonged to earlier generations, and starts, continues or stops the writer.
func (c *channel) enterGeneration(previous State) {
	n := c.node
	if c.takeover != nil && c.isNamedAsWriter() {
		n.observer.OnGenerationOpened(c.name, c.state, c.takeover.cause, c.takeover.reason, c.takeover.finishTiming())
	}
	isRelocation := c.takeover != nil && c.takeover.reason == reasonCPU
	fencedDuration := c.takeover.measureFencedDuration()
	c.takeover, c.finalReport, c.writerSeenAt, c.generationObservedAt = nil, nil, n.readClock(), n.readClock()
	if c.state.WriterName() != previous.WriterName() {
		c.regionHandover = regionHandover{}
	}
	c.isReleasing = c.isReleasing && c.isNamedAsWriter() && c.state.Timeline == previous.Timeline
	if c.replica != nil && c.replica.key.Generation < c.state.Generation {
		c.replica = nil
	}
	if w := c.writer; w != nil && (!c.isNamedAsWriter() || w.Timeline != c.state.Timeline || w.committedCount != c.state.FirstIndex) {
		w.stop(fmt.Errorf("%w by generation %d of %q", ErrSuperseded, c.state.Generation, c.state.WriterName()))
	} else if w != nil && w.isBlockedByFullDisks() {
		w.stop(errDisksFull)
	}
	if c.isReleasing {
		c.finalReport = &report{status: StatusFinal, syncedCount: c.state.FirstIndex, committedCount: c.state.FirstIndex, last: c.state.decodePreviousHeader()}
	}
	if !c.isNamedAsWriter() || c.isReleasing {
		return
	}
	if c.writer == nil {
		if c.startWriter(fencedDuration); isRelocation {
			c.writer.relocatedAt = n.readClock()
		}
	}
	c.writer.openGeneration()
}

func (c *channel) isNamedAsWriter() bool {
	return c.state.HasWriter() && c.state.Members[0].isSameProcess(c.node.self)
}

// advance takes the next step of whatever is in progress. It is idempotent, and follows every relevant event.
func (c *channel) advance() {
	c.answerAcquisitions()
	switch {
	case c.isReleasing && c.finalReport.last == nil && c.state.Predecessor != nil:
		c.propose(c.state.revertTimeline(c.releaseReason), writeRelease)
	case c.isReleasing:
		c.propose(c.state.release(c.finalReport.last, c.releaseReason), writeRelease)
	case c.takeover != nil:
		c.takeover.advance()
	case c.writer != nil:
		c.writer.updateState()
		c.writer.expireIncompleteStores()
	}
}
