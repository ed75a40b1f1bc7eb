package native_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// delayedConn delays what it writes by a whole round trip.
type delayedConn struct {
	net.Conn
	roundTrip time.Duration
	writes    chan func()
}

func dialWithDelay(ctx context.Context, address string, roundTrip time.Duration) (net.Conn, error) {
	if !wait.Sleep(ctx, roundTrip) {
		return nil, ctx.Err()
	}
	conn, err := memnet.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	delayed := &delayedConn{Conn: conn, roundTrip: roundTrip, writes: make(chan func(), 1)}
	delayed.writes <- func() {}
	return delayed, nil
}

func (c *delayedConn) Write(data []byte) (int, error) {
	copied, dueTime, done := append([]byte(nil), data...), time.Now().Add(c.roundTrip), make(chan struct{})
	waitForPrevious := <-c.writes
	c.writes <- func() { <-done }
	go func() {
		defer close(done)
		waitForPrevious()
		time.Sleep(time.Until(dueTime))
		_, _ = c.Conn.Write(copied) // A read reports the failure.
	}()
	return len(data), nil
}

type originState int

const (
	originUp originState = iota
	originKilled
	originSilent
	originIsolated
)

// regionalCluster has three origins in each of three regions. Its host is in the first.
type regionalCluster struct {
	nodes []topology.Node

	mutex  sync.Mutex
	states map[string]originState
	conns  map[string][]*silenceableConn
	// uplinkTime is when the host's own uplink returns.
	uplinkTime time.Time
}

var hostRoundTrips = map[string]time.Duration{"region-0": 20 * time.Millisecond, "region-1": 250 * time.Millisecond, "region-2": 170 * time.Millisecond}

// silenceableConn discards what it reads once isSilent returns true.
type silenceableConn struct {
	net.Conn
	isSilent func() bool
}

func (c *silenceableConn) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isSilent() {
			return size, err
		}
	}
}

type regionalHandler struct {
	cluster *regionalCluster
	node    topology.Node
}

func (h regionalHandler) ServeEncoder(ctx context.Context, conn *native.EncoderConn) error {
	if h.cluster.getState(h.node.IngestAddress) == originIsolated {
		return native.NewRefusal(native.ReasonIsolated, "cut off")
	}
	wait.Sleep(ctx, 700*time.Millisecond) // A takeover.
	conn.Accept(native.Acceptance{WriterAddress: h.node.IngestAddress})
	for {
		if _, err := conn.Receive(); err != nil {
			return nil //nolint:nilerr // The host has left.
		}
	}
}

func (c *regionalCluster) ListNodes(topology.Role) []topology.Node { return c.nodes }

func (c *regionalCluster) getState(address string) originState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.uplinkTime) {
		return originSilent
	}
	return c.states[address]
}

func (c *regionalCluster) setState(state originState, nodes ...topology.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if c.states[node.IngestAddress] = state; state != originSilent {
			for _, conn := range c.conns[node.IngestAddress] {
				_ = conn.Close()
			}
		}
	}
}

func (c *regionalCluster) findRegion(address string) string {
	for _, node := range c.nodes {
		if node.IngestAddress == address {
			return node.Region
		}
	}
	return ""
}

func (c *regionalCluster) dial(ctx context.Context, address string) (net.Conn, error) {
	for c.getState(address) == originSilent {
		if !wait.Sleep(ctx, time.Second) { // TCP repeats its SYN.
			return nil, ctx.Err()
		}
	}
	if c.getState(address) == originKilled {
		return nil, syscall.ECONNREFUSED
	}
	delayed, err := dialWithDelay(ctx, address, hostRoundTrips[c.findRegion(address)])
	if err != nil {
		return nil, err
	}
	conn := &silenceableConn{delayed, func() bool { return c.getState(address) == originSilent }}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.conns[address] = append(c.conns[address], conn)
	return conn, nil
}

