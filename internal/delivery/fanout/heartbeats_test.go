package fanout

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

// suspendedSource reports each channel as suspended, with a queue delay while isBusy.
type suspendedSource struct {
	fixedSource
	isBusy atomic.Bool
}

func (s *suspendedSource) Confirm(channels []string, reply func(string, partlog.Confirmation)) {
	result := partlog.Confirmation{HasOnlyHistory: true, IsSuspended: s.isBusy.Load()}
	if result.IsSuspended {
		result.QueueDelay = 10 * time.Millisecond
	}
	for _, channel := range channels {
		reply(channel, result)
	}
}

// countingConn counts its reads and writes.
type countingConn struct {
	net.Conn
	count *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Read(buffer)
}

func (c countingConn) Write(data []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(data)
}

func TestLinkOfASuspendedChannelStaysOpenWithoutHeartbeats(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		var dialCount, transferCount atomic.Int64
		tlsConfig, listener, source := pkitest.NewNodeConfig(t), memnet.Listen(t), &suspendedSource{}
		self := topology.Node{Name: "origin", Role: topology.RoleOrigin, PeerAddress: listener.Addr().String()}
		directory := staticDirectory{topology.RoleOrigin: {self}}
		origin, server := NewNode(Config{Self: self, Directory: directory, Source: source}), wire.NewServer(tlsConfig, slog.Default())
		origin.RegisterServices(server)
		edge := NewNode(Config{Self: topology.Node{Name: "edge", Role: topology.RoleEdge}, Directory: directory, Dialer: wire.Dialer{
			TLSConfig: tlsConfig, DialSocket: func(ctx context.Context, address string) (net.Conn, error) {
				dialCount.Add(1)
				conn, err := memnet.Dial(ctx, address)
				return countingConn{conn, &transferCount}, err
			},
		}})
		defer edge.Watch(simulatedChannel, func(View) {})()
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() { origin.Run(ctx) })
		tasks.Go(func() { edge.Run(ctx) })
		tasks.Go(func() { server.Serve(ctx, listener) })

		time.Sleep(time.Second)
		firstDialCount := dialCount.Load()
		for range 2 {
			source.isBusy.Store(true)
			time.Sleep(3 * suspendedBarrierInterval)
			transferCount.Store(0)
			time.Sleep(10 * suspendedBarrierInterval)
			require.InDelta(t, 20, transferCount.Load(), 2, "a barrier and its result in each interval")
			source.isBusy.Store(false)
			time.Sleep(2 * slowSilenceTimeout)
		}
		require.Equal(t, firstDialCount, dialCount.Load())
	})
}
