package muxer_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
)

var seedCount = flag.Int("seed-count", 80, "number of random streams")

// checkClassifiedPictures requires the classifier to output each of the sent pictures once and in order, or else a loss mark on
// the next one. It returns the pictures by identity.
func (p *pipeline) checkClassifiedPictures(sent []message) map[string]media.Frame {
	pictures, previous, pauseTimes := map[string]media.Frame{}, map[int]media.Frame{}, map[int]int64{}
	openGroups := map[int][]string{}
	discardOpenGroup := func(track int) {
		maps.DeleteFunc(pictures, func(identity string, _ media.Frame) bool { return slices.Contains(openGroups[track], identity) })
	}
	for _, frame := range p.classified {
		if frame.Track == media.AudioTrack {
			continue
		}
		identity := readIdentity(frame.Data)
		last, hasStarted := previous[frame.Track]
		require.True(p.t, frame.IsKeyframe || hasStarted && !frame.FollowsLoss, "picture %s starts decoding", identity)
		require.True(p.t, !hasStarted || frame.DecodeTime > last.DecodeTime, "decode time of %s", identity)
		require.NotZero(p.t, frame.CaptureTime)
		if previous[frame.Track] = frame; frame.IsPause {
			pauseTimes[frame.Track] = getPresentationTime(frame)
			continue
		}
		require.Nil(p.t, pictures[identity].Data, "picture %s is output twice", identity)
		pauseTime, hasPaused := pauseTimes[frame.Track]
		require.True(p.t, !hasPaused || frame.IsLate || getPresentationTime(frame) > pauseTime, "picture %s is presented in a pause", identity)
		// A group that is output before it is complete does not count if a loss cuts it.
		if pictures[identity] = frame; frame.FollowsLoss {
			discardOpenGroup(frame.Track)
		}
		if openGroups[frame.Track] = append(openGroups[frame.Track], identity); !frame.ContinuesGroup {
			openGroups[frame.Track] = nil
		}
	}
	sent = editMessages(slices.Clone(sent), applyToAudio(removeMessage))
	slices.SortFunc(sent, func(a, b message) int { return cmp.Compare(a.captureTime, b.captureTime) })
	clear(previous)
	hasOmission := map[int]bool{}
	for _, m := range sent {
		frame, isOutput := pictures[readIdentity(m.Data)]
		last, hasStarted := previous[m.Track]
		require.False(p.t, isOutput && hasOmission[m.Track] && !frame.FollowsLoss, "pictures are missing before %s", readIdentity(m.Data))
		if hasOmission[m.Track] = !isOutput; isOutput && !frame.IsLate {
			require.True(p.t, !hasStarted || getPresentationTime(frame) > getPresentationTime(last), "picture %s is out of order", readIdentity(m.Data))
			previous[m.Track] = frame
		}
	}
	return pictures
}

func getPresentationTime(frame media.Frame) int64 {
	return frame.DecodeTime + int64(frame.CompositionOffset)
}

// randomStream is a host with faults at its camera, its clock and its uplink.
type randomStream struct {
	description string
	// sent holds the messages that the encoder sent, and received those that arrived.
	sent, received []message
	// isLossless reports that no fault explains a missing picture, and hasTrueTimestamps that none explains a wrong date.
	isLossless, hasTrueTimestamps bool
}

func buildRandomStream(seed uint64) randomStream {
	random := rand.New(rand.NewPCG(seed, 0))
	selectValue := func(values ...int) int { return values[random.IntN(len(values))] }
	encoder := bFrameEncoder{hasPyramid: random.IntN(2) == 0, isLive: random.IntN(2) == 0, lookaheadCount: selectValue(0, 0, 10, 40)}
	for range selectValue(1, 1, 2, 3) {
		encoder.bFrameCounts = append(encoder.bFrameCounts, selectValue(0, 1, 2, 3, 3, 7))
	}
	frameInterval, hasAudio := int64(selectValue(1, 1, 1, 2, 3))*frameDuration, random.IntN(5) > 0
	encoder.lookaheadCount = min(encoder.lookaheadCount, int(40*frameDuration/frameInterval))
	stream := randomStream{description: fmt.Sprint(encoder, " interval ", frameInterval, " audio ", hasAudio), isLossless: true, hasTrueTimestamps: true}
	messages := editMessages(buildMessages(len(encoder.bFrameCounts), 20*second), keepOneFramePer(frameInterval))
	var uplinkEdits []edit
	for _, start := range []float64{4 + random.Float64(), 11 + random.Float64()} {
		duration, jump := random.Float64()*float64(selectValue(1, 1, 4)), int64(selectValue(-3600_000, -700, -50, 150, 500, 5000, 3600_000))*millisecond
		kind := []string{"pause", "stall", "late video", "loss", "jump", "clock step"}[random.IntN(6)]
		stream.description += fmt.Sprintf(", %s at %.3f s for %.3f s or %d ticks", kind, start, duration, jump)
		stream.isLossless = stream.isLossless && kind != "loss" && (hasAudio || kind != "stall" && kind != "late video")
		switch addJump := func(time int64) int64 { return time + jump*min(max(time-int64(start*second), 0), 1) }; kind {
		case "pause":
			messages = editMessages(messages, applyToVideo(applyBetween(start, start+duration, removeMessage)))
		case "stall", "late video":
			uplinkEdits = append(uplinkEdits, applyIf(func(m *message) bool { return m.isVideo() || kind == "stall" }, func(m *message) {
				if elapsed := m.arrivalTime - int64(start*second); elapsed >= 0 {
					m.arrivalTime = max(m.arrivalTime, int64((start+duration)*second)+elapsed/5)
				}
			}))
		case "loss":
			uplinkEdits = append(uplinkEdits, applyToVideo(applyIfArrivingBetween(start, start+duration, reportLoss)))
		case "jump":
			stream.hasTrueTimestamps = false
			uplinkEdits = append(uplinkEdits, applyIfArrivingBetween(start, 1000, shiftTimestamp(jump)))
		case "clock step":
			stream.hasTrueTimestamps, jump = false, max(jump, -jump)
			uplinkEdits = slices.Insert(uplinkEdits, 0, func(m *message) {
				presentationTime := addJump(getPresentationTime(m.Frame))
				m.DecodeTime = addJump(m.DecodeTime)
				m.CompositionOffset = int32(presentationTime - m.DecodeTime)
			})
		}
	}
	if stream.sent = encoder.encodeMessages(messages); !hasAudio {
		stream.sent = editMessages(stream.sent, applyToAudio(removeMessage))
	}
	stream.received = editMessages(slices.Clone(stream.sent), uplinkEdits...)
	return stream
}

func TestEachPictureIsForwardedOnceAndInOrderOrCoveredByAMark(t *testing.T) {
	t.Parallel()
	// These have late B-frames after a long still, and pictures that follow a pause at the limit of their overlap.
	// In the last three, the rungs of a ladder end one loss at different times.
	seeds := []uint64{1480, 852, 2640, 7008, 3271, 5106, 5678}
	for seed := range uint64(*seedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stream := buildRandomStream(seed)
			t.Log(stream.description)
			p, err := runPipeline(t, stream.received)
			require.NoError(t, err)
			pictures := p.checkClassifiedPictures(stream.sent)
			if stream.isLossless {
				require.Equal(t, len(editMessages(slices.Clone(stream.sent), applyToAudio(removeMessage))), len(pictures), "count of pictures")
			}
			p.checkMarks(stream.sent)
			if stream.hasTrueTimestamps {
				p.checkNoPictureLooksFresher(stream.sent, classifier.MaxOverlap+frameDuration)
			}
		})
	}
}
