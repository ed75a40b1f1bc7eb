package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"vaselka/internal/media"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// SourceSegment is one segment, or the end of a broadcast, as an archiver has received it.
type SourceSegment struct {
	// Records are consecutive, and start with part 0. A rung that any of them lacks is not recorded.
	Records []*media.Record
	Usage   Usage
	// PreviousSequence is that of the preceding segment in the log, or 0 if it is not known.
	PreviousSequence uint64
	// PreviousEnd is that of a later record of the timeline, or zero.
	PreviousEnd media.TimelineEnd
	// IsMediaLost reports that the archiver could not get or keep the payloads.
	IsMediaLost bool
	// IsUnproven reports that the last records are from one store's disk, and may never have been committed.
	IsUnproven bool
	// IsClosed reports that the next record of the timeline starts another segment. media.Header.EndsSegment is unset before an unpredicted keyframe.
	IsClosed bool
}

// Descriptor has what decides whether a recording needs a SourceSegment.
type Descriptor struct {
	Timeline                       media.TimelineID
	Sequence, PreviousSequence     uint64
	FirstIndex, RecordCount        uint64
	PreviousEnd                    media.TimelineEnd
	IsMediaLost, IsUnproven, IsEnd bool
}

// Describe returns the segment's Descriptor.
func (s SourceSegment) Describe() Descriptor {
	first := s.Records[0]
	return Descriptor{
		Timeline: first.Timeline, Sequence: first.Sequence, PreviousSequence: s.PreviousSequence, FirstIndex: first.Index,
		RecordCount: uint64(len(s.Records)), IsMediaLost: s.IsMediaLost, IsEnd: first.Kind == media.KindEnd,
		PreviousEnd: cmp.Or(first.PreviousEnd, s.PreviousEnd), IsUnproven: s.IsUnproven,
	}
}

// isBetterThan compares the descriptor with the stored segment of the same sequence number. The last segment of a lost timeline
// has no end, so two archivers can have received different numbers of its parts.
func (d Descriptor) isBetterThan(stored *Segment) bool {
	if stored.IsMissing || stored.isPlaceholder() {
		return !d.IsMediaLost || stored.isPlaceholder()
	}
	return !d.IsMediaLost && d.Timeline == stored.Timeline && d.RecordCount > stored.recordCount
}

// buildSegment returns the segment without its number and extents.
func (s SourceSegment) buildSegment() *Segment {
	first := s.Records[0]
	segment := &Segment{
		Timeline: first.Timeline, Sequence: first.Sequence, DiscontinuityCount: first.DiscontinuityCount, Date: first.CaptureDate,
		MediaTime: first.MediaTime, IsMissing: s.IsMediaLost, firstIndex: first.Index, recordCount: uint64(len(s.Records)), isAbsence: first.Kind == media.KindGap,
		Format: &Format{InitID: first.InitID, Ladder: first.Ladder, InitSections: first.InitSections}, Captions: media.ListDisplayedCaptions(s.Records...),
	}
	for _, record := range s.Records {
		segment.Duration, segment.IsReplaceable = segment.Duration+record.Duration, !record.EndsSegment && !s.IsClosed
	}
	return segment
}

// listParts returns the parts of the named rung, or none if a record lacks its bytes.
func (s SourceSegment) listParts(rungName string) (parts [][]byte, isIndependent bool) {
	for _, record := range s.Records {
		index := record.Ladder.FindRung(rungName)
		if index < 0 || record.Kind != media.KindPart || record.Parts[index].Size == 0 {
			continue
		}
		if record.MissingRungs().Contains(index) {
			return nil, false
		}
		if len(parts) == 0 {
			isIndependent = record.Parts[index].IsIndependent
		}
		parts = append(parts, record.PartPayload(index))
	}
	return parts, isIndependent
}

// mediaObject is the content of one upload, ordered by rung and then by segment.
type mediaObject struct {
	id      ObjectID
	content [][]byte
	// segments is parallel to the sources.
	segments []*Segment
}

// layOutObject derives the object's ID from its content, so that a repeated or concurrent upload leaves no second object.
func layOutObject(sources []SourceSegment) (object mediaObject) {
	for _, source := range sources {
		object.segments = append(object.segments, source.buildSegment())
	}
	hash, size := sha256.New(), 0
	lowerParts := make([][][]byte, len(sources))
	for rungIndex := range media.MaxRungCount {
		for index, segment := range object.segments {
			if rungIndex >= len(segment.Format.Ladder) {
				continue
			}
			parts, isIndependent := sources[index].listParts(segment.Format.Ladder[rungIndex].Name)
			isCopy := slices.EqualFunc(parts, lowerParts[index], bytes.Equal)
			if lowerParts[index] = parts; len(parts) == 0 {
				continue
			}
			if segment.Extents == nil {
				segment.Extents = make([]Extent, len(segment.Format.Ladder))
			}
			extent := &segment.Extents[rungIndex]
			if isCopy {
				*extent = segment.Extents[rungIndex-1]
				continue
			}
			*extent = Extent{Offset: size, IsIndependent: isIndependent}
			for _, part := range parts {
				extent.Size, extent.Checksum = extent.Size+len(part), crc32.Update(extent.Checksum, castagnoliTable, part)
			}
			object.content, size = append(object.content, parts...), size+extent.Size
			fmt.Fprintln(hash, segment.Timeline, segment.Sequence, rungIndex, extent.Size, extent.Checksum)
		}
	}
	object.id = ObjectID(binary.BigEndian.Uint64(hash.Sum(nil)) | 1)
	for _, segment := range object.segments {
		for index, extent := range segment.Extents {
			if extent.Size > 0 {
				segment.Extents[index].Object = object.id
			}
		}
	}
	return object
}
