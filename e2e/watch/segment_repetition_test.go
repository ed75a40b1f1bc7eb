//go:build e2e

package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func TestNativeClientRepeatsNoSegmentOfAlmostASecond(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRepeatedSegments(t, 30.3, 3), "count of segments that were loaded again")
}

//ci:extended it stalls the host 15 times
func TestNativeClientRepeatsNoShortSegment(t *testing.T) {
	t.Parallel()
	require.Zero(t, countRepeatedSegments(t, 33, 15), "count of segments that were loaded again")
}

// countRepeatedSegments plays segments of 30 frames with Chromium's own client, and stalls their host until one is loaded again.
func countRepeatedSegments(t *testing.T, frameRate float64, maxStallCount int) int32 {
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	host := harness.StartFFmpeg(t, fmt.Sprint("-re -f lavfi -i testsrc2=size=256x144:rate=", frameRate)+harness.VideoOptions+" -g 30 -f flv rtmp"+channel.IngestPath)
	edgeURL, err := url.Parse(channel.PlaybackURL)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(edgeURL)
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header = http.Header{"Cache-Control": {"no-store"}} // A cache would hide the repetition.
		return nil
	}
	var requestedPaths sync.Map
	var segmentCount, repeatCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" {
			_, _ = fmt.Fprint(writer, `<!doctype html><video muted autoplay src="144p.m3u8"></video>`)
			return
		}
		if strings.HasSuffix(request.URL.Path, ".m4s") {
			segmentCount.Add(1)
			if _, isRepeated := requestedPaths.LoadOrStore(request.URL.Path, nil); isRepeated {
				repeatCount.Add(1)
			}
		}
		request.Header.Set("Accept-Encoding", strings.TrimPrefix(request.Header.Get("Accept-Encoding"), "gzip, "))
		request.Header.Del("Range")
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	page, err := browser.Start(t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	channel.WaitForPlaylist(t, "144p", "four segments", func(body string) bool { return strings.Count(body, "#EXTINF") >= 4 })
	require.NoError(t, page.Navigate(t.Context(), proxy.URL))
	for stallCount := 0; stallCount < maxStallCount && repeatCount.Load() == 0; stallCount++ {
		time.Sleep(1200 * time.Millisecond)
		require.NoError(t, host.Command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(1100 * time.Millisecond)
		require.NoError(t, host.Command.Process.Signal(syscall.SIGCONT))
	}
	require.Greater(t, int(segmentCount.Load()), 3, "count of requests for segments")
	return repeatCount.Load()
}
