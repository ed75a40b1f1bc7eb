//go:build e2e

package e2e

import (
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// startExternalEtcd runs etcd with its default settings. Unlike an embedded member's, its certificate names its
// address, and is from another authority than the nodes'.
func startExternalEtcd(t *testing.T, certificateDirectory string) *embed.Etcd {
	certificate := pki.GetServerFiles(certificateDirectory)
	config := embed.NewConfig()
	config.Dir, config.LogLevel, config.EnableGRPCGateway = t.TempDir(), "fatal", false
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ClientTLSInfo = transport.TLSInfo{
		CertFile: certificate.Certificate, KeyFile: certificate.Key, TrustedCAFile: certificate.Authority, ClientCertAuth: true,
	}
	server, err := embed.StartEtcd(config)
	require.NoError(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	return server
}

// TestExternalEtcd uses the settings of docs/deployment.md for a broadcast and a takeover.
func TestExternalEtcd(t *testing.T) {
	t.Parallel()
	certificateDirectory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(certificateDirectory, []string{"127.0.0.1"}))
	etcd, clientFiles := startExternalEtcd(t, certificateDirectory), pki.GetRoleFiles(certificateDirectory, topology.RoleControl)
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.ExtraArguments = []string{"--etcd-ca", clientFiles.Authority, "--etcd-certificate", clientFiles.Certificate, "--etcd-key", clientFiles.Key}
		if node.Role == topology.RoleControl {
			node.ExtraArguments = append(node.ExtraArguments, "--external-etcd")
		}
		node.ConfigureCommand = func(command *exec.Cmd) {
			index := slices.IndexFunc(command.Args, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") })
			command.Args[index] = "--etcd=" + etcd.Clients[0].Addr().String()
		}
	}})
	startChannel(t, cluster, "shop")
	channel, err := cluster.Admin.Channel(t.Context(), "shop")
	require.NoError(t, err)
	cluster.FindNode(channel.Writer).Kill()
	waitUntil(t, "another writer", func() bool {
		current, err := cluster.Admin.Channel(t.Context(), "shop")
		return err == nil && current.IsLive && current.Writer != channel.Writer
	})
	assertPlaysForNewViewer(t, cluster, "shop")

	for _, control := range cluster.ListNodes(topology.RoleControl) {
		assert.NoDirExists(t, filepath.Join(control.DataDirectory, "etcd"))
	}
	allKeys := &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, KeysOnly: true}
	stored, err := etcd.Server.Range(t.Context(), allKeys)
	require.NoError(t, err)
	require.NotEmpty(t, stored.Kvs)
	for _, entry := range stored.Kvs {
		assert.Regexp(t, "^/vaselka/", string(entry.Key))
	}
}
