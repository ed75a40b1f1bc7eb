package muxer_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

const seiUnit, recoveryPointUnit = "\x06\x05\x01x\x80", "\x06\x05\x01x\x06\x01\x84\x80"

// An edit changes a message. It removes it by clearing Data.
type edit func(*message)

func editMessages(messages []message, edits ...edit) []message {
	for index := range messages {
		for _, apply := range edits {
			apply(&messages[index])
		}
	}
	return slices.DeleteFunc(messages, func(m message) bool { return m.Data == nil })
}

func applyIf(condition func(*message) bool, apply edit) edit {
	return func(m *message) {
		if m.Data != nil && condition(m) {
			apply(m)
		}
	}
}

func applyBetween(start, end float64, apply edit) edit {
	return applyIf(func(m *message) bool { return m.isBetween(start, end) }, apply)
}

func applyFrom(start float64, apply edit) edit { return applyBetween(start, 1000, apply) }
func applyToVideo(apply edit) edit             { return applyIf((*message).isVideo, apply) }
func applyToAudio(apply edit) edit             { return applyToTrack(media.AudioTrack, apply) }
func applyToTrack(track int, apply edit) edit {
	return applyIf(func(m *message) bool { return m.Track == track }, apply)
}

func removeMessage(m *message)            { m.Data = nil }
func shiftTimestamp(ticks int64) edit     { return func(m *message) { m.DecodeTime += ticks } }
func delayArrival(ticks int64) edit       { return func(m *message) { m.arrivalTime += ticks } }
func setFormat(format *media.Format) edit { return func(m *message) { m.format = format } }

func addEncoderClock(m *message) { m.CaptureTime = epoch.Add(media.TicksToDuration(m.captureTime)) }

func prependUnits(units ...[]byte) edit {
	return func(m *message) { m.Data = append(avc.AppendUnits(nil, units...), m.Data...) }
}

func keepOneFramePer(interval int64) edit {
	return applyIf(func(m *message) bool { return m.isVideo() && m.captureTime%interval != 0 }, removeMessage)
}

// stallUplink stops arrivals for a duration, and then drains the backlog at the given multiple of real time.
func stallUplink(start, duration, speed float64) edit {
	return applyFrom(start, func(m *message) {
		m.arrivalTime = max(m.arrivalTime, int64((start+duration)*second+(float64(m.captureTime)-start*second)/speed))
	})
}

// sendAsFragments declares durations, and sends each track's fragments separately, the lowest rung's first.
func sendAsFragments(duration int64) edit {
	return func(m *message) {
		m.Duration, m.arrivalTime = frameDuration, m.arrivalTime/duration*duration+duration-frameDuration
	}
}

func TestIrregularStreamsLoseNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	addJitter := func(limit int64) edit {
		return applyFrom(0.001, func(m *message) { m.DecodeTime += random.Int64N(2*limit) - limit })
	}
	larger, silent, mono := buildFormat(1, 1), buildFormat(0, 1), buildFormat(0, 1)
	silent.AudioConfig, mono.AudioConfig = nil, []byte{0x11, 0x88}
	removeAudio := func(m *message) { applyToAudio(removeMessage)(m); m.format = silent }
	sendInBand := func(format *media.Format) edit {
		return applyIf(func(m *message) bool { return m.IsKeyframe }, prependUnits(format.Video[0].SPS, format.Video[0].PPS))
	}
	for _, test := range []struct {
		name      string
		edits     []edit
		rungCount int
		// maxTimeError bounds the error of each frame's date, and so that of audio against video. The default is 1 ms.
		maxTimeError       int64
		discontinuityCount uint64
		// excludeLoss removes the messages that may be lost.
		excludeLoss edit
	}{
		{name: "regular", rungCount: 3},
		{name: "timestamps in milliseconds", edits: []edit{func(m *message) { m.DecodeTime -= m.DecodeTime % millisecond }}},
		{name: "jitter", edits: []edit{applyToVideo(addJitter(25 * millisecond)), applyToAudio(addJitter(60 * millisecond))}, maxTimeError: 55 * millisecond},
		{name: "equal timestamps", edits: []edit{applyToVideo(applyBetween(2.96, 3, shiftTimestamp(frameDuration)))}, maxTimeError: 40 * millisecond},
		{name: "interval of 300 ms", edits: []edit{applyToVideo(applyBetween(2.3, 2.6, removeMessage))}, rungCount: 2},
		{name: "congested encoder", edits: []edit{applyIf(func(m *message) bool { return m.isVideo() && m.captureTime%second > second/3 }, removeMessage)}},
		{name: "video pauses for 12 s", edits: []edit{applyToVideo(applyBetween(2.5, 14.5, removeMessage))}, rungCount: 2},
		{name: "video and its clock pause", edits: []edit{applyToVideo(applyBetween(2.5, 8.5, removeMessage)), applyToVideo(applyFrom(8.5, shiftTimestamp(-6*second)))},
			maxTimeError: 800 * millisecond},
		{name: "one picture", edits: []edit{applyToVideo(applyBetween(0.01, 14.9, removeMessage))}},
		{name: "1 frame/s", edits: []edit{keepOneFramePer(second)}},
		{name: "a frame every 3 s without audio", edits: []edit{keepOneFramePer(3 * second), removeAudio}},
		{name: "audio pauses", edits: []edit{applyToAudio(applyBetween(3, 8, removeMessage))}, discontinuityCount: 1},
		{name: "audio lacks 100 ms", edits: []edit{applyToAudio(applyBetween(3, 3.1, removeMessage))}, maxTimeError: 110 * millisecond, discontinuityCount: 1},
		{name: "audio lacks one frame", edits: []edit{applyToAudio(applyBetween(3, 3.02, removeMessage))}, discontinuityCount: 1},
		{name: "audio origin 5 s later", edits: []edit{applyToAudio(shiftTimestamp(5 * second))}, maxTimeError: 40 * millisecond, excludeLoss: applyToAudio(applyBetween(0, 0.01, removeMessage))},
		{name: "audio origin 1 h earlier", edits: []edit{applyToAudio(shiftTimestamp(-3600 * second))}, maxTimeError: 40 * millisecond, excludeLoss: applyToAudio(applyBetween(0, 0.01, removeMessage))},
		{name: "audio arrives 1 s late", edits: []edit{applyToAudio(delayArrival(second)), applyToAudio(applyFrom(18.9, removeMessage))}},
		{name: "audio arrives 2 s early", edits: []edit{applyToAudio(delayArrival(-2 * second))}},
		{name: "32-bit wrap", edits: []edit{applyFrom(5.51, shiftTimestamp(-millisecond<<32))}, rungCount: 2},
		{name: "forward jump", edits: []edit{applyFrom(5.5, shiftTimestamp(3600*second))}, rungCount: 2},
		{name: "backward jump of 700 ms", edits: []edit{applyFrom(5.5, shiftTimestamp(-700*millisecond))}},
		{name: "only video jumps", edits: []edit{applyToVideo(applyFrom(5.5, shiftTimestamp(60*second)))}},
		{name: "only audio jumps", edits: []edit{applyToAudio(applyFrom(5.5, shiftTimestamp(-5*second)))}},
		{name: "jump in fragments", edits: []edit{applyFrom(5.5, shiftTimestamp(60*second)), sendAsFragments(second / 5)}, rungCount: 2},
		{name: "uplink stalls for 1 s", edits: []edit{stallUplink(3.3, 1, 5)}},
		{name: "uplink stalls after a pause of the video", edits: []edit{applyToVideo(applyBetween(2.5, 6.5, removeMessage)), stallUplink(8.3, 1, 5)}},
		{name: "empty NAL unit", edits: []edit{applyToVideo(prependUnits(nil))}},
		{name: "trailing bytes", edits: []edit{applyToVideo(func(m *message) { m.Data = append(m.Data, 0, 0, 0, 9, 1) })}},
		{name: "start codes", edits: []edit{applyToVideo(func(m *message) { copy(m.Data, "\x00\x00\x00\x01") })}},
		{name: "parameter sets only in band", edits: []edit{sendInBand(larger), setFormat(&media.Format{Video: make([]media.VideoTrack, 1), AudioConfig: stereoConfig})}},
		{name: "declared size changes", edits: []edit{applyFrom(5, setFormat(buildFormat(1, 2)))}, rungCount: 2, discontinuityCount: 1},
		{name: "size changes in band", edits: []edit{applyFrom(5, sendInBand(larger))}, discontinuityCount: 1},
		{name: "audio changes at a keyframe", edits: []edit{applyFrom(5, setFormat(mono))}, discontinuityCount: 1},
		{name: "audio changes between keyframes", edits: []edit{applyFrom(5.5, setFormat(mono))}, discontinuityCount: 1,
			excludeLoss: applyToAudio(applyBetween(5.5, 6, removeMessage))},
		{name: "audio is added", edits: []edit{applyBetween(0, 5, removeAudio)}, discontinuityCount: 1},
		{name: "fragments of 1 s", edits: []edit{sendAsFragments(second)}, rungCount: 3},
		{name: "a rung stops for 2 s", edits: []edit{sendAsFragments(second / 5), applyToTrack(1, applyBetween(3.4, 5.4, removeMessage))}, rungCount: 3,
			excludeLoss: applyToTrack(1, applyBetween(5.4, 6, removeMessage))},
		{name: "a rung starts late", edits: []edit{applyToTrack(1, applyBetween(0, 5, removeMessage))}, rungCount: 2, discontinuityCount: 1,
			excludeLoss: applyToTrack(1, applyBetween(5, 6, removeMessage))},
		{name: "uplink stalls for 9 s", edits: []edit{stallUplink(3.3, 9, 3)}, discontinuityCount: 1, maxTimeError: 4 * millisecond,
			excludeLoss: applyBetween(3.25, 6, removeMessage)},
		{name: "uplink trickles for 9 s", maxTimeError: 4 * millisecond,
			edits: []edit{applyBetween(3, 12, func(m *message) {
				m.arrivalTime = min(3*second+(m.captureTime-3*second)*10, 12*second+(m.captureTime-12*second)/100)
			})}},
		{name: "timestamps pause for 5 s while the encoder's clock runs", discontinuityCount: 1, maxTimeError: audioFrameDuration,
			edits:       []edit{addEncoderClock, applyBetween(3, 8, removeMessage), applyFrom(8, shiftTimestamp(-5*second))},
			excludeLoss: applyBetween(2.95, 10, removeMessage)},
	} {
		t.Run(test.name, func(t *testing.T) {
			messages := buildMessages(cmp.Or(test.rungCount, 1), 20*second)
			identities := map[[2]int64]string{}
			for _, m := range messages {
				identities[[2]int64{int64(m.Track), m.captureTime}] = readIdentity(m.Data)
			}
			messages = editMessages(messages, test.edits...)
			p, err := runPipeline(t, messages)
			require.NoError(t, err)
			require.Equal(t, test.discontinuityCount, p.lastRecord().DiscontinuityCount)
			stored := p.readStoredFrames()
			for _, m := range messages {
				identity := identities[[2]int64{int64(m.Track), m.captureTime}]
				if frame, isStored := stored[identity]; isStored {
					require.InDelta(t, m.captureTime, frame.captureTime(), float64(cmp.Or(test.maxTimeError, millisecond)), "date of frame %s", identity)
					continue
				}
				if test.excludeLoss != nil {
					test.excludeLoss(&m)
				}
				require.Nil(t, m.Data, "frame %s is lost", identity)
			}
		})
	}
}

