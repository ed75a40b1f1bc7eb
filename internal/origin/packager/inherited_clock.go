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
	// BootID is this writer's. FindZeroTime, unless it is nil, returns the time on the Packager's clock at which the monotonic clock
	// of a process read 0, or the zero time if that is unknown.
	BootID       uint64
	FindZeroTime func(bootID uint64) (zeroTime time.Time, maxError time.Duration)
}

func (c *WriterClocks) findZeroTime(bootID uint64) (zeroTime time.Time, maxError time.Duration) {
	if c.FindZeroTime == nil || bootID == 0 {
		return time.Time{}, 0
	}
	return c.FindZeroTime(bootID)
}

// recordedClock is a record's description of the clock of its dates, relative to the wall clock of its writer.
type recordedClock struct {
	writerName string
	offsets    offsetRange
	// These are as in media.DateClock.
	bootID               uint64
	zeroTimeMilliseconds int64
	minSkew, maxSkew     time.Duration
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
	clocks, step := &p.config.Clocks, time.Duration(0)
	if clocks.ReadStep != nil {
		step = clocks.ReadStep()
	}
	clock := recordedClock{writerName: clocks.NodeName, offsets: p.findCurrentOffsets().add(-step)}
	if zeroTime, _ := clocks.findZeroTime(clocks.BootID); !zeroTime.IsZero() {
		clock.bootID, clock.zeroTimeMilliseconds = clocks.BootID, zeroTime.Add(step).UnixMilli()
	}
	for nodeName, offset := range clocks.Offsets {
		if skew := (step - offset).Round(time.Millisecond); nodeName != clocks.NodeName {
			clock.minSkew, clock.maxSkew = min(clock.minSkew, skew), max(clock.maxSkew, skew)
		}
	}
	return clock
}

// DescribeDateClock returns the Clock for a Source that has just changed.
func (p *Packager) DescribeDateClock() media.DateClock {
	clock := p.describeClock()
	if !clock.offsets.isKnown {
		return media.DateClock{}
	}
	return media.DateClock{
		WriterName: clock.writerName, MinOffset: clock.offsets.lower, MaxOffset: clock.offsets.upper, BootID: clock.bootID, ZeroTimeMilliseconds: clock.zeroTimeMilliseconds,
		MinSkew: clock.minSkew, MaxSkew: clock.maxSkew,
	}
}

func (c *recordedClock) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &c.writerName)
	f.Bool(2, &c.offsets.isKnown)
	f.Duration(3, &c.offsets.lower, time.Millisecond)
	f.Duration(4, &c.offsets.upper, time.Millisecond)
	codec.Uint(f, 5, &c.bootID)
	codec.Int(f, 6, &c.zeroTimeMilliseconds)
	f.Duration(7, &c.minSkew, time.Millisecond)
	f.Duration(8, &c.maxSkew, time.Millisecond)
}

// findRecordedClock returns that of the record which precedes this Packager, in its timeline or in a lost one.
func (p *Packager) findRecordedClock() recordedClock {
	if lost := p.loadLostState(); lost != nil {
		p.recordedClock = lost.recordedClock
	} else if clock := p.config.InheritedSource.Clock; p.recordedClock.writerName == "" && clock.WriterName != "" {
		p.recordedClock = recordedClock{clock.WriterName, offsetRange{true, clock.MinOffset, clock.MaxOffset}, clock.BootID, clock.ZeroTimeMilliseconds, clock.MinSkew, clock.MaxSkew}
	}
	return p.recordedClock
}

// findMeasuredOffsets describes the clock of the dates before the current session, if this or an earlier writer has measured it.
func (p *Packager) findMeasuredOffsets() offsetRange {
	if p.broadcastOffsets.isKnown {
		return p.broadcastOffsets
	}
	recorded := p.findRecordedClock()
	if !recorded.offsets.isKnown {
		return offsetRange{}
	}
	if zeroTime, maxError := p.config.Clocks.findZeroTime(recorded.bootID); !zeroTime.IsZero() {
		if offset := time.UnixMilli(recorded.zeroTimeMilliseconds).Sub(zeroTime); offset.Abs() > maxError {
			return recorded.offsets.add(offset.Round(time.Millisecond))
		}
		return recorded.offsets
	}
	if offset, isMeasured := p.config.Clocks.Offsets[recorded.writerName]; isMeasured && p.isOffsetPlausible(recorded, offset) {
		return recorded.offsets.add(offset)
	}
	return offsetRange{}
}

// isOffsetPlausible judges the offset of a wall clock that may have been set since it dated the record, as by a restart. Either that
// offset was the writer's too, as it was if the writer has recorded it, or the clocks agreed. Otherwise the reading that gives the
// shorter possible outage is believed.
func (p *Packager) isOffsetPlausible(recorded recordedClock, offset time.Duration) bool {
	isRecorded := func(skew time.Duration) bool { return skew != 0 && (offset-skew).Abs() <= minDateShift }
	if offset == 0 || isRecorded(recorded.minSkew) || isRecorded(recorded.maxSkew) {
		return true
	}
	minOffset, hasRecord := p.findMinInheritedOffset()
	if !hasRecord {
		return recorded.bootID == 0
	}
	outageIfAgreed := recorded.offsets.upper - minOffset
	return outageIfAgreed+offset >= -minDateShift && (offset < 0 || outageIfAgreed < -minDateShift)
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
