package control

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/transport/memnet"
)

func TestKnownIssueSecondRecoveryFromANewerBackupLowersTheNumbers(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		_, newerBackup := newFixture(t).provisionPublicChannels(t, "shop")
		olderBackup := newerBackup
		olderBackup.CreatedAt, olderBackup.Channels = newerBackup.CreatedAt.Add(-24*time.Hour), nil
		var limits []uint64
		for _, backup := range []admin.Backup{olderBackup, newerBackup} {
			recovered := newFixture(t)
			recovered.restoreCompletely(t, backup)
			floor, err := recovered.States.ReadFloor(t.Context())
			require.NoError(t, err)
			limits = append(limits, floor.Value.SequenceLimit)
			time.Sleep(10 * time.Second)
		}
		require.Positive(t, limits[1])
		require.Less(t, limits[1], limits[0], "if the second recovery starts above the first, make this test assert that")
	})
	t.Skip("expected failure of MEDIA-605: the second recovery starts below the media sequence numbers of the first")
}

func TestKnownIssueChannelWhoseNameWasTakenBetweenRecoveriesCountsAsASuccessor(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store := archivetest.NewMemoryStore()
		_, backup := startLoggingFixture(t, store).provisionPublicChannels(t, "shop", "other")
		startLoggingFixture(t, store).provisionPublicChannels(t, "shop") // A backend is faster than the first restore.
		recovered := startLoggingFixture(t, store)
		recovered.restoreCompletely(t, backup)
		require.Zero(t, recovered.readChannel(t, "other").NameReleaseSeconds)
		require.NotZero(t, recovered.readChannel(t, "shop").NameReleaseSeconds, "if the channel accepts its own tokens, make this test assert that")
	})
	t.Skip("expected failure of HANG-609: the restored channel refuses its own tokens without vaselka_channel")
}

func TestKnownIssueControlNodeWithoutEtcdAcceptsARevokedToken(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		issued, err := f.client.CreateScopedToken(t.Context(), admin.ScopedTokenRequest{Name: "reader", Scopes: []admin.Scope{admin.ScopeRead}})
		require.NoError(t, err)
		cutOff := newFixtureWithEtcd(t, f.etcd)
		waitUntil(t, func() bool { return cutOff.ScopedTokens.Cached("reader").Exists() })
		sendRequest := func(node *fixture) int { return node.sendRequest("GET /v1/channels", "Bearer "+issued.Token, "").Code }
		require.Equal(t, http.StatusOK, sendRequest(cutOff))
		cutOff.Channels.GetClient().Close()
		require.NoError(t, f.client.RevokeScopedToken(t.Context(), "reader"))
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusUnauthorized, sendRequest(f))
		require.Equal(t, http.StatusOK, sendRequest(cutOff), "if the node refuses the token, make this test assert that")
	})
	t.Skip("expected failure of SECURITY-608: a node without etcd accepts an admin token a minute after its revocation")
}

// sizeCountingStore counts the bytes of conditional writes.
type sizeCountingStore struct {
	archivetest.MemoryStore
	writtenSize atomic.Int64
}

func (s *sizeCountingStore) CompareAndSwap(ctx context.Context, key string, expected objectstore.Version, data []byte) (objectstore.Version, error) {
	s.writtenSize.Add(int64(len(data)))
	return s.MemoryStore.CompareAndSwap(ctx, key, expected, data)
}

func TestKnownIssueRevocationCopiesAllRevokedViewers(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const viewerCount = 1000
		store := &sizeCountingStore{MemoryStore: archivetest.NewMemoryStore()}
		f := newFixture(t)
		f.Archive = archive.New(store)
		metadatatest.RunInBackground(t, f.RunAccessCopier)
		keys, _ := f.provisionPublicChannels(t, "shop")
		revokeViewers := func(firstIndex, count int) (writtenSize int64) {
			var viewerIDs []string
			for index := range count {
				viewerIDs = append(viewerIDs, fmt.Sprint("viewer-", firstIndex+index))
			}
			store.writtenSize.Store(0)
			require.NoError(t, f.Channels.RevokeViewers(t.Context(), "shop", keys["shop"].ChannelID, viewerIDs, time.Now().Add(time.Hour)))
			time.Sleep(time.Second)
			return store.writtenSize.Load()
		}
		firstSize := revokeViewers(0, 1)
		require.Positive(t, firstSize)
		for index := 1; index < viewerCount; index += 50 {
			revokeViewers(index, 50)
		}
		require.Greater(t, revokeViewers(2*viewerCount, 1), 100*firstSize, "if one revocation costs as much as the first, make this test assert that")
	})
	t.Skip("expected failure of HANG-603: one revocation writes all revoked viewers of its channel to the store")
}

func TestKnownIssueRestrictionWithSlowRoundTripsStaysPending(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.TokenKeys = new(token.Keys)
		f.startBroadcast(t)
		peers := &distantPeers{writerDelay: 3 * time.Second, witnessDelay: 2 * time.Second} // Each alone is within confirmationTimeout.
		f.Writers, f.EtcdMember = peers, peers
		for range 5 {
			response := f.sendRequest("PATCH /v1/channels/shop", "Bearer "+testToken, `{"suspended":true}`)
			require.Equal(t, http.StatusAccepted, response.Code, "if a repetition succeeds, make this test assert that")
		}
	})
	t.Skip("expected failure of STATE-602: each repetition gets 202, although the writer and the witnesses have the change")
}

func TestKnownIssueEarlierReleaseMakesAMistakenRestoresRestrictionsItsOwn(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		store := archivetest.NewMemoryStore()
		original := startLoggingFixture(t, store)
		original.provisionPublicChannels(t, "shop", "other")
		setSuspensions := func(isSuspended bool) admin.Backup {
			original.setAccess(t, "shop", true, isSuspended)
			original.setAccess(t, "other", true, isSuspended)
			_, backup := original.provisionPublicChannels(t)
			return backup
		}
		olderBackup, newerBackup := setSuspensions(true), setSuspensions(false)
		mistaken := startLoggingFixture(t, store)
		mistaken.restoreCompletely(t, olderBackup)
		_, err := mistaken.Channels.Update(t.Context(), "shop", func(entry channelEntry) (metadata.Channel, error) {
			entry.Value.Origin = nil // Each write by the fifth release drops this field.
			return entry.Value, nil
		})
		require.NoError(t, err)
		result := startLoggingFixture(t, store).restoreCompletely(t, newerBackup)
		require.Equal(t, []string{"shop"}, result.SuspendedNames, "if no channel is suspended, make this test assert that")
	})
	t.Skip("expected failure of HANG-609: a recovery from the newer backup has applied the older one's suspension")
}
