package muxer_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/muxer"
	"vaselka/internal/media"
)

// setSampleRate44100 gives audio frames a duration that is no whole number of ticks, and timestamps in whole milliseconds.
func setSampleRate44100() edit {
	format := buildFormat(0, 1)
	format.AudioConfig = []byte{0x12, 0x10}
	return func(m *message) {
		if m.format = format; !m.isVideo() {
			m.captureTime = m.captureTime / audioFrameDuration * 1024 * second / 44100
			m.DecodeTime, m.arrivalTime = (m.captureTime+millisecond/2)/millisecond*millisecond, m.captureTime
		}
	}
}

// checkAudioMarks takes a stream that has lost one run of audio frames. It requires one run of silence without a hole, and one
// discontinuity soon after the loss.
func (p *pipeline) checkAudioMarks(sent []message) {
	stored := p.readStoredFramesWithin(2 * millisecond)
	var previous storedFrame
	hasOmission, silenceCount := false, 0
	for _, m := range editMessages(slices.Clone(sent), applyToVideo(removeMessage)) {
		identity := readIdentity(m.Data)
		frame, isStored := stored[identity]
		if isStored && hasOmission {
			index := slices.IndexFunc(p.records, func(record *media.Record) bool { return record.DiscontinuityCount > previous.record.DiscontinuityCount })
			require.True(p.t, index >= 0 && p.records[index].MediaTime < frame.DecodeTime+2*second, "the loss before %s has no mark", identity)
		}
		if isStored && previous.record != nil && frame.DecodeTime != previous.DecodeTime+int64(previous.Duration) {
			silenceCount++
		}
		if hasOmission = !isStored; isStored {
			previous = frame
		}
	}
	require.Equal(p.t, 1, silenceCount, "count of runs of silence")
	require.EqualValues(p.t, 1, p.lastRecord().DiscontinuityCount)
}

func TestEveryLossOfAudioIsMarkedAndLeavesNoOtherHole(t *testing.T) {
	t.Parallel()
	for _, start := range []float64{0.1, 0.31, 3.02} {
		for _, duration := range []float64{0.024, 0.047, 0.3, 0.35, 0.42, 0.5} {
			t.Run(fmt.Sprint(start, " ", duration), func(t *testing.T) {
				t.Parallel()
				sent := editMessages(buildMessages(1, 8*second), setSampleRate44100(), applyFrom(8, removeMessage))
				p, err := runPipeline(t, editMessages(slices.Clone(sent), applyToAudio(applyBetween(start, start+duration, removeMessage))))
				require.NoError(t, err)
				p.checkAudioMarks(sent)
			})
		}
	}
}

func TestLossOfOneAudioFrameIsMarkedAfterTimestampsHaveJittered(t *testing.T) {
	t.Parallel()
	sent := editMessages(buildMessages(1, 8*second), applyToAudio(applyBetween(1, 1.02, shiftTimestamp(-30*millisecond))))
	p, err := runPipeline(t, editMessages(slices.Clone(sent), applyToAudio(applyBetween(3, 3.02, removeMessage))))
	require.NoError(t, err)
	p.checkAudioMarks(sent)
}

// addSharedJitter delays the audio's timestamps by up to maxDelay, alike for each capture buffer.
func addSharedJitter(seed uint64, bufferDuration, maxDelay int64) edit {
	return applyToAudio(func(m *message) {
		m.DecodeTime += rand.New(rand.NewPCG(seed, uint64(m.captureTime/bufferDuration))).Int64N(maxDelay)
	})
}

// countMarksBetween returns the number of discontinuities between two times from the first record.
func (p *pipeline) countMarksBetween(startTime, endTime int64) uint64 {
	findCount := func(elapsed int64) uint64 {
		return p.records[slices.IndexFunc(p.records, func(record *media.Record) bool { return record.MediaTime-p.records[0].MediaTime >= elapsed })].DiscontinuityCount
	}
	return findCount(endTime) - findCount(startTime)
}

