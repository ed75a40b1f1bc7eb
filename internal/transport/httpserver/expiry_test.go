package httpserver

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

type expiringSource struct {
	expiry     time.Time
	isResolved atomic.Bool
}

func (s *expiringSource) GetExpiry() time.Time { return s.expiry }

func (*expiringSource) GetRefusal() *Response {
	return NewResponse(http.StatusServiceUnavailable, testFields, testData[:10])
}

func (s *expiringSource) Response() *Response {
	s.isResolved.Store(true)
	return NewResponse(http.StatusOK, testFields, testData[:1000])
}

func (s *testServer) respondWithWindow(source ResponseSource, windowSize uint32) *frameClient {
	client := s.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowSize})
	client.writeRequest(1, "/hold")
	client.readFrame()
	held := <-s.held
	s.run(func() { held.Respond(source, PriorityHigh) })
	return client
}

func TestExpiringSourceIsResolvedOnlyWithAWindow(t *testing.T) {
	source := &expiringSource{expiry: time.Now().Add(time.Hour)}
	client := startServer(t, true, Options{}).respondWithoutConnectionWindow(source, false)
	time.Sleep(AnswerBound)
	_ = client.WritePing(false, [8]byte{})
	readUntil[*http2.PingFrame](client)
	require.False(t, source.isResolved.Load())
	_ = client.WriteWindowUpdate(0, 1000)
	require.Len(t, readUntil[*http2.DataFrame](client).Data(), 1000)
}

// respondWithoutConnectionWindow answers stream 3, after the body of stream 1 has used up the connection's window.
func (s *testServer) respondWithoutConnectionWindow(source ResponseSource, isBounded bool) *frameClient {
	client := s.dialFrames()
	client.writeRequest(1, "/data?65535")
	for isEnded := false; !isEnded; {
		isEnded = readUntil[*http2.DataFrame](client).StreamEnded()
	}
	client.writeRequest(3, "/hold")
	_ = client.WritePing(false, [8]byte{})
	readUntil[*http2.PingFrame](client)
	held := <-s.held
	s.run(func() {
		if isBounded {
			held.MarkBounded()
		}
		held.Respond(source, PriorityHigh)
	})
	return client
}

func TestBoundedRequestIsRefusedWithoutAConnectionWindow(t *testing.T) {
	source := &expiringSource{expiry: time.Now().Add(time.Hour)}
	client := startServer(t, true, Options{}).respondWithoutConnectionWindow(source, true)
	require.Equal(t, "503", readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"))
	require.False(t, source.isResolved.Load())
}

func TestClientThatOpensAStreamWindowAfterTheHeadGetsItsResponse(t *testing.T) {
	client := startServer(t, true, Options{}).respondWithWindow(&expiringSource{expiry: time.Now().Add(time.Hour)}, 0)
	readUntil[*http2.MetaHeadersFrame](client)
	_ = client.WriteWindowUpdate(1, 1000)
	require.Len(t, readUntil[*http2.DataFrame](client).Data(), 1000)
}

func TestStreamIsResetIfItsBodyExpiresInFlowControl(t *testing.T) {
	const lifetime = 50 * time.Millisecond
	t.Run("standard", func(t *testing.T) {
		runWithStandardServerInMemory(t, Options{}, func(t *testing.T, server *testServer) {
			source := &expiringSource{expiry: time.Now().Add(lifetime)}
			readUntil[*http2.RSTStreamFrame](server.respondWithWindow(source, 10))
			require.WithinRange(t, time.Now(), source.expiry, source.expiry.Add(time.Millisecond))
		})
	})
	t.Run("loop", func(t *testing.T) {
		server := startServer(t, true, Options{})
		source := &expiringSource{expiry: time.Now().Add(lifetime)}
		client := server.respondWithWindow(source, 10)
		// The event loop checks the expiry when it could write again.
		readUntil[*http2.DataFrame](client)
		time.Sleep(time.Until(source.expiry))
		_ = client.WriteWindowUpdate(1, 1000)
		readUntil[*http2.RSTStreamFrame](client)
	})
}
