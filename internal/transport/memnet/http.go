package memnet

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// StartHTTPServer is httptest.NewServer on this network. The server is closed when the test ends.
func StartHTTPServer(t testing.TB, handler http.Handler) *httptest.Server {
	server := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return server
}

// AttachHTTPClient makes client connect through this network. Its transport must be nil or an *http.Transport.
func AttachHTTPClient(client *http.Client) {
	if client.Transport == nil {
		client.Transport = new(http.Transport)
	}
	client.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return Dial(ctx, address)
	}
}
