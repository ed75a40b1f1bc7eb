// Package metadatatest starts a real etcd for tests.
package metadatatest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

// Etcd is a cluster of one member, which stops when the test ends.
type Etcd struct {
	Server  *embed.Etcd
	Stop    func()
	Address string
	// Certificate is the node certificate of the member and its clients, and TLSConfig is its loaded form.
	Certificate pki.Files
	TLSConfig   *tls.Config

	dialOptions []grpc.DialOption
}

// StartEtcd starts a member on a free loopback port and waits until it serves requests.
func StartEtcd(t testing.TB) *Etcd {
	t.Helper()
	return StartConfiguredEtcd(t, func(*etcdserver.Config) {})
}

// StartConfiguredEtcd is StartEtcd with the changes that configure makes.
func StartConfiguredEtcd(t testing.TB, configure func(*etcdserver.Config)) *Etcd {
	t.Helper()
	config, tlsConfig := buildConfig(t, configure)
	server, err := etcdserver.Start(config)
	require.NoError(t, err)
	stop := sync.OnceFunc(server.Close)
	t.Cleanup(stop)
	<-server.Server.ReadyNotify()
	return &Etcd{Server: server, Stop: stop, Address: server.Clients[0].Addr().String(), Certificate: config.Certificate, TLSConfig: tlsConfig}
}

func buildConfig(t testing.TB, changes ...func(*etcdserver.Config)) (etcdserver.Config, *tls.Config) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, nil))
	const anyPort = etcdserver.AnyLoopbackPort
	config := etcdserver.Config{
		Name: "test", DataDirectory: t.TempDir(), Members: map[string]string{"test": anyPort}, ClientListen: anyPort, RaftListen: anyPort,
		Certificate: pki.GetRoleFiles(directory, topology.RoleControl), Logger: slog.New(slog.DiscardHandler),
	}
	for _, change := range changes {
		change(&config)
	}
	tlsConfig, err := pki.LoadNodeConfig(config.Certificate)
	require.NoError(t, err)
	return config, tlsConfig
}

// NewClient returns a client of the member, which is closed when the test ends.
func (e *Etcd) NewClient(t testing.TB) *metadata.Client {
	t.Helper()
	client, err := metadata.NewClient([]string{e.Address}, e.TLSConfig, slog.New(slog.DiscardHandler), e.dialOptions...)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// RunInBackground calls run, such as Table.Run, in a goroutine until stop is called or the test ends.
func RunInBackground(t testing.TB, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		task.Wait()
	}
	t.Cleanup(stop)
	return stop
}
