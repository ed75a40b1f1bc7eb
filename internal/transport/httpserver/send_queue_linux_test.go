package httpserver

import (
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// slowLink is an HTTP/2 connection with Ethernet's segment size, which the server's kernel paces.
type slowLink struct {
	*testServer
	client     *testClient
	connection *connection
}

func newSlowLink(t *testing.T) *slowLink {
	link := &slowLink{testServer: startServer(t, true, Options{Socket: SocketOptions{UnsentLimit: 16 << 10}})}
	link.client = link.newClient(transport{isHTTP2: true, isTLS: true})
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			assert.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460))
		})
	}}
	link.client.Transport.(*http.Transport).DialContext = dialer.DialContext
	require.NoError(t, link.startDownload("/empty").Close())
	link.run(func() { link.connection = link.worker.(*loopWorker).connections[0] })
	return link
}

func (l *slowLink) setBitrate(bitrate int) {
	require.NoError(l.t, unix.SetsockoptInt(l.connection.conn.Descriptor(), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bitrate/8))
}

func (l *slowLink) startDownload(target string) io.ReadCloser {
	response, err := l.client.Get(l.client.baseURL + target)
	require.NoError(l.t, err)
	return response.Body
}

func (l *slowLink) holdRequest() Stream {
	go func() {
		if response, err := l.client.Get(l.client.baseURL + "/hold"); err == nil {
			_ = response.Body.Close()
		}
	}()
	return <-l.held
}

// answerRequest returns the size of the untransmitted output that precedes the answer.
func (l *slowLink) answerRequest() (precedingSize int) {
	stream := l.holdRequest()
	l.run(func() {
		precedingSize = l.connection.conn.BacklogSize() + l.connection.readSendQueue().unsentSize
		stream.MarkBounded()
		stream.Respond(NewResponse(http.StatusOK, nil), PriorityHigh)
	})
	return precedingSize
}

func TestAnswerOvertakesMediaOnASlowLink(t *testing.T) {
	const bitrate = 450_000
	link := newSlowLink(t)
	link.setBitrate(bitrate)
	body := link.startDownload("/data?4000000")
	defer body.Close()
	received := make([]byte, 4000000)
	for index := range 4 {
		_, err := io.ReadFull(body, received[8000*index:][:8000])
		require.NoError(t, err)
		require.Less(t, link.answerRequest(), bitrate/8/5, "a hold of 400 ms leaves 200 ms")
	}
	link.setBitrate(1e9)
	_, err := io.ReadFull(body, received[8000*4:])
	require.NoError(t, err)
	require.Equal(t, testData[:len(received)], received)
}

func TestAnswerThatAStalledLinkBlocksIsCountedSeparately(t *testing.T) {
	link := newSlowLink(t)
	link.setBitrate(800)
	defer link.startDownload("/data?4000000").Close()
	link.waitUntil(func() (isQueued bool) {
		link.run(func() { isQueued = link.connection.readSendQueue().unsentSize > 0 })
		return isQueued
	})
	link.respondWithinBound(link.holdRequest())
	metrics := link.connection.worker.metrics
	link.waitUntil(func() bool { return testutil.ToFloat64(metrics.blockedAnswers) == 1 })
	require.Zero(t, testutil.ToFloat64(metrics.lateAnswers))
}
