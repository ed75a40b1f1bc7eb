package origin_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/memnet"
	"vaselka/internal/transport/wire"
)

// startRegionalCluster starts two origins in each of regions, in that order, and lets them exchange their first grants.
func startRegionalCluster(t *testing.T, regions ...string) *cluster {
	var nodeRegions []string
	for _, region := range regions {
		nodeRegions = append(nodeRegions, region, region)
	}
	c := startClusterInRegions(t, time.Hour, metadatatest.StartEtcdInMemory(t), nodeRegions)
	time.Sleep(time.Second)
	return c
}

// startAdapter publishes as an ingest node of region eu does, whose directory lists all of the cluster's origins.
func (c *channel) startAdapter() *host {
	listOrigins := func(isHome bool) func() []topology.Node {
		var origins []topology.Node
		for _, n := range c.cluster.nodes {
			if isHome == (n.Region == "eu") {
				origins = append(origins, n.Node)
			}
		}
		return func() []topology.Node { return origins }
	}
	h := &host{t: c.t, session: encoder.NewSession(c.name, rand.Uint64()|1, time.Now())}
	config := native.PublisherConfig{
		Channel: c.name, StreamKey: c.streamKey, Format: h.session.Format(), SessionID: h.session.ID, Region: "eu", Logger: slog.New(slog.DiscardHandler),
		ListOrigins: listOrigins(true), ListDistantOrigins: listOrigins(false), PeerDialer: memnet.NewDialer(c.cluster.etcd.TLSConfig),
	}
	config.Format.Video = config.Format.Video[:1]
	var err error
	h.Publisher, err = native.NewPublisher(config)
	require.NoError(c.t, err)
	c.t.Cleanup(h.Abort)
	return h
}

func TestShowLeavesARegionWithOneOriginLeft(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		for lostIndex := range 2 {
			t.Run(fmt.Sprintf("isDrain=%v lostIndex=%d", isDrain, lostIndex), func(t *testing.T) {
				memnet.RunTest(t, func(t *testing.T) {
					cluster := startRegionalCluster(t, "eu", "us")
					channel, lost := cluster.createChannel(t), cluster.nodes[lostIndex]
					host := channel.startAdapter()
					host.writeFrames(15)
					waitUntil(t, func() bool { return len(channel.listRecords()) == 2 })
					if isDrain {
						lost.service.Drain()
						require.NoError(t, lost.logs.Drain(t.Context()))
						require.Equal(t, "us", channel.readState().Region)
					}
					lost.stop()
					host.writeFrames(25)
					waitUntil(t, func() bool { return len(channel.listRecords()) == 6 })
					require.NoError(t, host.End(t.Context()))
					requireUnbroken(t, channel, 40)
				})
			})
		}
	}
}

func TestDialOfAnAssignedRegionEndsWithItsFitness(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startRegionalCluster(t, "eu", "us")
		silentDialer := wire.Dialer{DialSocket: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		time.AfterFunc(2*time.Second, cluster.nodes[2].stop)
		_, err := origin.LimitDialsToFitRegion(cluster.nodes[0].service, silentDialer, "us").DialSocket(ctx, cluster.nodes[2].PeerAddress)
		require.ErrorIs(t, err, context.Canceled)
		require.WithinRange(t, time.Now(), startTime.Add(2*time.Second), startTime.Add(3*time.Second))
	})
}

func TestShowStartsInAnotherRegionIfItsOwnCannotCarryIt(t *testing.T) {
	for lostCount := 1; lostCount <= 2; lostCount++ {
		memnet.RunTest(t, func(t *testing.T) {
			cluster := startRegionalCluster(t, "eu", "us")
			channel := cluster.createChannel(t)
			for _, lost := range cluster.nodes[:lostCount] {
				lost.stop()
			}
			channel.startAdapter().publishInBackground()
			channel.waitForKind(media.KindPart)
			require.Equal(t, "us", channel.readState().Region)
		})
	}
}

func TestEncoderMovesToARegionThatStartedAfterItsConnection(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		cluster := startRegionalCluster(t, "eu")
		channel := cluster.createChannel(t)
		var isLost atomic.Bool
		homeAddresses := []string{cluster.nodes[0].IngestAddress, cluster.nodes[1].IngestAddress}
		channel.dial = func(ctx context.Context, address string) (net.Conn, error) { // No further hello may fetch the list.
			if isLost.Load() && slices.Contains(homeAddresses, address) {
				return nil, syscall.ECONNREFUSED
			}
			return memnet.Dial(ctx, address)
		}
		host := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		cluster.startNodeInRegion(t, "origin-2", "us")
		cluster.startNodeInRegion(t, "origin-3", "us")
		time.Sleep(3 * time.Second)
		isLost.Store(true)
		cluster.nodes[0].stop()
		cluster.nodes[1].stop()
		waitUntil(t, func() bool {
			address := host.Statistics().Address
			return address == cluster.nodes[2].IngestAddress || address == cluster.nodes[3].IngestAddress
		})
	})
}
