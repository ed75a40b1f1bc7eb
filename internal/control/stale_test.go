package control

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/transport/memnet"
)

func TestNodeWithoutEtcdAnswersReadsButExportsNoTotals(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		_, err := f.client.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "reader", Scopes: []admin.Scope{admin.ScopeRead}})
		require.NoError(t, err)
		waitUntil(t, func() bool {
			return f.ScopedTokens.Cached("reader").Exists() && f.Channels.IsCurrent() && f.Directory.IsCurrent()
		})
		assert.Positive(t, testutil.CollectAndCount(clusterCollector{f.API}))

		f.etcd.Server.Server.HardStop()
		waitUntil(t, func() bool { return !f.Directory.IsCurrent() && !f.Channels.IsCurrent() })
		assert.Zero(t, testutil.CollectAndCount(clusterCollector{f.API}))
		channels, err := f.client.QueryChannels(t.Context(), admin.ChannelQuery{})
		require.NoError(t, err)
		assert.True(t, channels.IsStale)
		tokens, err := f.client.ListScopedTokens(t.Context())
		require.NoError(t, err)
		assert.Len(t, tokens.Tokens, 1)
	})
}

// localMember is an EtcdMember that has only a store.
type localMember struct {
	EtcdMember
	store metadata.LocalStore
}

func (m localMember) GetLocalStore() metadata.LocalStore { return m.store }

func TestEachReadWithoutEtcdIsMarkedAtOnce(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"channels", "channels/shop", "channels/shop/viewers", "channels/shop/outputs", "admin-tokens", "regions", "pathways", "revoked-certificates"} {
		memnet.RunTest(t, func(t *testing.T) {
			f, replica := newFixture(t), metadatatest.StartEtcdInMemory(t)
			for _, channels := range []*metadata.Channels{f.Channels, metadata.NewChannels(replica.NewClient(t))} {
				_, err := channels.Create(t.Context(), "shop", metadata.Channel{ID: 7})
				require.NoError(t, err)
				require.NoError(t, channels.RevokeViewers(t.Context(), "shop", 7, []string{"ann"}, time.Time{}))
			}
			f.EtcdMember = localMember{store: replica.Server.Server}
			read := func(path string, expectedStatus int) string {
				request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/"+path, nil), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+testToken)
				f.ServeHTTP(response, request)
				require.Equal(t, expectedStatus, response.Code, "%s: %s", path, response.Body)
				return response.Body.String()
			}
			read("channels/shop/outputs/absent", http.StatusNotFound)
			current := read(path, http.StatusOK)
			require.NotContains(t, current, `"stale"`, path)
			require.NoError(t, f.Channels.WaitUntilConfirmed(t.Context()))

			f.etcd.Server.Server.HardStop()
			require.Equal(t, strings.TrimSuffix(current, "}\n")+`,"stale":true}`+"\n", read(path, http.StatusOK), path)
			read("channels/shop/outputs/absent", http.StatusServiceUnavailable)
		})
	}
}

func TestKnownIssueUsageByLabelNeedsEtcd(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		channel := f.createRecordedChannel(t, "shop")
		channel.Labels = metadata.Labels{"seller": "42"}
		f.recordBroadcast(t, channel, 1, monthEnd, true)
		getStatus := func(target string) int { return f.sendRequest(target, "Bearer "+testToken, "").Code }
		require.Equal(t, http.StatusOK, getStatus("GET /v1/usage?label=seller=42"))

		f.etcd.Server.Server.HardStop()
		require.Equal(t, http.StatusOK, getStatus("GET /v1/usage"))
		require.Equal(t, http.StatusServiceUnavailable, getStatus("GET /v1/usage?label=seller=42"), "if the filter works without etcd, make this test assert that")
	})
	t.Skip("expected failure of STATE-607: without etcd, usage by label gets 503")
}

func TestUnknownAdminTokenIsUndecidedWithoutEtcd(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newArchiveFixture(t)
		f.createRecordedChannel(t, "shop")
		revoked, err := f.client.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "reader", Scopes: []admin.Scope{admin.ScopeRead}})
		require.NoError(t, err)
		require.Equal(t, http.StatusNoContent, f.sendRequest("DELETE /v1/admin-tokens/reader", "Bearer "+testToken, "").Code)
		getStatus := func(token string) int { return f.sendRequest("GET /v1/channels", "Bearer "+token, "").Code }
		require.Equal(t, http.StatusUnauthorized, getStatus(scopedTokenPrefix+"new"))

		f.etcd.Server.Server.HardStop()
		require.Equal(t, http.StatusServiceUnavailable, getStatus(scopedTokenPrefix+"new"), "another control node may have issued it")
		require.Equal(t, http.StatusUnauthorized, getStatus(revoked.Token))
		require.Equal(t, http.StatusUnauthorized, getStatus("wrong"))
	})
}
