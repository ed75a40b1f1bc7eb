package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/ingest/classifier"
	"vaselka/internal/media"
	"vaselka/internal/media/avc"
	"vaselka/internal/origin/native"
)

func TestFingerprintsDependOnlyOnTheAudio(t *testing.T) {
	startTime := time.Unix(1_800_000_000, 0)
	listFingerprints := func(firstTimestamp int64, pictureByte byte) []native.Fingerprint {
		var sampler fingerprinter
		for index := range int64(100) {
			picture := avc.AppendUnits(nil, []byte{0x41, pictureByte, byte(index)})
			sampler.addOutput(&classifier.Output{Format: media.Format{Video: make([]media.VideoTrack, 1)}, Frames: []media.Frame{
				{DecodeTime: firstTimestamp + 3000*index, CaptureTime: startTime.Add(media.TicksToDuration(3000 * index)), Data: picture},
				{Track: media.AudioTrack, DecodeTime: firstTimestamp + 3000*index + 900, Data: []byte{0x21, byte(index)}},
			}})
		}
		defer func() { assert.Empty(t, sampler.takeFingerprints(startTime)) }()
		return sampler.takeFingerprints(startTime.Add(time.Minute))
	}
	expected := listFingerprints(0, 1)
	assert.InDelta(t, 100/fingerprintDivisor, len(expected), 5, "only audio frames are sampled")
	assert.Equal(t, expected, listFingerprints(126_000, 2))
}
