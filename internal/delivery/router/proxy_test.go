package router

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestViewerBehindATLSProxyGetsTLSEdges(t *testing.T) {
	for _, test := range []struct {
		isBehindTLSProxy      bool
		field, expectedPrefix string
	}{
		{false, "Accept: */*", "http://edge-000/"},
		{false, "X-Forwarded-Proto: http", "http://edge-000/"},
		{false, "Forwarded: for=a;proto=http, for=b;proto=https", "http://edge-000/"},
		{false, "X-Forwarded-Proto: HTTPS, http", "https://edge-000/"},
		{false, `Forwarded: for=a;Proto="https"`, "https://edge-000/"},
		{true, "Accept: */*", "https://edge-000/"},
	} {
		config := newTestFleet(1).buildConfig()
		config.IsBehindTLSProxy = test.isBehindTLSProxy
		router, err := New(config)
		require.NoError(t, err)
		t.Cleanup(router.Close)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = router.Serve(listener, nil) }() // A failure makes the requests fail.

		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+"/live/deals/index.m3u8", nil)
		require.NoError(t, err)
		name, value, _ := strings.Cut(test.field, ": ")
		request.Header.Set(name, value)
		for range 3 { // A repeated header block is decoded from the connection's template.
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Contains(t, string(body), "\n"+test.expectedPrefix, test.field)
		}
	}
}
