package archive

import "time"

// page is a node of the index, which is a tree of segments in ascending order. Those of children precede those of segments.
// Only the root has both. A page of cues has nothing else.
type page struct {
	children []pageReference
	segments []*Segment
	cues     []storedCue
}

// pageReference describes the segments below a page.
type pageReference struct {
	object ObjectID
	// level is 0 for a page of segments.
	level int
	span
}

// span bounds a run of segments. Each range is half-open.
type span struct {
	firstNumber, endNumber     uint64
	firstSequence, endSequence uint64
	startDate, endDate         time.Time
}

func (s *Segment) getSpan() span {
	return span{s.Number, s.Number + 1, s.Sequence, s.Sequence + 1, s.Date, s.GetEndDate()}
}

// extend returns the span of s followed by next.
func (s span) extend(next span) span {
	if s.endNumber == 0 {
		return next
	}
	s.endNumber, s.endSequence = next.endNumber, next.endSequence
	if next.startDate.Before(s.startDate) {
		s.startDate = next.startDate
	}
	s.endDate = selectLater(s.endDate, next.endDate)
	return s
}

func (p *page) getSpan() (total span) {
	for _, child := range p.children {
		total = total.extend(child.span)
	}
	for _, segment := range p.segments {
		total = total.extend(segment.getSpan())
	}
	return total
}
