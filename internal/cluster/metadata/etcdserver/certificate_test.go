package etcdserver

import (
	"crypto/tls"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

func TestEtcdReadsOnlyCertificatesThatHaveLoaded(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, nil))
	config := Config{Name: "control-1", DataDirectory: t.TempDir(), Certificate: pki.GetRoleFiles(directory, topology.RoleControl)}
	require.NoError(t, config.openCredentials())
	_, peer, err := buildTLSInfo(config)
	require.NoError(t, err)
	requireLoadedCertificate := func() {
		require.NoError(t, (&Member{config: config}).RelinkCertificate())
		pair, err := tls.LoadX509KeyPair(peer.CertFile, peer.KeyFile)
		require.NoError(t, err)
		require.True(t, pair.Leaf.Equal(config.Credentials.GetCertificate()))
	}
	previousKey, err := os.ReadFile(config.Certificate.Key)
	require.NoError(t, err)
	require.NoError(t, pki.WriteDirectory(directory, nil))
	renewedKey, err := os.ReadFile(config.Certificate.Key)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(config.Certificate.Key, previousKey, 0o600))
	_, err = config.Credentials.Reload()
	require.Error(t, err)
	requireLoadedCertificate()

	require.NoError(t, os.WriteFile(config.Certificate.Key, renewedKey, 0o600))
	isChanged, err := config.Credentials.Reload()
	require.NoError(t, err)
	require.True(t, isChanged)
	requireLoadedCertificate()
}
