package control

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func (f *fixture) issueToken(t *testing.T, scope admin.Scope) (authorization string) {
	issued, err := f.client.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: string(scope), Scopes: []admin.Scope{scope}})
	require.NoError(t, err)
	return "Bearer " + issued.Token
}

func TestScopedTokenAllowsOnlyItsOperations(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		const cuesPath, viewersPath = " /v1/channels/{name}/cues", " /v1/channels/{name}/viewers"
		for scope, expected := range map[admin.Scope][]string{
			admin.ScopeCues:     {"GET" + cuesPath, "POST" + cuesPath, "PATCH" + cuesPath + "/{id}", "DELETE" + cuesPath + "/{id}", "POST /v1/channels/{name}/captions"},
			admin.ScopePlayback: {"POST /v1/channels/{name}/tokens", "GET" + viewersPath, "DELETE" + viewersPath + "/{id}", "PUT" + viewersPath + "/{id}"},
			admin.ScopeRead: {
				"GET /v1/channels", "GET /v1/channels/{name}", "GET /v1/nodes", "GET /v1/pathways", "GET /v1/channels/{name}/outputs", "GET /v1/channels/{name}/outputs/{id}", "GET /v1/regions",
				"GET /v1/channels/{name}/broadcasts", "GET /v1/channels/{name}/broadcasts/{id}", "GET /v1/usage", "GET /v1/archive/channels",
			},
		} {
			authorization := f.issueToken(t, scope)
			var allowed []string
			for _, route := range f.listRoutes() {
				if f.sendRequest(route.pattern, authorization, "").Code != http.StatusForbidden {
					allowed = append(allowed, route.pattern)
				}
			}
			assert.ElementsMatch(t, expected, allowed, scope)
		}
	})
}

func TestScopedTokenSurvivesARestoreAndAnEtcdOutageUnlessRevoked(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		source, target := newFixture(t), newFixture(t)
		require.NoError(t, source.Channels.MarkPopulated(t.Context()))
		authorization := source.issueToken(t, admin.ScopeRead)
		backup, err := source.client.Backup(t.Context())
		require.NoError(t, err)
		require.NoError(t, source.client.RevokeScopedToken(t.Context(), "read"))
		for f, expected := range map[*fixture]int{source: http.StatusUnauthorized, target: http.StatusOK} {
			_, err = f.client.RestoreBackup(t.Context(), backup)
			require.NoError(t, err)
			require.NoError(t, f.ScopedTokens.WaitUntilConfirmed(t.Context()))
			f.etcd.Stop()
			assert.Equal(t, expected, f.sendRequest("GET /v1/nodes", authorization, "").Code)
		}
	})
}

func TestChannelListIsPagedAndFiltered(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBroadcast(t)
		for _, name := range []string{"a", "b", "z"} {
			_, err := f.client.ProvisionChannel(t.Context(), name, "")
			require.NoError(t, err)
		}
		listPages := func(query admin.ChannelQuery) (pages [][]string) {
			for {
				list, err := f.client.QueryChannels(t.Context(), query)
				require.NoError(t, err)
				var names []string
				for _, channel := range list.Channels {
					names = append(names, channel.Name)
				}
				if pages, query.After = append(pages, names), list.NextAfter; query.After == "" {
					return pages
				}
			}
		}
		assert.Equal(t, [][]string{{"a", "b"}, {"shop", "z"}}, listPages(admin.ChannelQuery{Limit: 2}))
		assert.Equal(t, [][]string{{"shop"}}, listPages(admin.ChannelQuery{Limit: 1, IsLive: new(true)}))
		assert.Equal(t, [][]string{{"a", "b", "z"}}, listPages(admin.ChannelQuery{IsLive: new(false)}))
	})
}

func TestCatalogFollowsChannelsAndIsRepaired(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f, ctx := newFixture(t), t.Context()
		catalog := metadata.NewCatalog(f.etcd.NewClient(t))
		assertCatalog := func(expected map[string]bool) {
			t.Helper()
			entries, err := catalog.List(ctx)
			require.NoError(t, err)
			isPublicByName := map[string]bool{}
			for _, entry := range entries {
				isPublicByName[entry.Key] = entry.Value.IsPublic
			}
			assert.Equal(t, expected, isPublicByName)
		}
		for _, name := range []string{"open", "private", "deleted"} {
			_, err := f.client.ProvisionChannel(ctx, name, "")
			require.NoError(t, err)
		}
		_, err := f.client.UpdateSettings(ctx, "open", admin.SettingsPatch{IsPublic: new(true)})
		require.NoError(t, err)
		require.NoError(t, f.client.DeleteChannel(ctx, "deleted"))
		assertCatalog(map[string]bool{".deleted/deleted": false, "open": true, "private": false})

		// A release without a catalog writes only the table of channels.
		_, _, err = f.Channels.CompareAndSwap(ctx, "old", 0, metadata.Channel{ID: 1})
		require.NoError(t, err)
		private, err := f.Channels.Get(ctx, "private")
		require.NoError(t, err)
		_, err = f.Channels.CompareAndDelete(ctx, "private", private.Revision)
		require.NoError(t, err)
		f.Channels.RepairCatalog(ctx)
		assertCatalog(map[string]bool{"open": true, "old": false, ".complete": false, ".deleted/deleted": false})
	})
}
