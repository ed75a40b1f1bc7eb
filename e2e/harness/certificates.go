//go:build e2e

package harness

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// LoadRoleCertificate returns a configuration that applies no policy of its own, so every denial is the cluster's.
func LoadRoleCertificate(t testing.TB, cluster *launcher.Cluster, role topology.Role) *tls.Config {
	config, err := pki.LoadNodeConfig(pki.GetRoleFiles(filepath.Dir(cluster.AuthorityPath), role))
	require.NoError(t, err)
	return config
}

func AssertNoDenials(t *testing.T, cluster *launcher.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		_, metrics := FetchURL(t, node.URL+"/metrics")
		assert.Contains(t, metrics, "\nvaselka_access_denials_total 0\n", node.Name)
	}
}
