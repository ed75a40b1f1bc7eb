package httpplayer

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

func TestTokenReplacesOnlyThatOfTheCurrentChannel(t *testing.T) {
	access := newChannelAccess("https://router.example/t/old/live/shop/index.m3u8?location=a/b")
	access.token = "new"
	for directory, expected := range map[string]string{
		"/t/old/live/shop/":                 "/t/new/live/shop/",
		"/live/shop/":                       "/t/new/live/shop/",
		"/proxy/t/old/long-hold/live/shop/": "/proxy/t/new/long-hold/live/shop/",
		"/t/other/live/next/":               "/t/other/live/next/",
		"/cdn/7/live/shop/":                 "/cdn/7/live/shop/",
	} {
		assert.Equal(t, expected+"240p.m3u8?a=1", access.applyToken(directory+"240p.m3u8?a=1", directory))
	}
}

func TestPrefetchKeepsItsOwnToken(t *testing.T) {
	access := channelAccess{channelName: "shop", token: "current"}
	source := &player.Source{Server: "https://other.example", Directory: "/t/other/live/shop/", Name: "index"}
	assert.Contains(t, access.formatPath(player.Request{Kind: player.RequestMultivariant, Source: source, IsPrefetch: true}), "/t/other/")
}
