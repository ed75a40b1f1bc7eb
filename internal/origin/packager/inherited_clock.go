package packager

import (
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// WriterClocks relates the wall clocks of a broadcast's writers. With its zero value, nothing is known about them.
type WriterClocks struct {
	// NodeName is this writer's.
	NodeName string
	// Offsets holds, by node name, how far other wall clocks are ahead of the Packager's clock.
	Offsets map[string]time.Duration
	// ReadStep, unless it is nil, returns how far this node's wall clock has stepped ahead of the Packager's clock.
	ReadStep func() time.Duration
}

// recordedClock is a record's description of the clock of its dates, relative to the wall clock of its writer.
type recordedClock struct {
	writerName string
	offsets    offsetRange
}

func (r offsetRange) add(offset time.Duration) offsetRange {
	return offsetRange{r.isKnown, r.lower + offset, r.upper + offset}
}

// selectSmallest returns the offset in the range that is nearest to 0, so that clocks which may agree are taken to.
func (r offsetRange) selectSmallest() time.Duration { return min(max(r.lower, 0), r.upper) }

// findCurrentOffsets describes the clock of the newest dates. An inherited session keeps its first writer's measurement, which no
// queue during a takeover has widened.
func (p *Packager) findCurrentOffsets() offsetRange {
	s, measured := p.session, p.findMeasuredOffsets()
	if !s.hasStarted || !s.offsets.isKnown || s.isInherited && measured.isKnown {
		return measured
	}
	return s.offsets.add(s.shift)
}

// describeClock returns the recordedClock of the next record.
func (p *Packager) describeClock() recordedClock {
	offsets := p.findCurrentOffsets()
	if readStep := p.config.Clocks.ReadStep; readStep != nil {
		offsets = offsets.add(-readStep())
	}
	return recordedClock{p.config.Clocks.NodeName, offsets}
}

// DescribeDateClock returns the Clock for a Source that has just changed.
func (p *Packager) DescribeDateClock() media.DateClock {
	clock := p.describeClock()
	if !clock.offsets.isKnown {
		return media.DateClock{}
	}
	return media.DateClock{WriterName: clock.writerName, MinOffset: clock.offsets.lower, MaxOffset: clock.offsets.upper}
}

func (c *recordedClock) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &c.writerName)
	f.Bool(2, &c.offsets.isKnown)
	f.Duration(3, &c.offsets.lower, time.Millisecond)
	f.Duration(4, &c.offsets.upper, time.Millisecond)
}

// findRecordedClock returns that of the record which precedes this Packager, in its timeline or in a lost one.
func (p *Packager) findRecordedClock() recordedClock {
	if lost := p.loadLostState(); lost != nil {
		p.recordedClock = lost.recordedClock
	} else if clock := p.config.InheritedSource.Clock; p.recordedClock.writerName == "" && clock.WriterName != "" {
		p.recordedClock = recordedClock{clock.WriterName, offsetRange{true, clock.MinOffset, clock.MaxOffset}}
	}
	return p.recordedClock
}

// findMeasuredOffsets describes the clock of the dates before the current session, if this or an earlier writer has measured it.
func (p *Packager) findMeasuredOffsets() offsetRange {
	if p.broadcastOffsets.isKnown {
		return p.broadcastOffsets
	}
	recorded := p.findRecordedClock()
	if offset, isMeasured := p.config.Clocks.Offsets[recorded.writerName]; isMeasured && recorded.offsets.isKnown {
		return recorded.offsets.add(offset)
	}
	return offsetRange{}
}

// estimateDateOffset returns the dateOffset of a session that has no frame yet. Writers whose clocks were not compared are taken to agree.
func (p *Packager) estimateDateOffset() time.Duration {
	if measured := p.findMeasuredOffsets(); measured.isKnown {
		return measured.selectSmallest()
	}
	if recorded := p.recordedClock.offsets; recorded.isKnown {
		return recorded.selectSmallest()
	}
	return 0
}
