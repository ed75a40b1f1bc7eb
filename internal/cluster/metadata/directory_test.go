package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

func startDirectory(t *testing.T, client *metadata.Client) *metadata.Directory {
	directory := metadata.NewDirectory(client)
	metadatatest.RunInBackground(t, directory.Run)
	require.NoError(t, directory.WaitUntilLoaded(t.Context()))
	return directory
}

func waitForEdges(t *testing.T, directory *metadata.Directory, expected ...topology.Node) {
	t.Helper()
	waitUntil(t, "the list of edges", func() bool { return assert.ObjectsAreEqual(expected, directory.ListNodes(topology.RoleEdge)) })
}

func TestDirectoryFollowsRegistrationAndDrain(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		directory := startDirectory(t, client)
		edge := topology.Node{Name: "edge-1", Role: topology.RoleEdge, BootID: 1}
		registration := metadata.NewRegistration(client, edge)
		deregister := metadatatest.RunInBackground(t, registration.Run)
		waitForEdges(t, directory, edge)

		edges := directory.ListNodes(topology.RoleEdge)
		metadatatest.RunInBackground(t, metadata.NewRegistration(client, topology.Node{Name: "relay-1", Role: topology.RoleRelay}).Run)
		waitUntil(t, "the relay", func() bool { return len(directory.ListNodes(topology.RoleRelay)) == 1 })
		assert.Same(t, &edges[0], &directory.ListNodes(topology.RoleEdge)[0], "another role's change keeps the slice")

		upstream := metadata.NewUpstreamDirectory(client)
		metadatatest.RunInBackground(t, upstream.Run)
		require.NoError(t, upstream.WaitUntilLoaded(t.Context()))
		assert.Equal(t, directory.ListNodes(topology.RoleRelay), upstream.ListNodes(topology.RoleRelay))
		assert.Empty(t, upstream.ListNodes(topology.RoleEdge))

		require.NoError(t, registration.MarkDraining(t.Context()))
		edge.IsDraining = true
		waitForEdges(t, directory, edge)
		deregister()
		waitForEdges(t, directory)
	})
}

func TestDirectoryKeepsLiveNodesThroughAnOutageThatExpiresEveryLease(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		directoryLink, liveLink, deadLink := startProxy(t, etcd.Address), startProxy(t, etcd.Address), startProxy(t, etcd.Address)
		directory := startDirectory(t, newProxiedClient(t, etcd, directoryLink))
		dead := topology.Node{Name: "dead", Role: topology.RoleEdge}
		live := topology.Node{Name: "live", Role: topology.RoleEdge}
		metadatatest.RunInBackground(t, metadata.NewRegistration(newProxiedClient(t, etcd, deadLink), dead).Run)
		metadatatest.RunInBackground(t, metadata.NewRegistration(newProxiedClient(t, etcd, liveLink), live).Run)
		waitForEdges(t, directory, dead, live)

		for _, link := range []*proxy{directoryLink, liveLink, deadLink} {
			link.setTarget("")
		}
		waitUntil(t, "expiry of all leases", func() bool {
			leases, err := etcd.Server.Server.LeaseLeases(t.Context(), &etcdserverpb.LeaseLeasesRequest{})
			return err == nil && len(leases.Leases) == 0
		})
		// The directory learns of both deletions before the live node can register again.
		directoryLink.setTarget(etcd.Address)
		waitUntil(t, "recovery", directory.IsCurrent)
		require.Equal(t, []topology.Node{dead, live}, directory.ListNodes(topology.RoleEdge))

		liveLink.setTarget(etcd.Address)
		waitUntil(t, "removal of the dead node", func() bool {
			_, isLiveListed := directory.FindNode(live.Name)
			assert.True(t, isLiveListed)
			_, isDeadListed := directory.FindNode(dead.Name)
			return !isDeadListed
		})
		waitForEdges(t, directory, live)
	})
}

func TestExitOfAReplacedProcessKeepsItsSuccessorRegistered(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		directory := startDirectory(t, client)
		first := topology.Node{Name: "edge-1", Role: topology.RoleEdge, BootID: 1}
		second := topology.Node{Name: "edge-1", Role: topology.RoleEdge, BootID: 2}
		firstRegistration := metadata.NewRegistration(client, first)
		stopFirst := metadatatest.RunInBackground(t, firstRegistration.Run)
		waitForEdges(t, directory, first)
		metadatatest.RunInBackground(t, metadata.NewRegistration(client, second).Run)
		waitForEdges(t, directory, second)

		require.NoError(t, firstRegistration.MarkDraining(t.Context()))
		stopFirst()
		waitForEdges(t, startDirectory(t, client), second)
	})
}

func TestReplacedProcessRegistersAgainWhenItsSuccessorExits(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		directory := startDirectory(t, client)
		first := topology.Node{Name: "edge-1", Role: topology.RoleEdge, BootID: 1}
		second := topology.Node{Name: "edge-1", Role: topology.RoleEdge, BootID: 2}
		metadatatest.RunInBackground(t, metadata.NewRegistration(client, first).Run)
		waitForEdges(t, directory, first)
		stopSecond := metadatatest.RunInBackground(t, metadata.NewRegistration(client, second).Run)
		waitForEdges(t, directory, second)

		stopSecond()
		waitForEdges(t, directory, first)
	})
}

func TestEdgeWithTheNameOfAnOriginDoesNotHideIt(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		directory := metadata.NewDirectory(etcd.NewClient(t))
		metadatatest.RunInBackground(t, directory.Run)
		nodes := metadata.NewTable[topology.Node](etcd.NewClient(t), "nodes")
		origin := topology.Node{Name: "a1", Role: topology.RoleOrigin}
		assertOnlyOriginIsListed := func() {
			require.NoError(t, directory.WaitUntilConfirmed(t.Context()))
			found, _ := directory.FindNode("a1")
			require.Equal(t, origin, found)
			require.Equal(t, []topology.Node{origin}, directory.ListNodes(topology.RoleOrigin))
			require.Empty(t, directory.ListNodes(topology.RoleEdge))
		}
		_, _, err := nodes.CompareAndSwap(t.Context(), "upstream/a1", 0, origin)
		require.NoError(t, err)
		assertOnlyOriginIsListed()
		edge, _, err := nodes.CompareAndSwap(t.Context(), "other/a1", 0, topology.Node{Name: "a1", Role: topology.RoleEdge, IsDraining: true})
		require.NoError(t, err)
		assertOnlyOriginIsListed()
		_, err = nodes.CompareAndDelete(t.Context(), edge.Key, edge.Revision)
		require.NoError(t, err)
		assertOnlyOriginIsListed()
	})
}
