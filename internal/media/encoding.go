package media

import (
	"fmt"
	"math"
	"time"

	"vaselka/internal/media/codec"
)

// headerFormatVersion is the first byte of a stored header. Headers are stored on disk and in etcd, so DecodeHeader must keep
// accepting every released version. A new field needs no new version.
const headerFormatVersion = 3

// frameRateScale gives an encoded frame rate the three decimals of FRAME-RATE.
const frameRateScale = 1000

// MaxPayloadSize bounds a record's payload. It is 200 ms of 1.3 Gbit/s.
const MaxPayloadSize = 32 << 20

// VisitFields defines the header's encoding. A node of an earlier release stores and forwards the fields that are added here,
// but drops those that are added to a nested message.
func (h *Header) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &h.Timeline)
	codec.Uint(f, 2, &h.Index)
	f.Message(3, h.Position.VisitFields)
	codec.Bounded(f, 4, &h.Kind, KindEnd)
	f.Bool(5, &h.EndsSegment)
	codec.Bounded(f, 6, &h.TargetDuration, math.MaxInt16)
	codec.Int(f, 7, &h.MediaTime)
	codec.Int(f, 8, &h.Duration)
	f.Date(9, &h.CaptureDate)
	visitDelay(f, 10, &h.SourceDelay)
	codec.List(f, 11, &h.Ladder, (*Rung).VisitFields)
	codec.List(f, 12, &h.Parts, (*RungPart).visitFields)
	codec.Uint(f, 13, &h.InitID)
	f.BytesList(14, &h.InitSections)
	f.Bytes(15, &h.ResumeState)
	f.Bool(16, &h.IsSourceDelayMeasured)
	codec.Uint(f, 17, &h.DiscontinuityCount)
	codec.List(f, 18, &h.Cues, (*Cue).VisitFields)
	f.Date(19, &h.GapStartDate)
	codec.List(f, 20, &h.Events, (*Event).visitFields)
	f.Message(21, h.HostSession.VisitFields)
	f.Bool(22, &h.IsHeldByCluster)
	codec.Uint(f, 23, &h.BroadcastID)
	codec.Text(f, 24, &h.EndReason)
	codec.List(f, 25, &h.Captions, (*Caption).VisitFields)
	f.Message(30, h.PreviousEnd.VisitFields)
	codec.Bounded(f, 31, &h.ViewerCount, math.MaxInt32)
	f.Bool(32, &h.IsDescribed)
	codec.Uint(f, 33, &h.ChannelID)
	codec.Uint(f, 34, &h.UnrecordedRungs)
	visitDelay(f, 35, &h.RepeatedDuration)
	f.Unknown(&h.unknownFields)
	if f.IsDecoding() {
		if err := h.checkPartCount(); err != nil {
			f.Fail("%v", err)
		}
	}
}

func (h *Header) checkPartCount() error {
	if h.Kind == KindPart && len(h.Parts) != len(h.Ladder) {
		return fmt.Errorf("record %v has %d parts for %d rungs", h.Position, len(h.Parts), len(h.Ladder))
	}
	return nil
}

// EstimateEncodedSize returns a capacity that holds the encoding of most headers, with that of a message around it.
func (h *Header) EstimateEncodedSize() int {
	size := 192 + len(h.ResumeState) + 64*len(h.Ladder) + 128*(len(h.Cues)+len(h.Events)+len(h.Captions))
	for _, section := range h.InitSections {
		size += len(section)
	}
	return size
}

// Encode appends the header's stored form to encoder.
func (h *Header) Encode(encoder *codec.Encoder) {
	encoder.Buffer = codec.Marshal(append(encoder.Buffer, headerFormatVersion), h.VisitFields)
}

// DecodeHeader reads a stored header of any released version. The result does not alias the decoder's input.
func DecodeHeader(decoder *codec.Decoder) (header Header) {
	switch version := decoder.Uint(); version {
	case 1, 2:
		return decodePositionalHeader(decoder, version)
	case headerFormatVersion:
		decoder.Message(header.VisitFields)
	default:
		decoder.Fail("record header has format version %d, expected 1 to %d", version, headerFormatVersion)
	}
	return header
}

// MarshalHeader returns the header's stored form. An encoded record is these bytes followed by the payload.
func (h *Header) MarshalHeader() []byte {
	encoder := codec.Encoder{Buffer: make([]byte, 0, h.EstimateEncodedSize())}
	h.Encode(&encoder)
	return encoder.Buffer
}

