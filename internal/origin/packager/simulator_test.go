package packager_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/packager"
)

const (
	firstSequence      = 1000
	uplinkDelay        = 200 * time.Millisecond
	audioFrameDuration = 1920
)

var epoch = time.Date(2026, 6, 1, 12, 0, 0, 0, time.UTC)

var silentStereoFrame = []byte{0x20, 0, 0, 0, 0, 0, 0x0e}

// hostSettings describes a simulated encoder session.
type hostSettings struct {
	rungCount              int
	hasAudio, isTranscoded bool
	// frameDuration is in ticks, and keyframeInterval in frames.
	frameDuration    float64
	keyframeInterval int
	// timestampUnit is the number of ticks to which timestamps are rounded down.
	timestampUnit int64
	hasNoClock    bool
	clockOffset   time.Duration
	// clockRate is the speed of the encoder's clock relative to the origin's.
	clockRate float64
}

func getDefaultSettings() hostSettings {
	return hostSettings{rungCount: 3, hasAudio: true, frameDuration: 3000, keyframeInterval: 30, timestampUnit: 1, clockRate: 1}
}

func (h hostSettings) decodeTime(index int) int64 {
	return int64(float64(index)*h.frameDuration) / h.timestampUnit * h.timestampUnit
}

func (h hostSettings) buildFormat() media.Format {
	session := encoder.NewSession("test", 1, epoch)
	format := session.Format()
	format.Video = format.Video[:h.rungCount]
	format.KeyframeInterval = media.TicksToDuration(h.decodeTime(h.keyframeInterval))
	for index := range format.Video {
		format.Video[index].Rung.IsTranscoded = h.isTranscoded
	}
	if h.hasAudio {
		format.AudioConfig = []byte{0x11, 0x90}
	}
	return format
}

// frameIdentity is the content of a simulated frame.
type frameIdentity struct {
	SessionID uint32
	Track     int32
	Index     int32
}

type entry struct {
	number    uint64
	frame     media.Frame
	writeTime time.Time
}

// simulator is a host, its uplink and a writer that commits every record at once, in virtual time.
type simulator struct {
	t        require.TestingT
	now      time.Time
	packager *packager.Packager
	outputs  []packager.Output
	// outputTimes holds the time at which each output was produced.
	outputTimes []time.Time

	hostSettings
	// rungCounts holds the rungCount of each session.
	rungCounts     []int
	sessionID      uint32
	sessionStart   time.Time
	videoIndex     int
	audioIndex     int
	timeShift      int64
	nextEntry      uint64
	unacknowledged []entry
	// sentCount is the number of unacknowledged entries that the current packager has received.
	sentCount int

	// paddingSize is added to the size of each video frame.
	paddingSize    int
	isStalled      bool
	isRungStopped  [media.MaxRungCount]bool
	omitsKeyframes bool
	isAudioStopped bool
	// audioBurstSize is the number of video frames that audio waits for, before it is sent at once.
	audioBurstSize   int
	trueCaptureTimes map[frameIdentity]time.Time
}

func newSimulator(t require.TestingT, settings hostSettings) *simulator {
	s := &simulator{t: t, now: epoch, trueCaptureTimes: map[frameIdentity]time.Time{}}
	var err error
	s.packager, err = packager.New(packager.Config{FirstSequence: firstSequence}, s.now)
	require.NoError(t, err)
	s.startSession(settings)
	return s
}

func (s *simulator) startSession(settings hostSettings) {
	s.hostSettings, s.sessionStart = settings, s.now
	s.sessionID, s.rungCounts = s.sessionID+1, append(s.rungCounts, settings.rungCount)
	s.videoIndex, s.audioIndex, s.timeShift = 0, 0, 0
	s.nextEntry, s.unacknowledged, s.sentCount = 0, nil, 0
	require.NoError(s.t, s.packager.StartSession(uint64(s.sessionID), settings.buildFormat(), s.now))
	s.collectOutputs()
}

// takeOver replaces the packager with one that knows only the last header, and replays the unacknowledged entries.
func (s *simulator) takeOver() {
	config := packager.Config{FirstSequence: firstSequence}
	if count := len(s.outputs); count > 0 {
		last := s.outputs[count-1].Record
		decoded, err := media.UnmarshalRecord(append(last.MarshalHeader(), last.Payload...))
		require.NoError(s.t, err)
		config.Last = &decoded.Header
	}
	var err error
	s.packager, err = packager.New(config, s.now)
	require.NoError(s.t, err)
	if s.packager.Progress().SessionID != uint64(s.sessionID) {
		require.NoError(s.t, s.packager.StartSession(uint64(s.sessionID), s.buildFormat(), s.now))
	}
	s.sentCount = 0
	s.deliverEntries()
}

// runFor captures and delivers frames for a duration.
func (s *simulator) runFor(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); {
		s.step()
	}
}

