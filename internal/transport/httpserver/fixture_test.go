package httpserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/memnet"
)

const (
	testTimeout = 10 * time.Second
	// clientTimeout only ends a request that hangs.
	clientTimeout = time.Minute
)

var (
	testFields = []Field{{"Content-Type", "video/mp4"}}
	testData   = func() []byte {
		data := make([]byte, 16<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		return data
	}()
)

// getTLSConfigs returns a server's configuration and that of a client that trusts it.
var getTLSConfigs = sync.OnceValues(func() (*tls.Config, *tls.Config) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	return server.TLS, server.Client().Transport.(*http.Transport).TLSClientConfig
})

// testServer is a server with one worker, and also its handler. A request's path selects a behaviour, and its query
// is a size.
type testServer struct {
	Server
	t            testing.TB
	isInMemory   bool
	address      string
	tlsAddress   string
	worker       Worker
	held         chan Stream
	sessionCount atomic.Int64
	// openedSessionCount includes the sessions that have closed.
	openedSessionCount atomic.Int64
}

// startServer starts a server that resets no TLS handshake after a stall of the test process.
func startServer(t testing.TB, isLoop bool, options Options) *testServer {
	options.HandshakeWaitLimit = time.Hour
	return startServerWithExactOptions(t, isLoop, options)
}

func startServerWithExactOptions(t testing.TB, isLoop bool, options Options) *testServer {
	s := &testServer{t: t, held: make(chan Stream, 1000)}
	options.NewHandler = s.attachWorker
	if isLoop {
		var err error
		s.Server, err = NewLoopServer(options)
		require.NoError(t, err)
	} else {
		s.Server = NewStandardServer(options)
	}
	serverConfig, _ := getTLSConfigs()
	s.address, s.tlsAddress = s.listen(nil), s.listen(serverConfig)
	t.Cleanup(s.Close)
	return s
}

// runWithStandardServerInMemory runs test in virtual time, with a server for cleartext clients of dial. The event loop cannot
// run there, because it needs file descriptors and takes arrival times from the kernel.
func runWithStandardServerInMemory(t *testing.T, options Options, test func(*testing.T, *testServer)) {
	memnet.RunTest(t, func(t *testing.T) {
		listener := memnet.Listen(t)
		s := &testServer{t: t, isInMemory: true, address: listener.Addr().String(), held: make(chan Stream, 1000)}
		options.NewHandler = s.attachWorker
		server := NewStandardServer(options)
		s.Server = server
		t.Cleanup(server.Close)
		go func() { _ = server.server.Serve(listener) }()
		test(t, s)
	})
}

func (s *testServer) attachWorker(worker Worker) Handler {
	s.worker = worker
	return s
}

func (s *testServer) listen(config *tls.Config) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	result := make(chan error, 1)
	go func() { result <- s.Serve(listener, config) }()
	s.t.Cleanup(func() { require.NoError(s.t, <-result) })
	return listener.Addr().String()
}

func (s *testServer) Tick(time.Time) {}

func (s *testServer) OpenSession(Connection) Session {
	s.sessionCount.Add(1)
	s.openedSessionCount.Add(1)
	return testSession{s}
}

type testSession struct{ server *testServer }

func (s testSession) Close() { s.server.sessionCount.Add(-1) }

func (testSession) IsAdmitted() bool { return false }

