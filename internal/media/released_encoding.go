package media

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"vaselka/internal/media/codec"
)

// decodePositionalHeader reads a header of version 1 or 2. Version 2 appends the source delay, the cues' states and the frame rates.
func decodePositionalHeader(decoder *codec.Decoder, version uint64) Header {
	header := Header{
		Timeline:           TimelineID(decoder.Uint()),
		Index:              decoder.Uint(),
		Position:           DecodePosition(decoder),
		Kind:               Kind(decoder.Count(int(KindEnd))),
		EndsSegment:        decoder.Bool(),
		TargetDuration:     decoder.Count(math.MaxInt16),
		MediaTime:          decoder.Int(),
		Duration:           decoder.Int(),
		CaptureDate:        time.UnixMicro(decoder.Int()).UTC(),
		DiscontinuityCount: decoder.Uint(),
		Ladder:             codec.DecodeList(decoder, DecodeRung),
		InitID:             decoder.Uint(),
		InitSections:       codec.DecodeList(decoder, decodeOwnedBytes),
		Cues:               codec.DecodeList(decoder, DecodeCue),
		ResumeState:        decodeOwnedBytes(decoder),
		Parts:              codec.DecodeList(decoder, decodeRungPart),
	}
	if version >= 2 {
		header.SourceDelay = DecodeDelay(decoder)
		header.IsSourceDelayMeasured = decoder.Bool()
		decodeCueStates(decoder, header.Cues)
		header.decodeExtension(decoder)
		for index := range header.Ladder {
			header.Ladder[index].FrameRate = float64(decoder.Count(math.MaxInt32)) / frameRateScale
		}
	}
	if err := header.checkPartCount(); err != nil {
		decoder.Fail("%v", err)
	}
	return header
}

func decodeRungPart(decoder *codec.Decoder) RungPart {
	return RungPart{
		Size:          decoder.Count(MaxPayloadSize),
		Checksum:      uint32(decoder.Uint()),
		IsIndependent: decoder.Bool(),
	}
}

func decodeCueStates(decoder *codec.Decoder, cues []Cue) {
	for index := range cues {
		cue := &cues[index]
		cue.Revision = decoder.Count(math.MaxInt32)
		cue.Duration = time.Duration(int32(decoder.Int())) * time.Millisecond
		if cue.EndReason = decoder.Text(); cue.EndReason != "" {
			cue.EndDate = time.UnixMicro(decoder.Int()).UTC()
		}
	}
}

// The extension of a header of version 2 holds Events, GapStartDate and the cues' Tracking. It is an optional suffix of
// ResumeState: its fields, their size in four bytes, and extensionMarker.
const (
	extensionMarker     = "\xffvaselka-ext"
	extensionLengthSize = 4
)

// decodeExtension moves the extension, if there is one, from ResumeState to its fields.
func (h *Header) decodeExtension(headerDecoder *codec.Decoder) {
	data, isExtended := bytes.CutSuffix(h.ResumeState, []byte(extensionMarker))
	if !isExtended {
		return
	}
	end := len(data) - extensionLengthSize
	if end < 0 || int64(binary.BigEndian.Uint32(data[end:])) > int64(end) {
		headerDecoder.Fail("record %v has an extension that exceeds its %d bytes", h.Position, len(data))
		return
	}
	start := end - int(binary.BigEndian.Uint32(data[end:]))
	decoder := codec.NewDecoder(data[start:end])
	h.ResumeState = append([]byte(nil), data[:start]...)
	h.GapStartDate, h.Events = decodeOptionalDate(decoder), codec.DecodeList(decoder, decodeEvent)
	for index := range h.Cues {
		h.Cues[index].Tracking = CueTracking{
			EndRecordDate: decodeOptionalDate(decoder), FirstAttributesHash: decoder.Uint(), RequestIDs: codec.DecodeList(decoder, (*codec.Decoder).Uint),
		}
	}
	if err := decoder.Err(); err != nil {
		headerDecoder.Fail("extension of record %v: %v", h.Position, err)
	}
}

func decodeEvent(decoder *codec.Decoder) Event {
	event := Event{
		Type: decoder.Text(), BroadcastID: TimelineID(decoder.Uint()), Position: DecodePosition(decoder),
		Time: decodeOptionalDate(decoder), SourceDelay: DecodeDelay(decoder),
	}
	if decoder.Bool() {
		cues := []Cue{DecodeCue(decoder)}
		decodeCueStates(decoder, cues)
		event.Cue = cues[0]
	}
	return event
}

func decodeOptionalDate(decoder *codec.Decoder) time.Time {
	if !decoder.Bool() {
		return time.Time{}
	}
	return time.UnixMicro(decoder.Int()).UTC()
}

// DecodeCaptureClock reads the clock of a packager state before version 3.
func DecodeCaptureClock(decoder *codec.Decoder) CaptureClock {
	clock := CaptureClock{
		timestamp: decoder.Int(), dueTime: time.Unix(0, decoder.Int()), queueDelay: time.Duration(decoder.Int()),
		measuredDelay: time.Duration(decoder.Int()), isMeasured: decoder.Bool(), isMeasurementFinal: true, isSkewUnknown: true,
	}
	const unstartedDelay = math.MinInt64
	if clock.measuredDelay == unstartedDelay {
		return CaptureClock{}
	}
	return clock
}

// DecodeMeasurement completes a result of DecodeCaptureClock.
func (c *CaptureClock) DecodeMeasurement(decoder *codec.Decoder) {
	c.encoderTime, c.measurementStartTime, c.isMeasurementFinal = decodeOptionalDate(decoder), decodeOptionalDate(decoder), decoder.Bool()
}
