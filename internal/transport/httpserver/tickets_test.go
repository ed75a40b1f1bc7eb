package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/transport/tlsrecord"
)

func TestTicketsResumeAtNodesWithTheSameKeyForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directories := []string{t.TempDir(), t.TempDir()}
		for _, directory := range directories {
			require.NoError(t, pki.WriteDirectory(directory, []string{"localhost"}))
		}
		ctx, stopNodes := context.WithCancel(t.Context())
		startNode := func(directory string) *tls.Config {
			files := pki.GetServerFiles(directory)
			config, err := WatchCertificate(ctx, files.Certificate, files.Key, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			return prepareTLSConfig(config)
		}
		first, second, foreign := startNode(directories[0]), startNode(directories[0]), startNode(directories[1])
		client := &tls.Config{ServerName: "localhost", InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		isResumedAt := func(node *tls.Config) bool {
			clientSocket, serverSocket := net.Pipe()
			defer clientSocket.Close()
			go func() { _, _ = tlsrecord.NewConn(serverSocket, node, tlsrecord.Server).Write([]byte("a")) }()
			conn := tls.Client(clientSocket, client)
			_, err := io.ReadFull(conn, make([]byte, 1))
			require.NoError(t, err)
			return conn.ConnectionState().DidResume
		}

		require.False(t, isResumedAt(foreign))
		require.False(t, isResumedAt(first))
		require.True(t, isResumedAt(second))
		stopNodes()
		time.Sleep(23 * time.Hour)
		require.True(t, isResumedAt(startNode(directories[0])))
		require.False(t, isResumedAt(first), "the key has not rotated")
		time.Sleep(8 * time.Hour)
		require.False(t, isResumedAt(startNode(directories[0])), "the first key has not expired")

		client.MaxVersion = tls.VersionTLS12
		require.False(t, isResumedAt(first))
		require.True(t, isResumedAt(first))
		require.False(t, isResumedAt(second))
	})
}
