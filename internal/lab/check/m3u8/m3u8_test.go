package m3u8

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseNumbersSegmentsAndParts(t *testing.T) {
	playlist, err := Parse(strings.ReplaceAll(`#EXTM3U
#EXT-X-TARGETDURATION:1
#EXT-X-PART-INF:PART-TARGET=0.2
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-DISCONTINUITY-SEQUENCE:2
#EXT-X-MAP:URI="init.mp4"
#EXT-X-GAP
#EXTINF:1,title
7.m4s
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2026-05-01T12:00:00.000Z
#EXT-X-PART:X-NOTE="a,URI=b",DURATION=0.2,URI="8.0.m4s",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.1,URI="8.1.m4s",GAP=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="8.2.m4s"
`, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Segment{
		{Sequence: 7, Discontinuity: 2, MapURI: "init.mp4", URI: "7.m4s", Duration: time.Second, IsGap: true},
		{Sequence: 8, Discontinuity: 3, MapURI: "init.mp4", Date: "2026-05-01T12:00:00.000Z", Parts: []Part{
			{URI: "8.0.m4s", Duration: 200 * time.Millisecond, IsIndependent: true},
			{URI: "8.1.m4s", Duration: 100 * time.Millisecond, IsGap: true},
		}},
	}, playlist.Segments)
	require.Equal(t, Position{8, 1}, playlist.NewestPart())
	require.Equal(t, Position{8, 2}, playlist.NextPart())

	playlist.Segments = playlist.Segments[:1]
	require.Equal(t, Position{8, 0}, playlist.NextPart())
}

func TestParseNamesTheMalformedLine(t *testing.T) {
	_, err := Parse("#EXTM3U\n#EXTINF:one,\n")
	require.ErrorContains(t, err, `line 2 "#EXTINF:one,"`)
}

func TestDeltaUpdateNumbersSegmentsAfterTheSkippedOnes(t *testing.T) {
	playlist, err := Parse("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:100\n#EXT-X-SKIP:SKIPPED-SEGMENTS=6\n#EXTINF:1,\n106.m4s\n")
	require.NoError(t, err)
	require.EqualValues(t, 106, playlist.Segments[0].Sequence)
}
