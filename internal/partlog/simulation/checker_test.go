package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/partlog"
)

// channel holds the truth about one channel name, and checks the nodes' behaviour against it.
type channel struct {
	world *world
	name  string
	id    uint64

	// state and revision are the value in etcd.
	state    partlog.State
	revision int64
	// A member of etcd may still have the previous value shortly after writtenAt.
	previousState    partlog.State
	previousRevision int64
	writtenAt        time.Duration
	// hasWriterSince is the start of the newest period with a writer.
	hasWriterSince time.Duration
	// openSince is the start of the newest broadcast.
	openSince time.Duration
	// keyRevision is the revision of the channel's configuration. Each change revokes the previous stream key.
	keyRevision int64
	// endedState is the last state of the ended timeline that the current one directly follows, or zero.
	endedState partlog.State
	outbox
	hasDiscontinuities bool

	isEncoderIdle    bool
	isWorkloadPaused bool
	skipsSequences   bool
	encoderBroadcast *broadcast
	// encoderHosts, unless it is nil, holds the only origins that the encoder tries.
	encoderHosts []*host
	// hasNoReferrals sends barriers only to the channel's writers, so that they cause no handover.
	hasNoReferrals bool
	// isEncoderContinuing is set from the acceptance of the encoder until it learns that its broadcast has ended.
	isEncoderContinuing bool

	// records holds every record that any writer has appended, by ID.
	records   []*recordFacts
	timelines map[media.TimelineID]*timeline
	// window holds the committed records since the last release or recreation, and newest the highest of all.
	window    []*recordFacts
	newest    *recordFacts
	confirmed *recordFacts
}

type recordFacts struct {
	*media.Record
	// previous is the record that the writer believed to precede this one.
	previous  *recordFacts
	createdAt time.Duration
	// machines are those that have synced the record.
	machines []string
}

type timeline struct {
	channelID uint64
	committed []*recordFacts
	// publishedCount is the index after the last record that a writer of the timeline has committed before the next one started.
	publishedCount uint64
	// isFenced reports that a writer has started because the timeline's region lease had expired.
	isFenced bool
	// sequenceBound is the next timeline's first sequence number, or 0 if there is none yet.
	sequenceBound uint64
	// discontinuityBound is that timeline's first discontinuity number, and highestDiscontinuityCount that of a committed record.
	discontinuityBound, highestDiscontinuityCount uint64
}

func newChannel(w *world, name string) *channel {
	return &channel{
		world: w, name: name, id: 1, keyRevision: 1, timelines: map[media.TimelineID]*timeline{}, outbox: newOutbox(),
		isEncoderIdle: w.drawEvent(0.3), skipsSequences: w.drawEvent(0.15),
	}
}

func (c *channel) findRecord(header *media.Header) *recordFacts {
	return c.records[binary.BigEndian.Uint32(header.ResumeState)]
}

func (c *channel) recordCopy(record *media.Record, machine string) {
	if facts := c.findRecord(&record.Header); !slices.Contains(facts.machines, machine) {
		facts.machines = append(facts.machines, machine)
	}
}

// markCommitted checks a record that viewers may see from now on, and the records before it.
func (c *channel) markCommitted(record *recordFacts) {
	w, log := c.world, c.timelines[record.Timeline]
	if record.Index < uint64(len(log.committed)) {
		if log.committed[record.Index] != record {
			w.require(false, "one name: index %d of timeline %v was committed with two contents", record.Index, record.Timeline)
		}
		return
	}
	if record.previous != nil {
		c.markCommitted(record.previous)
	}
	w.require(len(record.machines) >= 2, "two copies: index %d was committed with copies on %v", record.Index, record.machines)
	w.require(log.sequenceBound == 0 || record.Sequence < log.sequenceBound,
		"increasing positions: %v was committed, and the next timeline starts at %d", record.Position, log.sequenceBound)
	w.require(record.Sequence <= c.state.SequenceLimit, "increasing positions: %v was committed above the limit", record.Position)
	c.checkDiscontinuityCount(record, log)
	log.committed = append(log.committed, record)
	if log.sequenceBound == 0 && c.state.HasWriter() {
		c.window = append(c.window, record)
	}
	if c.newest == nil || c.newest.IsBefore(record.Position) {
		c.newest = record
	}
}

func (c *channel) checkServedRecord(record *media.Record, channelID uint64) *recordFacts {
	facts := c.findRecord(&record.Header)
	c.world.require(record.Position == facts.Position && (record.Payload == nil || bytes.Equal(record.Payload, facts.Payload)),
		"one name: record %v was served with other content", facts.Position)
	c.world.require(c.timelines[record.Timeline].channelID == channelID, "a deleted channel's record was served")
	c.markCommitted(facts)
	return facts
}

