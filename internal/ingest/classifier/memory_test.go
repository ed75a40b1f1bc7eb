package classifier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

var (
	testStartTime = time.Unix(1_800_000_000, 0)
	testFormat    = media.Format{Video: make([]media.VideoTrack, 1), AudioConfig: []byte{0x11, 0x90}}
)

func TestFramesDoNotKeepTheirMessageAlive(t *testing.T) {
	const keyframe, audio = "\x00\x00\x00\x02\x65\x88", "audio"
	message := []byte(keyframe + audio)
	var subject Classifier
	require.NoError(t, subject.Add(&testFormat,
		[]media.Frame{{Data: message[:len(keyframe)]}, {Track: media.AudioTrack, Data: message[len(keyframe):]}}, testStartTime))
	clear(message)
	subject.Flush()
	frames := subject.TakeOutputs()[0].Frames
	require.Equal(t, []string{keyframe, audio}, []string{string(frames[0].Data), string(frames[1].Data)})
}

func TestPaddedAudioConfigurationIsRefused(t *testing.T) {
	err := new(Classifier).Add(&media.Format{AudioConfig: append([]byte{0x11, 0x90}, make([]byte, 1000)...)}, nil, testStartTime)
	require.ErrorContains(t, err, "AAC configuration has 1002 bytes")
}

func TestFloodOfEmptyFramesIsRefused(t *testing.T) {
	var subject Classifier
	frames := make([]media.Frame, 8000)
	for index := range 7 {
		err := subject.Add(&testFormat, frames, testStartTime)
		require.Equal(t, index == 6, err != nil, "read %d: %v", index, err)
	}
}
