package replication_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

// startTwoRegions starts two origins in eu, and then two in us. With blocksInbound, no origin of us can connect to one of eu.
func startTwoRegions(t *testing.T, blocksInbound bool) *cluster {
	c := (&cluster{t: t, etcd: metadatatest.StartEtcdInMemory(t), listen: memnet.Listen, dial: memnet.Dial, readBootTime: memnet.ReadBootTime}).startOrigins(0)
	var blockedAddresses [2]atomic.Value
	c.isBlocked = func(from topology.Node, address string) bool {
		return blocksInbound && from.Region == "us" && (address == blockedAddresses[0].Load() || address == blockedAddresses[1].Load())
	}
	for index, region := range []string{"eu", "eu", "us", "us"} {
		name := fmt.Sprint("origin-", index)
		c.origins = append(c.origins, c.startOrigin(topology.Node{Name: name, Role: topology.RoleOrigin, Machine: name, Zone: name, Region: region}, t.TempDir()))
		if region == "eu" {
			blockedAddresses[index].Store(c.origins[index].node.PeerAddress)
		}
	}
	return c
}

func TestChannelLeavesARegionToWhichNoOtherCanConnect(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c := startTwoRegions(t, true)
		writer := c.acquire(0, channel)
		records := commitRecords(t, writer, getFirstPosition(writer), 5)
		state := c.waitForState(func(state partlog.State) bool { return state.Region == "us" })
		require.Equal(t, writer.Timeline, state.Timeline)
		successor := c.origins[c.findOrigin(state.WriterName())]
		successor.waitForRecords(t, records)
		require.Empty(t, successor.ListFitRegions())
	})
}

func TestChannelLeavesAnUnreachableRegionWithoutItsWriter(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c := startTwoRegions(t, true)
		writer := c.acquire(0, channel)
		records := commitRecords(t, writer, getFirstPosition(writer), 5)
		time.Sleep(2 * time.Second)
		require.Equal(t, "eu", c.readState(channel).Region)
		c.origins[0].stop()
		stopTime := time.Now()
		state := c.waitForState(func(state partlog.State) bool { return state.Region == "us" })
		require.Less(t, time.Since(stopTime), 2*time.Second)
		require.Equal(t, writer.Timeline, state.Timeline)
		c.origins[c.findOrigin(state.WriterName())].waitForRecords(t, records)
	})
}

func TestOriginOfAnUnreachableRegionForwardsToTheDistantWriterAtOnce(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c := startTwoRegions(t, true)
		c.acquire(2, channel)
		time.Sleep(2 * time.Second)
		_, err := c.origins[0].Acquire(t.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: channelID})
		require.Equal(t, &replication.RemoteWriterError{Node: c.origins[2].node}, err)
	})
}

func TestUnregisteredWriterKeepsItsRegionLease(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c := startTwoRegions(t, false)
		c.acquire(0, channel)
		lease := c.waitForState(func(state partlog.State) bool { return len(state.RegionLease.Arbiters) == 2 }).RegionLease
		c.origins[0].deregister()
		c.origins[1].deregister()
		time.Sleep(partlog.RecoveryPeriod + 30*time.Second)
		require.Equal(t, lease, c.readState(channel).RegionLease)
		require.Equal(t, "eu", c.readState(channel).Region)
	})
}
