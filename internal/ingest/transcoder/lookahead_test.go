package transcoder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
)

func TestPauseOfAnEncoderWithALookaheadIsCountedOnce(t *testing.T) {
	checkJumpIsRemoved(t, 3*media.Timescale, 3*media.Timescale)
}

func TestStepOfAnEncodersClockIsRemovedFromPresentationTimes(t *testing.T) {
	checkJumpIsRemoved(t, 0, 5*media.Timescale)
	checkJumpIsRemoved(t, 0, media.Timescale*2/5)
}

func checkJumpIsRemoved(t *testing.T, forwardShift, jump int32) {
	transcoder, session := New(Config{}), encoder.NewSession("shop", 1, startTime)
	transcoder.process = &process{transcoder: transcoder, placement: &placement{}, isInputClosed: true}
	defer transcoder.cancel(nil)
	for index, input := range []struct{ shiftChange, offset int32 }{
		{0, frameTicks}, {forwardShift, frameTicks}, {0, jump + 3*frameTicks}, {0, 0}, {-jump, 0}, {0, frameTicks},
	} {
		frame := session.BuildFrame(0, index)
		frame.DecodeTime, frame.CompositionOffset, frame.ShiftChange, frame.CaptureTime = int64(index)*frameTicks, input.offset, input.shiftChange, startTime
		_, err := transcoder.Write(session.Format(), []media.Frame{frame})
		require.NoError(t, err)
	}
	var presentationIndexes []int64
	for _, frame := range transcoder.history.frames {
		presentationIndexes = append(presentationIndexes, frame.sourceTime/frameTicks)
	}
	require.Equal(t, []int64{1, 2, 5, 3, 4, 6}, presentationIndexes)
}

func TestStepThatIsShorterThanAGroupOfBFramesIsRemoved(t *testing.T) {
	const groupSize, step = 17, media.Timescale * 2 / 5
	indexes := []int{0}
	for start := 1; start < 4*groupSize; start += groupSize {
		for position := range groupSize {
			indexes = append(indexes, start+(position+groupSize-1)%groupSize)
		}
	}
	for stepIndex := groupSize + 1; stepIndex <= 2*groupSize; stepIndex++ {
		var queue lookaheadQueue
		var outputIndexes []int
		for position, index := range indexes {
			frame := media.Frame{DecodeTime: int64(position-1) * frameTicks, CompositionOffset: int32(index-position+1) * frameTicks, CaptureTime: startTime}
			if position-1 == stepIndex {
				frame.ShiftChange = -step
			} else if position-1 < stepIndex && index >= stepIndex {
				frame.CompositionOffset += step
			}
			for _, due := range queue.takeDueFrames(declaredFrame{Frame: frame}, startTime.Add(media.TicksToDuration(frame.DecodeTime))) {
				outputIndexes = append(outputIndexes, int(due.DecodeTime+int64(due.CompositionOffset))/frameTicks)
			}
		}
		require.Equal(t, indexes, outputIndexes, "step at picture %d", stepIndex)
	}
}
