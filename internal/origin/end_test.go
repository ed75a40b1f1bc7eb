package origin_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
)

// mutedConn receives nothing once isMuted is set, and fails when closed is.
type mutedConn struct {
	net.Conn
	isMuted *atomic.Bool
	closed  <-chan struct{}
}

func (c mutedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.isMuted.Load() {
		<-c.closed
		return 0, io.EOF
	}
	return size, err
}

func TestRepeatedEndKeepsTheEndedTimeline(t *testing.T) {
	for name, isWriterStopped := range map[string]bool{"confirmation is lost": false, "writer stops": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			channel := cluster.createChannel(t)
			var isMuted atomic.Bool
			closed := make(chan struct{})
			channel.dial = func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				if err != nil || isMuted.Load() {
					return socket, err
				}
				return mutedConn{socket, &isMuted, closed}, nil
			}
			host := channel.startHost(0)
			host.writeFrames(12)
			channel.waitForKind(media.KindPart)

			isMuted.Store(true)
			result := make(chan error, 1)
			go func() { result <- host.End(t.Context()) }()
			end := channel.waitForKind(media.KindEnd)
			if isWriterStopped {
				cluster.nodes[0].stop()
			}
			close(closed)
			require.NoError(t, <-result)

			state, err := replication.NewStates(cluster.etcd.NewClient(t)).Get(t.Context(), channel.name)
			require.NoError(t, err)
			require.Equal(t, end.Timeline, state.Value.Timeline)
		})
	}
}
