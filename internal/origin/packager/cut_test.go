package packager_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// listSegments packages 40 s of one rung. describeFrame returns the duration of the frame that starts at decodeTime, and whether it is a keyframe.
func listSegments(t *testing.T, keyframeInterval time.Duration, describeFrame func(index int, decodeTime int64) (int64, bool)) (segments [][]*media.Record) {
	session := encoder.NewSession("shop", 1, epoch)
	format := session.Format()
	format.Video, format.KeyframeInterval = format.Video[:1], keyframeInterval
	p, err := packager.New(packager.Config{}, epoch)
	require.NoError(t, err)
	require.NoError(t, p.StartSession(1, format, epoch))
	var decodeTime int64
	for index := 0; decodeTime < 40*media.Timescale; index++ {
		duration, isKeyframe := describeFrame(index, decodeTime)
		frame := media.Frame{DecodeTime: decodeTime, Duration: uint32(duration), IsKeyframe: isKeyframe, Data: []byte("\x00\x00\x00\x01\x41")}
		require.NoError(t, p.AddFrame(uint64(index), &frame, 0, epoch.Add(media.TicksToDuration(decodeTime))))
		decodeTime += duration
	}
	var parts []*media.Record
	for _, output := range p.TakeOutputs() {
		require.Equal(t, len(parts), output.Record.Part, "a hinted part does not exist")
		if parts = append(parts, output.Record); output.Record.EndsSegment {
			segments, parts = append(segments, parts), nil
		}
	}
	require.Greater(t, len(segments), 25)
	return segments
}

func measureListedDuration(parts []*media.Record) (duration int64) {
	for _, part := range parts {
		duration += part.Duration
	}
	return duration
}

func TestSegmentsStartWithKeyframesAtAnyFrameRate(t *testing.T) {
	random, keyframeTime := rand.New(rand.NewPCG(1, 1)), int64(0)
	for name, test := range map[string]struct {
		keyframeInterval time.Duration
		describeFrame    func(index int, decodeTime int64) (int64, bool)
	}{
		"12.5 frames/s": {1040 * time.Millisecond, func(_ int, decodeTime int64) (int64, bool) { return 7200, decodeTime%media.Timescale < 7200 }},
		"a fifth of 30 frames skipped": {1200 * time.Millisecond, func(index int, _ int64) (int64, bool) {
			return 3000 * (1 + random.Int64N(5)/4), index%30 == 0
		}},
		"jitter and a keyframe each second": {time.Second, func(index int, decodeTime int64) (int64, bool) {
			isKeyframe := index == 0 || decodeTime-keyframeTime >= media.Timescale
			if isKeyframe {
				keyframeTime = decodeTime
			}
			return 2000 + random.Int64N(2500), isKeyframe
		}},
	} {
		// The first segments show that the stream is irregular.
		for _, parts := range listSegments(t, test.keyframeInterval, test.describeFrame)[2:] {
			require.True(t, parts[0].Parts[0].IsIndependent, "%s: %v", name, parts[0].Position)
			require.Less(t, measureListedDuration(parts), int64(media.Timescale*3/2), name)
		}
	}
}

func TestSegmentsOfAlmostASecondAreListedAsOne(t *testing.T) {
	for _, durations := range [][]int64{{2970}, {2920}, {2970, 3060, 2970, 2970, 2970, 3060, 3000}} {
		describeFrame := func(index int, _ int64) (int64, bool) { return durations[index%len(durations)], index%30 == 0 }
		for _, parts := range listSegments(t, media.TicksToDuration(30*durations[len(durations)-1]), describeFrame) {
			require.GreaterOrEqual(t, measureListedDuration(parts), int64(media.Timescale), fmt.Sprint(durations, parts[0].Position))
			for _, part := range parts {
				require.LessOrEqual(t, media.TicksToDuration(part.Duration), media.PartTarget)
			}
		}
	}
}

func TestSegmentThatLacksAWholeFrameIsNotPadded(t *testing.T) {
	for _, parts := range listSegments(t, time.Second, func(index int, _ int64) (int64, bool) { return 3000, index%29 == 0 }) {
		require.EqualValues(t, 29*3000, measureListedDuration(parts))
	}
	for frameCount := 25; frameCount < 30; frameCount++ {
		s := newSimulator(t, getDefaultSettings())
		for range frameCount {
			s.step()
		}
		s.packager.End(s.now)
		var duration int64
		for _, output := range append(s.outputs, s.packager.TakeOutputs()...) {
			duration += output.Record.Duration
		}
		require.EqualValues(t, frameCount*3000, duration)
	}
}
