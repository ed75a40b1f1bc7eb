package metadata_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
)

// startHistory returns an etcd whose history has the given ID, and whose table "keys" has the key "shop".
func startHistory(t *testing.T, historyID string) (*metadatatest.Etcd, *metadata.Table[string]) {
	etcd := metadatatest.StartEtcd(t)
	client := etcd.NewClient(t)
	replaceValue(t, metadata.NewTable[string](client, "history"), "id", historyID)
	table := metadata.NewTable[string](client, "keys")
	replaceValue(t, table, "shop", "revoked")
	return etcd, table
}

func replaceValue(t *testing.T, table *metadata.Table[string], key, value string) {
	_, err := table.Update(t.Context(), key, func(metadata.Entry[string]) (string, error) { return value, nil })
	require.NoError(t, err)
}

func TestClientRefusesAnEtcdThatLacksWhatItHasSeen(t *testing.T) {
	t.Parallel()
	rotate := func(t *testing.T, table *metadata.Table[string]) { replaceValue(t, table, "shop", "current") }
	remove := func(t *testing.T, table *metadata.Table[string]) {
		entry, err := table.Get(t.Context(), "shop")
		require.NoError(t, err)
		_, err = table.CompareAndDelete(t.Context(), "shop", entry.Revision)
		require.NoError(t, err)
	}
	for name, test := range map[string]struct {
		lostChange func(*testing.T, *metadata.Table[string])
		historyID  string
		// laterKeys are written in place of lostChange.
		laterKeys []string
		isRefused bool
	}{
		"lower revision":                 {rotate, "same", nil, true},
		"revision reused for other keys": {rotate, "same", []string{"a", "b"}, true},
		"revision reused for the key":    {rotate, "same", []string{"shop"}, true},
		"key written again":              {rotate, "same", []string{"a", "shop"}, true},
		"lost deletion":                  {remove, "same", []string{"a", "b"}, true},
		"rebuilt":                        {rotate, "other", nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "witness")
			original, writer := startHistory(t, "same")
			client := original.NewClient(t)
			cache := metadata.NewTable[string](client, "keys")
			stopCache := metadatatest.RunInBackground(t, cache.Run)
			stopSaving := metadatatest.RunInBackground(t, func(ctx context.Context) { client.SaveWitness(ctx, path) })
			require.NoError(t, cache.WaitUntilLoaded(t.Context()))
			test.lostChange(t, writer)
			require.NoError(t, cache.WaitUntilConfirmed(t.Context()))
			stopCache()
			stopSaving()
			replaceValue(t, writer, "shop", "later")
			require.NoError(t, client.CheckWitness(t.Context(), client.GetWitness()), "a later change is no rollback")

			successor, writer := startHistory(t, test.historyID)
			for _, key := range test.laterKeys {
				replaceValue(t, writer, key, "revoked")
			}
			client = successor.NewClient(t)
			client.LoadWitness(path)
			cache = metadata.NewTable[string](client, "keys")
			metadatatest.RunInBackground(t, cache.Run)
			require.Eventually(t, func() bool { return client.GetRollbackError() != nil || cache.Cached("shop").Exists() }, 20*time.Second, time.Millisecond)
			_, readErr := cache.Get(t.Context(), "shop")
			_, _, writeErr := cache.CompareAndSwap(t.Context(), "new", 0, "")
			assert.Equal(t, test.isRefused, !cache.Cached("shop").Exists())
			assert.Equal(t, test.isRefused, readErr != nil, readErr)
			assert.Equal(t, test.isRefused, writeErr != nil, writeErr)
		})
	}
}

