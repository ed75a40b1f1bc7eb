package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

func TestPlaylistURLEndsWithItsStream(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		startTimeline := func(streamNumber, firstSequence uint64) (query string) {
			timeline := media.NewTimelineID(streamNumber, firstSequence)
			f.log = mediatest.NewLog(timeline, firstSequence)
			f.publishParts(1)
			return fmt.Sprint("?stream=", timeline.GetStreamID())
		}
		const directives = "&_HLS_msn=1&_HLS_part=0"
		first := startTimeline(5, 900)
		reports := f.requirePlaylist(f.get(playlistPath+first+directives), "900.0").RenditionReports
		require.Contains(t, reports[0].URI, ".m3u8"+first)
		startTimeline(5, 1000)
		f.requirePlaylist(f.get(playlistPath+first+directives), "1000.0")

		second := startTimeline(6, 1100)
		f.advance(time.Millisecond)
		blocking, plain := f.get(playlistPath+first+directives), f.get(playlistPath+first)
		f.requireHeld(blocking) // The edge may be behind the router.
		f.confirm()
		f.requireResponse(blocking, endedStreamResponse)
		f.requireResponse(plain, endedStreamResponse)
		f.requirePlaylist(f.get(playlistPath+second+directives), "1100.0")
		reports = f.requirePlaylist(f.get(playlistPath+"?"+directives), "1100.0").RenditionReports
		require.NotContains(t, reports[0].URI, "?")
	})
}
