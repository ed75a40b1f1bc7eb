package muxer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// keepOneKeyframePer takes results of buildMessages.
func keepOneKeyframePer(interval int64) edit {
	return applyIf(func(m *message) bool { return m.IsKeyframe && m.captureTime%interval != 0 }, func(m *message) {
		m.IsKeyframe, m.Data[avc.LengthSize], m.Data[avc.LengthSize+1] = false, 0x41, 0x9a
	})
}

// checkAudioIsComplete requires no gap, and every audio frame up to endSecond with its true date.
func (p *pipeline) checkAudioIsComplete(messages []message, endSecond float64) {
	require.Zero(p.t, p.countGaps())
	stored := p.readStoredFrames()
	dateOffset := stored[fmt.Sprint("audio ", 100*audioFrameDuration)].captureTime() - 100*audioFrameDuration
	for _, m := range messages {
		if identity := readIdentity(m.Data); !m.isVideo() && m.isBetween(0, endSecond) {
			require.NotNil(p.t, stored[identity].record, "frame %s is lost", identity)
			require.InDelta(p.t, m.captureTime+dateOffset, stored[identity].captureTime(), 70*millisecond, "date of frame %s", identity)
		}
	}
}

func TestLongStillLosesNoAudioBeforeTheNextKeyframe(t *testing.T) {
	t.Parallel()
	for _, encoder := range pausingEncoders {
		for _, duration := range []float64{1.5, 2.5, 5.7} {
			runAtEachPicture(t, fmt.Sprint(encoder, duration), func(t *testing.T, start float64) {
				messages := encoder.encodeMessages(editMessages(buildMessages(len(encoder.bFrameCounts), 14*second),
					keepOneKeyframePer(10*second), applyToVideo(applyBetween(start, start+duration, removeMessage))))
				p, err := runPipeline(t, messages)
				require.NoError(t, err)
				p.checkMarks(messages)
				p.checkNoPictureLooksFresher(messages, classifier.MaxOverlap)
				p.checkAudioIsComplete(messages, 12)
			})
		}
	}
}

func TestPlaceholderLiesBetweenTwoMarksAndStartsWhereTheStillEnds(t *testing.T) {
	t.Parallel()
	messages := pausingEncoders[2].encodeMessages(editMessages(buildMessages(1, 14*second),
		keepOneKeyframePer(10*second), applyToVideo(applyBetween(4, 6.5, removeMessage))))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.EqualValues(t, 2, p.lastRecord().DiscontinuityCount)
	marked := slices.DeleteFunc(slices.Clone(p.pictures), func(frame media.Frame) bool { return !frame.FollowsLoss })
	require.Len(t, marked, 2)
	require.InDelta(t, 6.5*second, getPresentationTime(marked[0]), 300*millisecond)
	require.Equal(t, fmt.Sprint(0, 10*second), readIdentity(marked[1].Data))
	for _, frame := range p.pictures {
		if frame.DecodeTime >= marked[0].DecodeTime && frame.DecodeTime < marked[1].DecodeTime {
			require.True(t, frame.IsKeyframe && readIdentity(frame.Data) == "", "the frame at %d is a gray picture", frame.DecodeTime)
		}
	}
}

func TestStillThatNobodyCanJoinBecomesAPlaceholderWithACause(t *testing.T) {
	t.Parallel()
	messages := editMessages(buildMessages(1, 30*second), applyToVideo(applyBetween(2.5, 25, removeMessage)))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.checkMarks(messages))
	p.checkAudioIsComplete(messages, 30)
	require.EqualValues(t, 2, p.lastRecord().DiscontinuityCount)
	require.Contains(t, p.repairCause, "viewers can join only at a keyframe")
	for _, record := range p.records {
		require.True(t, record.DiscontinuityCount != 1 || record.Parts[0].IsIndependent, "part %v can be joined", record.Position)
	}
}

func TestStillThatNobodyCanJoinBecomesAPlaceholderInAnotherChromaFormat(t *testing.T) {
	t.Parallel()
	format := buildFormat(0, 1)
	// These parameter sets describe 128x72 in 4:2:2.
	format.Video = []media.VideoTrack{{
		SPS: []byte("\x67\x7a\x00\x0a\xbc\xb4\x10\x5f\xc4\xe0\x22\x00\x00\x03\x00\x02\x00\x00\x03\x00\x79\x1e\x24\x4d\x40"),
		PPS: []byte("\x68\xce\x0f\xc8"),
	}}
	messages := editMessages(buildMessages(1, 30*second), setFormat(format), applyToVideo(applyBetween(2.5, 25, removeMessage)))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.checkMarks(messages))
	require.Zero(t, p.countGaps())
	require.EqualValues(t, 2, p.lastRecord().DiscontinuityCount)
	require.Contains(t, p.repairCause, "viewers can join only at a keyframe")
}

func TestStillThatNobodyCanJoinBecomesAGapIfItsSPSAllowsNoGrayPicture(t *testing.T) {
	t.Parallel()
	format := buildFormat(0, 1)
	// These parameter sets describe 128x80 in 4:4:4, with separate color planes.
	format.Video = []media.VideoTrack{{SPS: []byte("\x67\xf4\x00\x0a\x93\x96\x82\x0b\x90"), PPS: []byte("\x68\xce\x0f\xc8")}}
	messages := editMessages(buildMessages(1, 30*second), setFormat(format), applyToVideo(applyBetween(2.5, 25, removeMessage)))
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.checkMarks(messages))
	require.InDelta(t, 21, p.countGaps(), 1) // Separate color planes allow no skip picture either, so the whole still is lost.
	require.Contains(t, p.repairCause, "a picture that cannot be repeated")
}