// A loss that is shorter than the jitter cannot always be detected.
func TestSharedJitterHidesAtMostOneOfTwelveShortLosses(t *testing.T) {
	t.Parallel()
	unmarkedCount := 0
	for seed := range uint64(6) {
		for _, test := range []struct{ maxDelay, lostFrameCount int64 }{{60 * millisecond, 2}, {100 * millisecond, 4}} {
			messages := editMessages(buildMessages(1, 30*second), addSharedJitter(seed, 200*millisecond, test.maxDelay))
			lossEndSeconds := 20 + float64(test.lostFrameCount*audioFrameDuration)/second
			p, err := runPipeline(t, editMessages(messages, applyToAudio(applyBetween(20, lossEndSeconds, removeMessage))))
			require.NoError(t, err)
			if p.countMarksBetween(19*second, 28*second) == 0 {
				unmarkedCount++
			}
		}
	}
	assert.LessOrEqual(t, unmarkedCount, 1)
}

func TestKnownIssueSharedJitterGetsFalseMarks(t *testing.T) {
	t.Parallel()
	p, err := runPipeline(t, editMessages(buildMessages(1, 30*second), addSharedJitter(0, 500*millisecond, 100*millisecond)))
	require.NoError(t, err)
	markCount := p.countMarksBetween(0, 28*second)
	require.Positive(t, markCount, "MEDIA-607 has disappeared")
	t.Skipf("MEDIA-607: %d false marks in 28 s", markCount)
}

func TestSlowAudioClockLosesNoFrameAndHasNoMark(t *testing.T) {
	t.Parallel()
	sent := editMessages(buildMessages(1, 40*second), setSampleRate44100(), applyFrom(39, applyToAudio(removeMessage)),
		applyToAudio(func(m *message) { m.DecodeTime += m.DecodeTime / 500 }))
	p, err := runPipeline(t, sent)
	require.NoError(t, err)
	require.Zero(t, p.lastRecord().DiscontinuityCount)
	stored := p.readStoredFrames()
	for _, m := range sent {
		require.InDelta(t, m.DecodeTime, stored[readIdentity(m.Data)].captureTime(), 30*millisecond, readIdentity(m.Data))
	}
}

func TestDeclaredLossOfAudioIsKeptWhateverItsTimestamp(t *testing.T) {
	t.Parallel()
	for _, shift := range []int64{-3 * audioFrameDuration, 0, audioFrameDuration} {
		var subject muxer.Muxer
		messages := editMessages(buildMessages(1, 4*second), applyToAudio(applyFrom(2, shiftTimestamp(shift))),
			applyToAudio(applyBetween(2, 2.02, func(m *message) { m.FollowsLoss = true })))
		slices.SortStableFunc(messages, func(a, b message) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
		markCount := 0
		for _, m := range messages {
			m.CaptureTime = epoch.Add(media.TicksToDuration(m.DecodeTime))
			require.NoError(t, subject.Add(*m.format, []media.Frame{m.Frame}, m.CaptureTime))
			for _, output := range subject.TakeOutputs() {
				markCount += len(slices.DeleteFunc(output.Frames, func(frame media.Frame) bool { return !frame.FollowsLoss }))
			}
		}
		require.Equal(t, 1, markCount, "shift %d", shift)
	}
}

// A transcoder's timestamps are rounded twice. A loss that seems 1 ms short of whole frames must not leave a frame of drift, whose
// correction would be a second hole.
func TestRoundedTimestampAfterALossLeavesNoLaterHole(t *testing.T) {
	t.Parallel()
	for index := range 8 {
		end := 1.5 + 0.0232*float64(index)
		sent := editMessages(buildMessages(1, 8*second), setSampleRate44100(), applyFrom(8, removeMessage))
		p, err := runPipeline(t, editMessages(slices.Clone(sent), applyToAudio(applyFrom(0.01, shiftTimestamp(millisecond))),
			applyToAudio(applyBetween(0.3, end, removeMessage)), applyToAudio(applyBetween(end, end+0.023, shiftTimestamp(-2*millisecond)))))
		require.NoError(t, err)
		p.checkAudioMarks(sent)
	}
}
