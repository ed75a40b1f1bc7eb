//go:build linux && !portable

package eventloop

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEventThatADeferredReadHasServedDoesNotAgeLaterInput(t *testing.T) {
	loop, handler := newManualLoop(t), newRecordingHandler()
	conn, peer := adoptSocketPair(t, loop, time.Now(), nil, handler)
	loop.runEvent()
	sendAndPoll := func(text string) {
		_, err := unix.Write(peer, []byte(text))
		require.NoError(t, err)
		_, err = loop.poll()
		require.NoError(t, err)
	}

	conn.lastBurst = loop.burstNumber
	sendAndPoll("a")
	conn.lastBurst = 0
	secondPollStart := time.Now()
	sendAndPoll("b")
	loop.runDeferredRead()
	require.Equal(t, "ab", string(handler.received))
	conn.lastBurst = loop.burstNumber
	loop.runEvent()
	sendAndPoll("c")
	loop.runTasks()
	require.Equal(t, "abc", string(handler.received))
	require.False(t, loop.EarliestArrival().Before(secondPollStart))
}

// busyHandler always has more to write.
type busyHandler struct {
	*recordingHandler
	writeCount int
}

func (h *busyHandler) HandleWritable() {
	h.writeCount++
	h.conn.ScheduleWrite()
}

func TestHandshakesGetAnEighthOfABurst(t *testing.T) {
	loop := newManualLoop(t)
	busy := &busyHandler{recordingHandler: newRecordingHandler()}
	busy.onOpen = (*Conn).ScheduleWrite
	adoptSocketPair(t, loop, time.Now(), nil, busy)
	loop.runEvent()
	const handshakeCount = 10
	var writeCounts []int
	for range handshakeCount {
		loop.handshakes.push(queuedConn{})
	}
	// Each task is charged one slice, so that the result does not depend on the machine.
	for loop.handshakes.len() > 0 {
		class, runTask := loop.selectTask()
		if loop.chargeClass(class, workSlice); class != classHandshake {
			runTask(loop)
			continue
		}
		loop.handshakes.pop()
		writeCounts, busy.writeCount = append(writeCounts, busy.writeCount), 0
	}
	for _, writeCount := range writeCounts[1:] {
		require.InDelta(t, 7, writeCount, 1)
	}
}

func TestHandshakeThatWaitedTooLongIsReset(t *testing.T) {
	loop, expired, recent := newManualLoop(t), newRecordingHandler(), newRecordingHandler()
	adoptSocketPair(t, loop, loop.Now().Add(-maxHandshakeWait-time.Millisecond), new(tls.Config), expired)
	adoptSocketPair(t, loop, loop.Now().Add(-maxHandshakeWait), new(tls.Config), recent)
	for loop.hasQueuedWork() {
		loop.runTasks()
	}
	loop.reportClosedConns()
	require.ErrorIs(t, <-expired.closed, ErrHandshakeBacklog)
	require.Empty(t, recent.closed)
}

// newManualLoop returns a loop whose steps the test runs.
func newManualLoop(t *testing.T) *Loop {
	loop, err := New()
	require.NoError(t, err)
	t.Cleanup(loop.release)
	return loop
}

func adoptSocketPair(t *testing.T, loop *Loop, arrival time.Time, config *tls.Config, handler Handler) (conn *Conn, peer int) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(sockets[1]) })
	conn = new(Conn)
	require.NoError(t, loop.Adopt(conn, Socket{sockets[0], arrival}, config, handler))
	return conn, sockets[1]
}
