package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/config"
)

// newTestNode returns a node of etcd's cluster that listens on free ports.
func newTestNode(t *testing.T, etcd *metadatatest.Etcd, role topology.Role, arguments ...string) *Node {
	flags := pflag.NewFlagSet(string(role), pflag.ContinueOnError)
	node := New(role, flags, TCPNetwork{})
	require.NoError(t, flags.Parse(append([]string{
		"--certificate-dir=" + filepath.Dir(etcd.Certificate.Key), "--etcd=" + etcd.Address, "--data-dir=" + t.TempDir(),
		"--name=test", "--peer-listen=HOST:0", "--http-listen=HOST:0", "--log-level=error",
	}, arguments...)))
	return node
}

func TestBadSettingsAreRefusedAtStart(t *testing.T) {
	etcd := metadatatest.StartEtcd(t)
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(metadata.GenerateSecret()), 0o600))
	withToken := "--admin-token-file=" + tokenPath + " "
	for _, test := range []struct {
		role                topology.Role
		arguments, expected string
	}{
		{topology.RoleRelay, "--certificate-dir=", "--certificate-dir is required"},
		{topology.RoleRelay, "--certificate-dir=/missing", "/missing/ca.crt"},
		{topology.RoleRelay, "--name=a/b", `--name is "a/b"`},
		{topology.RoleRelay, "--etcd=https://a:1", `--etcd has "https://a:1", expected host:port`},
		{topology.RoleRelay, "--peer-listen=" + etcd.Address, "--peer-listen: listen tcp " + etcd.Address},
		{topology.RoleRelay, "--peer-listen=", `--peer-listen is "", expected host:port`},
		{topology.RoleRelay, "--log-format=xml", `--log-format is "xml"`},
		{topology.RoleRouter, "--https-listen=HOST:0", "server.crt"},
		{topology.RoleEdge, "--url=edge.example.com", `--url is "edge.example.com"`},
		{topology.RoleEdge, "--playback-key-file=" + tokenPath, "expected at least 32"},
		{topology.RoleOrigin, "--ingest-listen=HOST:0 --require-ingest-tls", "server.crt"},
		{topology.RoleControl, "", "--admin-token-file is required"},
		{topology.RoleControl, withToken + "--etcd-members=other=a:1", `does not list this node's name "test"`},
		{topology.RoleControl, withToken + "--webhook-url=example.com", `--webhook-url is "example.com"`},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		assert.ErrorContains(t, newTestNode(t, etcd, test.role, strings.Fields(test.arguments)...).Run(ctx), test.expected)
		cancel()
	}
}

func TestWildcardListenerNeedsAnAdvertisedAddress(t *testing.T) {
	for _, listenAddress := range []string{":80", "0.0.0.0:80", "[::]:80"} {
		_, err := selectAdvertisedAddress("peer-address", "", listenAddress)
		assert.ErrorContains(t, err, "--peer-address is required")
		address, err := selectAdvertisedAddress("peer-address", "10.0.0.1:81", listenAddress)
		require.NoError(t, err)
		assert.Equal(t, "10.0.0.1:81", address)
	}
}

func TestShippedConfigurationFilesAreValid(t *testing.T) {
	const directory = "../../deploy/config/"
	environment, err := os.ReadFile(directory + "environment")
	require.NoError(t, err)
	for _, role := range topology.ListRoles() {
		flags := pflag.NewFlagSet(string(role), pflag.ContinueOnError)
		node := New(role, flags, TCPNetwork{})
		isKnown := func(name string) bool { return flags.Lookup(name) != nil }
		require.NoError(t, config.ApplyEnvironment(flags, strings.Split(string(environment), "\n"), isKnown))
		require.NoError(t, config.ApplyFile(flags, directory+string(role)+".yaml"))
		require.NoError(t, node.config.resolve(flags, role))
		assert.Equal(t, "a1-"+string(role), node.config.name)
		assert.Regexp(t, `^10\.0\.1\.10:84\d1$`, node.config.peerListen)
	}
}

func TestNodeIsMarkedAsDrainingBeforeItLeaves(t *testing.T) {
	etcd := metadatatest.StartEtcd(t)
	table := metadata.NewTable[topology.Node](etcd.NewClient(t), "nodes")
	changes := make(chan metadata.Entry[topology.Node], 8)
	table.Subscribe(func(change metadata.Change[topology.Node]) { changes <- change.Current })
	metadatatest.RunInBackground(t, table.Run)
	require.NoError(t, table.WaitUntilLoaded(t.Context()))

	node := newTestNode(t, etcd, topology.RoleRelay, "--zone=b", "--location=east", "--peer-address=relay.example.com:9")
	stop := metadatatest.RunInBackground(t, func(ctx context.Context) { assert.NoError(t, node.Run(ctx)) })
	registered := (<-changes).Value
	assert.Equal(t, []string{"b", "east", "relay.example.com:9"}, []string{registered.Zone, registered.Location, registered.PeerAddress})
	assert.False(t, registered.IsDraining)
	stop()
	assert.True(t, (<-changes).Value.IsDraining)
	assert.False(t, (<-changes).Exists())
}
