//go:build e2e

package delivery

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// TestEdgeServerWithOtherClients checks the event-loop server against three other HTTP implementations.
func TestEdgeServerWithOtherClients(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	edge := cluster.ListNodes(topology.RoleEdge)[0]

	t.Run("curl", func(t *testing.T) {
		for _, transport := range []struct{ option, baseURL, expectedVersion string }{
			{"--http1.0", edge.URL, "1.1"}, {"--http1.1", edge.URL, "1.1"}, {"--http2-prior-knowledge", edge.URL, "2"},
			{"--http1.1", edge.TLSURL, "1.1"}, {"--http2", edge.TLSURL, "2"},
		} {
			runCurl := func(path string, options ...string) string {
				common := []string{"-sS", "--fail", "--cacert", cluster.AuthorityPath, transport.option, transport.baseURL + path}
				return harness.RunClient(t, "curl", slices.Concat(common, options)...)
			}
			// The first request finds the segment in progress, and the others find it complete.
			path := getNextSegmentPath(t, edge.URL)
			streamed := runCurl(path)
			_, expected := harness.FetchURL(t, edge.URL+path)
			require.True(t, streamed == expected, "streamed segment differs: %v", transport)
			require.Equal(t, expected[100:70_001], runCurl(path, "--range", "100-70000"), transport)
			require.Contains(t, runCurl(path, "--head"), "video/mp4", transport)
			output := runCurl("/live/shop/480p.m3u8", "--compressed", "--write-out", "%{http_version} %header{content-encoding}")
			require.True(t, strings.HasPrefix(output, "#EXTM3U"), transport)
			require.True(t, strings.HasSuffix(output, "\n"+transport.expectedVersion+" gzip"), transport)
		}
	})

	t.Run("nghttp", func(t *testing.T) {
		for _, options := range [][]string{
			{"--window-bits=10", "--connection-window-bits=16"},
			{"--header-table-size=0", "--padding=200"},
			{"--header-table-size=65536", "--encoder-header-table-size=0", "--multiply=150", "--window-bits=30"},
		} {
			path := getNextSegmentPath(t, edge.URL)
			_, expected := harness.FetchURL(t, edge.URL+path)
			for _, baseURL := range []string{edge.URL, edge.TLSURL} {
				output := harness.RunClient(t, "nghttp", append(options, "--no-verify-peer", baseURL+path)...)
				count := len(output) / len(expected)
				require.Contains(t, []int{1, 150}, count, options)
				require.True(t, output == strings.Repeat(expected, count), "body differs: %v", options)
			}
		}
	})

	t.Run("Chromium plays over HTTP/2", func(t *testing.T) {
		page := harness.OpenPage(t, "about:blank")
		require.NoError(t, page.Call(t.Context(), "Security.setIgnoreCertificateErrors", map[string]any{"ignore": true}, nil))
		require.NoError(t, page.Navigate(t.Context(), cluster.PlaybackTLSURL+"/watch/shop"))
		const partEntries = `performance.getEntriesByType("resource").filter((entry) => /\d\.\d\.m4s/.test(entry.name))`
		harness.WaitForScript(t, page, `playback.state === "live" && `+partEntries+`.length >= 15`)

		// A page sees the protocol only of requests to its own origin.
		require.NoError(t, page.Navigate(t.Context(), edge.TLSURL+"/healthz"))
		require.Equal(t, "h2", harness.EvaluateScript[string](t, page, `performance.getEntriesByType("navigation")[0].nextHopProtocol`))
	})
}

// getPreloadHint returns the next 480p part of channel "shop".
func getPreloadHint(t *testing.T, baseURL string) hls.Resource {
	t.Helper()
	_, text := harness.FetchURL(t, baseURL+"/live/shop/480p.m3u8")
	playlist, err := hls.ParseMediaPlaylist([]byte(text))
	require.NoError(t, err, text)
	hint, isValid := hls.ParseResource(playlist.PreloadHint)
	require.True(t, isValid, playlist.PreloadHint)
	return hint
}

func getNextSegmentPath(t *testing.T, baseURL string) string {
	t.Helper()
	segment := getPreloadHint(t, baseURL)
	segment.Kind = hls.ResourceSegment
	return "/live/shop/" + segment.String()
}
