package archiver

import (
	"slices"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// maxRangeCount exceeds the timelines and holes of any window.
const maxRangeCount = 16

// recordRange holds the records of a timeline from startIndex up to, but not including, endIndex.
type recordRange struct {
	timeline             media.TimelineID
	startIndex, endIndex uint64
}

func describeRange(segment archive.Descriptor) recordRange {
	return recordRange{segment.Timeline, segment.FirstIndex, segment.FirstIndex + segment.RecordCount}
}

func (r *recordRange) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &r.timeline)
	codec.Uint(f, 2, &r.startIndex)
	codec.Uint(f, 3, &r.endIndex)
}

// coverage is an immutable set of one channel's records that are in a spool or in the archive. Its ranges do not touch, and
// the one that was extended last is at the end.
type coverage []recordRange

func (c coverage) withRange(added recordRange) (merged coverage) {
	for _, known := range c {
		if known.timeline == added.timeline && known.startIndex <= added.endIndex && added.startIndex <= known.endIndex {
			added.startIndex, added.endIndex = min(known.startIndex, added.startIndex), max(known.endIndex, added.endIndex)
		} else {
			merged = append(merged, known)
		}
	}
	return append(merged[max(len(merged)+1-maxRangeCount, 0):], added)
}

// withSegment ignores a segment without its media, because another node may still be able to keep that.
func (c coverage) withSegment(segment archive.Descriptor) coverage {
	if segment.IsMediaLost {
		return c
	}
	return c.withRange(describeRange(segment))
}

func (c coverage) containsRange(expected recordRange) bool {
	return slices.ContainsFunc(c, func(known recordRange) bool {
		return known.timeline == expected.timeline && known.startIndex <= expected.startIndex && expected.endIndex <= known.endIndex
	})
}
