package ingest

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
)

var startTime = time.Unix(1_800_000_000, 0)

func TestMeterFindsALongKeyframeIntervalReorderingAndLookahead(t *testing.T) {
	var measured meter
	for index := range 260 {
		frame := media.Frame{DecodeTime: int64(index) * 3000, CompositionOffset: int32(index%2) * 6000, IsKeyframe: index%250 == 0}
		if index == 0 {
			frame.Data = []byte("x264 - core 164 - options: threads=12 lookahead_threads=4 sliced_threads=0 bframes=3 rc_lookahead=10")
		}
		measured.addFrames([]media.Frame{frame}, startTime.Add(time.Duration(index)*40*time.Millisecond))
	}
	assert.InDelta(t, 8.33, measured.keyframeInterval().Seconds(), 0.01)
	assert.True(t, measured.hasReordering)
	assert.Equal(t, 800*time.Millisecond, measured.lookahead())
}

func TestMeterConvertsTheEncodersClockToUTC(t *testing.T) {
	const delay = 700 * time.Millisecond
	digits := binary.BigEndian.AppendUint64(nil, uint64(startTime.Add(-delay).UnixMicro()))
	separator := []byte{0xff}
	precisionTimestamp := slices.Concat([]byte("\x06\x05\x1cMISPmicrosectime\x1f"), digits[:2], separator, digits[2:4], separator, digits[4:6], separator, digits[6:])
	for name, frame := range map[string]media.Frame{
		"UTC":        {CaptureTime: startTime.Add(-delay)},
		"local time": {CaptureTime: startTime.Add(330*time.Minute - delay)},
		"SEI":        {Data: precisionTimestamp},
	} {
		frames := []media.Frame{frame, {}}
		new(meter).addFrames(frames, startTime)
		assert.Equal(t, delay, startTime.Sub(frames[0].CaptureTime), name)
		assert.Zero(t, frames[1].CaptureTime, name)
	}
}
