package muxer_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// bFrameEncoder gives pictures the order, the timestamps and the order counts that x264 does.
type bFrameEncoder struct {
	// bFrameCounts has the number of consecutive B-frames of each track.
	bFrameCounts []int
	// orderStep is the difference between the order counts of consecutive pictures. The default is 2.
	orderStep int
	// A live encoder outputs a picture when it captures one, and a recording at its decode time.
	isLive bool
}

// encodeMessages takes edited results of buildMessages. The captureTime of each result remains that of its picture.
func (e bFrameEncoder) encodeMessages(messages []message) (encoded []message) {
	const orderBitCount, reorderCount = 8, 2
	sps := avc.BitWriter{Buffer: []byte{0x67, 77, 0, 30}}
	sps.WriteUnsigned(0, 0, 0, orderBitCount-4, 2) // ID, frame_num size, pic_order_cnt_type, its size, references
	sps.WriteBits(0b0_1_1_1100, 7)                 // one progressive macroblock, and no VUI
	format, unit := buildFormat(0, len(e.bFrameCounts)), sps.Finish()
	for track, bFrameCount := range e.bFrameCounts {
		format.Video[track].SPS = unit
		pictures := slices.DeleteFunc(slices.Clone(messages), func(m message) bool { return m.Track != track })
		var decodeOrder []int
		for start := 0; start < len(pictures); start = len(decodeOrder) {
			end := start
			for !pictures[start].IsKeyframe && end-start < bFrameCount && end+1 < len(pictures) && !pictures[end+1].IsKeyframe {
				end++
			}
			for decodeOrder = append(decodeOrder, end); start < end; start++ {
				decodeOrder = append(decodeOrder, start)
			}
		}
		keyframeIndex := 0
		for decodeIndex, index := range decodeOrder {
			m, slice, sliceType := pictures[index], avc.BitWriter{Buffer: []byte{0x41}}, 5
			if m.IsKeyframe {
				slice.Buffer[0], sliceType, keyframeIndex = 0x65, 7, index
			} else if index < decodeIndex {
				slice.Buffer[0], sliceType = 0x01, 6
			}
			slice.WriteUnsigned(0, sliceType, 0)
			if slice.WriteBits(0, 4); m.IsKeyframe {
				slice.WriteUnsigned(0)
			}
			slice.WriteBits(uint64((index-keyframeIndex)*cmp.Or(e.orderStep, 2)), orderBitCount)
			m.Data = avc.AppendUnits(nil, fmt.Append(slice.Finish(), identityMarker, readIdentity(m.Data)))
			m.DecodeTime = pictures[max(decodeIndex-reorderCount, 0)].DecodeTime + int64(min(decodeIndex-reorderCount, 0))*pictures[1].DecodeTime
			m.CompositionOffset, m.arrivalTime = int32(m.captureTime-m.DecodeTime), m.DecodeTime+reorderCount*pictures[1].DecodeTime
			if e.isLive {
				m.arrivalTime = pictures[min(decodeIndex+slices.Max(e.bFrameCounts), len(pictures)-1)].arrivalTime
			}
			encoded = append(encoded, m)
		}
	}
	return editMessages(append(encoded, editMessages(messages, applyToVideo(removeMessage))...), setFormat(format))
}

// checkPictureOrder requires each track's stored pictures to be presented in the order of their capture, and to have
// omissions only at a discontinuity or at the end. It returns the number of pictures that are not stored.
func (p *pipeline) checkPictureOrder(messages []message) (omittedCount int) {
	stored, previous, hasOmission := p.readStoredFrames(), map[int]storedFrame{}, map[int]bool{}
	slices.SortFunc(messages, func(a, b message) int { return cmp.Compare(a.captureTime, b.captureTime) })
	for _, m := range editMessages(messages, applyToAudio(removeMessage)) {
		frame, isStored := stored[readIdentity(m.Data)]
		if !isStored {
			omittedCount, hasOmission[m.Track] = omittedCount+1, true
			continue
		}
		if last, isFound := previous[m.Track]; isFound && last.record.DiscontinuityCount == frame.record.DiscontinuityCount {
			require.False(p.t, hasOmission[m.Track], "pictures are missing before %s", readIdentity(m.Data))
			require.Greater(p.t, frame.DecodeTime+int64(frame.CompositionOffset), last.DecodeTime+int64(last.CompositionOffset), readIdentity(m.Data))
		}
		previous[m.Track], hasOmission[m.Track] = frame, false
	}
	return omittedCount
}

