package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestAuthenticate(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		link := startProxy(t, etcd.Address)
		channels := metadata.NewChannels(newProxiedClient(t, etcd, link))
		require.NoError(t, channels.MarkPopulated(t.Context()))
		secret := metadata.GenerateSecret()
		_, _, err := channels.CompareAndSwap(t.Context(), "shop", 0, metadata.Channel{ID: 7, StreamKeys: []metadata.StreamKey{metadata.NewStreamKey(secret)}})
		require.NoError(t, err)

		stored, err := etcd.Server.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("/vaselka/v1/channels/shop")})
		require.NoError(t, err)
		assert.NotContains(t, string(stored.Kvs[0].Value), secret)

		channel, err := channels.Authenticate(t.Context(), "shop", secret)
		require.NoError(t, err, "a key works before the cache has it")
		assert.Equal(t, uint64(7), channel.Value.ID)
		_, err = channels.Authenticate(t.Context(), "shop", "")
		assert.ErrorIs(t, err, metadata.ErrWrongStreamKey)
		_, err = channels.Authenticate(t.Context(), "other", secret)
		assert.ErrorIs(t, err, metadata.ErrUnknownChannel)

		metadatatest.RunInBackground(t, channels.Run)
		require.NoError(t, channels.WaitUntilLoaded(t.Context()))
		link.setTarget("")
		_, err = channels.Authenticate(t.Context(), "shop", secret)
		assert.NoError(t, err, "a cached key works while etcd is down")
		_, err = channels.Authenticate(t.Context(), "shop", "unknown")
		assert.ErrorIs(t, err, metadata.ErrUnavailable)
	})
}
