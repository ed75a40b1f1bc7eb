package httpserver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// observation is everything in a response that must not depend on the server.
type observation struct {
	Protocol string
	Status   int
	Header   http.Header
	HasDate  bool
	BodyHash [sha256.Size]byte
}

func (c *testClient) observe(ctx context.Context, method, target string, header http.Header, body string) (observation, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+target, strings.NewReader(body))
	if err != nil {
		return observation{}, err
	}
	request.Header = header
	response, err := c.Do(request)
	if err != nil {
		return observation{}, err
	}
	defer response.Body.Close()
	bodyHash := sha256.New()
	_, err = io.Copy(bodyHash, response.Body)
	_, dateError := http.ParseTime(response.Header.Get("Date"))
	response.Header.Del("Date")
	return observation{response.Proto, response.StatusCode, response.Header, dateError == nil, [sha256.Size]byte(bodyHash.Sum(nil))}, err
}

func (c *testClient) get(ctx context.Context, target string) (observation, error) {
	return c.observe(ctx, http.MethodGet, target, http.Header{}, "")
}

func TestLoopServerMatchesStandardServer(t *testing.T) {
	type testRequest struct {
		method, target string
		header         http.Header
		body           string
	}
	requests := []testRequest{
		{"GET", "/a%2Fb?x=1&y", http.Header{"Accept-Encoding": {"br", "gzip"}, "CMCD-Status": {"bs"}}, ""},
		{"GET", "/", http.Header{"Cookie": {strings.Repeat("~", 15000)}}, ""},
		{"POST", "/upload", http.Header{}, strings.Repeat("x", 50_000)},
		{"OPTIONS", "/empty", http.Header{}, ""},
		{"GET", "/refuse", http.Header{}, ""},
	}
	for _, size := range []int{0, 1, 1025, 16384, 16385, 65536, 5_000_000} {
		for _, method := range []string{"GET", "HEAD"} {
			requests = append(requests,
				testRequest{method, fmt.Sprint("/data?", size), http.Header{}, ""},
				testRequest{method, fmt.Sprint("/data?", size), http.Header{"Range": {"bytes=1000-20000"}}, ""},
				testRequest{method, fmt.Sprint("/streamed?", size), http.Header{}, ""})
		}
	}
	forEachTransport(t, func(t *testing.T, transport transport) {
		standard, loop := startServer(t, false, Options{}).newClient(transport), startServer(t, true, Options{}).newClient(transport)
		for _, request := range requests {
			expected, err := standard.observe(t.Context(), request.method, request.target, request.header, request.body)
			require.NoError(t, err, request.target)
			actual, err := loop.observe(t.Context(), request.method, request.target, request.header, request.body)
			require.NoError(t, err, request.target)
			require.Equal(t, expected, actual, "%s %s", request.method, request.target)
		}
	})
}

func TestConcurrentResponsesArriveIntact(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		if _, isStandard := server.Server.(*StandardServer); isStandard {
			// net/http allows 2 s for the first SETTINGS frame, so the HTTP/2 connection opens before the load.
			_, err := client.get(t.Context(), "/empty")
			require.NoError(t, err)
		}
		var group errgroup.Group
		group.SetLimit(20)
		for index := range 100 {
			group.Go(func() error {
				size := index * 3001
				result, err := client.get(t.Context(), fmt.Sprint("/data?", size))
				if err == nil && result.BodyHash != sha256.Sum256(testData[:size]) {
					return fmt.Errorf("body of %d bytes differs", size)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestClientCancellationReachesHandler(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = client.get(ctx, "/hold") }()
		stream := <-server.held
		cancel()
		server.waitUntil(func() (isCanceled bool) {
			server.run(func() { isCanceled = stream.IsCanceled() })
			return isCanceled
		})
		server.run(stream.Abort)
		server.waitUntil(func() bool {
			client.CloseIdleConnections()
			return server.sessionCount.Load() == 0
		})
	})
}

func TestAbortedBodyIsAnError(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		streams := make(chan Stream, 1)
		go func() {
			stream := <-server.held
			server.run(func() {
				stream.Begin(NewHead(http.StatusOK, testFields).NewStreamedResponse())
				stream.Append([]byte("first"), nil)
			})
			streams <- stream
		}()
		response, err := client.Get(client.baseURL + "/hold")
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.ReadFull(response.Body, make([]byte, len("first")))
		require.NoError(t, err)
		server.run((<-streams).Abort)
		_, err = io.ReadAll(response.Body)
		require.Error(t, err)
	})
}

