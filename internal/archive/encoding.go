package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// objectMagic starts each root and page. Its last byte is the format version. A new field needs no new version.
const objectMagic = "VSLKARC\x01"

const checksumSize = 4

// encodeObject returns objectMagic, the message, and the CRC-32C of both.
func encodeObject(visit func(*codec.Fields)) []byte {
	data := codec.Marshal(append(make([]byte, 0, 8<<10), objectMagic...), visit)
	return binary.LittleEndian.AppendUint32(data, media.Checksum(data))
}

// decodeObject tests the checksum first, so that an intact object of a later format version does not count as damaged.
func decodeObject(data []byte, visit func(*codec.Fields)) error {
	if len(data) < len(objectMagic)+checksumSize {
		return fmt.Errorf("%w: it has only %d bytes", ErrDamaged, len(data))
	}
	body, expected := data[:len(data)-checksumSize], binary.LittleEndian.Uint32(data[len(data)-checksumSize:])
	if actual := media.Checksum(body); actual != expected {
		return fmt.Errorf("%w: it has checksum %08x, expected %08x", ErrDamaged, actual, expected)
	}
	if string(data[:len(objectMagic)]) != objectMagic {
		return fmt.Errorf("object of %d bytes starts with %.8q, expected %q", len(data), data, objectMagic)
	}
	_, err := codec.Unmarshal(body[len(objectMagic):], visit)
	return err
}

func (r *Recording) visitFields(f *codec.Fields) {
	f.Message(1, r.Summary.visitFields)
	f.Message(2, r.root.visitFields)
	codec.Uint(f, 3, &r.FirstNumber)
	f.UintList(4, &r.cuePages)
	f.UintList(5, &r.garbage)
	codec.Text(f, 6, &r.thinnedRung)
	codec.Uint(f, 7, &r.thinnedEndNumber)
	f.Bool(8, &r.isStartOpen)
	codec.Uint(f, 9, &r.expiredEndSequence)
	codec.List(f, 14, &r.revisionPages, (*pageReference).visitFields)
	f.Date(30, &r.appendedAt)
	f.Duration(31, &r.dateShift, time.Microsecond)
	codec.Uint(f, 32, &r.shiftedEndNumber)
	f.Date(33, &r.orderDate)
	codec.List(f, 40, &r.undoneRanges, (*media.PositionRange).VisitFields)
	codec.List(f, 41, &r.recoveredCaptions, (*media.Caption).VisitFields)
	codec.List(f, 50, &r.timelineLinks, (*timelineLink).visitFields)
	f.Message(51, r.endRecord.visitFields)
	f.Date(52, &r.partEndDate)
}

func (s *Summary) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &s.Revision)
	codec.Text(f, 2, &s.ChannelName)
	f.Date(3, &s.StartDate)
	f.Date(4, &s.EndDate)
	f.Bool(5, &s.IsEnded)
	codec.Text(f, 6, &s.EndReason)
	codec.List(f, 7, &s.Ladder, (*media.Rung).VisitFields)
	codec.Bounded(f, 8, &s.TargetDuration, math.MaxInt16)
	codec.Bounded(f, 9, &s.MissingSegmentCount, math.MaxInt32)
	codec.List(f, 10, &s.HourlyUsage, func(hour *HourUsage, f *codec.Fields) {
		f.Date(1, &hour.StartDate)
		f.Message(2, hour.VisitFields)
	})
	f.Bool(11, &s.IsHeld)
	f.Bool(12, &s.IsThinned)
	f.Bool(13, &s.IsExpired)
	f.Bool(14, &s.IsDeleted)
	VisitLabels(f, 50, &s.Labels)
	f.Bool(51, &s.IsUsageLost)
}

// VisitFields defines the usage's encoding.
func (u *Usage) VisitFields(f *codec.Fields) {
	f.Duration(1, &u.Duration, time.Microsecond)
	f.Float(2, &u.ViewerSeconds)
	f.Duration(3, &u.TranscodedTime, time.Microsecond)
	codec.Bounded(f, 4, &u.PeakViewerCount, math.MaxInt32)
	f.Float(5, &u.ReportedViewerSeconds)
	f.Float(6, &u.OnTimeViewerSeconds)
}

// visitFields stores each distinct format once, and its index in each segment.
func (p *page) visitFields(f *codec.Fields) {
	var formats []*Format
	for _, segment := range p.segments {
		if !slices.ContainsFunc(formats, segment.Format.isEqual) {
			formats = append(formats, segment.Format)
		}
	}
	codec.List(f, 1, &p.children, (*pageReference).visitFields)
	codec.PointerList(f, 2, &formats, (*Format).visitFields)
	codec.PointerList(f, 3, &p.segments, func(segment *Segment, f *codec.Fields) { segment.visitFields(f, formats) })
	codec.List(f, 4, &p.cues, (*storedCue).visitFields)
}

func (r *pageReference) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &r.object)
	codec.Bounded(f, 2, &r.level, math.MaxInt8)
	codec.Uint(f, 3, &r.firstNumber)
	codec.Uint(f, 4, &r.endNumber)
	codec.Uint(f, 5, &r.firstSequence)
	codec.Uint(f, 6, &r.endSequence)
	f.Date(7, &r.startDate)
	f.Date(8, &r.endDate)
}

func (m *Format) isEqual(other *Format) bool {
	return m == other || m.InitID == other.InitID && slices.Equal(m.Ladder, other.Ladder) && slices.EqualFunc(m.InitSections, other.InitSections, bytes.Equal)
}

func (m *Format) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &m.InitID)
	codec.List(f, 2, &m.Ladder, (*media.Rung).VisitFields)
	f.BytesList(3, &m.InitSections)
}

func (s *Segment) visitFields(f *codec.Fields, formats []*Format) {
	var formatIndex int
	if !f.IsDecoding() {
		formatIndex = slices.IndexFunc(formats, s.Format.isEqual)
	}
	codec.Uint(f, 1, &s.Number)
	codec.Uint(f, 2, &s.Timeline)
	codec.Uint(f, 3, &s.Sequence)
	codec.Uint(f, 4, &s.DiscontinuityCount)
	f.Date(5, &s.Date)
	codec.Int(f, 6, &s.MediaTime)
	codec.Int(f, 7, &s.Duration)
	f.Bool(8, &s.IsMissing)
	codec.Bounded(f, 9, &formatIndex, math.MaxInt32)
	codec.List(f, 10, &s.Extents, (*Extent).visitFields)
	codec.Uint(f, 11, &s.firstIndex)
	codec.Uint(f, 12, &s.recordCount)
	f.Bool(13, &s.FollowsOmission)
	codec.List(f, 14, &s.Captions, (*media.Caption).VisitFields)
	f.Bool(20, &s.IsReplaceable)
	codec.List(f, 21, &s.shorterCopies, (*shorterCopy).visitFields)
	f.Bool(22, &s.isAbsence)
	switch {
	case !f.IsDecoding():
	case formatIndex >= len(formats):
		f.Fail("segment %d has format %d, expected one below %d", s.Number, formatIndex, len(formats))
	case len(s.Extents) > len(formats[formatIndex].Ladder):
		f.Fail("segment %d has %d extents for %d rungs", s.Number, len(s.Extents), len(formats[formatIndex].Ladder))
	default:
		s.Format = formats[formatIndex]
	}
}

func (e *Extent) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &e.Object)
	codec.Bounded(f, 2, &e.Offset, math.MaxInt32)
	codec.Bounded(f, 3, &e.Size, math.MaxInt32)
	codec.Uint(f, 4, &e.Checksum)
	f.Bool(5, &e.IsIndependent)
}
