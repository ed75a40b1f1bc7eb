//go:build e2e

package delivery

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestFullEdgeBehindVarnishRefusesNoPlayingViewer(t *testing.T) {
	t.Parallel()
	secretPath := harness.WriteTemporaryFile(t, "cdn.secrets", "varnish="+cdnSecret)
	channelURL := startVarnish(t, startEdgeWithChannel(t, "--max-viewers=1", "--cdn-secret-file", secretPath)) + "/live/shop/"
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	hintPattern := regexp.MustCompile(`PRELOAD-HINT:TYPE=PART,URI="([^"]+)"`)
	var isEvicted atomic.Bool
	var partCount atomic.Int64
	// playPart reports whether it has received the next part of rungName.
	playPart := func(rungName string, isPlaying bool) bool {
		fetchBody := func(name string) []byte {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, channelURL+name, nil) // The URL is valid.
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return nil
			}
			defer response.Body.Close()
			if isPlaying && response.Header.Get("Vaselka-Reason") == "overloaded" {
				isEvicted.Store(true)
				cancel()
			}
			if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
				return body
			}
			return nil
		}
		hint := hintPattern.FindSubmatch(fetchBody(rungName + ".m3u8"))
		return hint != nil && fetchBody(string(hint[1])) != nil
	}
	var viewers sync.WaitGroup
	for index, rungName := range []string{"240p", "720p"} {
		viewers.Go(func() {
			time.Sleep(time.Duration(index) * time.Second)
			for isPlaying := false; ctx.Err() == nil; time.Sleep(time.Duration(50-40*index) * time.Millisecond) {
				if isPlaying = playPart(rungName, isPlaying); isPlaying {
					partCount.Add(1)
				}
			}
		})
	}
	viewers.Wait()
	require.False(t, isEvicted.Load(), "a viewer that had just received a part was refused")
	require.Positive(t, partCount.Load())
}
