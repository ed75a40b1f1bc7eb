//go:build linux && !portable

package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEventThatADeferredReadHasServedDoesNotAgeLaterInput(t *testing.T) {
	loop, err := New()
	require.NoError(t, err)
	defer loop.release()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer unix.Close(sockets[1])
	conn, handler := new(Conn), newRecordingHandler()
	require.NoError(t, loop.Adopt(conn, Socket{sockets[0], time.Now()}, nil, handler))
	loop.runEvent()
	sendAndPoll := func(text string) {
		_, err := unix.Write(sockets[1], []byte(text))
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
