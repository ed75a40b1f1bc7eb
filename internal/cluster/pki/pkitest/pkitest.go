// Package pkitest provides certificates for tests.
package pkitest

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
)

// NewNodeConfig returns the mutual TLS configuration of a new cluster, which trusts no other cluster's certificates.
func NewNodeConfig(t testing.TB) *tls.Config {
	t.Helper()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	config, err := authority.NewNodeConfig()
	require.NoError(t, err)
	return config
}
