package status

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki/pkitest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

type sourceFunc func(*Report)

func (f sourceFunc) FillReport(report *Report) { f(report) }

type testDirectory struct {
	mutex sync.Mutex
	nodes []topology.Node
}

func (d *testDirectory) ListNodes(topology.Role) []topology.Node {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.nodes
}

// startEdge replaces the directory's only node with a new process that reports viewerCount.
func (d *testDirectory) startEdge(t *testing.T, tlsConfig *tls.Config, viewerCount int) (stop func()) {
	listener := memnet.Listen(t)
	server := wire.NewServer(tlsConfig, slog.New(slog.DiscardHandler))
	var reportNumber int64
	service := NewService(server,
		sourceFunc(func(report *Report) {
			reportNumber++
			report.CacheRevision = reportNumber
		}),
		sourceFunc(func(report *Report) {
			report.UpdateChannel("shop", func(channel *Channel) { channel.ViewerCount = viewerCount })
		}),
		sourceFunc(func(report *Report) {
			report.UpdateChannel("shop", func(channel *Channel) { channel.Parent = "relay-1" })
		}))
	ctx, stop := context.WithCancel(t.Context())
	go server.Serve(ctx, listener)
	go func() { assert.NoError(t, service.Run(ctx)) }()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.nodes = []topology.Node{{Name: "edge-1", BootID: uint64(viewerCount), PeerAddress: listener.Addr().String()}}
	return stop
}

func TestCollectorFollowsANodeThroughRestartAndExit(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		tlsConfig := pkitest.NewNodeConfig(t)
		directory := new(testDirectory)
		collector := NewCollector(func() []topology.Node { return directory.ListNodes(topology.RoleEdge) }, memnet.NewDialer(tlsConfig))
		go collector.Run(t.Context())

		var stop func()
		for _, viewerCount := range []int{10, 20} {
			stop = directory.startEdge(t, tlsConfig, viewerCount)
			require.Eventually(t, func() bool {
				report := collector.Report("edge-1")
				return report != nil && report.Channels["shop"] == Channel{ViewerCount: viewerCount, Parent: "relay-1"}
			}, 20*time.Second, 5*time.Millisecond)
		}
		stop()
		require.Eventually(t, func() bool { return collector.Report("edge-1") == nil }, 20*time.Second, 5*time.Millisecond)
	})
}

func TestRateLimitedCollectorOfManyNodesSkipsReports(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		tlsConfig, directory := pkitest.NewNodeConfig(t), new(testDirectory)
		directory.startEdge(t, tlsConfig, 10)
		nodes := append(directory.ListNodes(topology.RoleEdge), topology.Node{Name: "without-address"})
		collector, numbers := NewCollector(func() []topology.Node { return nodes }, memnet.NewDialer(tlsConfig)), make(chan int64, 100)
		collector.FullRateNodeCount, collector.onReport = 1, func(report *Report) { numbers <- report.CacheRevision }
		go collector.Run(t.Context())
		for previous, current := <-numbers, <-numbers; current != previous+2; previous, current = current, <-numbers {
			require.Equal(t, previous+1, current)
			require.Less(t, current, int64(40), "no report was skipped")
		}
	})
}

// faultySocket replaces the error of a read with err.
type faultySocket struct {
	net.Conn
	err error
}

func (s faultySocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if err != nil {
		err = s.err
	}
	return size, err
}

func TestOnlyACloseAndARefusalProveAnExit(t *testing.T) {
	for name, test := range map[string]struct {
		readError, dialError error
		expected             bool
	}{
		"exit":                   {io.EOF, syscall.ECONNREFUSED, true},
		"close by a live node":   {io.EOF, nil, false},
		"close and partition":    {io.EOF, syscall.EHOSTUNREACH, false},
		"firewall that rejects":  {syscall.ECONNRESET, syscall.ECONNREFUSED, false},
		"timeout and a firewall": {os.ErrDeadlineExceeded, syscall.ECONNREFUSED, false},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				const bootID = 10
				tlsConfig, directory, sockets := pkitest.NewNodeConfig(t), new(testDirectory), make(chan net.Conn, 100)
				directory.startEdge(t, tlsConfig, bootID)
				var hasFault atomic.Bool
				dialSocket := func(ctx context.Context, address string) (net.Conn, error) {
					if hasFault.Load() && test.dialError != nil {
						return nil, test.dialError
					}
					socket, err := memnet.Dial(ctx, address)
					sockets <- socket
					return faultySocket{socket, test.readError}, err
				}
				collector := NewCollector(func() []topology.Node { return directory.ListNodes(topology.RoleEdge) }, wire.Dialer{TLSConfig: tlsConfig, DialSocket: dialSocket})
				go collector.Run(t.Context())
				time.Sleep(2100 * time.Millisecond)
				require.NotNil(t, collector.Report("edge-1"))
				hasFault.Store(true)
				require.NoError(t, (<-sockets).Close())
				for range 20 {
					time.Sleep(ReportInterval / 2)
					require.Equal(t, test.expected, collector.HasExited("edge-1", bootID))
					require.False(t, collector.HasExited("edge-1", bootID+1))
				}
				hasFault.Store(false)
				time.Sleep(2 * time.Second)
				require.False(t, collector.HasExited("edge-1", bootID))
			})
		})
	}
}
