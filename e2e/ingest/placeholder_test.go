//go:build e2e

package ingest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

func TestPlaceholderDecodesWithRealEncoderSettings(t *testing.T) {
	t.Parallel()
	const partCount, partTicks, pictureSize = 5, 18000, 426 * 240 * 3 / 2
	for _, profile := range []string{"baseline", "main", "high"} {
		reader, err := fmp4.NewReader(strings.NewReader(harness.RunProgram(t, "ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=426x240",
			"-f", "lavfi", "-i", "sine", "-t", "0.2", "-profile:v", profile, "-movflags", "empty_moov", "-f", "mp4", "-")))
		require.NoError(t, err)
		initSection, err := fmp4.BuildInitSection(&reader.Format().Video[0], reader.Format().AudioConfig)
		require.NoError(t, err)
		placeholder, err := fmp4.NewPlaceholder(initSection)
		require.NoError(t, err)
		stream := [][]byte{initSection}
		for index := range int64(partCount) {
			stream = placeholder.AppendPart(stream, media.Position{Part: int(index)}, index*partTicks, (index+1)*partTicks)
		}
		path := harness.WriteTemporaryFile(t, "gap.mp4", string(slices.Concat(stream...)))
		samples := harness.RunClient(t, "ffmpeg", "-v", "error", "-xerror", "-err_detect", "explode", "-i", path,
			"-map", "0:v", "-fps_mode", "passthrough", "-f", "rawvideo", "-", "-map", "0:a", "-f", "null", "/dev/null")
		require.True(t, samples == strings.Repeat("\x80", 2*partCount*pictureSize), "%s gives %d bytes, expected %d gray pictures", profile, len(samples), 2*partCount)
	}
}
