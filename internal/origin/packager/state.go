package packager

import (
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// stateFormatVersion is the first field of media.Header.ResumeState. Version 1 lacks the renditions.
const stateFormatVersion = 2

// encodeState returns what a replacement needs besides the header and the unacknowledged entries. It includes the
// format because a gap carries init sections, and the replacement may have to list gaps without an encoder.
func (p *Packager) encodeState(recordDate time.Time) []byte {
	s := p.session
	encoder := &codec.Encoder{Buffer: make([]byte, 0, 512)}
	encoder.Uint(stateFormatVersion)
	encoder.Uint(s.id)
	s.format.Encode(encoder)
	s.encodeRenditions(encoder)
	encoder.Bool(s.hasStarted)
	encoder.Int(s.cutTime)
	encoder.Int(s.audioStartTime - s.cutTime)
	encoder.Bool(s.isAudioStopped)
	encoder.Uint(max(s.nextMarkEntry, s.nextEntry))
	encoder.Uint(s.audio.nextEntryNumber(s.nextEntry))
	for index := range s.rungs {
		rung := &s.rungs[index]
		startTime := rung.endTime
		if len(rung.frames) > 0 {
			startTime = rung.frames[0].DecodeTime
		}
		encoder.Uint(rung.nextEntryNumber(s.nextEntry))
		encoder.Bool(rung.isPresent)
		encoder.Int(startTime - s.cutTime)
	}
	encoder.Int(p.segment.startTime - s.cutTime)
	encoder.Bool(p.segment.isIndependent)
	encoder.Int(p.segment.listedExcess)
	encoder.Count(p.gapCount)
	codec.EncodeList(encoder, p.recentCues, (*codec.Encoder).Uint)
	s.clock.Encode(encoder, recordDate) // Some releases take any trailing bytes for a clock, so it always precedes the header's extension.
	encoder.Uint(s.encoderID)
	encoder.Text(s.streamKeyID)
	encoder.Uint(p.source.EncoderID)
	encoder.Uint(p.source.FirstSequence)
	s.clock.EncodeMeasurement(encoder)
	encoder.Int(s.shift.Milliseconds())
	encoder.Bool(s.hasRecentAudio)
	encoder.Bool(s.hasUnmarkedAudioLoss)
	p.encodeClock(encoder)
	s.format.EncodeDisplays(encoder)
	encoder.Uint(p.restatements.buildMask(recordDate))
	return encoder.Buffer
}

func (p *Packager) decodeState(state []byte) error {
	decoder := codec.NewDecoder(state)
	version := decoder.Uint()
	if version < 1 || version > stateFormatVersion {
		decoder.Fail("packager state has format version %d, expected 1 to %d", version, stateFormatVersion)
	}
	id, format := decoder.Uint(), media.DecodeFormat(decoder)
	_, renditions := buildLadder(nil, format.Ladder())
	measuredSegmentCount := 0
	if version >= 2 {
		renditions, measuredSegmentCount = decodeRenditions(decoder, len(format.Video))
	}
	if p.IsEnded() {
		renditions = nil // The end may have the ladder of an earlier session.
	} else if len(renditions) != len(p.last.Ladder) {
		decoder.Fail("packager state has %d renditions for %d rungs", len(renditions), len(p.last.Ladder))
	}
	if err := decoder.Err(); err != nil {
		return err
	}
	s := newSession(id, format, p.last.Ladder, renditions)
	s.measuredSegmentCount = measuredSegmentCount
	s.hasStarted, s.cutTime = decoder.Bool(), decoder.Int()
	s.audioStartTime, s.isAudioStopped = s.cutTime+decoder.Int(), decoder.Bool()
	s.nextMarkEntry, s.audio.nextEntry = decoder.Uint(), decoder.Uint()
	for index := range s.rungs {
		s.rungs[index] = track{nextEntry: decoder.Uint(), isPresent: decoder.Bool(), endTime: s.cutTime + decoder.Int()}
	}
	p.session = s
	p.segment = segment{startTime: s.cutTime + decoder.Int(), isIndependent: decoder.Bool(), listedExcess: decoder.Int()}
	p.gapCount = decoder.Count(math.MaxInt32)
	p.recentCues = codec.DecodeList(decoder, (*codec.Decoder).Uint)
	if p.last.Kind == media.KindPart {
		s.sourceDelay.Duration = p.last.SourceDelay
	}
	if decoder.HasMore() {
		s.clock = media.DecodeCaptureClock(decoder)
	}
	if decoder.HasMore() {
		s.encoderID, s.streamKeyID = decoder.Uint(), decoder.Text()
		p.source = media.Source{EncoderID: decoder.Uint(), FirstSequence: decoder.Uint()}
		s.clock.DecodeMeasurement(decoder)
	}
	if s.isShiftFinal = s.hasStarted; decoder.HasMore() {
		s.shift, s.hasRecentAudio, s.hasUnmarkedAudioLoss = time.Duration(decoder.Int())*time.Millisecond, decoder.Bool(), decoder.Bool()
	}
	if decoder.HasMore() {
		p.recordedClock = decodeClock(decoder)
	}
	s.format.DecodeDisplays(decoder)
	if decoder.HasMore() {
		p.restatements.addMask(decoder.Uint(), p.last.CaptureDate)
	}
	if err := decoder.Err(); err != nil {
		return err
	}
	return s.buildInitSections()
}

func (s *session) encodeRenditions(encoder *codec.Encoder) {
	codec.EncodeList(encoder, s.renditions, func(encoder *codec.Encoder, rendition rendition) {
		encoder.Count(rendition.trackIndex)
		encoder.Count(rendition.segmentFrameCount)
		encoder.Count(rendition.segmentSize)
		encoder.Count(rendition.bitrateSum)
		encoder.Count(rendition.peakBitrate)
	})
	encoder.Count(s.measuredSegmentCount)
}

func decodeRenditions(decoder *codec.Decoder, trackCount int) (_ []rendition, measuredSegmentCount int) {
	return codec.DecodeList(decoder, func(decoder *codec.Decoder) rendition {
		return rendition{
			trackIndex:        decoder.Count(trackCount - 1),
			segmentFrameCount: decoder.Count(math.MaxInt),
			segmentSize:       decoder.Count(math.MaxInt),
			bitrateSum:        decoder.Count(math.MaxInt),
			peakBitrate:       decoder.Count(math.MaxInt),
		}
	}), decoder.Count(periodSegmentCount)
}
