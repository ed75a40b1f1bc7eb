package edge

import (
	"net/http"
	"time"

	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// These values of frontend.SwipeParameter prepare a change of channel. None makes the edge subscribe.
const (
	// swipeIfWatched asks for the multivariant playlist if the viewer should stay on this edge.
	swipeIfWatched = "if-watched"
	// swipeConnect only opens a connection, which a browser cannot do without a request.
	swipeConnect = "connect"
	// swipeProbe makes a browser test a connection that has been silent, and leaves the idle timeout as it is.
	swipeProbe = "probe"
)

// minStayingViewerCount keeps a subscription that one viewer's failover has caused from attracting others.
const minStayingViewerCount = 12

// noContentResponse also leaves its connection with the long idle timeout.
var noContentResponse = httpserver.NewResponse(http.StatusNoContent, []httpserver.Field{frontend.AllowOriginField, frontend.NoStoreField})

var probeResponse = httpserver.NewResponse(http.StatusOK, []httpserver.Field{frontend.AllowOriginField, frontend.NoStoreField})

func (q *query) preparesSwipe() bool {
	return q.swipeValue == swipeIfWatched || q.swipeValue == swipeConnect || q.swipeValue == swipeProbe
}

// prepareSwipe answers an authorized request for the multivariant playlist. A viewer who has or may get a CDN is sent to the
// router, which divides viewers by the pathways' weights.
func (e *Edge) prepareSwipe(channelName, swipeValue string, isFromCDN bool, now time.Time) *httpserver.Response {
	if swipeValue == swipeProbe {
		return probeResponse
	}
	watched := e.channels.find(channelName)
	if swipeValue == swipeConnect || isFromCDN || watched == nil || watched.viewers.count() < minStayingViewerCount {
		return noContentResponse
	}
	if hasOpenCDN := e.channels.config.CDN.HasOpenCDN; hasOpenCDN != nil && hasOpenCDN() {
		return noContentResponse
	}
	current := watched.snapshot.Load()
	if current.playlists == nil || !current.isFresh(now) {
		return noContentResponse
	}
	last := current.playlists.last
	playlist := hls.BuildMultivariantPlaylist(last.Ladder, "")
	for index := range playlist.Variants {
		playlist.Variants[index].URI += hls.FormatStreamQuery(last.Timeline.GetStreamID())
	}
	return playlistHeads[0].NewResponse(playlist.Render())
}