func TestWitnessFileWithAFlippedBitIsIgnored(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "witness")
	server, writer := startHistory(t, "same")
	client := server.NewClient(t)
	cache := metadata.NewTable[string](client, "keys")
	metadatatest.RunInBackground(t, cache.Run)
	stopSaving := metadatatest.RunInBackground(t, func(ctx context.Context) { client.SaveWitness(ctx, path) })
	require.NoError(t, cache.WaitUntilLoaded(t.Context()))
	replaceValue(t, writer, "shop", "current")
	require.NoError(t, cache.WaitUntilConfirmed(t.Context()))
	stopSaving()
	data, err := os.ReadFile(path)
	require.NoError(t, err)

	restarted := server.NewClient(t)
	for index := range data {
		damaged := slices.Clone(data)
		damaged[index] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		restarted.LoadWitness(path)
		require.Zero(t, restarted.GetWitness(), "%s", damaged)
	}
	require.NoError(t, os.WriteFile(path, data, 0o600))
	restarted.LoadWitness(path)
	assert.Equal(t, client.GetWitness(), restarted.GetWitness())
}

func TestClientRefusesThePredecessorOfAPopulatedEtcd(t *testing.T) {
	t.Parallel()
	for _, isPopulated := range []bool{false, true} {
		previous, recovered := metadatatest.StartEtcd(t), metadatatest.StartEtcd(t)
		require.NoError(t, metadata.NewChannels(previous.NewClient(t)).MarkPopulated(t.Context()))
		client := recovered.NewClient(t)
		channels := metadata.NewChannels(client)
		metadatatest.RunInBackground(t, channels.Run)
		if isPopulated {
			require.NoError(t, channels.MarkPopulated(t.Context()))
		}
		require.NoError(t, channels.WaitUntilConfirmed(t.Context()))
		err := previous.NewClient(t).CheckWitness(t.Context(), client.GetWitness())
		assert.Equal(t, isPopulated, err != nil, err)
	}
}

func TestWitnessOfAYoungerClusterCountsOnlyAtItsAddresses(t *testing.T) {
	t.Parallel()
	path, older := filepath.Join(t.TempDir(), "witness"), metadatatest.StartEtcd(t)
	require.NoError(t, metadata.NewChannels(older.NewClient(t)).MarkPopulated(t.Context()))
	younger := metadatatest.StartEtcdWithCertificate(t, older.Certificate)
	client := younger.NewClient(t)
	for range 2 { // The second call probes the populated etcd.
		require.NoError(t, metadata.NewChannels(client).MarkPopulated(t.Context()))
	}
	metadatatest.RunInBackground(t, func(ctx context.Context) { client.SaveWitness(ctx, path) })()
	younger.Stop()
	for _, addresses := range [][]string{{older.Address}, {older.Address, younger.Address}} {
		moved, err := metadata.NewClient(addresses, older.TLSConfig, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(moved.Close)
		moved.LoadWitness(path)
		err = metadata.NewChannels(moved).MarkPopulated(t.Context())
		assert.Equal(t, slices.Contains(addresses, younger.Address), err != nil, err)
	}
}

func TestAnswerOfThePreviousEtcdIsRefusedBeforeTheNextProbe(t *testing.T) {
	t.Parallel()
	previous, _ := startHistory(t, "previous")
	recovered := metadatatest.StartConfiguredEtcd(t, func(config *etcdserver.Config) {
		config.Certificate, config.Members[config.Name] = previous.Certificate, "127.0.0.2:0" // The address determines the cluster ID.
	})
	require.NoError(t, metadata.NewChannels(recovered.NewClient(t)).MarkPopulated(t.Context()))
	for { // A client starts at a random member.
		client, err := metadata.NewClient([]string{recovered.Address, previous.Address}, previous.TLSConfig, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(client.Close)
		require.NoError(t, metadata.NewChannels(client).MarkPopulated(t.Context()))
		if client.GetWitness().HistoryID != "previous" {
			recovered.Stop()
			_, err = metadata.NewTable[string](client, "keys").Get(t.Context(), "shop")
			require.ErrorIs(t, err, metadata.ErrUnavailable)
			return
		}
	}
}