// step advances to the arrival of the next video frame.
func (s *simulator) step() {
	elapsed := media.TicksToDuration(s.decodeTime(s.videoIndex))
	captureTime := s.sessionStart.Add(time.Duration(float64(elapsed) / s.clockRate))
	s.advanceTo(captureTime.Add(uplinkDelay))
	startTime, endTime := s.decodeTime(s.videoIndex), s.decodeTime(s.videoIndex+1)
	isAudioDue := s.hasAudio && s.videoIndex%max(s.audioBurstSize, 1) == 0
	for ; isAudioDue && int64(s.audioIndex)*audioFrameDuration < endTime; s.audioIndex++ {
		frame := media.Frame{Track: media.AudioTrack, DecodeTime: int64(s.audioIndex) * audioFrameDuration, Duration: audioFrameDuration}
		if !s.isAudioStopped {
			s.writeFrame(frame, s.audioIndex, captureTime)
		}
	}
	for rung := range s.rungCount {
		frame := media.Frame{Track: rung, DecodeTime: startTime, Duration: uint32(endTime - startTime)}
		frame.IsKeyframe = s.videoIndex%s.keyframeInterval == 0 && !s.omitsKeyframes
		if !s.hasNoClock {
			frame.CaptureTime = s.sessionStart.Add(elapsed + s.clockOffset)
		}
		if !s.isRungStopped[rung] {
			s.writeFrame(frame, s.videoIndex, captureTime)
		}
	}
	s.videoIndex++
	s.deliverEntries()
}

// pauseEncoder freezes the host's clocks while time passes.
func (s *simulator) pauseEncoder(duration time.Duration) {
	s.sessionStart, s.clockOffset = s.sessionStart.Add(duration), s.clockOffset-duration
	s.advanceTo(s.now.Add(duration))
}

func (s *simulator) advanceTo(target time.Time) {
	for deadline := s.packager.Deadline(); !deadline.IsZero() && !deadline.After(target); deadline = s.packager.Deadline() {
		s.now = deadline
		s.packager.Tick(s.now)
		s.collectOutputs()
	}
	if target.After(s.now) {
		s.now = target
	}
}

func (s *simulator) writeFrame(frame media.Frame, index int, captureTime time.Time) {
	identity := frameIdentity{s.sessionID, int32(frame.Track), int32(index)}
	s.trueCaptureTimes[identity] = captureTime
	frame.Data, _ = binary.Append(nil, binary.BigEndian, identity)
	if frame.Track != media.AudioTrack {
		frame.Data = append(frame.Data, make([]byte, s.paddingSize)...)
	}
	frame.DecodeTime += s.timeShift
	s.unacknowledged = append(s.unacknowledged, entry{s.nextEntry, frame, s.now})
	s.nextEntry++
}

func (s *simulator) deliverEntries() {
	for !s.isStalled && s.sentCount < len(s.unacknowledged) {
		s.deliverEntry()
	}
}

func (s *simulator) deliverEntry() {
	next := s.unacknowledged[s.sentCount]
	s.sentCount++
	require.NoError(s.t, s.packager.AddFrame(next.number, &next.frame, s.now.Sub(next.writeTime), s.now))
	s.collectOutputs()
}

func (s *simulator) collectOutputs() {
	for _, output := range s.packager.TakeOutputs() {
		output.Record.Index = uint64(len(s.outputs))
		s.outputs, s.outputTimes = append(s.outputs, output), append(s.outputTimes, s.now)
		for output.SessionID == uint64(s.sessionID) && len(s.unacknowledged) > 0 && s.unacknowledged[0].number < output.NextEntry {
			s.unacknowledged, s.sentCount = s.unacknowledged[1:], max(s.sentCount-1, 0)
		}
	}
}

func (s *simulator) stallUplink(duration time.Duration) {
	s.isStalled = true
	s.runFor(duration)
	s.isStalled = false
}

func (s *simulator) lastRecord() *media.Record { return s.outputs[len(s.outputs)-1].Record }

func (s *simulator) countRecords(kind media.Kind) int {
	return len(slices.DeleteFunc(slices.Clone(s.outputs), func(output packager.Output) bool { return output.Record.Kind != kind }))
}

// packagedFrame is a frame as a player would read it.
type packagedFrame struct {
	frameIdentity
	decodeTime int64
	isKeyframe bool
	// isSilence marks an audio frame that the packager inserted. It has no identity.
	isSilence bool
}

// readPart parses one rung of the record at outputIndex.
func (s *simulator) readPart(outputIndex, rungIndex int) (video, audio []packagedFrame) {
	record := s.outputs[outputIndex].Record
	if record.Kind != media.KindPart || rungIndex >= len(record.Parts) || record.Parts[rungIndex].Size == 0 {
		return nil, nil
	}
	initSection := s.outputs[outputIndex-record.Part].Record.InitSections[rungIndex]
	reader, err := fmp4.NewReader(bytes.NewReader(slices.Concat(initSection, record.PartPayload(rungIndex))))
	require.NoError(s.t, err)
	frames, err := reader.ReadFrames()
	require.NoError(s.t, err)
	for _, frame := range frames {
		parsed := packagedFrame{decodeTime: frame.DecodeTime, isKeyframe: frame.IsKeyframe}
		if parsed.isSilence = bytes.Equal(frame.Data, silentStereoFrame); !parsed.isSilence {
			_, err := binary.Decode(frame.Data, binary.BigEndian, &parsed.frameIdentity)
			require.NoError(s.t, err)
		}
		if frame.Track == media.AudioTrack {
			audio = append(audio, parsed)
		} else {
			video = append(video, parsed)
		}
	}
	return video, audio
}

// measureLastPart returns the time since the capture of the newest packaged frame of rung 0, and the error of the
// newest part's date.
func (s *simulator) measureLastPart() (age, dateError time.Duration) {
	video, _ := s.readPart(len(s.outputs)-1, 0)
	require.NotEmpty(s.t, video, "the newest record has no media")
	age = s.now.Sub(s.trueCaptureTimes[video[len(video)-1].frameIdentity])
	return age, s.lastRecord().CaptureDate.Sub(s.trueCaptureTimes[video[0].frameIdentity])
}
