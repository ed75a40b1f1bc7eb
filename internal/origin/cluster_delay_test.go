package origin_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
	"vaselka/internal/transport/memnet"
)

// pausableListener accepts connections whose writes wait until resumeTime.
type pausableListener struct {
	net.Listener
	resumeTime atomic.Int64
}

type pausableConn struct {
	net.Conn
	listener *pausableListener
}

func (l *pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l}, err
}

func (c pausableConn) Write(data []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.listener.resumeTime.Load())))
	return c.Conn.Write(data)
}

// startHostAt makes node 0 the writer, and then connects another host to the node at nodeIndex.
func (c *channel) startHostAt(nodeIndex int) *host {
	first := c.startHost(0)
	first.writeFrames(6)
	require.NoError(c.t, first.Close(c.t.Context()))
	started := c.startHost(nodeIndex)
	require.NoError(c.t, started.WaitUntilAccepted(c.t.Context()))
	return started
}

func (c *channel) hasGap() bool {
	return slices.ContainsFunc(c.listRecords(), func(record *media.Record) bool { return record.Kind == media.KindGap })
}

func TestEncoderThatTheClusterDisconnectsHasTimeToReturn(t *testing.T) {
	t.Parallel()
	pause := func(n *node) { n.ingestListener.resumeTime.Store(time.Now().Add(700 * time.Millisecond).UnixNano()) }
	for name, test := range map[string]struct {
		nodeIndex int
		fault     func(*node)
	}{"paused writer": {0, pause}, "paused forwarder": {1, pause}, "draining forwarder": {1, func(n *node) { n.service.Drain() }}} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				channel := startCluster(t).createChannel(t)
				var isUnreachable atomic.Bool
				channel.dial = func(ctx context.Context, address string) (net.Conn, error) {
					if isUnreachable.Load() {
						return nil, syscall.ECONNREFUSED
					}
					return memnet.Dial(ctx, address)
				}
				host := channel.startHostAt(test.nodeIndex).publishInBackground()
				time.Sleep(time.Second)
				isUnreachable.Store(true)
				test.fault(channel.cluster.nodes[test.nodeIndex])
				time.Sleep(2400 * time.Millisecond)
				isUnreachable.Store(false)
				time.Sleep(4 * time.Second)
				require.False(t, channel.hasGap())
				statistics := host.Statistics()
				require.Greater(t, statistics.ConnectionCount, 1)
				require.Zero(t, statistics.DiscardedEntryCount)
				require.WithinDuration(t, time.Now(), statistics.PartCommitTime, time.Second)
			})
		})
	}
}

func TestForwardedHostThatStopsIsAwayAfterTheLossTimeout(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*host){"silent": func(*host) {}, "disconnected": (*host).Abort} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				channel := startCluster(t).createChannel(t)
				host := channel.startHostAt(1)
				host.writeFrames(6)
				waitUntil(t, func() bool { return !host.Statistics().PartCommitTime.IsZero() })
				stop(host)
				time.Sleep(packager.LossTimeout + 100*time.Millisecond)
				require.True(t, channel.hasGap())
			})
		})
	}
}

func TestHostThatDoesNotReturnAfterAFaultIsAway(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHostAt(1)
		host.writeFrames(6)
		waitUntil(t, func() bool { return !host.Statistics().PartCommitTime.IsZero() })
		channel.cluster.nodes[1].ingestListener.resumeTime.Store(time.Now().Add(time.Second).UnixNano())
		time.Sleep(280 * time.Millisecond)
		host.Abort()
		time.Sleep(3 * packager.LossTimeout)
		require.True(t, channel.hasGap())
	})
}