func TestMessagesOfOnePictureAreJoined(t *testing.T) {
	const furtherSlice = "\x65\x42\x3f\xff\xff"
	var messages []message
	for _, m := range buildMessages(1, 3*second) {
		before, after := m, m
		before.Data, after.Data = avc.AppendUnits(nil, []byte(seiUnit)), avc.AppendUnits(nil, []byte(furtherSlice))
		if m.IsKeyframe {
			messages = append(messages, before, m, after)
		} else {
			messages = append(messages, m)
		}
	}
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	pictureCount := 0
	for _, frame := range p.readStoredFrames() {
		if frame.Track == 0 {
			pictureCount++
			require.EqualValues(t, frameDuration, frame.Duration)
			require.Equal(t, frame.IsKeyframe, len(avc.SplitUnits(frame.Data, avc.LengthSize)) == 3)
		}
	}
	require.Equal(t, 90, pictureCount)
}

func TestProbeOrdersNamesAndAlignsRungs(t *testing.T) {
	format := buildFormat(0, 1)
	format.Video = slices.Repeat(format.Video, 2)
	format.Video[0].Rung.Bitrate, format.Video[1].Rung.Bitrate = 900_000, 0
	p, err := runPipeline(t, editMessages(buildMessages(2, 3*second), setFormat(format), applyToAudio(removeMessage),
		applyToTrack(1, func(m *message) {
			m.DecodeTime, m.CompositionOffset = m.DecodeTime-6000, 6000
			prependUnits(make([]byte, 1000-avc.LengthSize-len(m.Data)))(m)
		})))
	require.NoError(t, err)
	require.Equal(t, time.Second, p.formats[0].KeyframeInterval)
	var names []string
	var bitrates []int
	for _, rung := range p.lastRecord().Ladder {
		require.Equal(t, "avc1.42c015,mp4a.40.2", rung.Codecs)
		names, bitrates = append(names, rung.Name), append(bitrates, rung.Bitrate)
	}
	require.Equal(t, []string{"240p", "240p-2"}, names)
	require.Equal(t, []int{250_000, 910_000}, bitrates)
	stored := p.readStoredFrames()
	require.Len(t, stored, 180)
	require.Equal(t, 0, stored["1 90000"].Track)
	require.Equal(t, stored["0 90000"].captureTime(), stored["1 90000"].captureTime())
}

