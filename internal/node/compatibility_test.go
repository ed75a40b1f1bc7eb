package node

import (
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

// memoryNetwork gives each listener a new address of package memnet, and connects every client to etcd.
type memoryNetwork struct {
	t           *testing.T
	etcdAddress string
}

func (m memoryNetwork) Listen(string) (net.Listener, error) { return memnet.Listen(m.t), nil }

func (m memoryNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return memnet.Dial(ctx, m.etcdAddress)
}

func startRelayInMemory(t *testing.T, etcd *metadatatest.Etcd, name string) (relay *Node, stop func()) {
	flags := pflag.NewFlagSet(name, pflag.ContinueOnError)
	relay = New(topology.RoleRelay, flags, memoryNetwork{t, etcd.Address})
	require.NoError(t, flags.Parse([]string{
		"--certificate-dir=" + filepath.Dir(etcd.Certificate.Key), "--etcd=etcd.invalid:1", "--data-dir=" + t.TempDir(), "--name=" + name,
	}))
	return relay, metadatatest.RunInBackground(t, func(ctx context.Context) { assert.NoError(t, relay.Run(ctx)) })
}

func registerOriginOfVersion1(t *testing.T, etcd *metadatatest.Etcd) (deregister func()) {
	client := etcd.NewClient(t)
	registration := metadata.NewRegistration(client, topology.Node{Name: "older", Role: topology.RoleOrigin, BootID: client.BootID()})
	deregister = metadatatest.RunInBackground(t, registration.Run)
	require.Eventually(t, registration.HasRegistered, time.Minute, time.Second)
	return deregister
}

func TestNodeWaitsUntilAnIncompatibleClusterHasStopped(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		deregister := registerOriginOfVersion1(t, etcd)
		first, stopFirst := startRelayInMemory(t, etcd, "first")
		defer stopFirst()
		assert.Never(t, first.isReady.Load, 20*time.Second, time.Second)
		deregister()
		require.Eventually(t, first.isReady.Load, 20*time.Second, time.Second)

		registerOriginOfVersion1(t, etcd)
		second, stopSecond := startRelayInMemory(t, etcd, "second")
		defer stopSecond()
		assert.Eventually(t, second.isReady.Load, 5*time.Second, time.Second, "a stray node must not block an upgraded cluster")
	})
}