func (s testSession) ServeRequest(stream Stream, request *Request) {
	size, _ := strconv.ParseUint(request.Query, 10, 24)
	data := testData[:size]
	switch request.Path {
	case "/data":
		response := NewResponse(http.StatusOK, testFields, data[:size/3], data[size/3:])
		stream.Respond(response.SelectRange(request.Range), PriorityNormal)
	case "/playlist":
		stream.Respond(NewResponse(http.StatusOK, testFields, data), PriorityHigh)
	case "/bounded":
		stream.MarkBounded()
		stream.Respond(NewResponse(http.StatusOK, testFields, data), PriorityHigh)
	case "/streamed":
		stream.Begin(NewHead(http.StatusOK, testFields).NewStreamedResponse())
		stream.Append([]byte("start"), nil)
		s.server.worker.Post(func() {
			stream.Append(testData[:size+1], nil)
			stream.End()
		})
	case "/empty":
		stream.Respond(NewResponse(http.StatusNoContent, nil), PriorityNormal)
	case "/refuse":
		stream.Respond(NewClosingResponse(http.StatusServiceUnavailable, testFields, []byte("full")), PriorityNormal)
	case "/hold":
		select {
		case s.server.held <- stream:
		default:
			stream.Abort()
		}
	default:
		text := fmt.Appendf(nil, "%q", []string{
			request.Method, request.Path, request.Query, request.AcceptEncoding, request.Range, request.CMCD,
		})
		stream.Respond(NewResponse(http.StatusOK, testFields, text), PriorityNormal)
	}
}

// run calls task on the worker and waits for it.
func (s *testServer) run(task func()) {
	done := make(chan struct{})
	s.worker.Post(func() { task(); close(done) })
	<-done
}

func (s *testServer) dial() net.Conn {
	var conn net.Conn
	var err error
	if s.isInMemory {
		conn, err = memnet.Dial(s.t.Context(), s.address)
	} else {
		conn, err = net.Dial("tcp", s.address)
	}
	require.NoError(s.t, err)
	require.NoError(s.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// dialAndWrite blocks the worker meanwhile, so that a short timeout cannot close the connection before the write.
func (s *testServer) dialAndWrite(input string) net.Conn {
	blocked, done := make(chan struct{}), make(chan struct{})
	defer close(done)
	s.worker.Post(func() { close(blocked); <-done })
	<-blocked
	conn := s.dial()
	_, err := io.WriteString(conn, input)
	require.NoError(s.t, err)
	return conn
}

func (s *testServer) waitUntil(condition func() bool) {
	s.t.Helper()
	require.Eventually(s.t, condition, testTimeout, time.Millisecond)
}

func (s *testServer) waitForClose(reason closeReason) {
	s.t.Helper()
	counter := s.Server.(*LoopServer).metrics.closes.WithLabelValues(string(reason))
	s.waitUntil(func() bool { return testutil.ToFloat64(counter) > 0 })
}

// transport is one combination of protocol and encryption.
type transport struct{ isHTTP2, isTLS bool }

func forEachTransport(t *testing.T, test func(t *testing.T, transport transport)) {
	for name, transport := range map[string]transport{
		"HTTP1": {}, "HTTP1-TLS": {isTLS: true}, "HTTP2": {isHTTP2: true}, "HTTP2-TLS": {isHTTP2: true, isTLS: true},
	} {
		t.Run(name, func(t *testing.T) { test(t, transport) })
	}
}

func forEachServerAndTransport(t *testing.T, test func(t *testing.T, server *testServer, client *testClient)) {
	for name, isLoop := range map[string]bool{"standard": false, "loop": true} {
		t.Run(name, func(t *testing.T) {
			forEachTransport(t, func(t *testing.T, transport transport) {
				t.Parallel()
				server := startServer(t, isLoop, Options{})
				test(t, server, server.newClient(transport))
			})
		})
	}
}

type testClient struct {
	http.Client
	baseURL string
}

func (s *testServer) newClient(kind transport) *testClient {
	_, clientConfig := getTLSConfigs()
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: clientConfig.Clone()}
	transport.Protocols.SetHTTP1(!kind.isHTTP2)
	transport.Protocols.SetHTTP2(kind.isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(kind.isHTTP2)
	s.t.Cleanup(transport.CloseIdleConnections)
	client := &testClient{Client: http.Client{Transport: transport, Timeout: clientTimeout}, baseURL: "http://" + s.address}
	if kind.isTLS {
		client.baseURL = "https://" + s.tlsAddress
	}
	return client
}
