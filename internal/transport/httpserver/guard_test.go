package httpserver

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

var testRefusal, testPause = NewResponse(http.StatusForbidden, nil, []byte("no")), NewResponse(http.StatusServiceUnavailable, nil)

// startHeldRequest returns the body of a response that respond sends, once its head has arrived.
func (s *testServer) startHeldRequest(client *testClient, respond func(Stream)) io.Reader {
	go func() {
		stream := <-s.held
		s.worker.Post(func() { respond(stream) })
	}()
	response, err := client.Get(client.baseURL + "/hold")
	require.NoError(s.t, err)
	s.t.Cleanup(func() { response.Body.Close() })
	return response.Body
}

func TestBodyOfAnotherLengthThanDeclaredIsAborted(t *testing.T) {
	for _, isLoop := range []bool{false, true} {
		server := startServer(t, isLoop, Options{})
		head := NewHead(http.StatusOK, testFields)
		for _, begun := range []*Response{head.NewLongResponse(999), head.NewLongResponse(1001), head.NewResponse([]byte("text"))} {
			conn := server.dialAndWrite("GET /hold HTTP/1.1\r\nHost: a\r\n\r\nGET /data?7 HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
			stream := <-server.held
			server.run(func() {
				stream.Begin(begun)
				stream.Append(testData[:500], nil)
				stream.Append(testData[500:1000], nil)
				stream.End()
			})
			output, _ := io.ReadAll(conn) // The unread second request can cause a reset.
			require.Empty(t, output, "Content-Length is %s", begun.contentLength)
		}
	}
}

func TestRefusalEndsAResponseThatIsBeingSent(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		var refusal atomic.Pointer[Response]
		reader := server.startHeldRequest(client, func(stream Stream) {
			stream.SetGuard(GuardFunc(refusal.Load))
			stream.Respond(NewResponse(http.StatusOK, testFields, testData, testData, testData, testData), PriorityNormal)
		})
		refusal.Store(testRefusal)
		time.Sleep(guardInterval)
		size, err := io.Copy(io.Discard, reader)
		require.Error(t, err)
		require.Less(t, size, int64(len(testData)), "only the buffers' content arrives")
	})
}

func TestTemporaryRefusalPausesALongResponse(t *testing.T) {
	forEachServerAndTransport(t, func(t *testing.T, server *testServer, client *testClient) {
		var refusal atomic.Pointer[Response]
		var held Stream
		reader := server.startHeldRequest(client, func(stream Stream) {
			held = stream
			stream.SetGuard(GuardFunc(refusal.Load))
			stream.Begin(NewHead(http.StatusOK, testFields).NewLongResponse(1000))
		})
		refusal.Store(testPause)
		time.Sleep(guardInterval)
		server.run(func() {
			held.Append(testData[:1000], nil)
			held.End()
		})
		time.AfterFunc(4*guardInterval, func() { refusal.Store(nil) })
		body, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Nil(t, refusal.Load(), "the body has arrived during the pause")
		require.Equal(t, testData[:1000], body)
	})
}

func TestRefusalResetsAStreamWithoutAWindow(t *testing.T) {
	for _, isLoop := range []bool{false, true} {
		server := startServer(t, isLoop, Options{})
		client := server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize})
		client.writeRequest(1, "/hold")
		client.readDataUntilPing()
		var refusal atomic.Pointer[Response]
		stream := <-server.held
		server.run(func() {
			stream.SetGuard(GuardFunc(refusal.Load))
			stream.Respond(NewResponse(http.StatusOK, testFields, testData), PriorityNormal)
		})
		readUntil[*http2.MetaHeadersFrame](client)
		refusal.Store(testRefusal)
		require.EqualValues(t, 1, readUntil[*http2.RSTStreamFrame](client).StreamID)
	}
}

func TestRefusalReplacesAPipelinedResponse(t *testing.T) {
	server := startServer(t, true, Options{})
	conn := server.dialAndWrite("GET /hold HTTP/1.1\r\nHost: a\r\n\r\nGET /hold HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")
	first, second := <-server.held, <-server.held
	server.run(func() {
		second.SetGuard(GuardFunc(testRefusal.Response))
		second.Respond(NewResponse(http.StatusOK, testFields, []byte("secret")), PriorityNormal)
	})
	time.Sleep(guardInterval)
	server.run(func() { first.Respond(NewResponse(http.StatusOK, testFields, []byte("first")), PriorityNormal) })
	output, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Regexp(t, `(?s)^HTTP/1.1 200 .*firstHTTP/1.1 403 .*\r\n\r\nno$`, string(output))
}
