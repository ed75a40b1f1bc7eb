package edge

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
)

func TestSkipDirectiveOmitsSegmentsAndParts(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.publishParts(30)
		for directive, expected := range map[string]struct{ skippedCount, partCount int }{
			"NO": {0, 62}, "YES": {6, 32}, "v2": {6, 32}, "PARTS": {0, 17}, "ALL": {6, 17},
		} {
			stream := f.get("/live/shoes/480p.m3u8?_HLS_msn=113&_HLS_part=1&_HLS_skip=" + directive)
			require.Equal(f, expected.skippedCount, f.requirePlaylist(stream, "113.1").SkippedCount, directive)
			require.Equal(f, expected.partCount, strings.Count(stream.body(), "#EXT-X-PART:"), directive)
		}
	})
}

func TestNextPartAnswersOnlyARequestForTheNewestPart(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		const path = "/live/shoes/480p.m3u8?_HLS_skip=NEXT&_HLS_msn="
		f.publishParts(30)
		f.requireBody(f.get(path+"113&_HLS_part=1"), http.StatusOK, "#EXTM3U\n#EXT-X-VASELKA-NEXT-PART:MSN=113,PART=1,DURATION=0.2\n")
		require.Equal(f, 6, f.requirePlaylist(f.get(path+"113&_HLS_part=0"), "113.1").SkippedCount)
		unwritten := f.get(path + "113&_HLS_part=1")
		f.publishParts(1)
		f.requirePlaylist(unwritten, "113.2")
		f.publishParts(3)
		require.Contains(f, f.get(path+"114&_HLS_part=0").body(), "MSN=114,PART=0,DURATION=0.2,DATE=2027-")
		f.publishParts(5)
		f.requirePlaylist(f.get(path+"115&_HLS_part=0"), "115.0")
	})
}

func TestGapSegmentIsItsPartsAndCoversItsDuration(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		initSection, err := fmp4.BuildInitSection(&new(encoder.NewSession("shop", 1, time.Now())).Format().Video[2], []byte{0x11, 0x90})
		require.NoError(f, err)
		gap := f.log.AppendGap()
		gap.InitSections[1] = initSection
		f.setWindow(f.log.Records)
		var parts string
		for _, number := range "01234" {
			parts += f.get(mediaPath + "gap-108." + string(number) + ".m4s").body()
		}
		f.requireBody(f.get(mediaPath+"gap-108.m4s"), http.StatusOK, parts)
		require.Same(f, f.get(mediaPath+"gap-108.m4s").response(), f.get(mediaPath+"gap-108.m4s").response())
		for _, name := range []string{"gap-108.5.m4s", "gap-106.m4s", "gap-106.1.m4s", "108.0.m4s"} {
			f.requireResponse(f.get(mediaPath+name), missingMediaResponse)
		}

		reader, err := fmp4.NewReader(strings.NewReader(string(initSection) + parts))
		require.NoError(f, err)
		endTimes := map[int]int64{0: gap.MediaTime, media.AudioTrack: gap.MediaTime}
		for range 5 {
			frames, err := reader.ReadFrames()
			require.NoError(f, err)
			for _, frame := range frames {
				require.InDelta(f, endTimes[frame.Track], frame.DecodeTime, 1920)
				require.LessOrEqual(f, int(frame.Duration), media.Timescale/10, "ffmpeg would stretch later frames to this duration")
				endTimes[frame.Track] += int64(frame.Duration)
			}
		}
		_, err = reader.ReadFrames()
		require.ErrorIs(f, err, io.EOF)
		require.Equal(f, gap.MediaTime+gap.Duration, endTimes[0])
		require.InDelta(f, gap.MediaTime+gap.Duration, endTimes[media.AudioTrack], 1920)
	})
}
