package control

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/control/admin"
)

func TestOlderBackupRevivesNoTokenAfterARecovery(t *testing.T) {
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
}

func TestNewerBackupRevokesTheTokensOfAnOlderOne(t *testing.T) {
	t.Parallel()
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
}

func TestClusterThatAwaitsItsRestoreConfirmsNoAbsence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	assertStatuses := func(absent, backup, unknownToken int) {
		for _, pattern := range []string{"DELETE /v1/channels/a", "DELETE /v1/channels/a/keys/1", "POST /v1/channels/a/end", "DELETE /v1/admin-tokens/a"} {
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
}
