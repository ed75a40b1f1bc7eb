package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/aesgcm"
)

func requireSupport(t testing.TB) {
	if !aesgcm.IsSupported() {
		t.Skip("the processor lacks VAES")
	}
}

type configPair struct {
	server, client *tls.Config
}

func newConfigPair() configPair {
	server := httptest.NewTLSServer(nil)
	server.Close()
	client := server.Client().Transport.(*http.Transport).TLSClientConfig
	client.ServerName = "example.com"
	return configPair{server.TLS, client}
}

// connectToEcho returns a Conn whose peer is crypto/tls, and sends back what it receives.
func (p configPair) connectToEcho(t *testing.T, isServer bool) *Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	conn, peer := NewConn(dialed, p.client, Client), tls.Server(accepted, p.server)
	if isServer {
		conn, peer = NewConn(accepted, p.server, Server), tls.Client(dialed, p.client)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		defer peer.Close()
		_, _ = io.Copy(peer, peer)
	}()
	require.NoError(t, conn.HandshakeContext(t.Context()))
	return conn
}

func forEachRole(t *testing.T, test func(t *testing.T, configs configPair, isServer bool)) {
	t.Run("server", func(t *testing.T) { test(t, newConfigPair(), true) })
	t.Run("client", func(t *testing.T) { test(t, newConfigPair(), false) })
}

func requireEcho(t *testing.T, conn *Conn, size, pieceSize int) {
	expected, actual := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(expected)
	written := make(chan error, 1)
	go func() { written <- conn.WriteBuffers(slices.Collect(slices.Chunk(expected, pieceSize))) }()
	for piece := range slices.Chunk(actual, pieceSize) {
		_, err := io.ReadFull(conn, piece)
		require.NoError(t, err)
	}
	require.NoError(t, <-written)
	require.True(t, bytes.Equal(expected, actual))
}

func TestDataRoundTripsThroughCryptoTLS(t *testing.T) {
	forEachRole(t, func(t *testing.T, configs configPair, isServer bool) {
		for _, version := range []uint16{tls.VersionTLS13, tls.VersionTLS12} {
			configs.client = configs.client.Clone()
			configs.client.MaxVersion = version
			conn := configs.connectToEcho(t, isServer)
			require.Equal(t, version == tls.VersionTLS13 && aesgcm.IsSupported(), conn.layer != nil)
			for _, pieceSize := range []int{9, 1000, maxPlaintextSize, MaxRecordSize, maxWriteSize, 3 * maxWriteSize} {
				requireEcho(t, conn, 2*maxWriteSize+1, pieceSize)
			}
		}
	})
}

func TestSessionIsResumedAndKeyLogIsKept(t *testing.T) {
	forEachRole(t, func(t *testing.T, configs configPair, isServer bool) {
		var log strings.Builder
		configs.client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		map[bool]*tls.Config{true: configs.server, false: configs.client}[isServer].KeyLogWriter = &log
		for index := range 3 {
			conn := configs.connectToEcho(t, isServer)
			requireEcho(t, conn, 100, 100)
			require.Equal(t, index > 0, conn.ConnectionState().DidResume)
		}
		require.Equal(t, 3, strings.Count(log.String(), "SERVER_TRAFFIC_SECRET_0"))
	})
}

func TestKeyIsUpdatedAtTheRecordLimit(t *testing.T) {
	requireSupport(t)
	forEachRole(t, func(t *testing.T, configs configPair, isServer bool) {
		conn := configs.connectToEcho(t, isServer)
		sender, receiver := &Layer{outbound: conn.layer.outbound}, &Layer{inbound: conn.layer.outbound}
		sender.outbound.sequence, receiver.inbound.sequence = maxRecordsPerKey-1, maxRecordsPerKey-1
		opened, _, err := receiver.Open(nil, sender.Seal(nil, [][]byte{[]byte("a"), nil, []byte("b"), nil, []byte("c")}))
		require.NoError(t, err)
		require.Equal(t, "abc", string(opened))
		require.EqualValues(t, 2, sender.outbound.sequence)
		require.NotEqual(t, conn.layer.outbound.secret, sender.outbound.secret)
	})
}

func TestKeyUpdatesAgreeWithCryptoTLS(t *testing.T) {
	requireSupport(t)
	forEachRole(t, func(t *testing.T, configs configPair, isServer bool) {
		conn := configs.connectToEcho(t, isServer)
		layer, inboundSecret := conn.layer, conn.layer.inbound.secret
		_, err := conn.Conn.Write(layer.sealMessage(nil, messageKeyUpdate, 0, 0, 1, 1, typeHandshake))
		require.NoError(t, err)
		layer.outbound.update()
		requireEcho(t, conn, 50_000, 1000)
		require.NotEqual(t, inboundSecret, layer.inbound.secret)

		layer.isUpdateRequested.Store(true)
		requireEcho(t, conn, 1, 1)
		require.EqualValues(t, 1, layer.outbound.sequence)
	})
}

func TestCloseNotifyEndsBothSides(t *testing.T) {
	requireSupport(t)
	conn := newConfigPair().connectToEcho(t, true)
	_, err := conn.Conn.Write(conn.layer.SealCloseNotify(conn.layer.Seal(nil, [][]byte{[]byte("last")})))
	require.NoError(t, err)
	echoed, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "last", string(echoed))
	require.Equal(t, io.EOF, conn.layer.openError)
}
