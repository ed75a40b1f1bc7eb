package control

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestOlderBackupRevivesNoTokenAfterARecovery(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		source := newFixture(t)
		require.NoError(t, source.Channels.MarkPopulated(t.Context()))
		original, recovered := source.client, newFixture(t).client
		_, err := original.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "leaked", Scopes: []admin.Scope{admin.ScopeAdmin}})
		require.NoError(t, err)
		older, err := original.Backup(t.Context())
		require.NoError(t, err)
		require.NoError(t, original.RevokeScopedToken(t.Context(), "leaked"))
		newer, err := original.Backup(t.Context())
		require.NoError(t, err)
		for _, backup := range []admin.Backup{newer, older} {
			_, err := recovered.RestoreBackup(t.Context(), backup)
			require.NoError(t, err)
		}
		list, err := recovered.ListScopedTokens(t.Context())
		require.NoError(t, err)
		assert.Empty(t, list.Tokens)
	})
}

func TestNewerBackupRevokesTheTokensOfAnOlderOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered := newFixture(t), newFixture(t)
		require.NoError(t, original.Channels.MarkPopulated(t.Context()))
		revoked, replaced := original.issueToken(t, admin.ScopeRead), original.issueToken(t, admin.ScopeAdmin)
		original.issueToken(t, admin.ScopeCues)
		older, err := original.client.Backup(t.Context())
		require.NoError(t, err)
		for _, name := range []string{"read", "admin", "cues"} {
			require.NoError(t, original.client.RevokeScopedToken(t.Context(), name))
		}
		successor, unrelated := original.issueToken(t, admin.ScopeAdmin), recovered.issueToken(t, admin.ScopeCues)
		newer, err := original.client.Backup(t.Context())
		require.NoError(t, err)
		for _, backup := range []admin.Backup{older, newer, older} {
			_, err := recovered.client.RestoreBackup(t.Context(), backup)
			require.NoError(t, err)
		}
		require.NoError(t, recovered.ScopedTokens.WaitUntilConfirmed(t.Context()))
		for authorization, expected := range map[string]int{
			revoked: http.StatusUnauthorized, replaced: http.StatusUnauthorized, successor: http.StatusOK, unrelated: http.StatusForbidden,
		} {
			assert.Equal(t, expected, recovered.sendRequest("GET /v1/nodes", authorization, "").Code)
		}
	})
}

func TestClusterThatAwaitsItsRestoreConfirmsNoAbsence(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		assertStatuses := func(absent, backup, unknownToken int) {
			for _, pattern := range []string{"DELETE /v1/channels/a", "DELETE /v1/channels/a/keys/1", "POST /v1/channels/a/end", "DELETE /v1/admin-tokens/a", "GET /v1/channels/a/cues"} {
				assert.Equal(t, absent, f.sendRequest(pattern, "Bearer "+testToken, "").Code, pattern)
			}
			assert.Equal(t, backup, f.sendRequest("GET /v1/backup", "Bearer "+testToken, "").Code)
			assert.Equal(t, unknownToken, f.sendRequest("GET /v1/nodes", "Bearer "+scopedTokenPrefix+"unknown", "").Code)
		}
		assertStatuses(http.StatusServiceUnavailable, http.StatusServiceUnavailable, http.StatusServiceUnavailable)
		assert.Equal(t, http.StatusNotFound, f.sendRequest("POST /v1/channels/a/keys", "Bearer "+testToken, "{}").Code, "the client then creates the channel")
		_, err := f.client.RestoreBackup(t.Context(), admin.Backup{Version: backupVersion})
		require.NoError(t, err)
		assertStatuses(http.StatusNotFound, http.StatusOK, http.StatusUnauthorized)
	})
}

func TestTokenThatARestoreHasNotReachedGetsRetryLater(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.issueToken(t, admin.ScopeRead)
		revoked := f.issueToken(t, admin.ScopeAdmin)
		require.NoError(t, f.client.RevokeScopedToken(t.Context(), "admin"))
		require.NoError(t, f.ScopedTokens.WaitUntilConfirmed(t.Context()))
		assert.Equal(t, http.StatusServiceUnavailable, f.sendRequest("GET /v1/nodes", "Bearer "+scopedTokenPrefix+"later", "").Code)
		assert.Equal(t, http.StatusUnauthorized, f.sendRequest("GET /v1/nodes", revoked, "").Code)
	})
}

