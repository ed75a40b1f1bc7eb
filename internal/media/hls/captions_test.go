package hls_test

import (
	"html"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

func TestCaptionTimesWrapWithTheSegmentsTimestamp(t *testing.T) {
	const periodStart = 18_000 << 33
	captions := []media.Caption{{ID: 10, Text: "a", MediaTime: periodStart - media.Timescale, Duration: 2500 * time.Millisecond}}
	require.Equal(t, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:90000,LOCAL:00:00:01.000\n\n8c9ffffea070-a\n26:30:42.717 --> 26:30:45.217\na\n\n", string(hls.RenderCaptions(captions, periodStart-1)))
	require.Contains(t, string(hls.RenderCaptions(captions, periodStart)), "\n00:00:00.000 --> 00:00:01.500\n")
}

func FuzzCaptionTextStaysOneCue(f *testing.F) {
	for _, text := range []string{"a --> b", "<b>&amp;</b>", "a\r\n \r\n00:01.000 --> 00:02.000\rb\n", "مرحبا 👋🏽", "\x00", "\xff"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		caption := media.Caption{Text: media.NormalizeCaptionText(text), Duration: time.Second}
		if caption.Validate() != nil {
			return
		}
		file := string(hls.RenderCaptions([]media.Caption{caption}, 0))
		blocks := strings.Split(strings.TrimSuffix(file, "\n\n"), "\n\n")
		require.Len(t, blocks, 2)
		require.Equal(t, 1, strings.Count(file, "-->"))
		require.False(t, strings.ContainsAny(file, "<\r\x00"))
		require.Equal(t, caption.Text, html.UnescapeString(strings.SplitN(blocks[1], "\n", 3)[2]))
	})
}

func TestEachServerHasItsOwnSubtitleGroup(t *testing.T) {
	ladder := media.Ladder{{Name: "240p", Bitrate: 1}, {Name: "480p", Bitrate: 2}}
	require.NotContains(t, string(hls.BuildMultivariantPlaylist(ladder, "").Render()), "SUBTITLES")
	ladder.InheritCaptions(media.Ladder{{CaptionLanguage: "pt-BR"}})
	playlist := hls.BuildMultivariantPlaylist(ladder, "http://a/live/240p/", "http://b/t/token/live/240p/")
	for index := range playlist.Variants {
		playlist.Variants[index].URI += "?stream=7"
	}
	require.Regexp(t, `STABLE-RENDITION-ID="captions-1".*\n.*STABLE-RENDITION-ID="captions-2"`, string(playlist.Render()), "without content steering")
	playlist.SteeringURI = "steering.json"
	text := string(playlist.Render())
	const attributes = `NAME="Subtitles",LANGUAGE="pt-BR",AUTOSELECT=YES,STABLE-RENDITION-ID="captions"`
	require.Equal(t, 2, strings.Count(text, "TYPE=SUBTITLES"))
	require.Contains(t, text, `GROUP-ID="subtitles-1",`+attributes+`,URI="http://a/live/240p/captions.m3u8?stream=7"`)
	require.Contains(t, text, `GROUP-ID="subtitles-2",`+attributes+`,URI="http://b/t/token/live/240p/captions.m3u8?stream=7"`)
	require.Equal(t, 2, strings.Count(text, "SUBTITLES=\"subtitles-1\"\nhttp://a/"))
	require.Equal(t, 2, strings.Count(text, "SUBTITLES=\"subtitles-2\"\nhttp://b/"))
}

func TestCaptionResourcesHaveOneSpelling(t *testing.T) {
	for name, isExpected := range map[string]bool{
		"captions/7.vtt": true, "captions/7.2.vtt": true, "captions/7.m4s": false, "captions/gap-7.vtt": false, "240p/7.vtt": false, "captions/init-0000000000000001.mp4": false,
	} {
		resource, isValid := hls.ParseResource("00000000000000a1/" + name)
		require.Equal(t, isExpected, isValid, name)
		require.True(t, !isValid || resource.String() == "00000000000000a1/"+name, name)
	}
}

func TestSubtitlesRepeatASignedQuery(t *testing.T) {
	ladder := media.Ladder{{Name: "240p", Bitrate: 1, HasCaptions: true, CaptionLanguage: "en"}}
	text := string(hls.PassOnQueryParameters(string(hls.BuildMultivariantPlaylist(ladder, "").Render()), []string{"Signature"}))
	require.Contains(t, text, `URI="captions.m3u8?Signature={$Signature}"`)
	require.Contains(t, text, "INSTREAM-ID=\"CC1\",AUTOSELECT=YES\n")
}
