//go:build e2e

package transcoder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/bitstream"
	"vaselka/internal/origin/packager"
)

func TestEverySegmentStartsWithAKeyframeAtAnIrregularFrameRate(t *testing.T) {
	runWithEachFFmpeg(t, "irregular intervals", func(t *testing.T, executable string) {
		input := encodeCounter(t, 20, x264Options)
		for index := 1; index < len(input); index++ {
			// The intervals are 80 ms at first, and then from 25 to 100 ms.
			interval := 7200
			if index > 50 {
				interval = 2250 + index*index*7919%6750
			}
			input[index].DecodeTime = input[index-1].DecodeTime + int64(interval)
		}
		pictures, now := transcode(t, executable, input, 1).pictures, time.Now()
		subject, _ := packager.New(packager.Config{FirstSequence: 1}, now)
		format := media.Format{Video: new(encoder.NewSession("shop", 1, now)).Format().Video[:1], KeyframeInterval: pictures[0].Format.KeyframeInterval}
		require.NoError(t, subject.StartSession(1, format, now))
		for index, next := range pictures[1:] {
			frame := pictures[index].Frames[0]
			frame.Duration, frame.IsKeyframe = uint32(next.Frames[0].DecodeTime-frame.DecodeTime), bitstream.InspectFrame(media.VideoH264, frame.Data).IsRandomAccess
			require.NoError(t, subject.AddFrame(uint64(index), &frame, 0, now.Add(media.TicksToDuration(frame.DecodeTime))))
		}
		var startTimes []int64
		for _, output := range subject.TakeOutputs() {
			if record := output.Record; record.Part == 0 {
				require.True(t, record.Parts[0].IsIndependent, "segment %d starts without a keyframe", record.Sequence)
				startTimes = append(startTimes, record.MediaTime)
			}
		}
		require.Greater(t, len(startTimes), 30)
		for index, endTime := range startTimes[1:] {
			require.InDelta(t, 1, media.TicksToDuration(endTime-startTimes[index]).Seconds(), 0.1)
		}
	})
}
