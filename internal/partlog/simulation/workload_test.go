package simulation

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

var ladder = media.Ladder{{Name: "240p"}}

// broadcast plays the origin of one writer. Every writer keeps appending, with or without an encoder, as the
// packager's gap records do, so superseded writers compete with their successors.
type broadcast struct {
	process     *process
	channel     *channel
	writer      *partlog.Writer
	last        *recordFacts
	isStalled   bool
	isSuspended bool
	// served holds the records that the writer has passed to the fan-out tree with their payloads.
	served map[*recordFacts]bool
}

func (c *channel) startWorkload() {
	w := c.world
	var runEncoder, runEdge func()
	runEncoder = func() {
		c.reconnectEncoder()
		w.schedule(w.drawDuration(10*time.Millisecond, 200*time.Millisecond), runEncoder)
	}
	runEdge = func() {
		c.startBarriers()
		w.schedule(w.drawDuration(30*time.Millisecond, 500*time.Millisecond), runEdge)
	}
	w.schedule(20*time.Millisecond, runEncoder)
	w.schedule(100*time.Millisecond, runEdge)
	if w.drawEvent(0.1) {
		w.schedule(time.Duration(w.random.Int64N(int64(w.faultsEndedAt))), func() { c.id++ })
	}
	for range w.random.IntN(4) {
		w.schedule(time.Duration(w.random.Int64N(int64(w.faultsEndedAt))), func() { c.keyRevision++ })
	}
}

func (c *channel) startBarriers() {
	for _, h := range c.world.hosts {
		if p := h.process; p != nil && !p.isPaused && !h.isCutOffFromChildren && c.drawBarrier(p) {
			p.node.Confirm(c.name, c.startBarrierCheck())
		}
	}
}

func (c *channel) drawBarrier(p *process) bool {
	if !c.hasNoReferrals {
		return len(p.writers) > 0 || c.world.drawEvent(0.1)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(p.writers)), func(b *broadcast) bool { return b.channel == c })
}

// reconnectEncoder asks a random origin for the writer when the encoder's is silent, and at times for no reason.
func (c *channel) reconnectEncoder() {
	w, current := c.world, c.encoderBroadcast
	isServed := current != nil && current.isActive() && !current.process.isPaused && !current.isStalled &&
		current.writer.ChannelID == c.id && !current.isEnded()
	if c.isWorkloadPaused || isServed && !w.drawEvent(0.02) || c.isEncoderIdle && c.state.HasWriter() && !w.isHealed() {
		return
	}
	if current != nil {
		current.isStalled = false
	}
	c.encoderBroadcast = nil
	if c.encoderHosts != nil {
		c.acquire(choose(w, c.encoderHosts), 0, false)
		return
	}
	c.acquire(choose(w, w.hosts), 0, true)
}

func (c *channel) acquire(target *host, supersededID uint64, canRedirect bool) {
	p := target.process
	if p == nil {
		return
	}
	request := &partlog.AcquireRequest{
		Channel: c.name, ChannelID: c.id, SupersededID: supersededID,
		ChannelRevision: max(p.keyRevisions[c.name], 1), ContinuesBroadcast: c.isEncoderContinuing,
	}
	sentAt := c.world.now
	p.executeAfter(c.world.drawLatency(), func() {
		p.requests = append(p.requests, request)
		p.node.Acquire(*request, func(writer *partlog.Writer, err error) {
			p.requests = slices.DeleteFunc(p.requests, func(other *partlog.AcquireRequest) bool { return other == request })
			if err == nil {
				c.world.require(writer.ChannelID == request.ChannelID, "Acquire returned the writer of another channel ID")
				c.encoderBroadcast, c.isEncoderContinuing = p.writers[writer], true
			} else if errors.Is(err, partlog.ErrEnded) {
				c.world.require(!c.state.IsOpen() || c.openSince >= sentAt || c.state.ChannelID != request.ChannelID, "an open broadcast was reported as ended")
				c.world.outcomes["session of an ended broadcast"]++
				c.isEncoderContinuing = false
			} else if remote, isRemote := errors.AsType[*partlog.RemoteWriterError](err); isRemote && canRedirect {
				c.acquire(c.world.findHost(remote.NodeName), 0, false)
			} else if mismatch, isMismatch := errors.AsType[*partlog.ChannelMismatchError](err); isMismatch && supersededID == 0 {
				c.acquire(target, mismatch.ChannelID, canRedirect)
			}
		})
	})
}

func (b *broadcast) isActive() bool { return b.process.isRunning() && b.process.writers[b.writer] == b }

func (b *broadcast) isEnded() bool { return b.last != nil && b.last.Kind == media.KindEnd }

