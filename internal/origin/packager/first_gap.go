package packager

import (
	"cmp"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// HasStarted reports whether the broadcast has had a record, in this timeline or in a lost one. From then on the timeline
// gets a part, a gap or its end within LossTimeout, because edges serve nothing of a channel whose timeline is empty.
func (p *Packager) HasStarted() bool { return p.last != nil || len(p.config.InheritedLadder) > 0 }

// startFirstSegment returns the position, media time and discontinuity count of a timeline's first record. Media time
// follows the sequence number, so it rises across timelines for players that ignore their change.
func (p *Packager) startFirstSegment(date time.Time) media.Header {
	return media.Header{
		Position:           media.Position{Sequence: p.config.FirstSequence},
		DiscontinuityCount: p.config.FirstDiscontinuityCount,
		MediaTime:          int64(p.config.FirstSequence) * media.Timescale,
		CaptureDate:        date,
	}
}

// findLostRecord returns the newest loaded record of the broadcast's earlier timelines if this Packager has started a new one, or nil.
func (p *Packager) findLostRecord() *media.Header {
	if p.config.Last != nil || len(p.config.InheritedLadder) == 0 || p.config.FindLostRecord == nil {
		return nil
	}
	if lost := p.config.FindLostRecord(); lost != nil && lost.Sequence >= p.config.PreviousEndSequence {
		return lost
	}
	return nil
}

// loadLostState returns the state after the newest loaded record of an earlier timeline, or nil. If that has a change of
// encoder which etcd has missed, it replaces the inherited source.
func (p *Packager) loadLostState() *Packager {
	if !p.IsEmpty() || !p.HasStarted() || p.config.FindLostRecord == nil {
		return nil
	}
	lost := &Packager{last: p.config.FindLostRecord()}
	if lost.last == nil || lost.decodeState(lost.last.ResumeState) != nil {
		return nil
	}
	if p.source.FirstSequence != 0 && lost.source.FirstSequence > p.source.FirstSequence {
		p.source, p.lostStreamKeyID = lost.source, lost.session.streamKeyID
	}
	return lost
}

// prepareFirstGap continues the lost timeline's idle timeout, and starts a session without an encoder if there is no
// other, because a gap carries init sections.
func (p *Packager) prepareFirstGap(now time.Time) {
	lost := p.loadLostState()
	isLoaded := lost != nil
	if isLoaded && p.config.WasHostAway {
		p.gapCount = lost.gapCount
	}
	// Neither call fails: decodeState has built the init sections of the first format, and the second is generated.
	if isLoaded && p.session == nil {
		_ = p.StartSession(0, lost.session.format, now)
	} else if p.session == nil {
		_ = p.StartSession(0, avc.BuildPlaceholderFormat(p.config.InheritedLadder), now)
	}
	p.session.streamKeyID = cmp.Or(p.session.streamKeyID, p.lostStreamKeyID)
}
