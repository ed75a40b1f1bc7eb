package checker

import "vaselka/internal/lab/check/m3u8"

// A viewer stops at EXT-X-ENDLIST, and so loses what follows without a mark.
var ruleFalseEnd = rule{P4, "end of a broadcast that continues"}

func (s *segmentState) addEnd(e *exchange, listed *m3u8.Segment) {
	lastPart := len(listed.Parts) - 1
	if lastPart < 0 { // The playlist lists only the whole segment.
		lastPart = max(len(s.parts)-1, 0)
	}
	s.isLast = true
	s.recordEnd(e, lastPart)
}

func (s *segmentState) recordEnd(e *exchange, lastPart int) {
	if s.end == nil || lastPart < s.endPart {
		s.end, s.endPart = e, lastPart
	}
}

// addEmptyEnd takes an ended playlist without segments, which says that the channel's newest listed part is its last.
func (c *checker) addEmptyEnd(e *exchange) {
	if advances := e.channel.newest; len(advances) > 0 {
		newest := advances[len(advances)-1].position
		if segment := c.segment(e.channel, newest.Sequence); segment != nil {
			segment.recordEnd(e, newest.Part)
		}
	}
}

// findNextSegment returns the successor of a segment that has just been retired, or nil.
func (s *channelState) findNextSegment(retired *segmentState) *segmentState {
	if len(s.segments) > 0 && s.segments[0].sequence == retired.sequence+1 {
		return s.segments[0]
	}
	return nil
}

// checkEnd requires that neither the segment nor the encoder's frames continue after the end of a playlist.
func (c *checker) checkEnd(channel *channelState, segment *segmentState) {
	if segment.end == nil {
		return
	}
	c.report.countCheck(P4)
	if segment.endPart+1 < len(segment.parts) && segment.parts[segment.endPart+1].duration > 0 {
		c.reportExchange(ruleFalseEnd, segment.end, "it ends after part %d.%d, but that segment has more", segment.sequence, segment.endPart)
	} else if next := channel.findNextSegment(segment); next != nil {
		last, first := segment.part(segment.endPart).frames, next.part(0).frames
		if last != nil && first != nil && first.Session == last.Session && first.FirstIndex == getEndIndex(last) {
			c.reportExchange(ruleFalseEnd, segment.end, "it ends after segment %d, but the next continues with %s", segment.sequence, describeRuns(*first))
		}
	}
}
