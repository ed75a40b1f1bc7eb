package router

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
)

func TestAccessCheckNeedsARecentCatalog(t *testing.T) {
	var catalogAge atomic.Int64
	config := newTestFleet(2).buildConfig()
	config.GetCatalogConfirmationTime = func() time.Time { return time.Now().Add(-time.Duration(catalogAge.Load())) }
	config.IsSuspended = func(channel string) bool { return channel == "suspended" }
	config.CachedChannelID = func(channel string) uint64 { return map[string]uint64{"deals": 1, "suspended": 2}[channel] }
	config.FindLadder = func(context.Context, string) (media.Ladder, error) { return nil, nil }
	config.HasChannel = func(_ context.Context, channel string) (bool, error) { return channel == "new", nil }
	request := startRouter(t, config)
	checkStatuses := func(expected map[string]int) {
		for channel, status := range expected {
			assert.Equal(t, status, request("GET", "/live/"+channel+"/"+accessCheckName).status, channel)
		}
	}
	checkStatuses(map[string]int{"deals": http.StatusNoContent, "suspended": http.StatusForbidden, "deleted": http.StatusNotFound, "new": http.StatusServiceUnavailable})
	catalogAge.Store(int64(time.Minute))
	checkStatuses(map[string]int{"deals": http.StatusServiceUnavailable, "deleted": http.StatusServiceUnavailable})
}
