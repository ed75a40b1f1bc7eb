package httpserver

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/pki"
)

func TestCertificateIsReloadedOnlyWhenValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
		oldPair, err := authority.IssueServer([]string{"old.example"})
		require.NoError(t, err)
		newPair, err := authority.IssueServer([]string{"new.example"})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(certificatePath, oldPair.Certificate, 0o600))
		require.NoError(t, os.WriteFile(keyPath, oldPair.Key, 0o600))
		config, err := WatchCertificate(t.Context(), certificatePath, keyPath, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		getNamesAfterReload := func() []string {
			time.Sleep(certificateReloadInterval + time.Second)
			certificate, err := config.GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.DNSNames
		}

		require.NoError(t, os.WriteFile(certificatePath, newPair.Certificate, 0o600))
		require.Equal(t, []string{"old.example"}, getNamesAfterReload())
		require.NoError(t, os.WriteFile(keyPath, newPair.Key, 0o600))
		require.Equal(t, []string{"new.example"}, getNamesAfterReload())
	})
}
