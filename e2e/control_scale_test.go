//go:build e2e

package e2e

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wire"
)

const (
	scaleChannelCount = 4000
	// reportedChannelCount is the number of channels in each node's status report.
	reportedChannelCount = 40
)

// lightNode is the control-plane half of a node: its own etcd connections, lease, watches and status port.
type lightNode struct {
	role      topology.Role
	directory *metadata.Directory
	// broadcasts is nil unless the role watches them.
	broadcasts *replication.Broadcasts
}

type fleet struct {
	cluster    *launcher.Cluster
	nodes      []*lightNode
	nodeCounts map[topology.Role]int
	tasks      sync.WaitGroup
}

// BenchmarkControlPlane loads three real control nodes with 1,000 nodes and 4,000 channels, and logs what that costs.
func BenchmarkControlPlane(b *testing.B) {
	counts := map[topology.Role]int{topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 0, topology.RoleRouter: 0}
	f := &fleet{cluster: startCluster(b, launcher.Config{NodeCounts: counts}), nodeCounts: counts}
	b.Cleanup(f.tasks.Wait)
	runStep := func(description string, step func()) {
		before, startedAt := sumControlMetrics(b, f.cluster), time.Now()
		step()
		duration, after := time.Since(startedAt), sumControlMetrics(b, f.cluster)
		fmt.Printf("%s: %.1f s, in all %v\n", description, duration.Seconds(), computeEtcdLoad(b, f.cluster, before, after, 1))
		time.Sleep(5 * time.Second)
		fmt.Printf("  then per second %v\n", measureEtcdLoad(b, f.cluster, 10*time.Second))
	}
	for _, nodeCount := range []int{250, 500, 1000} {
		runStep(fmt.Sprintf("grow to %d nodes", nodeCount), func() { f.addNodes(b, nodeCount) })
	}
	runStep("create 2,000 channels", func() { f.createChannels(b, 0, scaleChannelCount/2) })
	runStep("create 2,000 more", func() { f.createChannels(b, scaleChannelCount/2, scaleChannelCount) })
	runStep("start 4,000 broadcasts", func() { f.startBroadcasts(b) })
	for _, control := range f.cluster.Nodes {
		f.restartControlNode(b, control)
	}
}

func (f *fleet) addNodes(b *testing.B, nodeCount int) {
	for index := len(f.nodes); index < nodeCount; index++ {
		// 2% routers, 6% origins, 6% relays and 86% edges.
		roles := []topology.Role{topology.RoleRouter, topology.RoleOrigin, topology.RoleRelay, topology.RoleEdge}
		roleIndex, _ := slices.BinarySearch([]int{0, 3, 6}, index%50)
		f.nodeCounts[roles[roleIndex]]++
		f.nodes = append(f.nodes, f.startNode(b, fmt.Sprintf("%s-%d", roles[roleIndex], index), roles[roleIndex]))
	}
	f.waitForAll(b, "complete directories", f.hasCompleteDirectory)
}