func TestTokensDoNotDependOnTheOrderOfRestores(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		createdAt := time.Now().UTC().Truncate(time.Second).Add(-time.Hour)
		buildToken := func(secret string) admin.StoredToken {
			return admin.StoredToken{SHA256: hashToken(scopedTokenPrefix + secret), Scopes: []admin.Scope{admin.ScopeRead}, CreatedAt: createdAt}
		}
		// The third release, which kept no hash, has revoked the tokens "no-hash" and "twice".
		older := admin.Backup{
			Version: backupVersion, CreatedAt: createdAt, RevokedTokenNames: []string{"reissued"},
			ScopedTokens:       map[string]admin.StoredToken{"no-hash": buildToken("no-hash")},
			RevokedTokenHashes: map[string][]string{"reissued": {hashToken("first")}},
		}
		newer := admin.Backup{
			Version: backupVersion, CreatedAt: createdAt.Add(time.Minute), RevokedTokenNames: []string{"no-hash", "twice", "read"},
			ScopedTokens:       map[string]admin.StoredToken{"reissued": buildToken("reissued")},
			RevokedTokenHashes: map[string][]string{"reissued": {hashToken("first")}, "twice": {hashToken("second")}},
		}
		oldest := admin.Backup{Version: 2, CreatedAt: createdAt, ScopedTokens: map[string]admin.StoredToken{"twice": buildToken("twice")}}
		for index, backups := range [][]admin.Backup{{older, newer, oldest}, {newer, older, oldest}} {
			f := newFixture(t)
			laterToken := f.issueToken(t, admin.ScopeRead)
			for _, backup := range backups {
				_, err := f.client.RestoreBackup(t.Context(), backup)
				require.NoError(t, err)
			}
			require.NoError(t, f.ScopedTokens.WaitUntilConfirmed(t.Context()))
			assert.Equal(t, http.StatusOK, f.sendRequest("GET /v1/nodes", laterToken, "").Code)
			for secret, expected := range map[string]int{"no-hash": http.StatusUnauthorized, "twice": http.StatusUnauthorized, "reissued": http.StatusOK} {
				assert.Equal(t, expected, f.sendRequest("GET /v1/nodes", "Bearer "+scopedTokenPrefix+secret, "").Code, "%s in order %d", secret, index)
			}
		}
	})
}

func TestChangesAfterARestoreWaitForTheNodesOfTheBackup(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		original, recovered := newFixture(t), newFixture(t)
		original.startBroadcast(t)
		original.issueToken(t, admin.ScopeRead)
		original.registerNode(t, "edge-1", topology.RoleEdge)
		original.registerNode(t, "control-1", topology.RoleControl)
		backup, err := original.client.Backup(t.Context())
		require.NoError(t, err)
		assert.Equal(t, map[string]topology.Role{"control-1": topology.RoleControl}, backup.NodeRoles)
		backup.NodeRoles["control-2"], backup.NodeRoles["edge-1"] = topology.RoleControl, topology.RoleEdge // Earlier releases list edges.
		restoreAndListNodes := func() (names []string) {
			_, err := recovered.client.RestoreBackup(t.Context(), backup)
			require.NoError(t, err)
			require.NoError(t, recovered.Roster.WaitUntilConfirmed(t.Context()))
			require.NoError(t, recovered.Channels.WaitUntilConfirmed(t.Context()))
			for _, node := range recovered.describeNodes().Nodes {
				names = append(names, node.Name)
			}
			return names
		}
		assert.Equal(t, []string{"control-1", "control-2"}, restoreAndListNodes())
		require.True(t, admin.IsPending(recovered.client.RevokeScopedToken(t.Context(), "read")))
		require.NoError(t, recovered.client.RemoveNode(t.Context(), "control-2"))
		backup.Channels["deleted"] = metadata.Channel{ID: 7}
		assert.Equal(t, []string{"control-1"}, restoreAndListNodes())

		backup.NodeRoles["a/b"] = topology.RoleEdge
		_, err = recovered.client.RestoreBackup(t.Context(), backup)
		require.ErrorContains(t, err, `node_roles has "a/b"`)
	})
}

func TestEndAfterARestoreIsRecordedWithoutABroadcast(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.client.RestoreBackup(t.Context(), admin.Backup{Version: backupVersion, Channels: map[string]metadata.Channel{"shop": {ID: 1}}})
		require.NoError(t, err)
		waitUntil(t, func() bool { return f.client.EndBroadcast(t.Context(), "shop") == nil })
		entry, err := f.States.Get(t.Context(), "shop")
		require.NoError(t, err)
		assert.Equal(t, partlog.EndRequested, entry.Value.EndReason)
		assert.True(t, entry.Value.IsRestored, "the state does not start from the floor")
	})
}