// checkTransition checks a write to etcd.
func (c *channel) checkTransition(next partlog.State) {
	w, previous := c.world, c.state
	w.require(next.Generation >= previous.Generation, "the generation decreased")
	w.require(next.SequenceLimit >= previous.SequenceLimit || next.IsEnded() || !next.HasWriter(), "the limit of an open timeline decreased")
	w.require(c.newest == nil || c.newest.Sequence <= next.SequenceLimit, "increasing positions: the limit fell below a committed record")
	w.require(next.ChannelID >= previous.ChannelID, "a deleted channel replaced its successor")
	machines := map[string]bool{}
	for _, member := range next.Members {
		machines[w.findHost(member.Name).identity.Machine] = true
	}
	w.require(len(machines) == len(next.Members) && len(machines) != 1, "placement: stores %v", next.ListStoreNames())
	for _, member := range next.Members {
		w.require(w.findHost(member.Name).identity.Region == next.Region, "placement: store %s is outside region %q", member.Name, next.Region)
	}
	if next.RequiredStore != "" {
		w.outcomes["required store"]++
	}
	switch {
	case !next.HasWriter():
		w.require(!c.isEmptyAfterEnd(), "no loss: a broadcast without a record was released with the previous one's window")
		w.outcomes["released timeline"]++
		c.window, c.endedState = nil, partlog.State{}
	case next.Timeline == c.endedState.Timeline:
		c.checkRevertedTimeline(next)
	case next.Timeline != previous.Timeline:
		c.checkNewTimeline(next)
	case next.Generation != previous.Generation:
		c.checkNewGeneration(next)
	case len(next.Members) < len(previous.Members):
		w.outcomes["dropped member"]++
	case next.SequenceLimit != previous.SequenceLimit:
		w.outcomes["raised sequence limit"]++
	}
}

// checkCompleteStores checks what drains and the under-replication metric rely on: a member that is not marked as incomplete has
// the listed records of the timeline's closed generations.
func (c *channel) checkCompleteStores() {
	if c.world.hasLostData || c.skipsSequences {
		return
	}
	listed := c.selectListedRecords()
	for _, member := range c.state.Members {
		h := c.world.findHost(member.Name)
		if h.process == nil || h.process.bootID != member.BootID || slices.Contains(c.state.IncompleteStores, member.Name) {
			continue
		}
		for _, record := range listed {
			if record.Timeline == c.state.Timeline && record.Index < c.state.FirstIndex && !h.hasRecord(c, record) {
				c.world.require(false, "whole window: %s counts as complete without index %d", member.Name, record.Index)
			}
		}
	}
}

// checkAuthorization checks that a write starts a broadcast only for a new session that has the current stream key.
func (c *channel) checkAuthorization(next partlog.State, requests []*partlog.AcquireRequest) {
	isAuthorized := slices.ContainsFunc(requests, func(request *partlog.AcquireRequest) bool {
		return request.Channel == c.name && request.ChannelRevision == c.keyRevision && !request.ContinuesBroadcast
	})
	c.world.require(isAuthorized || !next.IsOpen() || next.BroadcastID() == c.state.BroadcastID(),
		"lasting changes: a broadcast started without a new session that has the current stream key")
}

func (c *channel) checkNewGeneration(next partlog.State) {
	committedCount := uint64(len(c.timelines[next.Timeline].committed))
	c.world.require(next.FirstIndex >= committedCount,
		"no loss: generation %d starts at index %d after %d commits", next.Generation, next.FirstIndex, committedCount)
	if next.Region != c.state.Region {
		c.world.outcomes["timeline moved to another region"]++
	}
	if next.FirstIndex > committedCount {
		c.world.outcomes["takeover that commits copies"]++
	}
	c.world.require(next.IsEnded() || !c.state.IsEnded(), "lasting changes: an ended timeline continues")
	if next.FirstIndex > 0 {
		last := media.DecodeHeader(codec.NewDecoder(next.PreviousHeader))
		c.world.require(last.Index+1 == next.FirstIndex, "the previous header has index %d", last.Index)
		c.markCommitted(c.findRecord(&last))
	}
}

func (c *channel) isEmptyAfterEnd() bool {
	return c.endedState.HasWriter() && len(c.timelines[c.state.Timeline].committed) == 0
}

func (c *channel) checkRevertedTimeline(next partlog.State) {
	c.world.outcomes["reverted timeline"]++
	c.world.require(c.isEmptyAfterEnd(), "no loss: a timeline with a committed record was reverted")
	c.world.require(next.IsEnded() && next.BroadcastID() == c.endedState.BroadcastID(), "lasting changes: a revert changed the ended broadcast")
	c.checkNewGeneration(next)
	c.endedState = partlog.State{}
}

