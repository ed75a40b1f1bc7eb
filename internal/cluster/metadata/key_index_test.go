package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestKeyAloneSelectsOneChannel(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		channels := metadata.NewChannels(metadatatest.StartEtcdInMemory(t).NewClient(t))
		require.NoError(t, channels.MarkPopulated(t.Context()))
		metadatatest.RunInBackground(t, channels.Run)
		createChannel := func(name string) {
			_, err := channels.Create(t.Context(), name, metadata.Channel{ID: 1, StreamKeys: []metadata.StreamKey{metadata.NewStreamKey("secret")}})
			require.NoError(t, err)
		}
		_, err := channels.FindByStreamKey(t.Context(), "secret")
		require.ErrorIs(t, err, metadata.ErrWrongStreamKey)

		createChannel("shop")
		name, err := channels.FindByStreamKey(t.Context(), "secret")
		require.NoError(t, err, "a key works as soon as it is issued")
		require.Equal(t, "shop", name)

		createChannel("other")
		require.NoError(t, channels.WaitUntilConfirmed(t.Context()))
		_, err = channels.FindByStreamKey(t.Context(), "secret")
		require.ErrorContains(t, err, "2 channels have it")

		_, err = channels.Delete(t.Context(), "shop")
		require.NoError(t, err)
		name, err = channels.FindByStreamKey(t.Context(), "secret")
		require.NoError(t, err)
		require.Equal(t, "other", name)
	})
}