// startRegionalHost gives its publisher the first addressCount addresses.
func startRegionalHost(t *testing.T, addressCount int) (*regionalCluster, *native.Publisher) {
	c := &regionalCluster{states: map[string]originState{}, conns: map[string][]*silenceableConn{}}
	var addresses []string
	for index := range 9 {
		startOrigin(t, func(origin *fakeOrigin, server *ingest.Server) {
			server.Self = topology.Node{Name: fmt.Sprint("origin-", index), Region: fmt.Sprint("region-", index/3), IngestAddress: origin.address}
			server.Directory, server.Origin = c, regionalHandler{c, server.Self}
			c.nodes, addresses = append(c.nodes, server.Self), append(addresses, origin.address)
		})
	}
	publisher := startPublisher(t, native.PublisherConfig{Addresses: addresses[:addressCount], Dial: c.dial})
	require.Equal(t, "region-0", c.waitForConnection(t, publisher, 1))
	return c, publisher
}

// waitForConnection returns the region of the publisher's connection with the given number.
func (c *regionalCluster) waitForConnection(t *testing.T, publisher *native.Publisher, number int) string {
	require.Eventually(t, func() bool { return publisher.Statistics().ConnectionCount >= number }, time.Minute, time.Millisecond)
	return c.findRegion(publisher.Statistics().Address)
}

func TestPublisherLeavesAFailedRegionForTheNearest(t *testing.T) {
	for _, addressCount := range []int{1, 3, 9} {
		for _, state := range []originState{originKilled, originSilent, originIsolated} {
			memnet.RunTest(t, func(t *testing.T) {
				cluster, publisher := startRegionalHost(t, addressCount)
				failureTime := time.Now()
				cluster.setState(state, cluster.nodes[:3]...)
				require.Equal(t, "region-2", cluster.waitForConnection(t, publisher, 2))
				require.Less(t, time.Since(failureTime)-700*time.Millisecond, 1200*time.Millisecond, "addressCount=%d state=%d", addressCount, state)
				time.Sleep(10 * time.Second)
				require.Equal(t, 2, publisher.Statistics().ConnectionCount)

				cluster.setState(state, cluster.nodes[6:]...)
				require.Equal(t, "region-1", cluster.waitForConnection(t, publisher, 3))
			})
		}
	}
}

func TestPublisherStaysInARegionThatHasAnOriginLeft(t *testing.T) {
	for _, addressCount := range []int{1, 3, 9} {
		for _, state := range []originState{originKilled, originSilent, originIsolated} {
			memnet.RunTest(t, func(t *testing.T) {
				cluster, publisher := startRegionalHost(t, addressCount)
				cluster.setState(state, cluster.nodes[:2]...)
				require.Equal(t, "region-0", cluster.waitForConnection(t, publisher, 2), "addressCount=%d state=%d", addressCount, state)
			})
		}
	}
}

func TestOutageOfTheHostsUplinkMovesNoPublisher(t *testing.T) {
	for outage := 500 * time.Millisecond; outage < 14*time.Second; outage += outage / 8 {
		memnet.RunTest(t, func(t *testing.T) {
			cluster, publisher := startRegionalHost(t, 9)
			cluster.mutex.Lock()
			cluster.uplinkTime = time.Now().Add(outage)
			cluster.mutex.Unlock()
			require.Equal(t, "region-0", cluster.waitForConnection(t, publisher, 2), "outage=%v", outage)
		})
	}
}

type distantForwarder struct {
	writer    *fakeOrigin
	roundTrip time.Duration
}

func (f distantForwarder) ServeEncoder(ctx context.Context, conn *native.EncoderConn) error {
	time.Sleep(5 * f.roundTrip) // The query for the writer.
	return conn.Forward(ctx, native.Peer{Address: f.writer.peerAddress, IsDistant: true}, wire.Dialer{
		TLSConfig: f.writer.tlsConfig,
		DialSocket: func(ctx context.Context, address string) (net.Conn, error) {
			return dialWithDelay(ctx, address, f.roundTrip)
		},
	})
}

func TestEncoderIsForwardedToAnotherRegion(t *testing.T) {
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 170 * time.Millisecond, 250 * time.Millisecond, 350 * time.Millisecond} {
		memnet.RunTest(t, func(t *testing.T) {
			writer := startOrigin(t)
			forwarder := startOrigin(t, func(_ *fakeOrigin, server *ingest.Server) { server.Origin = distantForwarder{writer, roundTrip} })
			publisher := startPublisher(t, native.PublisherConfig{Addresses: []string{forwarder.address}})
			conn := writer.accept(native.Acceptance{})
			time.Sleep(2 * time.Second)
			writeFrames(t, publisher, 0)
			requireFrames(t, conn, 0)
			require.EqualValues(t, 1, conn.Hello.Attempt)
		})
	}
}
