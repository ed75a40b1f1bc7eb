//go:build e2e

package delivery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestGuideVarnishCachesMediaUnderOneKey(t *testing.T) {
	t.Parallel()
	var fetchCount atomic.Int32
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fetchCount.Add(1)
		writer.Header().Set("Cache-Control", "public, max-age=600")
	}))
	t.Cleanup(backend.Close)
	recipe := regexp.MustCompile("(?s)```vcl\n(.*?)```").FindStringSubmatch(harness.ReadTextFile(t, "../../docs/guide/cdn.md"))[1]
	baseURL := startVarnishWithConfiguration(t, strings.Replace(recipe, "edge.example.com:8440", backend.Listener.Addr().String(), 1))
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
