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
	const partCount, partTicks, planeSize = 5, 18000, 426 * 240
	for profile, pictureSize := range map[string]int{
		"-profile:v baseline": planeSize * 3 / 2, "-profile:v main": planeSize * 3 / 2, "-profile:v high": planeSize * 3 / 2,
		"-flags +ildct+ilme": planeSize * 3 / 2, "-x264-params fake-interlaced=1": planeSize * 3 / 2, "-pix_fmt gray": planeSize * 3 / 2,
		"-pix_fmt yuv422p": planeSize * 2, "-pix_fmt yuv444p": planeSize * 3, "-pix_fmt yuv444p -flags +ildct": planeSize * 3,
		"-af pan=5.1(side)|FL=c0": planeSize * 3 / 2, "-af pan=2.1|FL=c0": planeSize * 3 / 2,
	} {
		arguments := strings.Fields("-f lavfi -i testsrc2=size=426x240 -f lavfi -i sine -t 0.2 " + profile + " -movflags empty_moov -f mp4 -")
		reader, err := fmp4.NewReader(strings.NewReader(harness.RunProgram(t, "ffmpeg", arguments...)))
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
		sound := harness.RunClient(t, "ffmpeg", "-v", "error", "-xerror", "-i", path, "-map", "0:a", "-ac", "1", "-f", "s16le", "-")
		require.True(t, len(sound) > 80_000 && strings.Trim(sound, "\x00") == "", "%s gives %d bytes, expected a second of silence", profile, len(sound))
	}
}
