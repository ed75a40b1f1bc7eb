package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

const slowResponseWriteTimeout = time.Second

// readSlowly downloads 16 MB in three write timeouts of the virtual time that advanceTime adds.
func readSlowly(t *testing.T, client *testClient, advanceTime func(time.Duration)) {
	const pieceSize, pieceCount = 64_000, 250
	response, err := client.Get(client.baseURL + "/data?16000000")
	require.NoError(t, err)
	defer response.Body.Close()
	for range pieceCount {
		advanceTime(3 * slowResponseWriteTimeout / pieceCount)
		_, err := io.CopyN(io.Discard, response.Body, pieceSize)
		require.NoError(t, err)
	}
}

func TestSlowResponseThatMakesProgressOutlastsTheWriteTimeout(t *testing.T) {
	t.Run("standard", func(t *testing.T) {
		serverConfig, _ := getTLSConfigs()
		forEachTransport(t, func(t *testing.T, transport transport) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) }) // The timers of the server fire, and its goroutines end.
				handler, pipes := &testServer{t: t, address: "127.0.0.1", tlsAddress: "127.0.0.1"}, make(pipeListener)
				server := NewStandardServer(Options{
					NewHandler: func(Worker) Handler { return handler }, WriteTimeout: slowResponseWriteTimeout,
					TickInterval: time.Hour, // Two tickers that are due together in a bubble can crash the race detector of Go 1.26.
				})
				defer server.Close()
				var listener net.Listener = pipes
				if transport.isTLS {
					listener = tls.NewListener(pipes, prepareTLSConfig(serverConfig))
				}
				go func() { _ = server.server.Serve(listener) }()
				client := handler.newClient(transport)
				client.Transport.(*http.Transport).DialContext = pipes.DialContext
				readSlowly(t, client, time.Sleep)
			})
		})
	})
	t.Run("loop", func(t *testing.T) {
		forEachTransport(t, func(t *testing.T, transport transport) {
			t.Parallel()
			// The test sweeps the connections instead of the worker's ticks.
			server := startServer(t, true, Options{
				WriteTimeout: slowResponseWriteTimeout, TickInterval: time.Hour, Socket: SocketOptions{UnsentLimit: minBatchLimit},
			})
			client := server.newClient(transport)
			client.Transport.(*http.Transport).DialContext = dialWithFixedReadBuffer
			var now time.Time
			readSlowly(t, client, func(duration time.Duration) {
				now = cmp.Or(now, time.Now()).Add(duration)
				server.run(func() { server.worker.(*loopWorker).sweepConnections(now) })
			})
		})
	})
}

// dialWithFixedReadBuffer keeps the kernel from buffering what the client reads in a whole write timeout.
func dialWithFixedReadBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetReadBuffer(512 << 10)
}

// pipeListener accepts in-memory connections, which work in a synctest bubble.
type pipeListener chan net.Conn

func (l pipeListener) DialContext(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	l <- server
	return client, nil
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestOverdueRequestsAreBoundedInSpiteOfProgress(t *testing.T) {
	const writeTimeout = 200 * time.Millisecond
	server := startServer(t, true, Options{WriteTimeout: writeTimeout, TickInterval: time.Hour})
	var clients [2]*frameClient
	for index := range clients {
		clients[index] = server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize})
		for streamIndex := range uint32(maxStreamCount) {
			clients[index].writeRequest(2*streamIndex+1, "/data?1000")
		}
	}
	for _, client := range clients {
		client.readDataUntilPing() // The second ping acknowledges output, which is progress.
	}
	for range 2 { // The first sweep starts in the middle of the connections.
		server.run(func() { server.worker.(*loopWorker).sweepConnections(time.Now().Add(writeTimeout)) })
	}
	server.waitForClose(closeWriteTimeout)
	failureCount := 0
	for _, client := range clients {
		_ = client.WritePing(false, [8]byte{})
		_, err := client.output.WriteTo(client.conn)
		for isAnswered := false; err == nil && !isAnswered; {
			var frame http2.Frame
			frame, err = client.ReadFrame()
			_, isAnswered = frame.(*http2.PingFrame)
		}
		if require.NotErrorIs(t, err, os.ErrDeadlineExceeded); err != nil {
			failureCount++
		}
	}
	require.Equal(t, 1, failureCount)
}

func TestOverdueRequestsOfOneClientYieldToAnother(t *testing.T) {
	const writeTimeout = time.Minute
	server := startServer(t, true, Options{WriteTimeout: writeTimeout, TickInterval: time.Hour})
	var clients []*frameClient
	for _, requestCount := range []uint32{maxOverdueStreamCount / 2, maxOverdueStreamCount / 2, 1} {
		client := server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize})
		for index := range requestCount {
			client.writeRequest(2*index+1, "/data?1000")
		}
		client.readDataUntilPing()
		clients = append(clients, client)
	}
	sweepTime := time.Now().Add(writeTimeout)
	for range 3 {
		server.run(func() { server.worker.(*loopWorker).sweepConnections(sweepTime) })
	}
	server.waitForClose(closeWriteTimeout)
	_ = clients[2].WriteWindowUpdate(1, 1000)
	require.Equal(t, map[uint32]int{1: 1000}, clients[2].readDataUntilPing())
}
