//go:build e2e

package delivery

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/cdn"
)

func TestVarnishReadsNoClipAheadOfItsViewer(t *testing.T) {
	t.Parallel()
	const clipSize, clipPath = 256 << 20, "/t/token/replay/shop/00000000000000a1/clip.mp4?rung=720p"
	sentSizes := make(chan int, 1)
	backend := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Header.Get(cdn.SecretHeader), "the edge must take the connection for a viewer's")
		assert.Equal(t, cdnSecret, request.Header.Get("Vaselka-Verifier-Secret"), "the edge must trust X-Forwarded-For")
		assert.Equal(t, "127.0.0.1", request.Header.Get("X-Forwarded-For"))
		writer.Header().Set("Content-Length", strconv.Itoa(clipSize))
		chunk, sentSize := make([]byte, 1<<20), 0
		for ; sentSize < clipSize; sentSize += len(chunk) {
			assert.NoError(t, http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(2*time.Second)))
			if _, err := writer.Write(chunk); err != nil {
				break
			}
		}
		sentSizes <- sentSize
	}))
	t.Cleanup(backend.Close)
	clipURL := startVarnishWithBackend(t, backend.Listener.Addr().String()) + clipPath
	response, err := http.Get(clipURL)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Less(t, <-sentSizes, clipSize/4, "only the sockets' buffers may fill")

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	redirect, err := transport.RoundTrip(response.Request)
	require.NoError(t, err)
	defer redirect.Body.Close()
	require.Equal(t, http.StatusTemporaryRedirect, redirect.StatusCode)
	require.Equal(t, "https://127.0.0.1:8444"+clipPath, redirect.Header.Get("Location"))
}
