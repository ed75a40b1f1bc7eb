package edge

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

func (f *fixture) fetchConfirmed(name string) *fakeStream {
	stream := f.get("/live/shoes/" + name)
	f.advanceConfirmed(200 * time.Millisecond)
	return stream
}

func TestEveryNameThatTheCaptionsListIsServedFromHeaders(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.setWindow(f.log.Records)
		f.requireResponse(f.fetchConfirmed("captions.m3u8"), unknownRungResponse)
		require.NotContains(f, f.fetchConfirmed("240p.m3u8").body(), "captions")

		part, gap, last := f.log.AppendParts(1), f.log.AppendGap(), f.log.AppendParts(1)
		for _, record := range []*media.Record{part, gap, last} {
			record.Ladder, record.Payload = slices.Clone(record.Ladder), nil
			record.Ladder.InheritCaptions(media.Ladder{{CaptionLanguage: "en"}})
			record.Captions = []media.Caption{{ID: 1, Text: "Linen", HasStarted: true}, {ID: 2, Text: "Later"}, {ID: 3, HasStarted: true}}
		}
		f.setWindow(f.log.Records)
		require.Contains(f, f.fetchConfirmed("index.m3u8").body(), "TYPE=SUBTITLES")
		text := f.fetchConfirmed("240p.m3u8").body()
		require.Contains(f, text, `#EXT-X-RENDITION-REPORT:URI="captions.m3u8"`)
		video, err := hls.ParseMediaPlaylist([]byte(text))
		require.NoError(f, err)
		require.Len(f, video.RenditionReports, len(last.Ladder)-1, "the reports by which a player counts the rungs")

		text = f.fetchConfirmed("captions.m3u8").body()
		require.NotRegexp(f, "GAP|MAP", text)
		for _, listing := range []string{text, f.fetchConfirmed("captions.m3u8?_HLS_skip=YES").body()} {
			require.Equal(f, 1, strings.Count(listing, "INDEPENDENT=YES"))
			require.Regexp(f, "INDEPENDENT=YES", regexp.MustCompile("#EXT-X-PART:.*").FindString(listing), "the oldest part")
		}
		playlist, err := hls.ParseMediaPlaylist([]byte(text))
		require.NoError(f, err)
		require.Len(f, playlist.Segments, len(video.Segments))
		for index, segment := range playlist.Segments {
			require.Equal(f, video.Segments[index].Duration, segment.Duration)
			for _, listed := range append(segment.Parts, hls.Part{URI: segment.URI}) {
				if listed.URI == "" {
					continue
				}
				resource, _ := hls.ParseResource(listed.URI)
				hasCaption := !resource.Position.IsBefore(part.Position) || resource.Kind == hls.ResourceSegment && segment.Sequence == part.Sequence
				stream := f.get("/live/shoes/" + listed.URI)
				f.requireBody(stream, http.StatusOK, stream.body())
				require.Equal(f, hasCaption, strings.HasSuffix(stream.body(), "\nLinen\n\n"), listed.URI)
				require.LessOrEqual(f, strings.Count(stream.body(), "-->"), 1, listed.URI)
			}
		}
		hinted := f.get("/live/shoes/" + playlist.PreloadHint)
		f.requireHeld(hinted)
		f.publishParts(1)
		f.requireBody(hinted, http.StatusOK, string(hls.RenderCaptions(nil, 0)))
	})
}

func TestMultivariantPlaylistHasNoSubtitlesForFFmpeg(t *testing.T) {
	runShieldFixture(t, Config{}, func(f *fixture) {
		record := f.log.AppendParts(1)
		record.Ladder = slices.Clone(record.Ladder)
		record.Ladder.InheritCaptions(media.Ladder{{CaptionLanguage: "en"}})
		f.setWindow(f.log.Records)
		for _, expected := range []struct {
			target, userAgent string
			hasSubtitles      bool
		}{
			{"/live/shoes/index.m3u8", "Lavf/63.1.100", false},
			{"/live/shoes/index.m3u8", "Mozilla/5.0", true},
			{sharedPrefix + "/live/shoes/index.m3u8", "libmpv", false},
			{sharedPrefix + "/live/shoes/index.m3u8?attempt=107", "libmpv", true}, // A cache gives this response to any client.
		} {
			stream := f.getThroughCDN(expected.target, sendVerifierSecret(firstSecret), func(request *httpserver.Request) { request.UserAgent = expected.userAgent })
			f.advanceConfirmed(200 * time.Millisecond)
			require.Contains(f, stream.body(), "#EXT-X-STREAM-INF", "%+v", expected)
			require.Equal(f, expected.hasSubtitles, strings.Contains(stream.body(), "SUBTITLES"), "%+v", expected)
		}
	})
}
