package transcoder

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

const frameTicks = media.Timescale / 30

var startTime = time.Unix(1_800_000_000, 0)

// testHost adds pictures with a keyframe each second to a history, in real time.
type testHost struct {
	history
	pictures []*inputFrame
}

func (h *testHost) now() time.Time {
	return startTime.Add(time.Duration(len(h.pictures)) * nominalFrameDuration)
}

func (h *testHost) addPictures(count int, shift int64) {
	for range count {
		h.addPicture(shift, 0)
	}
}

func (h *testHost) addPicture(shift int64, compositionOffset int32) {
	session := encoder.NewSession("shop", 1, startTime)
	frame := session.BuildFrame(0, len(h.pictures))
	frame.DecodeTime, frame.CompositionOffset = int64(len(h.pictures))*frameTicks+shift, compositionOffset
	h.pictures = append(h.pictures, h.add(new(session.Format()), &frame, h.now()))
}

func (h *testHost) outputPicture(outputTime int64) *inputFrame {
	source, _ := h.resolveVideo(outputTime)
	return source
}

func TestEveryOmittedPictureIsALoss(t *testing.T) {
	var host testHost
	host.addPictures(40, 0)
	for _, output := range []struct {
		index       int
		followsLoss bool
	}{{0, false}, {1, false}, {3, true}, {6, true}, {20, true}, {21, false}} {
		_, followsLoss := host.resolveVideo(host.pictures[output.index].time)
		require.Equal(t, output.followsLoss, followsLoss, "picture %d", output.index)
	}
}

func TestLossOfTheInputReachesTheOutputWithAKeyframeAndItsDate(t *testing.T) {
	var host testHost
	host.addPictures(1, 0)
	host.outputPicture(host.pictures[0].time)
	session := encoder.NewSession("shop", 1, startTime)
	frame := session.BuildFrame(0, 30)
	frame.DecodeTime, frame.FollowsLoss = 3*frameTicks, true
	picture := host.add(new(session.Format()), &frame, startTime)
	require.EqualValues(t, keyframeInterval, picture.time-host.pictures[0].time)
	source, followsLoss := host.resolveVideo(picture.time)
	require.True(t, followsLoss)
	require.Equal(t, frame.CaptureTime, source.captureTime)
	require.Equal(t, frame.DecodeTime, source.sourceTime)
}

func TestTimestampJumpsAreHiddenFromFFmpegAndRestored(t *testing.T) {
	var host testHost
	shifts := []int64{1 << 40, -5, 1 << 33, 1<<33 + 2*media.Timescale}
	for _, shift := range shifts {
		host.addPictures(10, shift)
	}
	var previousTime int64
	for index, picture := range host.pictures {
		require.Greater(t, picture.time, previousTime)
		require.LessOrEqual(t, picture.time, previousTime+maxInterval)
		require.Equal(t, int64(index)*frameTicks+shifts[index/10], host.outputPicture(picture.time).sourceTime)
		require.Nil(t, host.outputPicture(picture.time), "a picture is output once")
		previousTime = picture.time
	}
}

func TestReorderingIsNotTheTranscodersDelay(t *testing.T) {
	var host testHost
	for _, offset := range []int32{1, 3, 0, 0} {
		host.addPicture(0, offset*frameTicks)
	}
	for _, picture := range slices.SortedFunc(slices.Values(host.pictures), func(a, b *inputFrame) int { return cmp.Compare(a.time, b.time) })[:3] {
		require.Equal(t, picture.arrivalTime, host.outputPicture(picture.time).arrivalTime)
	}
	require.Equal(t, host.pictures[3].arrivalTime, host.outputPicture(host.pictures[1].time).arrivalTime)
}

func TestNewProcessDecodesFromAKeyframeAndEncodesOnlyNewPictures(t *testing.T) {
	var host testHost
	host.addPictures(65, 0)
	host.outputPicture(host.pictures[57].time)
	host.trim()
	require.Equal(t, *host.pictures[30], host.frames[0])
	var next shedder
	for index := range host.frames {
		require.Equal(t, 30+index > 57, next.shouldEncode(&host.history, &host.frames[index], host.now().Add(time.Minute)), index)
	}
}

func TestHistoryIsBoundedWithoutOutput(t *testing.T) {
	var host testHost
	host.addPictures(3*maxHistoryFrameCount, 0)
	require.LessOrEqual(t, len(host.frames), maxHistoryFrameCount)
	require.True(t, host.isBacklogTooLarge(host.now()))
}

