package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
)

func TestWitnessDetectsAForkAfterACompaction(t *testing.T) {
	t.Parallel()
	original, writer := startHistory(t, "same")
	fork := metadatatest.StartEtcd(t)
	snapshot, err := original.Server.Server.Range(t.Context(), &etcdserverpb.RangeRequest{Key: []byte("/"), RangeEnd: []byte("0")})
	require.NoError(t, err)
	for _, pair := range snapshot.Kvs {
		_, err := fork.Server.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: pair.Key, Value: pair.Value})
		require.NoError(t, err)
	}
	readWitness := func() metadata.Witness {
		client := original.NewClient(t)
		cache := metadata.NewTable[string](client, "keys")
		defer metadatatest.RunInBackground(t, cache.Run)()
		require.NoError(t, cache.WaitUntilLoaded(t.Context()))
		return client.GetWitness()
	}
	readEpochs := func(etcd *metadatatest.Etcd) metadata.EpochList {
		epochs, err := metadata.ReadEpochList(t.Context(), etcd.Server.Server)
		require.NoError(t, err)
		return epochs
	}
	commonWitness := readWitness()
	replaceValue(t, writer, "lost", "")
	lostWitness, lostEpochs := readWitness(), readEpochs(original)

	for _, etcd := range []*metadatatest.Etcd{original, fork} {
		for range 3 {
			require.NoError(t, metadata.StartEpoch(t.Context(), etcd.Server.Server))
		}
		_, err := etcd.Server.Server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: lostWitness.Revision + 1})
		require.NoError(t, err)
		require.NoError(t, etcd.NewClient(t).CheckWitness(t.Context(), commonWitness))
		assert.Equal(t, etcd == fork, readEpochs(etcd).HasDivergedFrom(lostEpochs))
		assert.Equal(t, etcd == fork, lostEpochs.HasDivergedFrom(readEpochs(etcd)))
	}
	require.ErrorContains(t, fork.NewClient(t).CheckWitness(t.Context(), lostWitness), "started from old data")
	client := original.NewClient(t)
	for range 20 { // The witness's epoch leaves the list.
		require.NoError(t, client.CheckWitness(t.Context(), lostWitness))
		require.NoError(t, metadata.StartEpoch(t.Context(), original.Server.Server))
	}
}
