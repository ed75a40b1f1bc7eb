package minimalclient

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/lab/check/history"
)

// stallingConn stalls after each write, like a client that is descheduled there.
type stallingConn struct{ net.Conn }

func (c stallingConn) Write(data []byte) (int, error) {
	defer time.Sleep(50 * time.Millisecond)
	return c.Conn.Write(data)
}

// A later SendTime would make a fresh playlist look older than one that another viewer has seen meanwhile.
func TestSendTimePrecedesTheArrivalAtTheServer(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		protocols, arrivalTimes := new(http.Protocols), make(chan history.Time, 1)
		protocols.SetHTTP1(!usesHTTP2)
		protocols.SetUnencryptedHTTP2(usesHTTP2)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			arrivalTimes <- history.Now()
			time.Sleep(100 * time.Millisecond)
		}))
		server.Config.Protocols = protocols
		server.Start()
		transport := &http.Transport{Protocols: protocols, DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return stallingConn{conn}, err
		}}
		target := &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: "/240p.m3u8"}
		response := (&fetcher{playlistTransport: transport}).sendRequest(t.Context(), target, time.Minute)
		transport.CloseIdleConnections()
		server.Close()
		require.NotZero(t, response.SendTime)
		require.LessOrEqual(t, response.SendTime, <-arrivalTimes, "usesHTTP2=%v", usesHTTP2)
	}
}
