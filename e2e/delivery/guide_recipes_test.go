//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

// readGuideRecipe returns the guide's first code block in language, with backend as its edge.
func readGuideRecipe(t *testing.T, language string, backend *httptest.Server) string {
	recipe := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(harness.ReadTextFile(t, "../../docs/guide/cdn.md"))[1]
	return strings.Replace(recipe, "edge.example.com:8440", backend.Listener.Addr().String(), 1)
}

func fetchStatus(t *testing.T, client *http.Client, url string) int {
	response, err := client.Get(url)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestGuideVarnishCachesMediaUnderOneKey(t *testing.T) {
	t.Parallel()
	var fetchCount atomic.Int32
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fetchCount.Add(1)
		writer.Header().Set("Cache-Control", "public, max-age=600")
	}))
	t.Cleanup(backend.Close)
	baseURL := startVarnishWithConfiguration(t, readGuideRecipe(t, "vcl", backend))
	for _, test := range []struct {
		name          string
		expectedCount int32
	}{{"00000000000000a1/720p/7.m4s", 1}, {"720p.m3u8", 3}} {
		fetchCount.Store(0)
		for index := range 3 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodHead, fmt.Sprintf("%s/cdn/7/live/shop/%s?unique=%d", baseURL, test.name, index), nil)
			require.NoError(t, err)
			request.Host = fmt.Sprint("host-", index)
			request.SetBasicAuth("viewer", "")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		require.Equal(t, test.expectedCount, fetchCount.Load(), test.name)
	}
}

func TestGuideVarnishCoalescesAfterAnUncacheableError(t *testing.T) {
	t.Parallel()
	var fetchCount atomic.Int32
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if fetchCount.Add(1) == 1 {
			writer.Header().Set("Cache-Control", "no-store")
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		time.Sleep(time.Second) // The edge holds the request until the part exists.
		writer.Header().Set("Cache-Control", "public, max-age=600")
	}))
	t.Cleanup(backend.Close)
	partURL := startVarnishWithConfiguration(t, readGuideRecipe(t, "vcl", backend)) + "/cdn/7/live/shop/00000000000000a1/720p/7.0.m4s"
	require.Equal(t, http.StatusServiceUnavailable, fetchStatus(t, http.DefaultClient, partURL))
	time.Sleep(100 * time.Millisecond) // The error's marker lasts 1 ms.
	var viewers sync.WaitGroup
	for range 10 {
		viewers.Go(func() { assert.Equal(t, http.StatusOK, fetchStatus(t, http.DefaultClient, partURL)) })
	}
	viewers.Wait()
	require.EqualValues(t, 2, fetchCount.Load())
}

func TestGuideNginxBypassesItsCacheOnlyForPlainPlaylists(t *testing.T) {
	t.Parallel()
	recipe := harness.ReadTextFile(t, "../../docs/guide/cdn.md")
	// Go's syntax and nginx's agree for these two expressions. The first that matches applies.
	match := regexp.MustCompile(`\$is_plain_playlist \{ ~(\S+) 0; "?~([^\s"]+)"? 1; \}`).FindStringSubmatch(recipe)
	require.NotNil(t, match)
	for name, expected := range map[string]bool{
		"720p.m3u8": true, "720p.m3u8?stream=1": true, "720p.m3u8?_HLS_msn=7": false, "index.m3u8": false,
		"a1/720p/7.m4s?a=.m3u8": false, "a1/720p/7.m4s?a=/live/shop/720p.m3u8?": false,
	} {
		uri := "/cdn/7/live/shop/" + name
		assert.Equal(t, expected, !regexp.MustCompile(match[1]).MatchString(uri) && regexp.MustCompile(match[2]).MatchString(uri), name)
	}
}
