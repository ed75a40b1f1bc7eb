package httpserver

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"vaselka/internal/transport/eventloop"

	"github.com/stretchr/testify/require"
)

// slowSource makes each write cost as much as hundreds of real ones, and records the order of the writes.
type slowSource struct {
	index int
	order *[]int
}

func (s slowSource) Response() *Response {
	time.Sleep(5 * time.Millisecond)
	*s.order = append(*s.order, s.index)
	return NewResponse(http.StatusOK, nil)
}

func TestOverloadedWorkerPromotesPlaylistsAndKeepsReading(t *testing.T) {
	const connectionCount = 200
	server := startServer(t, true, Options{})
	var conns []net.Conn
	var streams []Stream
	for range connectionCount {
		conn := server.dial()
		require.NoError(t, conn.SetDeadline(time.Now().Add(clientTimeout)))
		_, err := io.WriteString(conn, "GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
		require.NoError(t, err)
		conns, streams = append(conns, conn), append(streams, <-server.held)
	}

	const highIndex = connectionCount - 1
	priorities := map[int]Priority{highIndex: PriorityHigh}
	var order []int
	// The burst waits for the client, whose speed then does not affect the order.
	requestSent, markRequestSent := context.WithCancel(t.Context())
	answerRead, markAnswerRead := context.WithCancel(t.Context())
	server.run(func() {
		for index, stream := range streams {
			stream.Respond(sourceFunc(func() {
				switch index {
				case 1:
					<-requestSent.Done()
				case highIndex - 1:
					<-answerRead.Done()
				}
				slowSource{index, &order}.Response()
			}), priorities[index])
		}
	})
	readResponse := func(conn net.Conn) {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	// This request is deferred, because its connection has had its turn, but not until the burst ends.
	readResponse(conns[0])
	_, err := io.WriteString(conns[0], "GET /playlist HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	markRequestSent()
	readResponse(conns[0]) // This times out unless the answer precedes the burst's last write.
	markAnswerRead()

	for _, conn := range conns[1:] {
		readResponse(conn)
	}
	server.run(func() {})
	require.Less(t, slices.Index(order, highIndex), connectionCount*3/4)
}

func TestOldRequestsAreAnsweredBeforeAnyMedia(t *testing.T) {
	requirePlaylistsBeforeMedia(t, func(server *testServer) {
		server.worker.SetBudget(eventloop.DefaultBudget)
		for _, c := range server.worker.(*loopWorker).connections {
			c.streams[0].start = c.streams[0].start.Add(-eventloop.DefaultBudget)
		}
	})
}

func TestDueAnswerWithinTheBudgetOvertakesOthersWithItsMedia(t *testing.T) {
	order := recordWriteOrder(t, func(server *testServer) {
		last := server.worker.(*loopWorker).connections[4].streams[0]
		last.start = last.start.Add(-time.Hour * 5 / 6)
	})
	require.Equal(t, []int{4, 9, 0, 5, 1, 6, 2, 7, 3, 8}, order)
}

func TestShorterBudgetAppliesToHeldRequests(t *testing.T) {
	requirePlaylistsBeforeMedia(t, func(server *testServer) { server.worker.SetBudget(time.Microsecond) })
}

// startServerWithoutDueWork starts a server in which nothing is due until the test sets a budget. After a stall, the
// test's first requests would otherwise use up the fair share of due work, and media would get the next turn.
func startServerWithoutDueWork(t *testing.T) *testServer {
	server := startServer(t, true, Options{})
	server.run(func() { server.worker.SetBudget(time.Hour) })
	return server
}

// runWhenIdle calls task on the worker, once no socket event is queued there.
func (s *testServer) runWhenIdle(task func()) {
	s.waitUntil(func() (isIdle bool) {
		s.run(func() {
			if isIdle = s.worker.(*loopWorker).loop.Delay() == 0; isIdle {
				task()
			}
		})
		return isIdle
	})
}

func requirePlaylistsBeforeMedia(t *testing.T, prepare func(*testServer)) {
	order := recordWriteOrder(t, prepare)
	require.True(t, slices.IsSorted(order), order)
}

// recordWriteOrder calls prepare on the worker while the requests are held. Connection N has the playlist N and the part N+5.
func recordWriteOrder(t *testing.T, prepare func(*testServer)) []int {
	const connectionCount = 5
	server := startServerWithoutDueWork(t)
	var playlists, parts []Stream
	for range connectionCount {
		_, err := io.WriteString(server.dial(), strings.Repeat("GET /hold HTTP/1.1\r\nHost: a\r\n\r\n", 2))
		require.NoError(t, err)
		playlists, parts = append(playlists, <-server.held), append(parts, <-server.held)
	}
	var order []int
	server.runWhenIdle(func() {
		prepare(server)
		for index := range connectionCount {
			parts[index].Respond(slowSource{connectionCount + index, &order}, PriorityNormal)
			playlists[index].Respond(slowSource{index, &order}, PriorityHigh)
		}
	})
	server.waitUntil(func() (isDone bool) {
		server.run(func() { isDone = len(order) == 2*connectionCount })
		return isDone
	})
	return order
}

// sourceFunc calls a function when its response is about to be written.
type sourceFunc func()

func (f sourceFunc) Response() *Response {
	f()
	return NewResponse(http.StatusOK, nil)
}

func TestDueAnswerTakesOnlyASmallPartAlong(t *testing.T) {
	for partSize, expectedSize := range map[int]int64{10_000: 10_000, 100_000: 0} {
		server := startServerWithoutDueWork(t)
		_, err := io.WriteString(server.dial(), strings.Repeat("GET /hold HTTP/1.1\r\nHost: a\r\n\r\n", 2))
		require.NoError(t, err)
		playlist, part := <-server.held, <-server.held
		_, err = io.WriteString(server.dial(), "GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
		require.NoError(t, err)
		otherPlaylist, sentSizes := <-server.held, make(chan int64, 1)
		server.runWhenIdle(func() {
			server.worker.SetBudget(eventloop.DefaultBudget)
			first := playlist.(*stream).connection
			playlist.(*stream).start, otherPlaylist.(*stream).start = time.Now().Add(-2*time.Second), time.Now().Add(-time.Second)
			playlist.Respond(NewResponse(http.StatusOK, nil), PriorityHigh)
			part.Respond(NewResponse(http.StatusOK, nil, testData[:partSize]), PriorityNormal)
			otherPlaylist.Respond(sourceFunc(func() { sentSizes <- first.output.MediaSize }), PriorityHigh)
		})
		require.Equal(t, expectedSize, <-sentSizes)
	}
}

func TestArrivalOfFirstRequestIncludesTheWaitForAccept(t *testing.T) {
	server := startServer(t, true, Options{})
	// This connection shows that the listener is registered.
	server.dial()
	server.waitUntil(func() bool { return server.sessionCount.Load() == 1 })
	var sendEnd time.Time
	server.run(func() {
		_, _ = io.WriteString(server.dial(), "GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
		sendEnd = time.Now()
	})
	held := (<-server.held).(*stream)
	require.True(t, held.start.Before(sendEnd))
}
