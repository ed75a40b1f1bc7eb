package minimalclient

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
)

// TestClientFollowsTheLiveEdgeOnEveryVariant uses a server that lists one more part with each playlist request. The
// second part of every segment is a gap.
func TestClientFollowsTheLiveEdgeOnEveryVariant(t *testing.T) {
	const partsPerSegment, finalPartCount = 3, 150
	ctx, cancel := context.WithCancel(t.Context())
	var mutex sync.Mutex
	partCount := 0
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		rung, isPlaylist := strings.CutSuffix(request.URL.Path[1:], ".m3u8")
		if !isPlaylist {
			return
		}
		if rung == "index" {
			fmt.Fprint(writer, "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh.m3u8\n")
			return
		}
		if query := request.URL.RawQuery; query != "" && query != fmt.Sprintf("_HLS_msn=%d&_HLS_part=%d", partCount/partsPerSegment, partCount%partsPerSegment) {
			t.Errorf("query is %q after %d parts", query, partCount)
		}
		if partCount++; partCount == finalPartCount {
			cancel()
		}
		fmt.Fprintf(writer, "#EXTM3U\n#EXT-X-MAP:URI=\"%s/init.mp4\"\n", rung)
		for number := range partCount {
			attributes := [partsPerSegment]string{`URI="part.m4s"`, `URI="gap.m4s",GAP=YES`, "URI=\"part.m4s\"\n#EXTINF:0.6,\nsegment.m4s"}
			fmt.Fprintf(writer, "#EXT-X-PART:DURATION=0.2,%s\n", attributes[number%partsPerSegment])
		}
	}))
	defer server.Close()
	location, err := url.Parse(server.URL + "/index.m3u8")
	require.NoError(t, err)
	directory := t.TempDir()
	recorder, err := history.NewRecorder(directory, "client")
	require.NoError(t, err)

	Run(ctx, Config{URL: location, Seed: 1, Recorder: recorder})
	require.NoError(t, recorder.Close())

	paths := map[string]bool{}
	require.NoError(t, history.Read(directory, func(_ int, event *history.Event) {
		if event.Response != nil {
			path, _, _ := strings.Cut(event.Response.Path, "=")
			paths[path] = true
		}
	}))
	for _, path := range []string{"/low.m3u8?_HLS_msn", "/high.m3u8?_HLS_msn", "/low.m3u8", "/high.m3u8", "/part.m4s"} {
		require.Contains(t, paths, path)
	}
	require.NotContains(t, paths, "/gap.m4s")
}
