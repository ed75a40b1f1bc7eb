package pki

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
)

func writeAndLoad(t *testing.T, directory string) *tls.Config {
	require.NoError(t, WriteDirectory(directory, []string{"localhost", "127.0.0.1"}))
	config, err := LoadNodeConfig(GetRoleFiles(directory, topology.RoleEdge))
	require.NoError(t, err)
	return config
}

// performHandshake returns the server's result, which in TLS 1.3 is the only one that covers both certificates.
func performHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	go func() { _ = tls.Client(socket, clientConfig).Handshake() }()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	return server.(*tls.Conn).Handshake()
}

func TestRenewedCertificateWorksWithThePreviousOne(t *testing.T) {
	directory := t.TempDir()
	previous, renewed := writeAndLoad(t, directory), writeAndLoad(t, directory)
	assert.NotEqual(t, previous.Certificates[0].Certificate, renewed.Certificates[0].Certificate)
	assert.NoError(t, performHandshake(t, previous, renewed))
	for _, name := range []string{"ca.key", "edge.key", "server.key"} {
		information, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		assert.Equal(t, os.FileMode(0o600), information.Mode(), name)
	}
}

func TestOnlyANodeCertificateOfTheSameClusterIsAccepted(t *testing.T) {
	directory := t.TempDir()
	node, foreign := writeAndLoad(t, directory), writeAndLoad(t, t.TempDir())
	https, err := LoadMutualConfig(GetServerFiles(directory))
	require.NoError(t, err)
	for name, certificates := range map[string][]tls.Certificate{"none": nil, "foreign": foreign.Certificates, "HTTPS": https.Certificates} {
		client := node.Clone()
		client.Certificates = certificates
		assert.Error(t, performHandshake(t, node, client), "client certificate: %s", name)
	}
	assert.Error(t, performHandshake(t, foreign, node))
}

func TestLoadNodeConfigRefusesACertificateThatPeersWould(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	writeAndLoad(t, directory)
	writeAndLoad(t, otherDirectory)
	mismatched := GetRoleFiles(directory, topology.RoleEdge)
	mismatched.Authority = GetServerFiles(otherDirectory).Authority
	for _, files := range []Files{mismatched, GetServerFiles(directory)} {
		_, err := LoadNodeConfig(files)
		assert.ErrorContains(t, err, files.Certificate+` must be a server and client certificate for "vaselka-node"`)
	}
}

func TestDirectoryWithoutTheAuthorityKeyIsLeftUnchanged(t *testing.T) {
	directory := t.TempDir()
	before := writeAndLoad(t, directory)
	require.NoError(t, os.Remove(filepath.Join(directory, "ca.key")))
	assert.ErrorContains(t, WriteDirectory(directory, nil), "ca.key")
	after, err := LoadNodeConfig(GetRoleFiles(directory, topology.RoleEdge))
	require.NoError(t, err)
	assert.Equal(t, before.Certificates[0].Certificate, after.Certificates[0].Certificate)
}
