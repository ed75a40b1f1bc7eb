package packager

import (
	"fmt"
	"math"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// stateFormatVersion is the first byte of media.Header.ResumeState. A new field needs no new version.
const stateFormatVersion = 3

// resumeState is what a replacement needs besides the header and the unacknowledged entries. It includes the
// format because a gap carries init sections, and the replacement may have to list gaps without an encoder.
type resumeState struct {
	sessionID, encoderID uint64
	streamKeyID          string
	format               media.Format
	renditions           []rendition
	measuredSegmentCount int
	hasStarted           bool
	cutTime              int64
	// audioStartTime, segment.startTime and the rungs' startTime are relative to cutTime, which keeps them short.
	audioStartTime                                       int64
	segment                                              segment
	rungs                                                []rungState
	isAudioStopped, hasRecentAudio, hasUnmarkedAudioLoss bool
	nextMarkEntry, nextAudioEntry                        uint64
	gapCount                                             int
	recentCues                                           []uint64
	clock                                                media.CaptureClock
	source                                               media.Source
	shift                                                time.Duration
	recordedClock                                        recordedClock
	restatementMask                                      uint64
	delayCorrection                                      DelayCorrection
	standbyLag                                           standbyLag
	waitingMarks                                         []mark
	backlog                                              backlogMeter
}

type rungState struct {
	nextEntry uint64
	isPresent bool
	startTime int64
}

func (s *resumeState) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &s.sessionID)
	codec.Uint(f, 2, &s.encoderID)
	codec.Text(f, 3, &s.streamKeyID)
	f.Message(4, s.format.VisitFields)
	codec.List(f, 5, &s.renditions, (*rendition).visitFields)
	codec.Bounded(f, 6, &s.measuredSegmentCount, periodSegmentCount)
	f.Bool(7, &s.hasStarted)
	codec.Int(f, 8, &s.cutTime)
	codec.Int(f, 9, &s.audioStartTime)
	f.Message(10, s.segment.visitFields)
	codec.List(f, 11, &s.rungs, (*rungState).visitFields)
	f.Bool(12, &s.isAudioStopped)
	f.Bool(13, &s.hasRecentAudio)
	f.Bool(14, &s.hasUnmarkedAudioLoss)
	codec.Uint(f, 15, &s.nextMarkEntry)
	codec.Uint(f, 16, &s.nextAudioEntry)
	codec.Bounded(f, 17, &s.gapCount, math.MaxInt32)
	f.UintList(18, &s.recentCues)
	f.Message(19, s.clock.VisitFields)
	codec.Uint(f, 20, &s.source.EncoderID)
	codec.Uint(f, 21, &s.source.FirstSequence)
	f.Duration(22, &s.shift, time.Millisecond)
	f.Message(23, s.recordedClock.visitFields)
	codec.Uint(f, 24, &s.restatementMask)
	f.Duration(25, &s.delayCorrection.Duration, time.Millisecond)
	codec.Uint(f, 26, &s.standbyLag.encoderID)
	f.Duration(27, &s.standbyLag.duration, time.Millisecond)
	f.Duration(28, &s.delayCorrection.CatchUp, time.Millisecond)
	f.Duration(29, &s.standbyLag.catchUp, time.Millisecond)
	codec.List(f, 30, &s.waitingMarks, (*mark).visitFields)
	f.Duration(31, &s.backlog.overlap, time.Millisecond)
	f.Duration(32, &s.backlog.baseDelay, time.Millisecond)
	f.Date(33, &s.backlog.lostPartEndDate)
	codec.Bounded(f, 34, &s.backlog.lostGapCount, math.MaxInt32)
}

func (r *rendition) visitFields(f *codec.Fields) {
	codec.Bounded(f, 1, &r.trackIndex, media.MaxRungCount)
	codec.Bounded(f, 2, &r.segmentFrameCount, math.MaxInt)
	codec.Bounded(f, 3, &r.segmentSize, math.MaxInt)
	codec.Bounded(f, 4, &r.bitrateSum, math.MaxInt)
	codec.Bounded(f, 5, &r.peakBitrate, math.MaxInt)
}

func (s *segment) visitFields(f *codec.Fields) {
	codec.Int(f, 1, &s.startTime)
	f.Bool(2, &s.isIndependent)
	codec.Int(f, 3, &s.listedExcess)
	codec.Bounded(f, 4, &s.uncertainCount, irregularSegmentCount)
}

func (r *rungState) visitFields(f *codec.Fields) {
	codec.Uint(f, 1, &r.nextEntry)
	f.Bool(2, &r.isPresent)
	codec.Int(f, 3, &r.startTime)
}

