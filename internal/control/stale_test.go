package control

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
