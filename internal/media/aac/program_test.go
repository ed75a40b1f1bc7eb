package aac

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// surroundConfig is ffmpeg's configuration for the layout 5.1(side), and surroundElement the start of its first ADTS frame, without the comment.
const (
	surroundConfig  = "\x11\x80\x04\xc8\x44\x00\x20\x00\xc4\x0dLavc59.37.100\x56\xe5\x00"
	surroundElement = "\xa0\x99\x08\x80\x04\x00\x18\x80\x00"
)

func TestCustomLayoutPrecedesEachADTSFrameOnce(t *testing.T) {
	for config, expected := range map[string]string{surroundConfig: surroundElement + "\x01", "\x11\x90": "\x01", "\x11\x80": "\x01"} {
		format, err := ParseFormat([]byte(config))
		require.NoError(t, err)
		payload := format.BuildADTSPayload([]byte{1})
		require.Equal(t, expected, string(payload))
		require.Equal(t, payload, format.BuildADTSPayload(payload))
	}
}

func FuzzProgramConfig(f *testing.F) {
	f.Add([]byte(surroundConfig))
	f.Fuzz(func(t *testing.T, config []byte) {
		if format, err := ParseFormat(config); err == nil && format.GetChannelConfig() == 0 {
			require.Equal(t, len(format.BuildADTSPayload(nil)) > 0, BuildSilentFrame(config).Data != nil)
		}
	})
}
