package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/memnet"
)

// issueCredentials creates the authority of directory if it has none.
func issueCredentials(t *testing.T, directory string, role topology.Role, name string) *pki.Credentials {
	identity := pki.Identity{Role: role, Name: name}
	require.NoError(t, pki.WriteDirectory(directory, nil, identity))
	credentials, err := pki.OpenCredentials(identity, func() pki.Files { return pki.FindNodeFiles(directory, identity) })
	require.NoError(t, err)
	return credentials
}

// startSigningFixture is startLoggingFixture with credentials.
func startSigningFixture(t *testing.T, store archivetest.MemoryStore, credentials *pki.Credentials) *fixture {
	time.Sleep(2 * accessCopyRetryInterval)
	f := newFixture(t)
	f.Archive, f.Credentials = archive.New(store), credentials
	metadatatest.RunInBackground(t, f.RunAccessCopier)
	time.Sleep(time.Second)
	return f
}

func (f *fixture) revokeCredentials(t *testing.T, credentials *pki.Credentials) pki.Revocation {
	revocation := pki.NewRevocation(credentials.GetCertificate())
	_, err := f.RevokedCertificates.AddRevocation(t.Context(), revocation)
	require.NoError(t, err)
	time.Sleep(time.Second)
	return revocation
}

func TestRecoveryKeepsLaterRevocationsOfCertificates(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, directory := archivetest.NewMemoryStore(), t.TempDir()
		first, second := issueCredentials(t, directory, topology.RoleControl, "control-1"), issueCredentials(t, directory, topology.RoleControl, "control-2")
		original := startSigningFixture(t, store, first)
		_, backup := original.provisionPublicChannels(t, "shop")
		edgeRevocation := original.revokeCredentials(t, issueCredentials(t, directory, topology.RoleEdge, "edge-1"))

		// The signer of the list is revoked, so another control node must sign it.
		config := original.Config
		config.Credentials, config.Registerer = second, nil
		metadatatest.RunInBackground(t, NewAPI(config).RunAccessCopier)
		controlRevocation := original.revokeCredentials(t, first)

		recovered := startSigningFixture(t, store, second)
		for range 2 {
			assert.Zero(t, recovered.restoreCompletely(t, backup).SkippedRevocationCount)
			revocations, err := recovered.readRevocations(t.Context())
			require.NoError(t, err)
			assert.Equal(t, []pki.Revocation{controlRevocation, edgeRevocation}, revocations)
		}
	})
}

func TestRecoveryAppliesNoForgedRevocationOfACertificate(t *testing.T) {
	t.Parallel()
	for _, forgery := range []string{"edge", "revoked control node", "another authority", "changed list", "no certificate"} {
		t.Run(forgery, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				store, directory := archivetest.NewMemoryStore(), t.TempDir()
				own, stolen := issueCredentials(t, directory, topology.RoleControl, "control-1"), issueCredentials(t, directory, topology.RoleControl, "control-2")
				original := startSigningFixture(t, store, own)
				expected := []pki.Revocation{original.revokeCredentials(t, stolen)}
				_, backup := original.provisionPublicChannels(t, "shop")

				signer, forged := own, []pki.Revocation{pki.NewRevocation(own.GetCertificate())}
				switch forgery {
				case "edge":
					signer = issueCredentials(t, directory, topology.RoleEdge, "edge-1")
				case "revoked control node":
					signer = stolen
				case "another authority":
					signer = issueCredentials(t, t.TempDir(), topology.RoleControl, "control-1")
				}
				signed, err := signer.SignRevocations(forged)
				switch forgery {
				case "changed list":
					signed, err = own.SignRevocations(expected)
					signed.Revocations = forged
				case "no certificate":
					signed.Chain = nil
				}
				require.NoError(t, err)
				require.NoError(t, original.Archive.UpdateAccessShard(t.Context(), metadata.ParseHistoryTime(backup.HistoryID), 0, func(shard *archive.AccessShard) (bool, error) {
					shard.RevokedCertificates = &signed
					return true, nil
				}))

				recovered := startSigningFixture(t, store, own)
				assert.Equal(t, 1, recovered.restoreCompletely(t, backup).SkippedRevocationCount)
				revocations, err := recovered.readRevocations(t.Context())
				require.NoError(t, err)
				assert.Equal(t, expected, revocations)
			})
		})
	}
}