func (c *channel) checkNewTimeline(next partlog.State) {
	w, previous := c.world, c.state
	w.require(c.newest == nil || c.newest.Sequence < next.FirstSequence,
		"increasing positions: a timeline starts at %d, below a committed record", next.FirstSequence)
	for _, log := range c.timelines {
		if log.sequenceBound == 0 {
			log.sequenceBound, log.discontinuityBound = next.FirstSequence, next.FirstDiscontinuityCount
		}
	}
	c.checkFirstDiscontinuityCount(next)
	if next.BroadcastID() != previous.BroadcastID() {
		c.openSince = w.now
	}
	w.require(next.IsOpen() && c.timelines[next.Timeline] == nil, "timeline %v is not new, or starts as ended", next.Timeline)
	w.require(!c.isEmptyAfterEnd() || len(previous.Ladder) > 0 || next.ChannelID != previous.ChannelID,
		"no loss: a broadcast without a record was abandoned with the previous one's window")
	if c.endedState = (partlog.State{}); previous.HasWriter() && next.ChannelID == previous.ChannelID && next.BroadcastID() != previous.BroadcastID() {
		c.endedState = previous
		c.markCommitted(c.findEnd(next))
	}
	c.timelines[next.Timeline] = &timeline{channelID: next.ChannelID}
	switch {
	case !previous.HasWriter():
		c.hasWriterSince = w.now
	case next.ChannelID != previous.ChannelID:
		w.outcomes["recreated channel"]++
		c.window = nil
	case len(next.ClosedGenerations) > 0 && next.ClosedGenerations[0].IsAbandoned && next.ClosedGenerations[0].Generation == previous.Generation:
		w.outcomes["abandoned timeline"]++
		if len(previous.RegionLease.Arbiters) > 0 && next.ClosedGenerations[len(next.ClosedGenerations)-1].Timeline == previous.Timeline {
			// The loss of a region ends the window before its timeline.
			c.window = slices.DeleteFunc(c.window, func(record *recordFacts) bool { return record.Timeline != previous.Timeline })
		}
		if p := w.findHost(previous.WriterName()).process; p != nil && p.bootID == previous.Members[0].BootID {
			w.outcomes["abandoned timeline whose writer still runs"]++
		}
	}
}

// findEnd returns the record that ends the broadcast before next. The write of next may be what commits it.
func (c *channel) findEnd(next partlog.State) *recordFacts {
	c.world.require(next.Predecessor != nil, "no loss: a broadcast starts without the end of the previous one")
	return c.findRecord(new(media.DecodeHeader(codec.NewDecoder(next.Predecessor.EndHeader))))
}

// startBarrierCheck returns the function that checks the result of a barrier which starts now.
func (c *channel) startBarrierCheck() func(partlog.Confirmation) {
	w, newestAtStart := c.world, c.newest
	startedAt := w.now
	return func(result partlog.Confirmation) {
		if result.Status == partlog.BarrierAbsent {
			w.outcomes["proven absence"]++
			w.require(!c.state.HasWriter() || c.hasWriterSince >= startedAt, "fresh barriers: a live channel was reported absent")
		}
		if result.Status != partlog.BarrierConfirmed {
			return
		}
		w.outcomes["confirmed barrier"]++
		if newestAtStart != nil && result.Position.IsBefore(newestAtStart.Position) {
			w.require(false, "fresh barriers: %v was confirmed after %v had been committed", result.Position, newestAtStart.Position)
		}
		w.require(c.newest != nil && !c.newest.IsBefore(result.Position), "a barrier confirmed an uncommitted position")
		c.confirmed = newestAtStart
	}
}

// describeMissingRecovery returns "" if the channel works again: its encoder is connected, a new record is committed
// and confirmed, and the writer has served the whole window.
func (c *channel) describeMissingRecovery() string {
	w, b := c.world, c.encoderBroadcast
	switch {
	case c.confirmed == nil || c.confirmed.createdAt < w.faultsEndedAt:
		return c.name + " has confirmed no new record"
	case b == nil || !b.isActive() || b.writer.Timeline != c.state.Timeline || b.writer.ChannelID != c.id:
		return c.name + " does not accept its encoder"
	case w.hasLostData || c.skipsSequences:
		return ""
	}
	for _, record := range c.window[max(0, len(c.window)-80):] {
		if w.now-record.createdAt < media.Retention && !b.served[record] {
			return fmt.Sprintf("the writer of %s does not serve index %d of timeline %v", c.name, record.Index, record.Timeline)
		}
	}
	w.outcomes["history check"]++
	return ""
}