func (p *Packager) encodeState(recordDate time.Time) []byte {
	s := p.session
	state := resumeState{
		sessionID: s.id, encoderID: s.encoderID, streamKeyID: s.streamKeyID, format: s.format,
		renditions: s.renditions, measuredSegmentCount: s.measuredSegmentCount, hasStarted: s.hasStarted, cutTime: s.cutTime,
		audioStartTime: s.audioStartTime - s.cutTime, segment: p.segment, rungs: make([]rungState, len(s.rungs)),
		isAudioStopped: s.isAudioStopped, hasRecentAudio: s.hasRecentAudio, hasUnmarkedAudioLoss: s.hasUnmarkedAudioLoss,
		nextMarkEntry: max(s.nextMarkEntry, s.nextEntry), nextAudioEntry: s.audio.nextEntryNumber(s.nextEntry),
		gapCount: p.gapCount, recentCues: p.recentCues, clock: s.clock, source: p.source, shift: s.shift,
		recordedClock: p.describeClock(), restatementMask: p.restatements.buildMask(recordDate),
		delayCorrection: s.delayCorrection, standbyLag: p.standbyLag, waitingMarks: p.waitingMarks, backlog: p.backlog,
	}
	state.segment.startTime -= s.cutTime
	for index := range s.rungs {
		rung := &s.rungs[index]
		startTime := rung.endTime
		if len(rung.frames) > 0 {
			startTime = rung.frames[0].DecodeTime
		}
		state.rungs[index] = rungState{nextEntry: rung.nextEntryNumber(s.nextEntry), isPresent: rung.isPresent, startTime: startTime - s.cutTime}
	}
	return codec.Marshal(append(make([]byte, 0, 256+128*len(s.rungs)), stateFormatVersion), state.visitFields)
}

func parseState(encoded []byte) (state resumeState, _ error) {
	decoder := codec.NewDecoder(encoded)
	switch version := decoder.Uint(); version {
	case 1, 2:
		state = decodePositionalState(decoder, version)
	case stateFormatVersion:
		decoder.Message(state.visitFields)
	default:
		decoder.Fail("packager state has format version %d, expected 1 to %d", version, stateFormatVersion)
	}
	trackCount := len(state.format.Video)
	if len(state.rungs) != trackCount {
		decoder.Fail("packager state has the positions of %d video tracks, expected %d", len(state.rungs), trackCount)
	}
	for _, rendition := range state.renditions {
		if rendition.trackIndex >= trackCount {
			decoder.Fail("packager state has a rendition of track %d, expected below %d", rendition.trackIndex, trackCount)
		}
	}
	return state, decoder.Err()
}

func (p *Packager) decodeState(encoded []byte) error {
	state, err := parseState(encoded)
	if err != nil {
		return err
	}
	if p.IsEnded() {
		state.renditions = nil // The end may have the ladder of an earlier session.
	} else if len(state.renditions) != len(p.last.Ladder) {
		return fmt.Errorf("%w: packager state has %d renditions for %d rungs", codec.ErrMalformed, len(state.renditions), len(p.last.Ladder))
	}
	s := newSession(state.sessionID, state.format, p.last.Ladder, state.renditions)
	s.encoderID, s.streamKeyID, s.measuredSegmentCount = state.encoderID, state.streamKeyID, state.measuredSegmentCount
	s.hasStarted, s.cutTime, s.audioStartTime = state.hasStarted, state.cutTime, state.cutTime+state.audioStartTime
	s.isAudioStopped, s.hasRecentAudio, s.hasUnmarkedAudioLoss = state.isAudioStopped, state.hasRecentAudio, state.hasUnmarkedAudioLoss
	s.nextMarkEntry, s.audio.nextEntry = state.nextMarkEntry, state.nextAudioEntry
	s.clock, s.shift, s.isShiftFinal = state.clock, state.shift, state.hasStarted
	for index, rung := range state.rungs {
		s.rungs[index] = track{nextEntry: rung.nextEntry, isPresent: rung.isPresent, endTime: s.cutTime + rung.startTime}
	}
	if p.last.Kind == media.KindPart {
		s.sourceDelay.Duration = p.last.SourceDelay
	}
	p.session, p.segment, p.gapCount, p.recentCues = s, state.segment, state.gapCount, state.recentCues
	p.segment.startTime += s.cutTime
	p.source, p.recordedClock, p.backlog = state.source, state.recordedClock, state.backlog
	s.delayCorrection, p.standbyLag, p.waitingMarks = state.delayCorrection, state.standbyLag, state.waitingMarks
	p.restatements.addMask(state.restatementMask, p.last.CaptureDate)
	return s.buildInitSections(s.format.Video)
}