// UnmarshalRecord decodes a header followed by its payload, and verifies the checksums. The payload aliases data.
func UnmarshalRecord(data []byte) (*Record, error) {
	decoder := codec.NewDecoder(data)
	record := &Record{Header: DecodeHeader(decoder)}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode record: %w", err)
	}
	if err := record.AttachPayload(decoder.Rest(), 0); err != nil {
		return nil, err
	}
	return record, nil
}

// VisitFields defines the position's encoding.
func (p *Position) VisitFields(f *codec.Fields) {
	codec.Uint(f, 1, &p.Sequence)
	codec.Bounded(f, 2, &p.Part, math.MaxInt16)
}

// VisitFields defines the rung's encoding.
func (r *Rung) VisitFields(f *codec.Fields) {
	codec.Text(f, 1, &r.Name)
	codec.Bounded(f, 2, &r.Width, math.MaxUint16)
	codec.Bounded(f, 3, &r.Height, math.MaxUint16)
	codec.Bounded(f, 4, &r.Bitrate, math.MaxInt32)
	codec.Text(f, 5, &r.Codecs)
	scaledFrameRate := int(math.Round(r.FrameRate * frameRateScale))
	if codec.Bounded(f, 6, &scaledFrameRate, math.MaxInt32); f.IsDecoding() {
		r.FrameRate = float64(scaledFrameRate) / frameRateScale
	}
	f.Bool(7, &r.HasCaptions)
	f.Bool(8, &r.IsTranscoded)
	codec.Text(f, 9, &r.CaptionLanguage)
}

func (p *RungPart) visitFields(f *codec.Fields) {
	codec.Bounded(f, 1, &p.Size, MaxPayloadSize)
	codec.Uint(f, 2, &p.Checksum)
	f.Bool(3, &p.IsIndependent)
}

// VisitFields defines the cue's encoding.
func (c *Cue) VisitFields(f *codec.Fields) {
	codec.Text(f, 1, &c.ID)
	codec.Bounded(f, 2, &c.Revision, math.MaxInt32)
	f.Date(3, &c.StartDate)
	f.Duration(4, &c.Duration, time.Millisecond)
	f.Date(5, &c.EndDate)
	codec.Text(f, 6, &c.EndReason)
	codec.List(f, 7, &c.Attributes, (*CueAttribute).visitFields)
	f.Date(8, &c.Tracking.EndRecordDate)
	codec.Uint(f, 9, &c.Tracking.FirstAttributesHash)
	f.UintList(10, &c.Tracking.RequestIDs)
	f.Bool(11, &c.Tracking.IsUnlisted)
	f.Bool(12, &c.Tracking.HasExpired)
	codec.Uint(f, 13, &c.Tracking.Sequence)
	codec.Bounded(f, 15, &c.Tracking.SkippedRevisionCount, math.MaxInt32)
	f.UintList(16, &c.Tracking.SequenceSteps)
}

func (a *CueAttribute) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &a.Name)
	codec.Text(f, 2, &a.Value)
}

func (e *Event) visitFields(f *codec.Fields) {
	codec.Text(f, 1, &e.Type)
	codec.Uint(f, 2, &e.BroadcastID)
	f.Message(3, e.Position.VisitFields)
	f.Date(4, &e.Time)
	f.Message(5, e.Cue.VisitFields)
	visitDelay(f, 6, &e.SourceDelay)
}

// VisitFields defines the encoding of a format that an origin has accepted, which is H.264 and AAC.
func (f *Format) VisitFields(fields *codec.Fields) {
	codec.List(fields, 1, &f.Video, (*VideoTrack).visitFields)
	fields.Bytes(2, &f.AudioConfig)
	codec.Int(fields, 3, &f.KeyframeInterval)
}

func (t *VideoTrack) visitFields(f *codec.Fields) {
	f.Message(1, t.Rung.VisitFields)
	f.Bytes(2, &t.SPS)
	f.Bytes(3, &t.PPS)
	codec.Bounded(f, 4, &t.QuarterTurnCount, 3)
	if f.Float(5, &t.PixelAspectRatio); f.IsDecoding() && !isValidPixelAspectRatio(t.PixelAspectRatio) {
		f.Fail("pixel aspect ratio is %g, expected 0 or 1/%d to %[2]d", t.PixelAspectRatio, MaxPixelAspectRatio)
	}
}

// visitDelay limits a decoded delay to the range from 0 to one hour.
func visitDelay(f *codec.Fields, number int, delay *time.Duration) {
	if f.Duration(number, delay, time.Microsecond); f.IsDecoding() {
		*delay = min(max(*delay, 0), time.Hour)
	}
}
