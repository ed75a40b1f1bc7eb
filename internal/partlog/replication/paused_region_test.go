package replication_test

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// pausableSocket is a connection that a node has opened to another region. Once isPaused is set, it sends nothing and stays open.
type pausableSocket struct {
	net.Conn
	isPaused *atomic.Bool
	// backlogSize counts the bytes that arrive after the node has stopped. A paused process would find them when it resumed.
	backlogSize *atomic.Int64
}

func (s pausableSocket) Write(data []byte) (int, error) {
	if s.isPaused.Load() {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func (s pausableSocket) Close() error {
	if !s.isPaused.Load() {
		return s.Conn.Close()
	}
	_ = s.SetReadDeadline(time.Now()) // It ends the node's own read.
	time.AfterFunc(time.Millisecond, func() {
		_ = s.SetReadDeadline(time.Time{})
		buffer := make([]byte, 4096)
		for size, err := s.Read(buffer); err == nil; size, err = s.Read(buffer) {
			s.backlogSize.Add(int64(size))
		}
	})
	return nil
}

func TestPausedRegionGetsNoBacklogOfRepeatedRequests(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c := (&cluster{t: t, etcd: metadatatest.StartEtcdInMemory(t), listen: memnet.Listen, dial: memnet.Dial, readBootTime: memnet.ReadBootTime}).startOrigins(0)
		var (
			regionsByAddress         sync.Map
			isPaused                 atomic.Bool
			backlogSize, socketCount atomic.Int64
		)
		isDistant := func(from topology.Node, address string) bool {
			region, _ := regionsByAddress.Load(address)
			return region != from.Region
		}
		c.isBlocked = func(from topology.Node, address string) bool { return isPaused.Load() && isDistant(from, address) }
		c.wrapSocket = func(from topology.Node, address string, socket net.Conn) net.Conn {
			if from.Region == "us" || !isDistant(from, address) {
				return socket
			}
			socketCount.Add(1)
			return pausableSocket{socket, &isPaused, &backlogSize}
		}
		for index, region := range []string{"eu", "eu", "us", "us"} {
			name := fmt.Sprint("origin-", index)
			c.origins = append(c.origins, c.startOrigin(topology.Node{Name: name, Role: topology.RoleOrigin, Machine: name, Zone: name, Region: region}, t.TempDir()))
			regionsByAddress.Store(c.origins[index].node.PeerAddress, region)
		}
		writer := c.acquire(0, channel)
		commitRecords(t, writer, getFirstPosition(writer), 5)
		c.waitForState(func(state partlog.State) bool { return len(state.RegionLease.Arbiters) == 2 })
		time.Sleep(time.Second)

		isPaused.Store(true)
		c.origins[0].stop()
		c.origins[1].stop()
		require.NotEqual(t, writer.Timeline, c.acquire(2, channel).Timeline, "the new writer asks the paused region for the lost timeline")
		time.Sleep(2 * time.Second)
		backlogSize.Store(0)
		time.Sleep(4 * time.Second)
		const heartbeatCount, heartbeatSize = 11, 27 // It includes the TLS record.
		require.Positive(t, backlogSize.Load())
		require.LessOrEqual(t, backlogSize.Load(), socketCount.Load()*heartbeatCount*heartbeatSize)
	})
}
