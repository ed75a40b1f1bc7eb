package control

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/memnet"
)

func newFixtureWithKeys(t *testing.T) *fixture {
	f := newFixture(t)
	var err error
	f.TokenKeys, err = token.ParseKeys(strings.Repeat("k", token.MinKeySize))
	require.NoError(t, err)
	f.startBroadcast(t)
	return f
}

func TestRevocationIsConfirmedByTheWriterAndOutlastsItsTokens(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixtureWithKeys(t)
		catalog := metadata.NewCatalog(f.Channels.GetClient())
		metadatatest.RunInBackground(t, catalog.Run)
		isRevoked := func() bool {
			require.NoError(t, catalog.WaitUntilConfirmed(t.Context()))
			return catalog.IsViewerRevoked("shop", 0, "ann")
		}
		issued, err := f.client.CreateToken(t.Context(), "shop", admin.TokenRequest{ViewerID: "ann", LifetimeSeconds: maxTokenLifetimeSeconds})
		require.NoError(t, err)
		f.revocationErr = errors.New("the writer does not reach etcd")
		require.True(t, admin.IsPending(f.client.RevokeViewer(t.Context(), "shop", "ann")))
		require.True(t, isRevoked())
		f.revocationErr = nil
		startTime := time.Now()
		require.NoError(t, f.client.RevokeViewer(t.Context(), "shop", "ann"))
		assert.Greater(t, time.Since(startTime), token.RevocationBound)

		f.Channels.RepairCatalog(t.Context())
		require.NoError(t, f.Channels.DeleteExpiredRevocations(t.Context(), issued.ExpiresAt.Add(token.ClockTolerance)))
		assert.True(t, isRevoked())
		require.NoError(t, f.Channels.DeleteExpiredRevocations(t.Context(), time.Now().Add(revocationLifetime)))
		assert.False(t, isRevoked())
	})
}

func TestRevocationsOfAChannelAreBounded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixtureWithKeys(t)
		viewers := make([]metadata.RevokedViewer, 10_000)
		channelID := f.readCatalogEntry(t, "shop").ID
		for index := range viewers {
			viewers[index] = metadata.RevokedViewer{ChannelID: channelID, ViewerID: fmt.Sprint(index)}
		}
		require.NoError(t, f.Channels.RestoreRevokedViewers(t.Context(), viewers))
		assertStatus(t, http.StatusTooManyRequests, f.client.RevokeViewer(t.Context(), "shop", "ann"))
		require.NoError(t, f.client.RevokeViewer(t.Context(), "shop", "7"), "a repetition needs no room")
		require.NoError(t, f.client.ReadmitViewer(t.Context(), "shop", "7"))
		require.NoError(t, f.client.RevokeViewer(t.Context(), "shop", "ann"))
	})
}

func TestConcurrentRevocationsShareWritesOfTheChannel(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixtureWithKeys(t)
		var writeCount atomic.Int64
		require.NoError(t, f.Channels.WaitUntilConfirmed(t.Context()))
		f.Channels.Subscribe(func(metadata.Change[metadata.Channel]) { writeCount.Add(1) })
		var requests sync.WaitGroup
		for index := range 150 {
			requests.Go(func() { assert.NoError(t, f.client.RevokeViewer(t.Context(), "shop", fmt.Sprint(index%120))) })
		}
		requests.Wait()
		list, err := f.client.ListRevokedViewers(t.Context(), "shop")
		require.NoError(t, err)
		assert.Len(t, list.Viewers, 120)
		assert.Less(t, writeCount.Load(), int64(30))
	})
}

func TestModeratorsTokenNeedsTheScopeThatSuspends(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixtureWithKeys(t)
		f.client.Token = strings.TrimPrefix(f.issueToken(t, admin.ScopePlayback), "Bearer ")
		_, err := f.client.CreateToken(t.Context(), "shop", admin.TokenRequest{Scope: token.ScopeModerator})
		assertStatus(t, http.StatusForbidden, err)
		for _, request := range []admin.TokenRequest{{Scope: "admin"}, {ViewerID: ".."}, {ViewerID: "a\nb"}, {ViewerID: strings.Repeat("a", 129)}} {
			_, err = f.client.CreateToken(t.Context(), "shop", request)
			assertStatus(t, http.StatusBadRequest, err)
		}
	})
}

func TestListsAreFilteredByLabels(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		for name, labels := range map[string]metadata.Labels{"a": {"seller": "42", "tier": "a=b"}, "b": {"seller": "42"}, "c": {"seller": "7"}, "d": nil} {
			_, err := f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: name, Labels: labels})
			require.NoError(t, err)
		}
		listNames := func(selectors ...string) (names string) {
			list, err := f.client.QueryChannels(t.Context(), admin.ChannelQuery{Labels: selectors})
			require.NoError(t, err)
			for _, channel := range list.Channels {
				names += channel.Name
			}
			return names
		}
		assert.Equal(t, []string{"abcd", "abc", "ab", "a", ""},
			[]string{listNames(), listNames("seller"), listNames("seller=42"), listNames("seller", "tier=a=b"), listNames("seller=")})
		_, err := f.client.UpdateSettings(t.Context(), "a", admin.SettingsPatch{Labels: &metadata.Labels{}})
		require.NoError(t, err)
		assert.Equal(t, "b", listNames("seller=42"))
		_, err = f.client.UpdateSettings(t.Context(), "a", admin.SettingsPatch{Labels: &metadata.Labels{"a b": "c"}})
		assertStatus(t, http.StatusBadRequest, err)
		_, err = f.client.QueryChannels(t.Context(), admin.ChannelQuery{Labels: []string{"=42"}})
		assertStatus(t, http.StatusBadRequest, err)
	})
}
