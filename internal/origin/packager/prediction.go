package packager

import "vaselka/internal/media"

// PredictPartDuration returns the ticks that the part after the newest record is expected to cover, or 0 if that is unknown. No frame
// completes that part if it ends at least its own duration earlier, unless it is a keyframe or follows a loss.
func (p *Packager) PredictPartDuration() int64 {
	s := p.session
	switch {
	case p.last == nil || p.last.Kind != media.KindPart || !s.isAnchored() || s.isAtAnchor:
		return 0
	case p.last.EndsSegment:
		return int64(partTarget)
	}
	rule := p.selectCutRule()
	return max(min(int64(partTarget)+p.segment.listedExcess, p.segment.startTime+rule.segmentDuration-s.cutTime), 0)
}
