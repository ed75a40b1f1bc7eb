package archive

import (
	"time"

	"vaselka/internal/media"
)

// Format is what the segments between two changes of the ladder or the init sections share.
type Format struct {
	// InitID is media.Header.InitID.
	InitID uint64
	// Ladder has every rung of the broadcast, recorded or not. InitSections is parallel to it.
	Ladder       media.Ladder
	InitSections [][]byte
}

// Extent locates one rung of a segment, which is the concatenation of its parts.
type Extent struct {
	Object ObjectID
	// Size is 0 if the recording has no media for the rung.
	Offset, Size int
	// Checksum is the CRC-32C of the bytes.
	Checksum uint32
	// IsIndependent reports that the bytes start with a keyframe.
	IsIndependent bool
}

// Segment is one segment of the live playlists. It is shared between readers, and must not be modified.
type Segment struct {
	// Number counts the segments of the recording from 0, across timelines. It never changes.
	Number uint64
	// Timeline, Sequence and DiscontinuityCount are those of the live playlists.
	Timeline           media.TimelineID
	Sequence           uint64
	DiscontinuityCount uint64
	// Date is the capture date. It can be before the dates of the gaps that directly precede the segment.
	Date time.Time
	// MediaTime and Duration are in ticks of media.Timescale.
	MediaTime, Duration int64
	// IsMissing marks a gap that the broadcast did not have: no archiver has delivered the segment's media. Its times may be
	// estimates, and a later state of the recording can have the segment instead.
	IsMissing bool
	Format    *Format
	// Extents is parallel to Format.Ladder, or is empty if the segment has no media.
	Extents []Extent
	// Captions has those that overlap the segment.
	Captions []media.Caption
	// FollowsOmission reports that records before this segment are missing, and that no number is free to mark them.
	FollowsOmission bool
	// IsReplaceable reports that the segment was cut short, so that a longer one can replace it, or that it has replaced another.
	IsReplaceable bool

	// isAbsence reports that the broadcast had a gap there. Without recorded rungs, every segment lacks Extents.
	isAbsence bool
	// shorterCopies describes the segments with media that this one has replaced.
	shorterCopies []shorterCopy
	// firstIndex and recordCount give the range of media.Header.Index. recordCount is 0 if not even the headers were delivered.
	firstIndex, recordCount uint64
}

// IsSpare reports that the segment only reserves a number, which the broadcast has not needed so far. It has no duration.
func (s *Segment) IsSpare() bool { return s.isPlaceholder() && !s.IsMissing }

// isPlaceholder reports that no archiver has delivered a header of the segment.
func (s *Segment) isPlaceholder() bool { return s.recordCount == 0 }

func (s *Segment) getEndIndex() uint64 { return s.firstIndex + s.recordCount }

// GetEndDate returns the date at which the segment ends.
func (s *Segment) GetEndDate() time.Time { return s.Date.Add(media.TicksToDuration(s.Duration)) }

// FindExtent returns the extent of the named rung. Its Size is 0 if the segment is a gap on that rung.
func (s *Segment) FindExtent(rungName string) Extent {
	if index := s.Format.Ladder.FindRung(rungName); index >= 0 && index < len(s.Extents) {
		return s.Extents[index]
	}
	return Extent{}
}

// FindInitSection returns the init section of the named rung, or nil.
func (s *Segment) FindInitSection(rungName string) []byte {
	if index := s.Format.Ladder.FindRung(rungName); index >= 0 && index < len(s.Format.InitSections) {
		return s.Format.InitSections[index]
	}
	return nil
}

// FollowsDiscontinuity reports whether a playlist needs EXT-X-DISCONTINUITY between previous and s.
func (s *Segment) FollowsDiscontinuity(previous *Segment) bool {
	return s.Timeline != previous.Timeline || s.DiscontinuityCount != previous.DiscontinuityCount
}
