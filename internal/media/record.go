package media

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"time"
)

// PartTarget is the longest duration of a part.
const PartTarget = 200 * time.Millisecond

// Retention is the duration of the newest media that every node keeps retrievable. HLS requires a segment to
// stay, from its first listing, for its own duration plus that of the longest playlist.
const Retention = 16 * time.Second

// MaxListingDelay covers the time from the observation that a record can be listed until a viewer has the playlist.
const MaxListingDelay = time.Second

// TimelineID identifies one unbroken numbering of a channel's log. It is random, and unique for all time.
type TimelineID uint64

// String returns the 16 hexadecimal digits that appear in URLs.
func (id TimelineID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Position is a media sequence number and a part number. Positions increase through a channel's log, across
// timelines too, so a position identifies one record of a channel name.
type Position struct {
	Sequence uint64
	Part     int
}

// Compare returns -1, 0 or 1 as p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Sequence, other.Sequence), cmp.Compare(p.Part, other.Part))
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// String returns "sequence.part".
func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Sequence, p.Part) }

// Kind distinguishes the three types of record.
type Kind uint8

const (
	// KindPart is one part of every rung.
	KindPart Kind = iota
	// KindGap is a whole segment of lost media. It is part 0 of its sequence number and has no payload.
	KindGap
	// KindEnd is the last record of a timeline. It is part 0 of a sequence number that is never listed, and has
	// no duration and no payload.
	KindEnd
)

// RungPart describes one rung's share of a record's payload.
type RungPart struct {
	// Size is the number of payload bytes. It is 0 if the rung is absent, which playlists list as a gap.
	Size int
	// Checksum is the CRC-32C of the payload bytes.
	Checksum uint32
	// IsIndependent reports that the part starts with a keyframe.
	IsIndependent bool
}

// Header is everything in a record that a playlist or a replacement packager needs. It is immutable once the
// record has been appended to the log.
type Header struct {
	Timeline TimelineID
	// Index counts the records of the timeline from 0, without holes.
	Index uint64
	Position
	Kind Kind
	// EndsSegment reports that no further part of this sequence number will exist. A segment that is cut short by
	// a loss has no such part; the next record's higher sequence number ends it.
	EndsSegment bool
	// TargetDuration is the playlist's EXT-X-TARGETDURATION in seconds, constant within a timeline.
	TargetDuration int
	// MediaTime is the first sample's decode time and Duration is the record's length, in Timescale ticks.
	MediaTime int64
	Duration  int64
	// CaptureDate is the wall-clock capture time of the first sample, with microsecond precision.
	CaptureDate time.Time
	// SourceDelay is the time from capture to ingest, with microsecond precision. CaptureDate already allows for it.
	// For a gap, it is the age of the gap's end when it was due.
	// IsSourceDelayMeasured reports that it comes from the encoder's clock, and is not a setting or an estimate.
	SourceDelay           time.Duration
	IsSourceDelayMeasured bool
	// DiscontinuityCount is the number of discontinuities in the timeline before this record. It changes only
	// at part 0.
	DiscontinuityCount uint64
	Ladder             Ladder
	// InitID names the init sections of this segment; equal IDs mean equal bytes. It changes only at part 0.
	InitID uint64
	// InitSections holds one fMP4 init section per rung. Part 0 of every segment carries them, a gap segment too,
	// so that each listed EXT-X-MAP is retrievable from the window. An end carries those of the last segment, unless its InitID differs.
	InitSections [][]byte
	// Cues holds every revision that runs or has ended within Retention, as of this record.
	Cues []Cue
	// Captions holds those that overlap the record, are still to start or have ended or were accepted within Retention of media time or of the clock, in the order of their starts.
	Captions []Caption
	// GapStartDate, in a gap, is the date at which the last part ended. A late host's next frames continue from there.
	GapStartDate time.Time
	// RepeatedDuration, in a part, is the share of Duration by which a backlog has caught up after gaps. That time has passed
	// only once, so usage omits it.
	RepeatedDuration time.Duration
	// Events holds those of this and earlier records that etcd was not known to have, in order. The log sets it.
	Events []Event
	// IsHeldByCluster reports that the part was captured before the end of an outage, so that its SourceDelay is not the host's.
	IsHeldByCluster bool
	// HostSession is that of the newest host when the record was appended.
	HostSession HostSession
	// BroadcastID is set in part 0, and EndReason in the end of a broadcast that nobody has asked to end. The log sets both.
	BroadcastID TimelineID
	EndReason   string
	// IsDescribed reports that the writer has set ViewerCount and UnrecordedRungs, as it does in part 0. They are the edges' count and
	// the channel's setting at that time, so that every node records the segment alike, however late and whatever its cache has.
	IsDescribed     bool
	ViewerCount     int
	UnrecordedRungs RungSet
	// ChannelID is set in part 0 by the log.
	ChannelID uint64
	// PreviousEnd is set in part 0 once the log has proven where the broadcast's previous timeline ends.
	PreviousEnd TimelineEnd
	// ResumeState is the packager's own encoding of the encoder session and the next frame that it expects.
	ResumeState []byte
	// Parts has one entry per rung in a KindPart record, and is empty otherwise.
	Parts []RungPart

	// unknownFields holds the encoded fields that a later release has added.
	unknownFields []byte
}

// NextPosition returns the position that the following record has unless a loss ends the segment early.
func (h *Header) NextPosition() Position {
	if h.Kind != KindPart || h.EndsSegment {
		return Position{Sequence: h.Sequence + 1}
	}
	return Position{Sequence: h.Sequence, Part: h.Part + 1}
}

// PayloadSize returns the total size of the rungs' parts.
func (h *Header) PayloadSize() int {
	size := 0
	for _, part := range h.Parts {
		size += part.Size
	}
	return size
}

// Record is one entry of a channel log: one part of all rungs, so that rungs cannot diverge.
type Record struct {
	Header
	// Payload is the concatenation of the rungs' fMP4 fragments, in ladder order. It is nil while a subscriber
	// holds only the header.
	Payload []byte
	// OmittedRungs are left out of Payload. Only a subscriber's copy of a record can have any.
	OmittedRungs RungSet
}

// HasPayload reports whether the payload that the header describes is present.
func (r *Record) HasPayload() bool { return len(r.Payload) == r.PayloadSize() }

// PartPayload returns one rung's fMP4 fragment. The rung must not be in MissingRungs.
func (r *Record) PartPayload(rungIndex int) []byte {
	start := 0
	for index, part := range r.Parts[:rungIndex] {
		if !r.OmittedRungs.Contains(index) {
			start += part.Size
		}
	}
	end := start + r.Parts[rungIndex].Size
	return r.Payload[start:end:end]
}

// VerifyPayload checks the payload's size and each rung's checksum against the header.
func (r *Record) VerifyPayload() error {
	expectedSize := 0
	for index, part := range r.Parts {
		if !r.OmittedRungs.Contains(index) {
			expectedSize += part.Size
		}
	}
	if len(r.Payload) != expectedSize {
		return fmt.Errorf("record %v has %d payload bytes, expected %d", r.Position, len(r.Payload), expectedSize)
	}
	for rungIndex, part := range r.Parts {
		if r.OmittedRungs.Contains(rungIndex) {
			continue
		}
		if checksum := Checksum(r.PartPayload(rungIndex)); checksum != part.Checksum {
			return fmt.Errorf("record %v rung %d has checksum %08x, expected %08x",
				r.Position, rungIndex, checksum, part.Checksum)
		}
	}
	return nil
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }
