package control

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive/archivetest"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func (f *fixture) readChannel(t *testing.T, name string) metadata.Channel {
	entry, err := f.Channels.Get(t.Context(), name)
	require.NoError(t, err)
	return entry.Value
}

func (f *fixture) suspendAndDelete(t *testing.T, name string) {
	_, err := f.Channels.Update(t.Context(), name, func(entry channelEntry) (metadata.Channel, error) {
		entry.Value.Settings.IsSuspended = true
		return entry.Value, nil
	})
	require.NoError(t, err)
	require.NoError(t, f.client.DeleteChannel(t.Context(), name))
}

func TestRestoreOfADeletedChannelLiftsNoRestriction(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		leaked, err := f.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		backup, err := f.client.Backup(ctx)
		require.NoError(t, err)
		rotated, err := f.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		require.NoError(t, f.Channels.RevokeViewers(ctx, "shop", leaked.ChannelID, []string{"viewer-7"}, time.Now().Add(time.Hour)))
		f.suspendAndDelete(t, "shop")

		result, err := f.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		assert.Equal(t, []string{"shop"}, result.SuspendedNames)
		channel := f.readChannel(t, "shop")
		assert.True(t, channel.Settings.IsSuspended)
		assert.False(t, channel.AcceptsStreamKey(leaked.StreamKey))
		assert.True(t, channel.AcceptsStreamKey(rotated.StreamKey))
		assert.NotZero(t, channel.RevocationID, "edges look up no revocation without it")
	})
}

func TestOlderBackupLiftsNoRestrictionOfANewerOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		key, err := original.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		older, err := original.client.Backup(ctx)
		require.NoError(t, err)
		require.NoError(t, original.Channels.RevokeViewers(ctx, "shop", key.ChannelID, []string{"viewer-7"}, time.Now().Add(time.Hour)))
		original.suspendAndDelete(t, "shop")
		newer, err := original.client.Backup(ctx)
		require.NoError(t, err)
		for _, backup := range []admin.Backup{newer, older} {
			_, err := recovered.client.RestoreBackup(ctx, backup)
			require.NoError(t, err)
		}
		channel := recovered.readChannel(t, "shop")
		assert.True(t, channel.Settings.IsSuspended)
		assert.NotZero(t, channel.RevocationID)
	})
}

func TestRestoreSkipsAChannelWhoseIDIsInUse(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		_, err := f.Channels.Create(ctx, "members", metadata.Channel{ID: 7})
		require.NoError(t, err)
		result, err := f.client.RestoreBackup(ctx, admin.Backup{Version: backupVersion, Channels: map[string]metadata.Channel{
			"trial": {ID: 7}, "old-name": {ID: 8}, "new-name": {ID: 8, CreatedAt: time.Now()},
		}})
		require.NoError(t, err)
		assert.Equal(t, admin.RestoreResult{RestoredCount: 1, ExistingNames: []string{}, RenamedNames: []string{"old-name", "trial"}}, result)
		assert.Zero(t, f.readChannel(t, "trial").ID)
	})
}

func TestOnlyARecoveryRestoresWeightsAndDrains(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		setSettings := func(f *fixture, weights metadata.PathwayWeights, drained []string) {
			_, err := f.Pathways.Update(ctx, "weights", func(metadata.Entry[metadata.PathwayWeights]) (metadata.PathwayWeights, error) { return weights, nil })
			require.NoError(t, err)
			require.NoError(t, f.DrainedRegions.UpdateNames(ctx, func([]string) ([]string, error) { return drained, nil }))
		}
		_, err := original.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		setSettings(original, metadata.PathwayWeights{"alpha": 0}, []string{"eu"})
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)
		restoreAndRead := func(f *fixture) admin.Backup {
			_, err := f.client.RestoreBackup(ctx, backup)
			require.NoError(t, err)
			present, err := f.client.Backup(ctx)
			require.NoError(t, err)
			return present
		}
		present := restoreAndRead(recovered)
		assert.Equal(t, metadata.PathwayWeights{"alpha": 0}, present.PathwayWeights)
		assert.Equal(t, []string{"eu"}, present.DrainedRegions)
		for _, f := range []*fixture{original, recovered} {
			setSettings(f, nil, nil)
			require.NoError(t, f.client.DeleteChannel(ctx, "shop"))
			present = restoreAndRead(f)
			assert.Empty(t, present.PathwayWeights)
			assert.Empty(t, present.DrainedRegions)
		}
	})
}

func TestRestoreAcceptsAnySizeOfBackupAndChannel(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, labels := newFixture(t), metadata.Labels{}
		for index := range 32 {
			labels[fmt.Sprint("label-", index)] = strings.Repeat("&", 256) // JSON expands it sixfold.
		}
		backup := admin.Backup{Version: backupVersion, Channels: map[string]metadata.Channel{}}
		for index := range 50 {
			backup.Channels[fmt.Sprint("shop-", index)] = metadata.Channel{ID: uint64(index + 1), Settings: metadata.ChannelSettings{Labels: labels}}
		}
		result, err := f.client.RestoreBackup(t.Context(), backup)
		require.NoError(t, err)
		assert.Equal(t, 50, result.RestoredCount)
		response := f.sendRequest("POST /v1/restore", "Bearer "+testToken, `{"version": 3`+strings.Repeat(" ", 65<<20)+"}")
		assert.Equal(t, http.StatusOK, response.Code, response.Body)
	})
}

func TestBackupIsRefusedToCommandsThatDropFields(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.Channels.MarkPopulated(t.Context()))
		for _, test := range []struct {
			userAgent, contentType string
			expectedStatus         int
		}{
			{"Go-http-client/1.1", "application/json", http.StatusBadRequest},
			{"Go-http-client/1.1", "", http.StatusOK},
			{"curl/8.0", "application/json", http.StatusOK},
		} {
			request, response := httptest.NewRequest(http.MethodGet, "/v1/backup", nil), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {"Bearer " + testToken}, "User-Agent": {test.userAgent}, "Content-Type": {test.contentType}}
			f.ServeHTTP(response, request)
			assert.Equal(t, test.expectedStatus, response.Code, test)
		}
	})
}

func TestRestoreSkipsTheRevocationsOfAnotherAuthority(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, nil))
	credentials, err := pki.OpenCredentials(pki.Identity{Role: topology.RoleControl}, func() pki.Files { return pki.GetRoleFiles(directory, topology.RoleControl) })
	require.NoError(t, err)
	own := pki.NewRevocation(credentials.GetCertificate())
	edge := pki.Revocation{Identity: pki.Identity{Role: topology.RoleEdge}, NotBefore: own.NotBefore}
	for name, test := range map[string]struct {
		authorityIDs  []string
		revocation    pki.Revocation
		expectedCount int
	}{
		"same authority":                  {credentials.ListAuthorityIDs(), edge, 1},
		"another authority":               {[]string{"other"}, edge, 0},
		"unnamed authority":               {nil, edge, 1},
		"unnamed, and revoking this node": {nil, own, 0},
	} {
		memnet.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			f.Credentials = credentials
			result, err := f.client.RestoreBackup(t.Context(), admin.Backup{Version: backupVersion, AuthorityIDs: test.authorityIDs, RevokedCertificates: []pki.Revocation{test.revocation}})
			require.NoError(t, err)
			backup, err := f.client.Backup(t.Context())
			require.NoError(t, err)
			assert.Len(t, backup.RevokedCertificates, test.expectedCount, name)
			assert.Equal(t, 1-test.expectedCount, result.SkippedRevocationCount, name)
			assert.Len(t, backup.AuthorityIDs, 1)
		})
	}
}

func TestChannelOfAnOlderBackupLiftsNoRestrictionOfANewerOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		var keys []admin.IssuedKey
		var backups []admin.Backup
		for _, isPublic := range []bool{true, false} {
			key, err := original.client.ProvisionChannel(ctx, "shop", "")
			require.NoError(t, err)
			_, err = original.Channels.Update(ctx, "shop", func(entry channelEntry) (metadata.Channel, error) {
				entry.Value.Settings.IsPublic, entry.Value.Settings.IsSuspended = isPublic, !isPublic
				return entry.Value, nil
			})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
			backup, err := original.client.Backup(ctx)
			require.NoError(t, err)
			keys, backups = append(keys, key), append(backups, backup)
		}
		_, err := recovered.client.RestoreBackup(ctx, backups[0])
		require.NoError(t, err)
		require.NoError(t, recovered.client.DeleteChannel(ctx, "shop"))
		_, err = recovered.client.RestoreBackup(ctx, backups[1])
		require.NoError(t, err)
		channel := recovered.readChannel(t, "shop")
		assert.Equal(t, metadata.ChannelSettings{IsSuspended: true}, channel.Settings)
		assert.False(t, channel.AcceptsStreamKey(keys[0].StreamKey))
		assert.True(t, channel.AcceptsStreamKey(keys[1].StreamKey))
	})
}

func TestRestoreRevivesNoKeyThatWasRevokedSinceARecovery(t *testing.T) {
	t.Parallel()
	// Backup 0 precedes the channel, and each later one has the same key.
	for name, test := range map[string]struct {
		recoveryIndexes []int
		restoreIndex    int
	}{
		"the same backup after an older one": {[]int{0, 1}, 1},
		"a newer backup":                     {[]int{0, 1}, 2},
		"an older backup":                    {[]int{2}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunTest(t, func(t *testing.T) {
				original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
				var revokedKey admin.IssuedKey
				var backups []admin.Backup
				for _, channelName := range []string{"other", "shop", "third"} {
					time.Sleep(2100 * time.Millisecond)
					key, err := original.client.ProvisionChannel(ctx, channelName, "")
					require.NoError(t, err)
					if channelName == "shop" {
						revokedKey = key
					}
					backup, err := original.client.Backup(ctx)
					require.NoError(t, err)
					backups = append(backups, backup)
				}
				for _, index := range test.recoveryIndexes {
					_, err := recovered.client.RestoreBackup(ctx, backups[index])
					require.NoError(t, err)
				}
				currentKey, err := recovered.client.ProvisionChannel(ctx, "shop", "")
				require.NoError(t, err)
				for _, index := range []int{test.restoreIndex, 2} {
					require.NoError(t, recovered.client.DeleteChannel(ctx, "shop"))
					_, err = recovered.client.RestoreBackup(ctx, backups[index])
					require.NoError(t, err)
					channel := recovered.readChannel(t, "shop")
					assert.False(t, channel.AcceptsStreamKey(revokedKey.StreamKey))
					assert.True(t, channel.AcceptsStreamKey(currentKey.StreamKey))
				}
				backup, err := recovered.client.Backup(ctx)
				require.NoError(t, err)
				assert.Nil(t, backup.Channels["shop"].Origin)
			})
		})
	}
}

