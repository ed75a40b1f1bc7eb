package router

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

type testResponse struct {
	status     int
	retryAfter string
	body       string
}

// startRouter serves config over TLS, and returns a function that sends a request.
func startRouter(t *testing.T, config Config) func(method, target string) testResponse {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	config.handshakeWaitLimit = time.Hour // A stall of the test process must not reset a handshake.
	router, err := New(config)
	require.NoError(t, err)
	t.Cleanup(router.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = router.Serve(listener, certificates.TLS) }() // A failure makes the requests fail.
	return func(method, target string) testResponse {
		request, err := http.NewRequest(method, "https://"+listener.Addr().String()+target, nil)
		require.NoError(t, err)
		response, err := certificates.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
		assert.Equal(t, method != http.MethodOptions, strings.Contains(response.Header.Get("Cache-Control"), "no-store"))
		assert.Equal(t, response.StatusCode == http.StatusOK && !strings.Contains(target, hls.SteeringName), response.Uncompressed)
		return testResponse{response.StatusCode, response.Header.Get("Retry-After"), string(body)}
	}
}

func TestPlaylistListsEachRungOnTwoEdges(t *testing.T) {
	request := startRouter(t, newTestFleet(2).buildConfig())
	for target, expectedPath := range map[string]string{
		"/live/deals/index.m3u8":              "/live/deals/240p.m3u8",
		"/t/unverified/live/deals/index.m3u8": "/live/deals/240p.m3u8",
		"/live/starting/index.m3u8":           "/live/starting/240p.m3u8",
		"/live/deals/index.m3u8?swipe=%0A":    "/live/deals/240p.m3u8?swipe=1",
	} {
		playlist, err := hls.ParseMultivariantPlaylist([]byte(request("GET", target).body))
		require.NoError(t, err)
		require.Len(t, playlist.Variants, 4)
		assert.ElementsMatch(t,
			[]string{"https://edge-000" + expectedPath, "https://edge-001" + expectedPath},
			[]string{playlist.Variants[0].URI, playlist.Variants[2].URI})
	}
}

func TestErrors(t *testing.T) {
	request := startRouter(t, newTestFleet(0).buildConfig())
	assert.Equal(t, testResponse{http.StatusNotFound, "", "channel \"other\" is not broadcasting\n"},
		request("GET", "/live/other/index.m3u8"))
	assert.Equal(t, testResponse{http.StatusNotFound, "", "channel \"mistyped\" does not exist\n"}, request("GET", "/live/mistyped/index.m3u8"))
	assert.Equal(t, http.StatusNotFound, request("GET", "/live/deals/240p.m3u8").status)
	assert.Equal(t, http.StatusMethodNotAllowed, request("POST", "/live/deals/index.m3u8").status)
	assert.Equal(t, http.StatusNoContent, request("OPTIONS", "/live/deals/index.m3u8").status)
	assert.Equal(t, testResponse{http.StatusServiceUnavailable, "1", "no edge is available\n"}, request("GET", "/live/deals/index.m3u8"))
}

func TestUnprovenAbsenceIsRetryLater(t *testing.T) {
	config := newTestFleet(2).buildConfig()
	config.FindLadder = func(context.Context, string) (media.Ladder, error) { return nil, context.DeadlineExceeded }
	assert.Equal(t, http.StatusServiceUnavailable, startRouter(t, config)("GET", "/live/other/index.m3u8").status)
}

func TestSteeringReplacesADrainingEdge(t *testing.T) {
	fleet := newTestFleet(3)
	fleet.edges[0].IsDraining = true
	config := fleet.buildConfig()
	config.SteeringTTL = time.Minute
	request := startRouter(t, config)
	assert.Regexp(t, `#EXT-X-CONTENT-STEERING:SERVER-URI="steering.json\?listed=edge-00[12]&listed=edge-00[12]",PATHWAY-ID="edge-00`,
		request("GET", "/live/deals/index.m3u8").body)
	loadManifest := func(uri string) (manifest hls.SteeringManifest) {
		require.NoError(t, json.Unmarshal([]byte(request("GET", "/live/deals/"+uri).body), &manifest))
		return manifest
	}
	manifest := loadManifest("steering.json?listed=edge-000&listed=edge-001&_HLS_pathway=edge-000")
	assert.Equal(t, []string{"edge-001", "edge-002"}, manifest.PathwayPriority)
	require.Len(t, manifest.PathwayClones, 1)
	assert.Equal(t, "https://edge-002/live/deals/480p.m3u8", manifest.PathwayClones[0].URIReplacement.VariantURIs["480p"])

	reloaded := loadManifest(manifest.ReloadURI + `&_HLS_pathway=%22edge-002%22`)
	assert.Equal(t, []string{"edge-002", "edge-001"}, reloaded.PathwayPriority)
	assert.Equal(t, manifest.PathwayClones, reloaded.PathwayClones)
	assert.Equal(t, http.StatusBadRequest, request("GET", "/live/deals/steering.json").status)
}

func TestBrowsersAreSteeredOnlyOnRequest(t *testing.T) {
	assert.False(t, shouldSteer(nil, &httpserver.Request{UserAgent: "Mozilla/5.0 (X11; Linux x86_64)"}))
	assert.True(t, shouldSteer(url.Values{"steering": {"1"}}, &httpserver.Request{UserAgent: "Mozilla/5.0 (X11; Linux x86_64)"}))
	assert.True(t, shouldSteer(nil, &httpserver.Request{UserAgent: "Mozilla/5.0 (iPhone)", HasPlaybackSession: true}))
	assert.True(t, shouldSteer(nil, &httpserver.Request{UserAgent: "AppleCoreMedia/1.0.0"}))
	assert.False(t, shouldSteer(url.Values{"steering": {"0"}}, &httpserver.Request{UserAgent: "AppleCoreMedia/1.0.0"}))
}

func TestEveryPlaylistURLNamesItsStream(t *testing.T) {
	fleet := newTestFleet(3)
	fleet.edges[0].IsDraining = true
	config := fleet.buildConfig()
	config.SteeringTTL = time.Minute
	config.CachedStreamID = func(channel string) (media.StreamID, bool) { return 9, channel == "deals" }
	request := startRouter(t, config)
	body := request("GET", "/live/deals/index.m3u8").body
	assert.Equal(t, 4, strings.Count(body, ".m3u8?stream=9\n"))
	assert.Regexp(t, `SERVER-URI="steering.json\?[^"]*&stream=9"`, body)
	assert.Equal(t, 4, strings.Count(request("GET", "/live/deals/index.m3u8?swipe=1").body, ".m3u8?stream=9&swipe=1\n"))
	manifest := request("GET", "/live/deals/steering.json?listed=edge-000&listed=edge-001&stream=8").body
	assert.Contains(t, manifest, "480p.m3u8?stream=8", "a clone continues the stream that the player has")
	assert.NotContains(t, manifest, "stream=9")
	assert.Equal(t, http.StatusServiceUnavailable, request("GET", "/live/starting/index.m3u8").status)
}