func TestAudioOfANewProcessContinuesWithoutRepetition(t *testing.T) {
	var input history
	format := media.Format{AudioConfig: []byte{0x11, 0x90}}
	require.NoError(t, input.declare(&format))
	var times []int64
	for index := range int64(20) {
		times = append(times, input.add(&format, &media.Frame{Track: media.AudioTrack, DecodeTime: 7 + index*1920, Data: []byte{1}}, startTime).time)
	}
	var sourceTimes []int64
	for _, outputTime := range slices.Concat([]int64{times[0] - 21}, times[:12], times[8:]) {
		if sourceTime, isNew := input.resolveAudio(outputTime); isNew {
			require.Equal(t, 7+int64(len(sourceTimes))*1920, sourceTime)
			sourceTimes = append(sourceTimes, sourceTime)
		}
	}
	require.Len(t, sourceTimes, 20)
}

func TestSlicesInSeparateMessagesBecomeOnePicture(t *testing.T) {
	var host testHost
	secondSlice := media.Frame{Data: []byte{0, 0, 0, 2, 0x65, 0x40}}
	for range 3 {
		host.addPicture(0, 0)
		require.Nil(t, host.add(&media.Format{Video: []media.VideoTrack{host.history.pictures.declared}}, &secondSlice, startTime))
	}
	require.Len(t, host.frames, 2)
	require.True(t, host.frames[0].isKeyframe)
	for _, picture := range host.frames {
		require.True(t, bytes.HasSuffix(picture.data, []byte(startCode+"\x65\x40")))
	}
}

func TestNewProcessRequestsAKeyframeInPlaceOfALongReplay(t *testing.T) {
	for pictureCount, expectedRequestCount := range map[int]int{maxReplayCount: 0, maxReplayCount + 1: 1} {
		var host testHost
		host.addPictures(pictureCount, 0)
		requestCount := 0
		subject := New(Config{RequestKeyframe: func() { requestCount++ }})
		subject.history = host.history
		started := subject.startProcess(&placement{}, host.format)
		require.Equal(t, expectedRequestCount, requestCount)
		require.Len(t, started.input, (1-requestCount)*pictureCount)
		require.Equal(t, requestCount == 0, subject.history.hasKeyframe)
	}
}

func TestSixRoundedPresentationTimesFitInAPart(t *testing.T) {
	var host testHost
	// These intervals are from OBS, in milliseconds.
	intervals, presentationTime := []int64{33, 33, 33, 34, 33, 33, 34, 33, 33, 34, 33, 34}, int64(0)
	var outputTimes []int64
	for index := range 100 {
		host.addPicture(presentationTime-int64(index)*frameTicks, 0)
		outputTimes = append(outputTimes, host.outputPicture(host.pictures[index].time).sourceTime)
		require.InDelta(t, presentationTime, outputTimes[index], 2*ticksPerMillisecond)
		require.LessOrEqual(t, media.TicksToDuration(outputTimes[index]-outputTimes[max(index-6, 0)]), media.PartTarget)
		presentationTime += intervals[index%len(intervals)] * ticksPerMillisecond
	}
}

func TestLossWithinAGroupOfBFramesOmitsPicturesOnlyAtItsMark(t *testing.T) {
	decodeOrder := []int{0, 4, 2, 1, 3, 8, 6, 5, 7}
	for arrivedCount, expectedCount := range map[int]int{1: 1, 2: 1, 3: 1, 4: 3, 5: 5, 6: 5, 7: 5, 8: 7, 9: 9} {
		var host testHost
		for position, index := range decodeOrder[:arrivedCount] {
			host.addPicture(0, int32(index-position+2)*frameTicks)
		}
		session := encoder.NewSession("shop", 1, startTime)
		frame := session.BuildFrame(0, 30)
		frame.DecodeTime, frame.CompositionOffset, frame.FollowsLoss = 30*frameTicks, 2*frameTicks, true
		keyframe := host.add(new(session.Format()), &frame, startTime)
		slices.SortFunc(host.pictures, func(a, b *inputFrame) int { return cmp.Compare(a.time, b.time) })
		for position, picture := range host.pictures {
			require.Equal(t, position < expectedCount, host.outputPicture(picture.time) != nil, "picture %d of %d", position, arrivedCount)
			require.GreaterOrEqual(t, keyframe.time-picture.time, int64(keyframeInterval-maxRoundingError))
		}
	}
}
