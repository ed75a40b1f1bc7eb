package router

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/delivery/token"
	"vaselka/internal/media/hls"
)

func TestRouterWithoutKeysRefusesAPrivateChannel(t *testing.T) {
	config := newTestFleet(2).buildConfig()
	config.SteeringTTL, config.RequiresToken = time.Minute, func(string) bool { return true }
	request := startRouter(t, config)
	for _, resource := range []string{hls.MultivariantName, hls.SteeringName, thumbnailName} {
		assert.Equal(t, http.StatusForbidden, request("GET", "/live/deals/"+resource).status, resource)
		assert.Equal(t, testResponse{http.StatusServiceUnavailable, "1", token.ErrNoKeys.Error() + "\n"}, request("GET", "/t/any/live/deals/"+resource))
	}
}

func TestRouterWithAStaleCatalogServesPlaylistsButNoThumbnails(t *testing.T) {
	var confirmedAt atomic.Pointer[time.Time]
	config := newTestFleet(2).buildConfig()
	config.GetCatalogConfirmationTime = func() time.Time { return *confirmedAt.Load() }
	confirmedAt.Store(new(time.Time))
	request := startRouter(t, config)
	assert.Equal(t, http.StatusServiceUnavailable, request("GET", "/live/deals/index.m3u8").status, "the catalog is not loaded")
	confirmedAt.Store(new(time.Now().Add(-token.RevocationBound - time.Millisecond)))
	assert.Equal(t, http.StatusOK, request("GET", "/live/deals/index.m3u8").status)
	assert.Equal(t, http.StatusServiceUnavailable, request("GET", "/live/deals/"+thumbnailName).status)
}