// runPackager appends a part every 200 ms, or a burst of them as after an uplink stall.
func (b *broadcast) runPackager() {
	w := b.channel.world
	if !b.isActive() || b.channel.isWorkloadPaused || w.hasSteadyWorkload {
		return
	}
	if b.isEnded() && w.drawEvent(0.3) || !w.isHealed() && (w.drawEvent(0.002) || b.channel.isEmptyAfterEnd() && w.drawEvent(0.4)) {
		b.writer.Release()
		return
	}
	count := 1
	if w.drawEvent(0.03) {
		count = 2 + w.random.IntN(24)
	}
	for ; count > 0 && !b.isEnded(); count-- {
		b.last = b.buildRecord()
		b.writer.Append(b.last.Record)
	}
	b.process.executeAfter(w.drawDuration(media.PartTarget/2, 3*media.PartTarget/2), b.runPackager)
}

func (b *broadcast) buildRecord() *recordFacts {
	c, w := b.channel, b.channel.world
	// The ID in ResumeState and in the payload identifies the record wherever it reappears.
	id := binary.BigEndian.AppendUint32(nil, uint32(len(c.records)))
	record := &media.Record{Header: media.Header{
		Timeline: b.writer.Timeline, Position: media.Position{Sequence: b.writer.FirstSequence}, Ladder: ladder, ResumeState: id,
		Duration: media.DurationToTicks(media.PartTarget), TargetDuration: 1,
	}}
	if b.last != nil {
		record.Index, record.Position, record.MediaTime = b.last.Index+1, b.last.NextPosition(), b.last.MediaTime+b.last.Duration
	}
	switch {
	case !w.isHealed() && w.drawEvent(0.005):
		record.Kind, record.Position = media.KindEnd, media.Position{Sequence: record.Sequence + 1}
	case c.skipsSequences && w.drawEvent(0.1):
		// The first bound is about the step at which the sequence limit is raised, and the second exceeds that limit's distance.
		skippedCount := w.random.IntN(choose(w, []int{1000, 200_000}))
		record.Kind, record.Position = media.KindGap, media.Position{Sequence: record.Sequence + uint64(1+skippedCount)}
	default:
		record.EndsSegment, record.Payload = record.Part == 4, id
		record.Parts = []media.RungPart{{Size: len(id), Checksum: media.Checksum(id)}}
	}
	c.setCues(record)
	b.setDiscontinuityCount(record)
	c.records = append(c.records, &recordFacts{Record: record, previous: b.last, createdAt: w.now})
	return c.records[len(c.records)-1]
}

// The methods below make a process the partlog.Observer of its Node.

func (p *process) OnWriterStarted(writer *partlog.Writer) {
	c := p.world.findChannel(writer.Channel)
	b := &broadcast{process: p, channel: c, writer: writer, served: map[*recordFacts]bool{}}
	if writer.Last != nil {
		b.last = c.findRecord(writer.Last)
	}
	p.writers[writer] = b
	c.recordFence(writer)
	p.world.printEvent("%s starts to write %s", p.identity.Name, c.name)
	p.executeAfter(p.world.drawDuration(time.Millisecond, media.PartTarget), b.runPackager)
}

func (p *process) OnCommitted(writer *partlog.Writer, record *media.Record, _ time.Duration) {
	p.world.require(!p.writers[writer].channel.timelines[record.Timeline].isFenced, "one writer: %s committed after its region was fenced", p.identity.Name)
	p.OnHistoryLoaded(writer, []*media.Record{record})
	p.world.outcomes["committed record"]++
	p.writers[writer].channel.checkPreviousEnd(record)
	// Some payloads are evicted, and then requested by a child.
	b := p.writers[writer]
	if evicted := b.channel.findRecord(&record.Header).previous; record.Index%16 == 15 && record.Index > writer.FirstIndex() {
		b.served[evicted] = false
		p.executeAfter(media.PartTarget, func() {
			if b.isActive() {
				p.node.RequestPayload(writer.Channel, &evicted.Header)
			}
		})
	}
}

func (p *process) OnHistoryLoaded(writer *partlog.Writer, records []*media.Record) {
	b := p.writers[writer]
	for _, record := range records {
		facts := b.channel.checkServedRecord(record, writer.ChannelID)
		b.served[facts] = b.served[facts] || record.HasPayload()
	}
}

func (p *process) OnWriterStalled(writer *partlog.Writer) { p.writers[writer].isStalled = true }

const suspendedOutcome, reasonOutcomePrefix = "suspension", "reason: "

func (p *process) OnWriterSuspended(writer *partlog.Writer, isSuspended bool) {
	if p.writers[writer].isSuspended = isSuspended; isSuspended {
		p.world.outcomes[suspendedOutcome]++
	}
}

func (p *process) OnWriterStopped(writer *partlog.Writer, reason error) {
	p.world.printEvent("%s stops writing %s: %v", p.identity.Name, writer.Channel, reason)
	p.world.require(!errors.Is(reason, partlog.ErrInvalidRecord), "a valid record was refused: %v", reason)
	delete(p.writers, writer)
}

func (p *process) OnGenerationOpened(_ string, _ partlog.State, cause partlog.Cause, reason partlog.Reason, _ partlog.TakeoverTiming) {
	p.world.outcomes[reasonOutcomePrefix+string(cause)+"_"+string(reason)]++
	p.world.outcomes["takeover: "+string(cause)]++
}
