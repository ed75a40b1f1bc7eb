package ingest

import (
	"context"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/transport/wait"
)

// No other process can take the address of a Unix socket while it is closed.
func TestDrainingListenerReopensForOneAwaitedConnection(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := net.Listen("unix", "socket")
	require.NoError(t, err)
	drainContext, startDrain := context.WithCancel(t.Context())
	startDrain()
	require.NoError(t, listener.Close())
	go func(ctx context.Context) {
		for wait.Sleep(ctx, time.Millisecond) {
			if socket, err := net.Dial("unix", "socket"); err == nil {
				socket.Close()
			}
		}
	}(t.Context())
	socket, err := drainingListener{listener, t.Context(), drainContext, func() bool { return true }}.Accept()
	require.NoError(t, err)
	socket.Close()
	_, err = os.Stat("socket")
	require.ErrorIs(t, err, os.ErrNotExist, "the listener has stayed open")
}

func TestNodeAwaitsAReportRequestOnlyWhileItsHostSendsMedia(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, session := NewServer(Config{}), new(whipSession)
		server.whipSessions.Store("id", session)
		session.frameTime.Store(new(time.Now()))
		require.False(t, server.awaitsReportRequest(), "the sender polls no reports")
		for _, test := range []struct {
			reportAge, frameAge time.Duration
			expected            bool
		}{{time.Second, 0, false}, {5 * time.Second, 0, true}, {5 * time.Second, 4 * time.Second, false}, {time.Hour, 0, false}} {
			session.reportTime.Store(new(time.Now().Add(-test.reportAge)))
			session.frameTime.Store(new(time.Now().Add(-test.frameAge)))
			require.Equal(t, test.expected, server.awaitsReportRequest(), "%+v", test)
		}
	})
}
