package web

import (
	"bytes"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWatchPageNamesAServedCore(t *testing.T) {
	assets := map[string]Asset{}
	for _, asset := range WatchAssets() {
		assets[asset.Path] = asset
	}
	page := assets[WatchPathPrefix]
	core := assets[string(regexp.MustCompile(`/player/core-\w+\.wasm`).Find(page.Bodies[""]))]
	require.True(t, bytes.HasPrefix(core.Bodies[""], []byte("\x00asm")))
	assert.Contains(t, core.Header, [2]string{"Cache-Control", "max-age=31536000, immutable"})
	assert.Contains(t, assets["/player/core.wasm"].Header, [2]string{"Cache-Control", "no-cache"})
	assert.Less(t, len(page.Bodies["gzip"]), 13_000, "the page fits in TCP's initial window")
}
