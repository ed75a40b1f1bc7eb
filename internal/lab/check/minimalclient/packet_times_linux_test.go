package minimalclient

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A stalled HTTP/2 server sends its settings late, and the client's acknowledgement must not restart the measurement.
func TestWireTimeIncludesAStallBeforeTheServersFirstRead(t *testing.T) {
	const stallDuration = time.Second
	for _, usesHTTP2 := range []bool{false, true} {
		protocols := new(http.Protocols)
		protocols.SetHTTP1(!usesHTTP2)
		protocols.SetUnencryptedHTTP2(usesHTTP2)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-time.After(stallDuration / 20) }))
		server.Config.Protocols = protocols
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
			WroteRequest: func(httptrace.WroteRequestInfo) { time.AfterFunc(stallDuration, server.Start) },
		})
		f := &fetcher{playlistTransport: &http.Transport{Protocols: protocols}}
		response := f.sendRequest(ctx, &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: "/240p.m3u8"}, time.Minute)
		f.playlistTransport.CloseIdleConnections()
		server.Close()
		require.Equal(t, http.StatusOK, response.Status)
		if !usesHTTP2 || response.WireTime != 0 {
			require.Greater(t, response.WireTime, stallDuration/4)
		}
	}
}
