package eventloop

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordingHandler echoes or collects what it receives, in multiples of recordSize bytes.
type recordingHandler struct {
	conn       *Conn
	onOpen     func(*Conn)
	isEcho     bool
	recordSize int
	received   []byte
	closed     chan error
}

func newRecordingHandler() *recordingHandler {
	return &recordingHandler{recordSize: 1, closed: make(chan error, 1), onOpen: func(*Conn) {}}
}

func (h *recordingHandler) HandleOpen(conn *Conn) { h.conn = conn; h.onOpen(conn) }
func (h *recordingHandler) HandleWritable()       { h.conn.SetReadingPaused(false) }
func (h *recordingHandler) HandleClose(err error) { h.closed <- err }

func (h *recordingHandler) HandleData(data []byte) int {
	data = data[:len(data)/h.recordSize*h.recordSize]
	h.received = append(h.received, data...)
	if h.isEcho {
		h.conn.Write(data[:len(data)/2], data[len(data)/2:])
		h.conn.SetReadingPaused(h.conn.IsBlocked())
	}
	return len(data)
}

func startLoop(t *testing.T) *Loop {
	loop, err := New()
	require.NoError(t, err)
	loop.SetHandshakeWaitLimit(time.Hour) // A stall of the test process must not reset a handshake.
	pool := NewHandshakePool(2, func() {})
	t.Cleanup(pool.Close)
	loop.SetHandshakePool(pool)
	result := make(chan error)
	go func() { result <- loop.Run() }()
	t.Cleanup(func() {
		loop.Stop()
		require.NoError(t, <-result)
	})
	return loop
}

func listen(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// forEachTransport runs test with nil configurations, and with matching TLS configurations.
func forEachTransport(t *testing.T, test func(t *testing.T, serverConfig, clientConfig *tls.Config)) {
	t.Run("cleartext", func(t *testing.T) { test(t, nil, nil) })
	t.Run("TLS", func(t *testing.T) {
		server := httptest.NewTLSServer(nil)
		server.Close()
		clientConfig := server.Client().Transport.(*http.Transport).TLSClientConfig
		clientConfig.ServerName = "example.com"
		test(t, server.TLS, clientConfig)
	})
}

func adoptNext(t *testing.T, loop *Loop, listener *net.TCPListener, config *tls.Config, handler Handler) {
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	descriptor, err := DetachSocket(accepted)
	require.NoError(t, err)
	runOnLoop(t, loop, func() error { return loop.Adopt(new(Conn), Socket{descriptor, time.Now()}, config, handler) })
}

func runOnLoop(t *testing.T, loop *Loop, task func() error) {
	result := make(chan error)
	require.True(t, loop.Post(func() { result <- task() }))
	require.NoError(t, <-result)
}

func generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func TestAdoptedConnEchoesThroughBackpressure(t *testing.T) {
	forEachTransport(t, func(t *testing.T, serverConfig, clientConfig *tls.Config) {
		loop, listener, handler := startLoop(t), listen(t), newRecordingHandler()
		handler.isEcho, handler.recordSize = true, 1000
		handler.onOpen = func(conn *Conn) {
			_ = syscall.SetsockoptInt(conn.Descriptor(), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 64<<10)
		}
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		adoptNext(t, loop, listener, serverConfig, handler)
		if clientConfig != nil {
			client = tls.Client(client, clientConfig)
		}

		expected := generateData(8_000_000)
		go func() { _, _ = client.Write(expected) }()
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(client, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))

		require.NoError(t, client.Close())
		require.ErrorIs(t, <-handler.closed, io.EOF)
	})
}

func TestDialedConnSendsBacklogBeforeClosingOutput(t *testing.T) {
	forEachTransport(t, func(t *testing.T, serverConfig, clientConfig *tls.Config) {
		loop, listener := startLoop(t), listen(t)
		expected := generateData(16 << 20)
		client, server := newRecordingHandler(), newRecordingHandler()
		client.onOpen = func(conn *Conn) {
			conn.Write(expected)
			conn.CloseWrite()
		}
		runOnLoop(t, loop, func() error {
			_, err := loop.Dial(listener.Addr().(*net.TCPAddr).AddrPort(), DialOptions{TLSConfig: clientConfig}, client)
			return err
		})
		adoptNext(t, loop, listener, serverConfig, server)

		require.ErrorIs(t, <-server.closed, io.EOF)
		require.True(t, bytes.Equal(expected, server.received))
	})
}

func TestRefusedDialIsReportedByHandleClose(t *testing.T) {
	loop, listener, handler := startLoop(t), listen(t), newRecordingHandler()
	require.NoError(t, listener.Close())
	runOnLoop(t, loop, func() error {
		_, err := loop.Dial(listener.Addr().(*net.TCPAddr).AddrPort(), DialOptions{}, handler)
		return err
	})
	require.ErrorIs(t, <-handler.closed, syscall.ECONNREFUSED)
	require.Nil(t, handler.conn)
}

func TestStopClosesOpenAndHandshakingConns(t *testing.T) {
	forEachTransport(t, func(t *testing.T, serverConfig, _ *tls.Config) {
		loop, listener, handler := startLoop(t), listen(t), newRecordingHandler()
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		adoptNext(t, loop, listener, serverConfig, handler)
		runOnLoop(t, loop, func() error { return nil })

		loop.Stop()
		require.ErrorIs(t, <-handler.closed, ErrStopped)
		require.False(t, loop.Post(func() {}))
	})
}

func TestTimersFireInDeadlineOrder(t *testing.T) {
	loop := startLoop(t)
	fired := make(chan string, 3)
	runOnLoop(t, loop, func() error {
		startTimer := func(name string, delay time.Duration) *Timer {
			timer := loop.NewTimer(func() { fired <- name })
			timer.Reset(loop.Now().Add(delay))
			return timer
		}
		startTimer("postponed", time.Millisecond).Reset(loop.Now().Add(20 * time.Millisecond))
		startTimer("stopped", 2*time.Millisecond).Stop()
		startTimer("first", 10*time.Millisecond)
		return nil
	})
	require.Equal(t, []string{"first", "postponed"}, []string{<-fired, <-fired})
}

func TestLoopServesAndClosesConnectionsWhileAHandshakeIsComputed(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	started, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		close(started)
		<-finished
		return &server.TLS.Certificates[0], nil
	}}
	loop, listener, handler := startLoop(t), listen(t), newRecordingHandler()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	adoptNext(t, loop, listener, config, handler)
	go func() { _ = tls.Client(client, &tls.Config{ServerName: "example.com"}).Handshake() }()
	<-started
	require.NoError(t, client.(*net.TCPConn).SetLinger(0))
	require.NoError(t, client.Close())
	loop.Stop()
	select {
	case err := <-handler.closed:
		require.Error(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "the loop waits for the handshake")
	}
}
