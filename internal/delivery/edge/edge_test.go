package edge

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media/hls"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/transport/httpserver"
)

// startEdge serves a channel that ends with part 107.1, and whose confirmation outlasts the test.
func startEdge(t *testing.T, config Config) (baseURL string) {
	log := mediatest.NewLog(testTimeline, 100)
	log.AppendParts(37)
	setBitrates(log.Records, 300e3, 1400e3)
	watcher := &fakeWatcher{callbacks: map[string]func(fanout.View){}, view: fanout.View{Window: slices.Clone(log.Records)}}
	watcher.view.ConfirmedAt = time.Now().Add(time.Hour)
	config.Watcher, config.WorkerCount = watcher, 2
	edge, err := newEdgeWithoutLoadDetection(config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- edge.Serve(listener, nil) }()
	t.Cleanup(func() {
		require.NoError(t, edge.Drain(context.Background()))
		edge.Close()
		require.NoError(t, <-result)
		require.Empty(t, watcher.callbacks)
	})
	baseURL = "http://" + listener.Addr().String()
	// The first request starts the subscription, and its hold may end before the first view arrives.
	fetch(t, http.MethodGet, baseURL+playlistPath)
	require.Eventually(t, func() bool {
		watcher.mutex.Lock()
		defer watcher.mutex.Unlock()
		return len(watcher.callbacks) > 0
	}, time.Minute, time.Millisecond)
	return baseURL
}

// newEdgeWithoutLoadDetection is New for an edge whose answers do not depend on stalls or on processor usage.
func newEdgeWithoutLoadDetection(config Config) (*Edge, error) {
	return newWithHandler(config, func(edge *Edge, worker httpserver.Worker) httpserver.Handler {
		return shardWithoutStalls{newShard(edge, workerWithoutUsage{worker})}
	})
}

type shardWithoutStalls struct{ *shard }

func (s shardWithoutStalls) Tick(now time.Time) {
	s.stalls.lastTick = now
	s.shard.Tick(now)
}

type workerWithoutUsage struct{ httpserver.Worker }

func (workerWithoutUsage) Usage() httpserver.Usage { return httpserver.Usage{} }

func fetch(t *testing.T, method, url string) (response http.Response, body string) {
	request, err := http.NewRequest(method, url, nil)
	require.NoError(t, err)
	received, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	require.NoError(t, err)
	return *received, string(data)
}

func TestHeadersOnBothServers(t *testing.T) {
	for _, server := range []string{httpserver.KindStandard, httpserver.KindEventLoop} {
		t.Run(server, func(t *testing.T) {
			baseURL := startEdge(t, Config{Server: server, Endpoints: httpserver.Endpoints{
				"/healthz": func(_ *httpserver.Request, respond func(*httpserver.Response)) {
					respond(httpserver.NewResponse(http.StatusOK, nil, []byte("ok")))
				},
			}})
			for _, expected := range []struct {
				method, target string
				status         int
				cacheControl   string
			}{
				{http.MethodGet, "/live/shoes/index.m3u8", 200, "no-store"},
				{http.MethodGet, playlistPath, 200, "no-store"},
				{http.MethodGet, playlistPath + "?_HLS_msn=106", 200, "max-age=1"},
				{http.MethodHead, mediaPath + "107.m4s", 200, "max-age=60, immutable"},
				{http.MethodGet, mediaPath + "106.1.m4s", 200, "max-age=60, immutable"},
				{http.MethodGet, mediaPath + "106.5.m4s", 404, "no-store"},
				{http.MethodGet, "/live/shoes/authorize", 204, "max-age=1"},
				{http.MethodGet, "/live/shoes/", 404, "no-store"},
				{http.MethodPost, playlistPath, 405, "no-store"},
				{http.MethodOptions, playlistPath, 204, ""},
			} {
				response, _ := fetch(t, expected.method, baseURL+expected.target)
				require.Equal(t, expected.status, response.StatusCode, expected)
				require.Equal(t, expected.cacheControl, response.Header.Get("Cache-Control"), expected)
				require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"), expected)
			}

			response, body := fetch(t, http.MethodGet, baseURL+playlistPath)
			require.True(t, response.Uncompressed)
			require.Equal(t, hls.ContentType, response.Header.Get("Content-Type"))
			require.Contains(t, body, "107.2.m4s")

			response, _ = fetch(t, http.MethodGet, baseURL+playlistPath+"?_HLS_msn=107")
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
			require.Equal(t, []string{"1", "no-store", frontend.ReasonNotReady}, []string{
				response.Header.Get("Retry-After"), response.Header.Get("Cache-Control"), response.Header.Get(frontend.ReasonHeader),
			})

			_, body = fetch(t, http.MethodGet, baseURL+"/healthz")
			require.Equal(t, "ok", body)
		})
	}
}

func TestUpstreamDelayIsAServerTimingMetric(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		for delay, fields := range map[time.Duration][]httpserver.Field{
			175 * time.Millisecond: {{Name: "Server-Timing", Value: "upstream;dur=175"}},
			time.Millisecond:       nil,
		} {
			f.update(func(view *fanout.View) { view.UpstreamDelay = delay })
			f.publishParts(1)
			f.confirm()
			expected := httpserver.NewFrequentHead(buildPlaylistFields(variantBlocking), fields...)
			require.Equal(f, expected, f.get(playlistPath+"?_HLS_msn=106").response().Head)
		}
	})
}

func TestCeilingIsACMSDField(t *testing.T) {
	runFixture(t, Config{Name: "edge-1", MaxEgressMbps: 1, MaxViewerCount: 10}, func(f *fixture) {
		setBitrates(f.log.Records, 300e3, 1400e3)
		f.setWindow(f.log.Records)
		for range 2 {
			f.session = f.openSession()
			f.get(mediaPath + "106.1.m4s")
		}
		f.advanceConfirmed(reportInterval)
		expected := httpserver.NewFrequentHead(buildPlaylistFields(variantBlocking), httpserver.Field{Name: "CMSD-Dynamic", Value: `"edge-1";mb=850`})
		require.Equal(f, expected, f.get(playlistPath+"?_HLS_msn=106").response().Head)
	})
}