func newEtcdClient(b testing.TB, cluster *launcher.Cluster, tlsConfig *tls.Config) *metadata.Client {
	var addresses []string
	for _, control := range cluster.ListNodes(topology.RoleControl) {
		addresses = append(addresses, control.Address("etcd"))
	}
	client, err := metadata.NewClient(addresses, tlsConfig, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(client.Close)
	return client
}

func (f *fleet) startNode(b *testing.B, name string, role topology.Role) *lightNode {
	tlsConfig := loadRoleCertificate(b, f.cluster, role)
	client, logger := newEtcdClient(b, f.cluster, tlsConfig), slog.New(slog.DiscardHandler)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	node, server := &lightNode{role: role, directory: metadata.NewDirectory(client)}, wire.NewServer(tlsConfig, logger)
	if node.watchesOnlyUpstream() {
		node.directory = metadata.NewUpstreamDirectory(client)
	}
	reports := status.NewService(server, node)
	registration := metadata.NewRegistration(client, topology.Node{
		Name: name, Role: role, BootID: rand.Uint64(), Zone: "zone-1", Machine: name, PeerAddress: listener.Addr().String(),
		URL: "http://" + name + ".example.com", TLSURL: "https://" + name + ".example.com",
	})
	tasks := []func(context.Context){
		node.directory.Run,
		func(ctx context.Context) { server.Serve(ctx, listener) },
		func(ctx context.Context) { _ = reports.Run(ctx) },
		func(ctx context.Context) {
			if node.directory.WaitUntilLoaded(ctx) == nil {
				registration.Run(ctx)
			}
		},
	}
	if role == topology.RoleOrigin || role == topology.RoleRouter {
		node.broadcasts = replication.NewBroadcasts(client)
		tasks = append(tasks, node.broadcasts.Run)
	}
	if role == topology.RoleOrigin {
		tasks = append(tasks, metadata.NewChannels(client).Run)
	}
	for _, task := range tasks {
		f.tasks.Go(func() { task(b.Context()) })
	}
	return node
}

func (n *lightNode) watchesOnlyUpstream() bool {
	return n.role == topology.RoleEdge || n.role == topology.RoleOrigin
}

func (n *lightNode) FillReport(report *status.Report) {
	for index := range reportedChannelCount {
		report.UpdateChannel(fmt.Sprint("channel-", index), func(channel *status.Channel) {
			channel.ViewerCount, channel.Parent = rand.IntN(200), "relay-104"
		})
	}
}

func (f *fleet) hasCompleteDirectory(node *lightNode) bool {
	for role, count := range f.nodeCounts {
		isWatched := !node.watchesOnlyUpstream() || role == topology.RoleOrigin || role == topology.RoleRelay
		if isWatched && len(node.directory.ListNodes(role)) != count {
			return false
		}
	}
	return true
}

func (f *fleet) waitForAll(b *testing.B, description string, condition func(*lightNode) bool) {
	for _, node := range f.nodes {
		waitUntil(b, description, func() bool { return condition(node) })
	}
}

func (f *fleet) createChannels(b *testing.B, start, end int) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := start; index < end; index++ {
		group.Go(func() error {
			_, err := f.cluster.Admin.ProvisionChannel(b.Context(), fmt.Sprint("channel-", index), "")
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// startBroadcasts starts a broadcast on every channel at once, and returns when every origin and router has seen them all.
func (f *fleet) startBroadcasts(b *testing.B) {
	format := new(encoder.Session).Format()
	broadcast := replication.Broadcast{Ladder: format.Ladder()}
	var group errgroup.Group
	group.SetLimit(256)
	for index := range scaleChannelCount {
		group.Go(func() error {
			_, _, err := f.nodes[index%20*50+1].broadcasts.CompareAndSwap(b.Context(), fmt.Sprint("channel-", index), 0, broadcast)
			return err
		})
	}
	require.NoError(b, group.Wait())
	f.waitForAll(b, "all broadcasts", func(node *lightNode) bool {
		return node.broadcasts == nil || len(node.broadcasts.ListCached()) == scaleChannelCount
	})
}

// restartControlNode kills a member, and returns when every node's directory has been confirmed without it.
func (f *fleet) restartControlNode(b *testing.B, control *launcher.Node) {
	control.Kill()
	killedAt := time.Now()
	f.waitForAll(b, "a confirmation", func(node *lightNode) bool {
		require.True(b, f.hasCompleteDirectory(node), "no node may leave a directory")
		return node.directory.ConfirmationTime().After(killedAt)
	})
	fmt.Printf("kill %s: every directory confirmed after %.1f s\n", control.Name, time.Since(killedAt).Seconds())
	require.NoError(b, control.Start())
	require.NoError(b, control.WaitUntilHealthy(b.Context()))
	time.Sleep(10 * time.Second)
}