func TestDrainAnswersHeldRequestAndRefusesNewOnes(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		var group errgroup.Group
		group.Go(func() error {
			_, err := client.get(t.Context(), "/hold")
			return err
		})
		stream := <-server.held
		group.Go(func() error { return server.Drain(t.Context()) })
		server.waitUntil(func() bool {
			conn, err := net.Dial("tcp", server.address)
			return err != nil || conn.Close() != nil
		})
		server.run(func() { stream.Respond(NewResponse(http.StatusOK, testFields, testData[:100_000]), PriorityNormal) })
		require.NoError(t, group.Wait())
	})
}

func TestSilentAndSlowConnectionsTimeOut(t *testing.T) {
	const timeout = 50 * time.Millisecond
	for name, test := range map[string]struct {
		input    string
		options  Options
		expected closeReason
	}{
		"silent":       {"", Options{ReadTimeout: timeout}, closeReadTimeout},
		"partial head": {"GET / HTTP/1.1\r\nHost: a\r\n\r\nGET /", Options{ReadTimeout: timeout}, closeReadTimeout},
		"idle":         {"GET / HTTP/1.1\r\nHost: a\r\n\r\n", Options{IdleTimeout: timeout}, closeIdleTimeout},
		"not reading":  {"GET /data?16000000 HTTP/1.1\r\nHost: a\r\n\r\n", Options{WriteTimeout: timeout}, closeWriteTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t, true, test.options)
			conn := server.dialAndWrite(test.input)
			server.waitForClose(test.expected)
			size, err := io.Copy(io.Discard, conn)
			require.Less(t, size, int64(16_000_000))
			require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		})
	}
}

func TestShortIdleTimeoutAppliesOnlyOnRequest(t *testing.T) {
	server := startServer(t, true, Options{ServedIdleTimeout: time.Millisecond})
	connectionNames := map[*connection]string{}
	for _, request := range []struct {
		name             string
		isHTTP2, isShort bool
		status           int
	}{
		{"HTTP/1.1", false, true, http.StatusOK}, {"refused", true, true, http.StatusServiceUnavailable},
		{"not requested", true, false, http.StatusOK}, {"requested", true, true, http.StatusOK},
	} {
		go func() {
			held := <-server.held
			server.run(func() {
				connectionNames[held.(*stream).connection] = request.name
				if request.isShort {
					held.(*stream).connection.ShortenIdleTimeout()
				}
				held.Respond(NewResponse(request.status, nil), PriorityHigh)
			})
		}()
		client := server.newClient(transport{isHTTP2: request.isHTTP2})
		sent, err := http.NewRequest(http.MethodGet, client.baseURL+"/hold", nil)
		require.NoError(t, err)
		sent.Header.Set("User-Agent", "Mozilla/5.0")
		response, err := client.Do(sent)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	server.waitForClose(closeIdleTimeout)
	server.run(func() {
		for _, c := range server.worker.(*loopWorker).connections {
			c.checkTimeouts(time.Now())
		}
	})
	server.waitUntil(func() bool { return server.sessionCount.Load() == 3 })
	require.InDelta(t, 1, testutil.ToFloat64(server.Server.(*LoopServer).metrics.closes), 0)
	var openNames []string
	server.run(func() {
		for _, c := range server.worker.(*loopWorker).connections {
			openNames = append(openNames, connectionNames[c])
		}
	})
	require.ElementsMatch(t, []string{"HTTP/1.1", "refused", "not requested"}, openNames)
}

const partialClientHello = "\x16\x03\x01\x02\x00\x01"

func TestStalledTLSHandshakeTimesOut(t *testing.T) {
	server := startServer(t, true, Options{ReadTimeout: 50 * time.Millisecond})
	server.address = server.tlsAddress
	server.dialAndWrite(partialClientHello)
	server.waitForClose(closeReadTimeout)
	server.waitUntil(func() bool { return server.sessionCount.Load() == 0 })
}

func TestHandshakeIsResetAfterTheDefaultWaitLimit(t *testing.T) {
	server := startServerWithExactOptions(t, true, Options{})
	server.address = server.tlsAddress
	server.dial()
	server.waitUntil(func() bool { return server.openedSessionCount.Load() > 0 }) // The listener is registered.
	var conn net.Conn
	server.run(func() {
		conn = server.dial()
		_, _ = io.WriteString(conn, partialClientHello)
		time.Sleep(601 * time.Millisecond)
	})
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	server.waitForClose(closeHandshakeBacklog)
}

func TestUnknownCongestionControlIsReported(t *testing.T) {
	server := NewStandardServer(Options{
		NewHandler: func(Worker) Handler { return &testServer{} },
		Socket:     SocketOptions{UnsentLimit: 1 << 14, SendBufferSize: 1 << 16, CongestionControl: "missing"},
	})
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.ErrorContains(t, server.Serve(listener, nil), `congestion control to "missing"`)
}