func TestRecoveryKeepsAReleasedName(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered, ctx := newFixture(t), newFixture(t), t.Context()
		_, err := original.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		require.NoError(t, original.client.DeleteChannel(ctx, "shop"))
		backup, err := original.client.Backup(ctx)
		require.NoError(t, err)
		require.NotZero(t, backup.ReleasedNames["shop"].DeletionSeconds)
		_, err = recovered.client.RestoreBackup(ctx, backup)
		require.NoError(t, err)
		_, err = recovered.client.ProvisionChannel(ctx, "shop", "")
		require.NoError(t, err)
		require.Equal(t, backup.ReleasedNames["shop"].DeletionSeconds, recovered.readChannel(t, "shop").NameReleaseSeconds)
	})
}

func TestRecoveryReleasesTheNamesThatFollowedItsBackup(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store, ctx := archivetest.NewMemoryStore(), t.Context()
		original := startLoggingFixture(t, store)
		_, backup := original.provisionPublicChannels(t, "unchanged", "returned", "replaced")
		keys, _ := original.provisionPublicChannels(t, "deleted", "lost", "continued")
		for _, name := range []string{"deleted", "returned", "replaced"} {
			require.NoError(t, original.client.DeleteChannel(ctx, name))
		}
		original.provisionPublicChannels(t, "replaced")

		recovered := startLoggingFixture(t, store)
		recovered.restoreCompletely(t, backup)
		recovered.provisionPublicChannels(t, "deleted", "lost", "new")
		_, err := recovered.Channels.CreateWithUsedID(ctx, "continued", metadata.Channel{ID: keys["continued"].ChannelID}, func() error { return nil })
		require.NoError(t, err)
		for name, isReused := range map[string]bool{"unchanged": false, "returned": false, "continued": false, "new": false, "replaced": true, "deleted": true, "lost": true} {
			assert.Equal(t, isReused, recovered.readChannel(t, name).NameReleaseSeconds != 0, name)
		}
	})
}

func TestBackupHasEveryReleasedName(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, now := newFixture(t), time.Now().Unix()
		expected := map[string]metadata.ReleasedName{}
		for index := range 20_001 { // That is more than a page.
			expected[fmt.Sprint("show-", index)] = metadata.ReleasedName{ChannelID: 7, DeletionSeconds: now}
		}
		f.restoreCompletely(t, admin.Backup{Version: backupVersion, ReleasedNames: expected})
		f.restoreCompletely(t, admin.Backup{Version: backupVersion, ReleasedNames: map[string]metadata.ReleasedName{
			"show-0": {ChannelID: 8, DeletionSeconds: now - 5}, "show-1": {ChannelID: 8, DeletionSeconds: now + 5},
		}})
		expected["show-0"] = metadata.ReleasedName{ChannelID: 7, DeletionSeconds: now, EarlierSeconds: now - 5}
		expected["show-1"] = metadata.ReleasedName{ChannelID: 8, DeletionSeconds: now + 5, EarlierSeconds: now}
		backup, err := f.client.Backup(t.Context())
		require.NoError(t, err)
		require.True(t, maps.Equal(expected, backup.ReleasedNames), "the backup has %d names", len(backup.ReleasedNames))
	})
}

func TestKnownIssueEarlierBackupRevokesAnotherAuthoritysEdge(t *testing.T) {
	t.Parallel()
	openCredentials := func(role topology.Role) *pki.Credentials {
		directory := t.TempDir()
		require.NoError(t, pki.WriteDirectory(directory, nil))
		credentials, err := pki.OpenCredentials(pki.Identity{Role: role}, func() pki.Files { return pki.GetRoleFiles(directory, role) })
		require.NoError(t, err)
		return credentials
	}
	own, foreignRevocation := openCredentials(topology.RoleControl), pki.NewRevocation(openCredentials(topology.RoleEdge).GetCertificate())
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.Credentials = own
		_, err := f.client.RestoreBackup(t.Context(), admin.Backup{Version: backupVersion, RevokedCertificates: []pki.Revocation{foreignRevocation}})
		require.NoError(t, err)
		revocations, err := f.readRevocations(t.Context())
		require.NoError(t, err)
		require.Len(t, revocations, 1)
	})
	if !t.Failed() {
		t.Skip("expected failure of HANG-609: the revocation of another authority's edge applies to this cluster's")
	}
}
