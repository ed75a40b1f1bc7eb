package edge

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media/hls"
)

func TestSwipeStaysOnlyOnAWatchedAndCurrentChannel(t *testing.T) {
	hasOpenCDN := false
	runFixture(t, Config{CDN: CDNConfig{HasOpenCDN: func() bool { return hasOpenCDN }}}, func(f *fixture) {
		watchedPath, connectPath := "/live/shoes/index.m3u8?swipe=if-watched", "/live/shoes/index.m3u8?swipe=connect"
		f.requireResponse(f.get(watchedPath), noContentResponse)
		f.requireResponse(f.get(connectPath), noContentResponse)
		f.requireResponse(f.get("/live/shoes/index.m3u8?swipe=probe"), probeResponse)
		require.Empty(f, f.edge.channels.list(), "no such request subscribes")

		for range minStayingViewerCount {
			f.requireResponse(f.get(watchedPath), noContentResponse)
			f.session = f.openSession()
			f.get(playlistPath)
			f.confirm()
		}
		f.requireResponse(f.get(connectPath), noContentResponse)
		stream := f.get(watchedPath)
		require.Equal(f, http.StatusOK, stream.response().Status())
		require.Contains(f, stream.body(), "\n480p.m3u8"+hls.FormatStreamQuery(testTimeline.GetStreamID())+"\n")

		hasOpenCDN = true
		f.requireResponse(f.get(watchedPath), noContentResponse)
		hasOpenCDN = false

		f.advance(2 * time.Second)
		f.requireResponse(f.get(watchedPath), noContentResponse)
	})
}
