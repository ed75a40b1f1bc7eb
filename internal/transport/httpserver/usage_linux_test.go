package httpserver

import (
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func TestPacerLimitsMediaAndLetsAnswersOvertakeIt(t *testing.T) {
	server := startServer(t, true, Options{})
	server.run(func() { server.worker.SetLink(Link{PacingBitrate: 8e6}) })
	client, start := server.newClient(transport{isHTTP2: true}), time.Now()
	fetch := func(target string) {
		response, err := client.Get(client.baseURL + target)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
	}
	fetch("/data?800000")
	require.Greater(t, time.Since(start), 500*time.Millisecond, "all but the last batch takes its time")

	server.run(func() { server.worker.SetLink(Link{PacingBitrate: 8}) })
	fetch("/data?1000") // The link is now busy for 1,000 s.
	fetch("/playlist?1000")
}

// respondWithinBound answers held as a bounded request whose time starts only after the answer's write, so that a
// stall of the test process cannot make the write late.
func (s *testServer) respondWithinBound(held Stream) {
	answers, postponedStart := &s.worker.(*loopWorker).answers, time.Now().Add(time.Hour)
	s.run(func() {
		held.(*stream).start = postponedStart
		held.MarkBounded()
		held.Respond(NewResponse(http.StatusOK, nil), PriorityHigh)
	})
	s.waitUntil(func() (isWritten bool) {
		s.run(func() {
			for _, timedAnswers := range [][]timedAnswer{answers.written, answers.queued} {
				for index := range timedAnswers {
					if answer := &timedAnswers[index]; answer.start == postponedStart.Sub(timingEpoch) {
						answer.start, isWritten = time.Since(timingEpoch), true
					}
				}
			}
		})
		return isWritten
	})
}

func TestUnacknowledgedAnswerIsLateOnlyOnACongestedLink(t *testing.T) {
	for isCongested, expected := range map[bool]float64{false: 0, true: 1} {
		server := startServer(t, true, Options{Socket: SocketOptions{SendBufferSize: 200 << 10}})
		worker := server.worker.(*loopWorker)
		server.run(func() { worker.SetLink(Link{PacingBitrate: math.Inf(1), IsCongested: isCongested}) })
		// The media fills the client's window and the answer stays in the server's socket. The second client gets it.
		for _, input := range []string{"GET /data?280000 HTTP/1.1\r\nHost: a\r\n\r\n", ""} {
			_, err := io.WriteString(server.dial(), input+"GET /hold HTTP/1.1\r\nHost: a\r\n\r\n")
			require.NoError(t, err)
			stream := <-server.held
			server.waitUntil(func() (isWritten bool) {
				server.run(func() { isWritten = worker.streamCount == 1 })
				return isWritten
			})
			server.respondWithinBound(stream)
		}
		server.waitUntil(func() (isChecked bool) {
			server.run(func() { isChecked = worker.streamCount == 0 && len(worker.answers.written) == 0 })
			return isChecked
		})
		require.InDelta(t, expected, testutil.ToFloat64(worker.metrics.lateAnswers), 0)
	}
}
