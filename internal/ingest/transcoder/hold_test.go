package transcoder

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

func TestHoldKeepsNoTranscoderOnAPeerOfAnEarlierRelease(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	tlsConfig, jobEnded := pkitest.NewNodeConfig(t), make(chan struct{})
	endJob := sync.OnceFunc(func() { close(jobEnded) })
	peer := wire.NewServer(tlsConfig, slog.Default())
	peer.Handle(serviceName, connOptions, func(conn *wire.Conn) {
		defer endJob()
		_, _ = conn.Receive()
		_ = conn.Send(messageAcceptance)
		_, _ = conn.Receive()
	})
	go peer.Serve(t.Context(), listener)
	pool := &Pool{PeerDialer: wire.Dialer{TLSConfig: tlsConfig}, ListPeers: func(string) []topology.Node { return []topology.Node{{PeerAddress: listener.Addr().String()}} }}
	// On a slow machine, an attempt can exceed the service's timeout.
	require.Eventually(t, func() bool {
		_, err := HoldCapacity(t.Context(), Config{Pool: pool, Channel: "shop"}, 1280, 720)
		return err == nil
	}, time.Minute, time.Millisecond)
	select {
	case <-jobEnded:
	case <-time.After(30 * time.Second):
		t.Fatal("the peer still runs the hold as a job")
	}
}
