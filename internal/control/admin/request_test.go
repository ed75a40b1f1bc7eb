package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/memnet"
)

func newClientInMemory(urls ...string) *Client {
	client := NewClient("token", urls...)
	memnet.AttachHTTPClient(client.HTTPClient)
	return client
}

// startServer answers every request alike, and returns its URL and the requests' methods and paths.
func startServer(t *testing.T, statusCode int, body string) (string, chan string) {
	requests := make(chan string, 16)
	server := memnet.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- request.Method + " " + request.URL.Path
		writer.WriteHeader(statusCode)
		_, _ = writer.Write([]byte(body))
	}))
	return server.URL, requests
}

func TestRedirectMustKeepTheRequest(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		target, requests := startServer(t, http.StatusOK, "{}")
		deleteThrough := func(statusCode int, path string) error {
			proxy := memnet.StartHTTPServer(t, http.RedirectHandler(target+path, statusCode))
			return newClientInMemory(proxy.URL).DeleteChannel(t.Context(), "shop")
		}
		for _, statusCode := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther} {
			assert.ErrorContains(t, deleteThrough(statusCode, "/v1/channels/shop"), "does not lead to the same request")
		}
		assert.ErrorContains(t, deleteThrough(http.StatusTemporaryRedirect, "/v1/channels/other"), "does not lead to the same request")
		require.Empty(t, requests)
		require.NoError(t, deleteThrough(http.StatusPermanentRedirect, "/admin/v1/channels/shop"))
		assert.Equal(t, "DELETE /admin/v1/channels/shop", <-requests)
	})
}

func TestDotSegmentIsNotSent(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		target, requests := startServer(t, http.StatusNoContent, "")
		client := newClientInMemory(target)
		for _, id := range []string{"..", ".", ""} {
			assert.ErrorContains(t, client.EndCue(t.Context(), "shop", id, "sold-out"), "expected a name or an ID")
			assert.ErrorContains(t, client.RevokeKey(t.Context(), "shop", id), "expected a name or an ID")
		}
		assert.Empty(t, requests)
	})
}

func TestPendingRotationReturnsTheKeyAndAnError(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		target, _ := startServer(t, http.StatusAccepted, `{"stream_key": "new-key", "pending": true}`)
		key, err := newClientInMemory(target).CreateKey(t.Context(), "shop", CreateKeyRequest{RevokesOthers: true})
		require.ErrorIs(t, err, ErrPending)
		assert.Equal(t, "new-key", key.StreamKey)
	})
}

func TestWriteGoesToTheNodeThatReachesEtcd(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		paused := memnet.StartHTTPServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
		cutOff, _ := startServer(t, http.StatusServiceUnavailable, "{}")
		available, _ := startServer(t, http.StatusNotFound, "{}")
		client := newClientInMemory(paused.URL, cutOff, available)
		client.PreferAvailableNode(t.Context())
		assert.Equal(t, []string{available, paused.URL, cutOff}, client.URLs)
	})
}

func TestNodeThatAcceptsTheTokenIsPreferredDuringAnElection(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		refusing, _ := startServer(t, http.StatusUnauthorized, "{}")
		mux := http.NewServeMux()
		mux.HandleFunc("/v1/channels/", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		electing := memnet.StartHTTPServer(t, mux)
		client := newClientInMemory(refusing, electing.URL)
		client.PreferAvailableNode(t.Context())
		assert.Equal(t, electing.URL, client.URLs[0])
	})
}
