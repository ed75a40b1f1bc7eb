package edge

import (
	"fmt"
	"sync"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

const (
	// minReportedUpstreamDelay saves the bytes of a header field at an edge that is in its writer's region.
	minReportedUpstreamDelay = 5 * time.Millisecond
	// maxCachedHeadCount exceeds a channel's ceilings times the variants that players use.
	maxCachedHeadCount = 64
)

var playlistHeads = func() (heads [variantCount]*httpserver.Head) {
	for variant := range playlistVariant(variantCount) {
		heads[variant] = httpserver.NewFrequentHead(buildPlaylistFields(variant))
	}
	return heads
}()

func buildPlaylistFields(variant playlistVariant) []httpserver.Field {
	fields := []httpserver.Field{
		frontend.NoStoreField, frontend.AllowOriginField, {Name: "Content-Type", Value: hls.ContentType},
		{Name: "Access-Control-Expose-Headers", Value: "*"},
	}
	if variant&variantBlocking != 0 {
		fields[0].Value = "max-age=1"
	}
	if variant&variantNextPart != 0 {
		return fields
	}
	if fields = append(fields, frontend.VaryField); variant&variantGzip != 0 {
		fields = append(fields, frontend.GzipField)
	}
	return fields
}

// headCache holds a channel's heads that have optional fields. Encoding one costs more than an hls.NextPart.
type headCache struct {
	mutex sync.Mutex
	heads map[headKey]*httpserver.Head
}

type headKey struct {
	variant                        playlistVariant
	ceilingKbps, delayMilliseconds int
}

func (c *channel) findPlaylistHead(variant playlistVariant, ceilingKbps int, upstreamDelay time.Duration) *httpserver.Head {
	key := headKey{variant: variant, ceilingKbps: ceilingKbps}
	if upstreamDelay >= minReportedUpstreamDelay {
		key.delayMilliseconds = int(upstreamDelay.Milliseconds())
	} else if ceilingKbps == 0 {
		return playlistHeads[variant]
	}
	cache := &c.headCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if head := cache.heads[key]; head != nil {
		return head
	}
	var fields []httpserver.Field
	if ceilingKbps > 0 {
		fields = append(fields, httpserver.Field{Name: "CMSD-Dynamic", Value: fmt.Sprintf("%q;mb=%d", c.config.Name, ceilingKbps)})
	}
	if key.delayMilliseconds > 0 {
		fields = append(fields, httpserver.Field{Name: "Server-Timing", Value: fmt.Sprintf("upstream;dur=%d", key.delayMilliseconds)})
	}
	if len(cache.heads)%maxCachedHeadCount == 0 {
		cache.heads = map[headKey]*httpserver.Head{}
	}
	cache.heads[key] = httpserver.NewFrequentHead(buildPlaylistFields(variant), fields...)
	return cache.heads[key]
}
