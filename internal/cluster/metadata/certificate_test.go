package metadata_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/httpserver"
)

func TestCertificatesWithAByteOrderMarkAndCRLFWork(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	saveAsOnWindows := func() {
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if !strings.Contains(string(data), "\r") {
				require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(string(data), "\n", "\r\n")), 0o600))
			}
		}
	}
	require.NoError(t, pki.WriteDirectory(directory, []string{"localhost"}))
	saveAsOnWindows()
	require.NoError(t, pki.WriteDirectory(directory, nil), "a renewal")
	saveAsOnWindows()

	server := pki.GetServerFiles(directory)
	_, err := httpserver.WatchCertificate(t.Context(), server.Certificate, server.Key, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	etcd := metadatatest.StartConfiguredEtcd(t, metadatatest.WithCertificate(pki.GetRoleFiles(directory, topology.RoleControl)))
	_, err = metadata.NewRoster(etcd.NewClient(t)).List(t.Context())
	require.NoError(t, err)
}
