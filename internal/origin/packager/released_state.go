package packager

import (
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// decodePositionalState reads a state of version 1, which lacks the renditions, or of version 2. Releases have appended fields to both.
func decodePositionalState(decoder *codec.Decoder, version uint64) (s resumeState) {
	s.sessionID, s.format = decoder.Uint(), media.DecodeFormat(decoder)
	s.encoderID = s.sessionID
	if _, s.renditions = buildLadder(nil, s.format.Ladder()); version >= 2 {
		s.renditions, s.measuredSegmentCount = codec.DecodeList(decoder, decodePositionalRendition), decoder.Count(periodSegmentCount)
	}
	s.hasStarted, s.cutTime, s.audioStartTime, s.isAudioStopped = decoder.Bool(), decoder.Int(), decoder.Int(), decoder.Bool()
	s.nextMarkEntry, s.nextAudioEntry = decoder.Uint(), decoder.Uint()
	for range s.format.Video {
		s.rungs = append(s.rungs, rungState{nextEntry: decoder.Uint(), isPresent: decoder.Bool(), startTime: decoder.Int()})
	}
	s.segment = segment{startTime: decoder.Int(), isIndependent: decoder.Bool(), listedExcess: decoder.Int()}
	s.gapCount, s.recentCues = decoder.Count(math.MaxInt32), codec.DecodeList(decoder, (*codec.Decoder).Uint)
	if decoder.HasMore() {
		s.clock = media.DecodeCaptureClock(decoder)
	}
	if decoder.HasMore() {
		s.encoderID, s.streamKeyID = decoder.Uint(), decoder.Text()
		s.source = media.Source{EncoderID: decoder.Uint(), FirstSequence: decoder.Uint()}
		s.clock.DecodeMeasurement(decoder)
	}
	readMilliseconds := func() time.Duration { return time.Duration(decoder.Int()) * time.Millisecond }
	if decoder.HasMore() {
		s.shift, s.hasRecentAudio, s.hasUnmarkedAudioLoss = readMilliseconds(), decoder.Bool(), decoder.Bool()
	}
	if decoder.HasMore() {
		s.recordedClock = recordedClock{writerName: decoder.Text(), offsets: offsetRange{decoder.Bool(), readMilliseconds(), readMilliseconds()}}
	}
	if s.format.DecodeDisplays(decoder); decoder.HasMore() {
		s.restatementMask = decoder.Uint()
	}
	return s
}

func decodePositionalRendition(decoder *codec.Decoder) rendition {
	return rendition{
		trackIndex:        decoder.Count(media.MaxRungCount),
		segmentFrameCount: decoder.Count(math.MaxInt),
		segmentSize:       decoder.Count(math.MaxInt),
		bitrateSum:        decoder.Count(math.MaxInt),
		peakBitrate:       decoder.Count(math.MaxInt),
	}
}
