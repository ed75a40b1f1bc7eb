package web

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEveryAssetIsBuiltAndSmall(t *testing.T) {
	for _, asset := range WatchAssets(true) {
		t.Logf("%s has %d bytes with Brotli, and %d with gzip", asset.Path, len(asset.Bodies["br"]), len(asset.Bodies["gzip"]))
		assert.NotEmpty(t, asset.Bodies[""], asset.Path)
		assert.LessOrEqual(t, len(asset.Bodies["br"]), 40_000, "%s fits in the first two flights of TCP's slow start", asset.Path)
	}
}