func checkNothingIsLost(t *testing.T, messages []message) {
	t.Helper()
	p, err := runPipeline(t, messages)
	require.NoError(t, err)
	require.Zero(t, p.checkPictureOrder(messages))
	require.Zero(t, p.lastRecord().DiscontinuityCount)
}

// runAtEachPicture runs a test with a time before each of 13 pictures. They have every position in a group and in a part.
func runAtEachPicture(t *testing.T, name string, run func(t *testing.T, startSecond float64)) {
	for index := range 13 {
		t.Run(fmt.Sprint(name, "/", index), func(t *testing.T) { run(t, 2+(float64(index)-1.5)/30) })
	}
}

func TestLateBFramesKeepTheirOrder(t *testing.T) {
	for _, encoder := range []bFrameEncoder{
		{bFrameCounts: []int{3}, isLive: true}, {bFrameCounts: []int{3}}, {bFrameCounts: []int{0, 2}, isLive: true},
		{bFrameCounts: []int{2}, orderStep: 1, isLive: true}, {bFrameCounts: []int{2}, orderStep: 4, isLive: true},
	} {
		runAtEachPicture(t, fmt.Sprint(encoder), func(t *testing.T, start float64) {
			messages := buildMessages(len(encoder.bFrameCounts), 6*second)
			checkNothingIsLost(t, encoder.encodeMessages(editMessages(messages, applyToVideo(applyBetween(start, 4.3, removeMessage)))))
		})
	}
	runAtEachPicture(t, "video stalls", func(t *testing.T, start float64) {
		messages := editMessages(buildMessages(1, 5*second), applyToVideo(stallUplink(start, 1, 100)))
		checkNothingIsLost(t, bFrameEncoder{bFrameCounts: []int{3}, isLive: true}.encodeMessages(messages))
	})
}

func TestLateBFramesOfALongGroupAreMarkedAsLost(t *testing.T) {
	messages := editMessages(buildMessages(1, 7*second), applyToVideo(applyBetween(2.7, 4.3, removeMessage)))
	p, err := runPipeline(t, bFrameEncoder{bFrameCounts: []int{16}, isLive: true}.encodeMessages(messages))
	require.NoError(t, err)
	require.EqualValues(t, 1, p.lastRecord().DiscontinuityCount)
	require.NotContains(t, p.readStoredFrames(), fmt.Sprint(0, 2*second+9*frameDuration))
}

func TestPicturesOfAnIncompleteGroupAreOmittedOnlyAtAMark(t *testing.T) {
	for name, loseMessage := range map[string]edit{
		"disconnection": removeMessage, "loss": applyBetween(0, 3, applyToVideo(reportLoss)),
	} {
		runAtEachPicture(t, name, func(t *testing.T, start float64) {
			messages := bFrameEncoder{bFrameCounts: []int{3, 3}}.encodeMessages(buildMessages(2, 4*second))
			isLost := func(m *message) bool { return m.arrivalTime > int64(start*second) }
			p, err := runPipeline(t, editMessages(slices.Clone(messages), applyIf(isLost, loseMessage)))
			require.NoError(t, err)
			require.LessOrEqual(t, p.checkPictureOrder(messages), 2*(int((4-start)*30)+3))
		})
	}
}

func TestWithheldGroupsLoseNothing(t *testing.T) {
	for _, bFrameCounts := range [][]int{{3}, {0, 8}} {
		runAtEachPicture(t, fmt.Sprint("stall of 1.3 s with ", bFrameCounts), func(t *testing.T, start float64) {
			messages := editMessages(buildMessages(len(bFrameCounts), 5*second), stallUplink(start, 1.3, 3))
			checkNothingIsLost(t, bFrameEncoder{bFrameCounts: bFrameCounts, isLive: true}.encodeMessages(messages))
		})
	}
	encoder := bFrameEncoder{bFrameCounts: []int{3}}
	runAtEachPicture(t, "end of a variable frame rate", func(t *testing.T, end float64) {
		isSkipped := func(m *message) bool { return m.isVideo() && !m.IsKeyframe && m.captureTime/frameDuration%7 > 3 }
		checkNothingIsLost(t, encoder.encodeMessages(editMessages(buildMessages(1, int64(end*media.Timescale)), applyIf(isSkipped, removeMessage))))
	})
	for _, frameRate := range []int64{1, 5, 10, 15} {
		t.Run(fmt.Sprint(frameRate, " frames a second"), func(t *testing.T) {
			messages := editMessages(buildMessages(1, 8*second), keepOneFramePer(second/frameRate), applyToAudio(delayArrival(2*second/frameRate)))
			checkNothingIsLost(t, encoder.encodeMessages(messages))
		})
	}
}
