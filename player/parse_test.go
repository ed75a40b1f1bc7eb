package player_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/player"
)

func TestNewRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]player.Config{
		`playlist URL "ftp://host/index.m3u8"`: {URL: "ftp://host/index.m3u8"},
		`playlist URL "http://host/live/demo"`: {URL: "http://host/live/demo"},
		"MaxBitrate is -1":                     {URL: routerURL, MaxBitrate: -1},
		`has no parameter "speed"`:             {URL: routerURL, Parameters: map[string]float64{"speed": 1}},
		"target_latency is 9, expected 1 to":   {URL: routerURL, Parameters: map[string]float64{"target_latency": 9}},
		"target_latency is NaN":                {URL: routerURL, Parameters: map[string]float64{"target_latency": math.NaN()}},
	} {
		_, err := player.New(config, nil)
		assert.ErrorContains(t, err, expected)
	}
}

func TestRequestPaths(t *testing.T) {
	text := hls.BuildMultivariantPlaylist(testLadder[:2], "", "https://[::1]/token/live/demo/").Render()
	multivariant, err := player.ParseMultivariant(text, "http://edge:8080/live/demo/index.m3u8")
	require.NoError(t, err)
	sources := multivariant.Rungs[1].Sources
	assert.Equal(t, []player.Source{
		{Server: "http://edge:8080", Directory: "/live/demo/", Name: "360p"},
		{Server: "https://[::1]:443", Directory: "/token/live/demo/", Name: "360p"},
	}, sources)

	position, withQuery := player.Position{Sequence: 7, Part: 3}, player.Source{Directory: "/", Name: "360p", Query: "a=b"}
	for expected, request := range map[string]player.Request{
		"/live/demo/360p.m3u8?_HLS_msn=7&_HLS_part=3&_HLS_skip=PARTS": {Kind: player.RequestPlaylist, IsBlocking: true, Source: &sources[0]},
		"/360p.m3u8?a=b&_HLS_msn=7&_HLS_part=3&_HLS_skip=PARTS":       {Kind: player.RequestPlaylist, IsBlocking: true, Source: &withQuery},
		"/live/demo/00000000000000ab/360p/7.3.m4s":                    {Kind: player.RequestPart, Source: &sources[0]},
		"/live/demo/00000000000000ab/360p/7.m4s":                      {Kind: player.RequestSegment, Source: &sources[0]},
	} {
		request.Position, request.Timeline = position, 0xab
		assert.Equal(t, expected, string(request.AppendPath(nil)))
	}
}

func TestParseMultivariantRejectsUnusableLadders(t *testing.T) {
	const variant = "#EXT-X-STREAM-INF:BANDWIDTH=1000\n"
	for expected, text := range map[string]string{
		"list different edges": variant + "http://a/x.m3u8\n" + variant + "http://b/y.m3u8\n",
		"with BANDWIDTH":       "#EXT-X-STREAM-INF:BANDWIDTH=0\nx.m3u8\n",
		`playlist URL "x.ts"`:  variant + "x.ts\n",
	} {
		_, err := player.ParseMultivariant([]byte("#EXTM3U\n"+text), routerURL)
		assert.ErrorContains(t, err, expected)
	}
}

func renderPlaylist(partCount int) string {
	c := newChannel()
	for index := range partCount {
		c.append(media.KindPart, time.Duration(index)*partDuration, partDuration)
	}
	return string(hls.BuildMediaPlaylist(c.records, "240p").Render())
}

func TestParsePlaylistInfersPartsWhoseTagsHaveExpired(t *testing.T) {
	playlist, err := player.ParsePlaylist([]byte(renderPlaylist(32)))
	require.NoError(t, err)
	require.Len(t, playlist.Parts, 32)
	for index, part := range playlist.Parts {
		assert.Equal(t, player.Position{Sequence: 1000 + uint64(index/5), Part: index % 5}, part.Position)
		assert.Equal(t, time.Duration(index)*partDuration, part.Date-playlist.Parts[0].Date)
	}
	assert.Equal(t, player.Position{Sequence: 1006, Part: 2}, playlist.Hint)
}

func TestParsePlaylistRejectsForeignPlaylists(t *testing.T) {
	_, err := player.ParsePlaylist([]byte(strings.ReplaceAll(renderPlaylist(7), "init-", "header-")))
	assert.ErrorContains(t, err, "segment 1000 has EXT-X-MAP")
	_, err = player.ParsePlaylist([]byte("#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXTINF:6,\na.ts\n"))
	assert.ErrorContains(t, err, "no EXT-X-PART-INF")
}
