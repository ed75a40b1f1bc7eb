//go:build e2e

package harness

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

// FetchURL returns the status code and the body of a GET request.
func FetchURL(t testing.TB, url string) (statusCode int, body string) {
	t.Helper()
	response, err := (&http.Client{Timeout: WaitTimeout}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

var RungNames = []string{"240p", "360p", "480p", "720p", "1080p"}

// FetchMediaPlaylist retries after a 503, as a player does, and parses the playlist with gohlslib.
func FetchMediaPlaylist(t *testing.T, url string) *playlist.Media {
	t.Helper()
	var statusCode int
	var body string
	WaitUntil(t, url, func() bool {
		statusCode, body = FetchURL(t, url)
		return statusCode != http.StatusServiceUnavailable
	})
	require.Equal(t, http.StatusOK, statusCode, body)
	parsed := new(playlist.Media)
	require.NoError(t, parsed.Unmarshal([]byte(body)), body)
	return parsed
}

func FetchNodeMetrics(t testing.TB, node *launcher.Node) map[string]float64 {
	values, err := usage.ScrapeMetrics(t.Context(), http.DefaultClient, node.URL)
	require.NoError(t, err)
	return values
}

// WaitForAnswer waits until url has the given status code and Vaselka-Reason.
func WaitForAnswer(t *testing.T, url string, statusCode int, reason string) {
	t.Helper()
	WaitUntil(t, http.StatusText(statusCode)+" "+reason+" from "+url, func() bool {
		response, err := http.Get(url)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode == statusCode && response.Header.Get("Vaselka-Reason") == reason
	})
}

// CheckPlaylistIsServed returns nil if edge-1 answers with the playlist of "shop" within 5 s.
func CheckPlaylistIsServed(t *testing.T, cluster *launcher.Cluster) error {
	statusCode := 0
	for deadline := time.Now().Add(5 * time.Second); statusCode != http.StatusOK && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		statusCode, _ = FetchURL(t, cluster.FindNode("edge-1").URL+"/live/shop/240p.m3u8")
	}
	return DescribeViolation(statusCode != http.StatusOK, "the playlist has status %d", statusCode)
}
