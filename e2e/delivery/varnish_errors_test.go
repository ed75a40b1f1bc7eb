//go:build e2e

package delivery

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
)

func TestVarnishNeitherHidesNorSpreadsAFailure(t *testing.T) {
	t.Parallel()
	// failureDelay lets Varnish start the response, or coalesce a second request. The assertions hold in any order.
	const failureDelay = 300 * time.Millisecond
	offenderArrived := make(chan struct{})
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "max-age=60")
		switch {
		case request.URL.Path == "/live/shop/authorize":
			writer.WriteHeader(http.StatusNoContent)
		case request.URL.Path == "/live/shop/truncated.m4s":
			_, _ = io.WriteString(writer, "first part")
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(failureDelay)
			panic(http.ErrAbortHandler)
		case request.URL.Path == "/live/paused/authorize":
			time.Sleep(2 * time.Second)
			writer.WriteHeader(http.StatusForbidden)
		case request.UserAgent() == "Go-http-client/2.0":
			close(offenderArrived)
			time.Sleep(failureDelay)
			writer.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		}
	}))
	t.Cleanup(backend.Close)
	baseURL := startVarnishWithBackend(t, backend.Listener.Addr().String()) + "/live/shop/"
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	assertHTTP2Status := func(name string, expected int) {
		if response, err := (&http.Client{Transport: transport}).Get(baseURL + name); assert.NoError(t, err) {
			defer response.Body.Close()
			assert.Equal(t, expected, response.StatusCode, name)
		}
	}

	assertHTTP2Status("truncated.m4s", http.StatusServiceUnavailable)
	statusCode, _ := harness.FetchURL(t, strings.Replace(baseURL, "shop", "paused", 1)+"240p.m3u8?_HLS_msn=1")
	require.Equal(t, http.StatusServiceUnavailable, statusCode, "a blocking request must not wait for a late authorization")

	var offender sync.WaitGroup
	defer offender.Wait()
	offender.Go(func() { assertHTTP2Status("part.m4s", http.StatusRequestHeaderFieldsTooLarge) })
	select {
	case <-offenderArrived:
	case <-time.After(harness.WaitTimeout):
		t.Fatal("the offender's request did not reach the backend")
	}
	statusCode, _ = harness.FetchURL(t, baseURL+"part.m4s")
	require.Equal(t, http.StatusOK, statusCode)
}
