package httpserver

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestSlowResponseThatMakesProgressOutlastsTheWriteTimeout(t *testing.T) {
	const (
		writeTimeout = time.Second
		pieceSize    = 64_000
		pieceCount   = 250
	)
	for name, isLoop := range map[string]bool{"standard": false, "loop": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachTransport(t, func(t *testing.T, transport transport) {
				t.Parallel()
				client := startServer(t, isLoop, Options{WriteTimeout: writeTimeout, Socket: SocketOptions{UnsentLimit: minBatchLimit}}).newClient(transport)
				response, err := client.Get(client.baseURL + "/data?16000000")
				require.NoError(t, err)
				defer response.Body.Close()
				ticker := time.NewTicker(3 * writeTimeout / pieceCount)
				defer ticker.Stop()
				for range pieceCount {
					<-ticker.C
					_, err := io.CopyN(io.Discard, response.Body, pieceSize)
					require.NoError(t, err)
				}
			})
		})
	}
}

func TestOverdueRequestsAreBoundedInSpiteOfProgress(t *testing.T) {
	server := startServer(t, true, Options{WriteTimeout: 200 * time.Millisecond})
	var clients [2]*frameClient
	for index := range clients {
		clients[index] = server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize})
		for streamIndex := range uint32(maxStreamCount) {
			clients[index].writeRequest(2*streamIndex+1, "/data?1000")
		}
	}
	server.waitUntil(func() (hasFailed bool) {
		for _, client := range clients {
			_ = client.WritePing(false, [8]byte{})
			_, err := client.output.WriteTo(client.conn)
			hasFailed = hasFailed || err != nil
		}
		return hasFailed
	})
	server.waitForClose(closeWriteTimeout)
}
