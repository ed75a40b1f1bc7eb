package httpplayer_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/load/livetest"
	"vaselka/player"
	"vaselka/player/httpplayer"
)

// startPlayer also returns a function that waits for more parts.
func startPlayer(t *testing.T, config httpplayer.Config) (_ *httpplayer.Player, waitForParts func()) {
	var partCount atomic.Int64
	config.Player.MaxBitrate = 1
	config.OnMedia = func(media player.Media, body []byte) {
		expectedBox := map[player.RequestKind]string{player.RequestInit: "ftyp", player.RequestPart: "moof"}[media.Kind]
		assert.Equal(t, expectedBox, string(body[4:8]))
		partCount.Add(1)
	}
	started, err := httpplayer.Start(config)
	require.NoError(t, err)
	t.Cleanup(started.Close)
	return started, func() {
		expectedCount := partCount.Load() + 5
		require.Eventually(t, func() bool { return partCount.Load() >= expectedCount }, time.Minute, 10*time.Millisecond)
	}
}

func TestPlaysAndChangesChannelInCleartext(t *testing.T) {
	baseURL := livetest.StartEdge(t, nil) + "/live/"
	viewer, waitForParts := startPlayer(t, httpplayer.Config{Player: player.Config{URL: baseURL + livetest.ReadyChannel + "/index.m3u8"}})
	require.NoError(t, viewer.Prefetch(baseURL+"next/index.m3u8"))
	waitForParts()
	require.NoError(t, viewer.ChangeChannel(baseURL+"next/index.m3u8"))
	waitForParts()
	assert.NotEqual(t, player.StateStarting, viewer.GetStatus().State)
	viewer.Close()
	assert.ErrorIs(t, viewer.Prefetch(""), httpplayer.ErrClosed)
}

func TestReconnectsOverTLS(t *testing.T) {
	edgeURL, err := url.Parse(livetest.StartEdge(t, nil))
	require.NoError(t, err)
	handler := httputil.NewSingleHostReverseProxy(edgeURL)
	handler.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewUnstartedServer(handler)
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	roots := x509.NewCertPool()
	roots.AddCert(proxy.Certificate())

	var errorCount atomic.Int64
	_, waitForParts := startPlayer(t, httpplayer.Config{
		Player:    player.Config{URL: proxy.URL + "/live/" + livetest.ReadyChannel + "/index.m3u8"},
		TLSConfig: &tls.Config{RootCAs: roots}, OnError: func(error) { errorCount.Add(1) },
	})
	waitForParts()
	proxy.CloseClientConnections()
	require.Eventually(t, func() bool { return errorCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	waitForParts()
}
