package transcoder

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReadPipe covers the output of an ffmpeg process that a host's stream has corrupted.
func FuzzReadPipe(f *testing.F) {
	f.Add("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00" + "\x09\x00\x00\x06\x00\x00\x21\x00\x00\x00\x00" + "\x17\x01\x00\x00\x00a\x00\x00\x00\x11")
	f.Add("--ffmpeg\r\nContent-type: image/jpeg\r\n\r\nimage\r\n--ffmpeg\r\n")
	f.Fuzz(func(t *testing.T, output string) {
		tagSize, imageSize := 0, 0
		readTags(strings.NewReader(output), func(received packet) {
			require.NotEmpty(t, received.data)
			tagSize += len(received.data)
		})
		readThumbnails(strings.NewReader(output), func(image []byte) { imageSize += len(image) })
		require.LessOrEqual(t, max(tagSize, imageSize), len(output))
	})
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add([]byte("\x0a{\"Kind\":4}\x01a"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if payloads, err := decodeMessage(body, new(result)); err == nil {
			require.Less(t, len(slices.Concat(payloads...)), len(body))
		}
	})
}
