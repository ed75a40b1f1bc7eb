package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestEtcdIsEitherWithdrawnOrPopulated(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		for _, hasChannel := range []bool{false, true} {
			etcd := metadatatest.StartEtcdInMemory(t)
			channels := metadata.NewChannels(etcd.NewClient(t))
			require.NoError(t, metadata.SendProbe(t.Context(), channels.GetClient()))
			if hasChannel {
				require.NoError(t, channels.MarkPopulated(t.Context()))
			}
			require.NoError(t, metadata.WithdrawIfEmpty(t.Context(), etcd.Server.Server))
			isPopulated, isWithdrawn := metadata.ReadLocalHistory(t.Context(), etcd.Server.Server)
			require.Equal(t, []bool{hasChannel, !hasChannel}, []bool{isPopulated, isWithdrawn})
			isCreated, _ := channels.Create(t.Context(), "shop", metadata.Channel{ID: 1})
			require.Equal(t, hasChannel, isCreated)
		}
	})
}