func TestErrorsNameTheirCause(t *testing.T) {
	for expected, apply := range map[string]edit{
		"have no video keyframe":            applyToVideo(removeMessage),
		"that or its SPS was not sent":      setFormat(&media.Format{Video: make([]media.VideoTrack, 1)}),
		"bitrate or frame rate is too high": applyToVideo(applyBetween(0, 0.6, prependUnits(make([]byte, 2<<20)))),
		"AAC configuration":                 setFormat(&media.Format{AudioConfig: []byte{0xff}}),
		muxer.ErrUnjoinable.Error(): applyIf(func(m *message) bool { return m.IsKeyframe && m.captureTime > 0 }, func(m *message) {
			m.Data[avc.LengthSize] = 0x41
			prependUnits([]byte(recoveryPointUnit))(m)
		}),
	} {
		_, err := runPipeline(t, editMessages(buildMessages(1, 20*second), apply))
		require.ErrorContains(t, err, expected)
	}
}

// WebKit drops frames after a decode interval that more than doubles, and browsers stall on a long composition offset.
func TestPauseHasGradualIntervalsAndShortCompositionOffsets(t *testing.T) {
	// With reordering, each picture has the decode time at which the one before its predecessor is presented.
	const pauseStart, pauseDuration = 2*second + 5*frameDuration, 4 * second
	for _, reorderDelay := range []int64{0, 2 * frameDuration} {
		messages := editMessages(buildMessages(1, 10*second), applyToVideo(func(m *message) {
			if m.DecodeTime >= pauseStart && m.DecodeTime < pauseStart+pauseDuration {
				removeMessage(m)
			} else if m.DecodeTime >= pauseStart && m.DecodeTime < pauseStart+pauseDuration+reorderDelay {
				m.DecodeTime, m.arrivalTime = m.DecodeTime-pauseDuration, m.arrivalTime-pauseDuration
			}
			m.CompositionOffset = int32(m.captureTime + reorderDelay - m.DecodeTime)
		}))
		p, err := runPipeline(t, messages)
		require.NoError(t, err)
		p.readStoredFrames()
		require.Len(t, p.pictures, 6*30+p.skipPictureCount)
		require.Zero(t, p.lastRecord().DiscontinuityCount)
		longestDuration := uint32(frameDuration)
		for _, picture := range p.pictures {
			require.LessOrEqual(t, picture.Duration, 2*longestDuration)
			require.Less(t, picture.CompositionOffset, int32(second/2))
			longestDuration = max(longestDuration, picture.Duration)
		}
	}
}
