package encoder

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media/fmp4"
)

func TestAudioIsContinuousAndVerified(t *testing.T) {
	session := newTestSession()
	var fragment fmp4.Fragment
	for index := range 48 {
		fragment.Video = append(fragment.Video, session.BuildFrame(0, index))
		fragment.Audio = append(fragment.Audio, session.buildAudioFrames(index)...)
	}
	require.Len(t, fragment.Audio, 75)
	for index, frame := range fragment.Audio {
		require.EqualValues(t, index*audioFrameDuration, frame.DecodeTime)
	}
	pieces, _ := fragment.AppendSlices(nil)
	part := bytes.Join(pieces, nil)
	frames, err := VerifyMedia(part, nil)
	require.NoError(t, err)
	require.Len(t, frames, 48)
	require.True(t, DescribeMedia(part).HasTone)

	fragment.Audio[len(fragment.Audio)-1].Data = silentFrame
	pieces, _ = fragment.AppendSlices(nil)
	silenced := DescribeMedia(bytes.Join(pieces, nil))
	require.Empty(t, silenced.Error)
	require.False(t, silenced.HasTone)
	require.True(t, silenced.HasSilence)
	require.False(t, DescribeMedia(part).HasSilence)

	part[len(part)-1] ^= 1
	_, err = VerifyMedia(part, nil)
	require.ErrorContains(t, err, "audio frame")
}
