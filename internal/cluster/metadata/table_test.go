package metadata_test

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 25*time.Second, 5*time.Millisecond, description)
}

func startTable(t *testing.T, client *metadata.Client) *metadata.Table[int] {
	table := metadata.NewTable[int](client, "numbers")
	metadatatest.RunInBackground(t, table.Run)
	require.NoError(t, table.WaitUntilLoaded(t.Context()))
	return table
}

func writeValue(t *testing.T, table *metadata.Table[int], key string, value int) metadata.Entry[int] {
	entry, err := table.Update(t.Context(), key, func(metadata.Entry[int]) (int, error) { return value, nil })
	require.NoError(t, err)
	return entry
}

func TestCompareAndSwapRequiresTheCurrentRevision(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		table := metadata.NewTable[int](metadatatest.StartEtcdInMemory(t).NewClient(t), "numbers")
		first, isSwapped, err := table.CompareAndSwap(t.Context(), "a", 0, 1)
		require.NoError(t, err)
		require.True(t, isSwapped)

		current, isSwapped, err := table.CompareAndSwap(t.Context(), "a", 0, 1)
		require.NoError(t, err)
		assert.False(t, isSwapped, "an equal value from another write is still a conflict")
		assert.Equal(t, first, current)

		second := writeValue(t, table, "a", 2)
		isAbsent, err := table.CompareAndDelete(t.Context(), "a", first.Revision)
		require.NoError(t, err)
		assert.False(t, isAbsent)
		isAbsent, err = table.CompareAndDelete(t.Context(), "a", second.Revision)
		require.NoError(t, err)
		assert.True(t, isAbsent)
	})
}

func TestConcurrentUpdatesAreNotLost(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		table := metadata.NewTable[int](metadatatest.StartEtcdInMemory(t).NewClient(t), "numbers")
		var tasks sync.WaitGroup
		for range 16 {
			tasks.Go(func() {
				_, err := table.Update(t.Context(), "a", func(entry metadata.Entry[int]) (int, error) { return entry.Value + 1, nil })
				assert.NoError(t, err)
			})
		}
		tasks.Wait()
		entry, err := table.Get(t.Context(), "a")
		require.NoError(t, err)
		assert.Equal(t, 16, entry.Value)
	})
}

func TestSubscriberSeesExistingEntriesAndThenChanges(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		first := writeValue(t, metadata.NewTable[int](client, "numbers"), "a", 1)
		table := startTable(t, client)
		changes := make(chan metadata.Change[int], 8)
		table.Subscribe(func(change metadata.Change[int]) { changes <- change })
		writeValue(t, metadata.NewTable[int](client, "numbers0"), "other", 9)
		second := writeValue(t, table, "a", 2)
		_, err := table.CompareAndDelete(t.Context(), "a", second.Revision)
		require.NoError(t, err)

		absent := metadata.Entry[int]{Key: "a"}
		assert.Equal(t, metadata.Change[int]{Previous: absent, Current: first}, <-changes)
		assert.Equal(t, metadata.Change[int]{Previous: first, Current: second}, <-changes)
		assert.Equal(t, metadata.Change[int]{Previous: second, Current: absent}, <-changes)
	})
}

func TestQuietTableIsConfirmedWhileOtherTablesChange(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		client := metadatatest.StartEtcdInMemory(t).NewClient(t)
		table := startTable(t, client)
		writeValue(t, metadata.NewTable[int](client, "other"), "a", 1)
		writtenAt := time.Now()
		waitUntil(t, "confirmation", func() bool { return table.ConfirmationTime().After(writtenAt) })
	})
}

func TestWatchRecoversFromCompaction(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		writer := metadata.NewTable[int](etcd.NewClient(t), "numbers")
		deleted := writeValue(t, writer, "deleted", 1)
		link := startProxy(t, etcd.Address)
		table := startTable(t, newProxiedClient(t, etcd, link))

		link.setTarget("")
		_, err := writer.CompareAndDelete(t.Context(), "deleted", deleted.Revision)
		require.NoError(t, err)
		added := writeValue(t, writer, "added", 2)
		_, err = etcd.Server.Server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: added.Revision, Physical: true})
		require.NoError(t, err)
		waitUntil(t, "staleness", func() bool { return !table.IsCurrent() })
		assert.Equal(t, []metadata.Entry[int]{deleted}, table.ListCached(), "the cache answers during the outage")

		link.setTarget(etcd.Address)
		waitUntil(t, "recovery", table.IsCurrent)
		assert.Equal(t, []metadata.Entry[int]{added}, table.ListCached())
	})
}

func TestWatchAndWritesLeaveASilentMember(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		members := []*proxy{startProxy(t, etcd.Address), startProxy(t, etcd.Address)}
		table := startTable(t, newProxiedClient(t, etcd, members...))
		// The first member is random, so each is paused in turn.
		for index, member := range members {
			member.pause()
			entry := writeValue(t, table, "a", index)
			waitUntil(t, "the write in the cache", func() bool { return table.Cached("a") == entry })
			member.resume()
		}
	})
}

func TestWatchRecoversWhenEtcdIsReplaced(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		original := metadatatest.StartEtcdInMemory(t)
		link := startProxy(t, original.Address)
		table := startTable(t, newProxiedClient(t, original, link))
		// The replacement reaches a higher revision with other keys, so the revision alone does not reveal it.
		replacement := metadatatest.StartEtcdInMemory(t, metadatatest.WithCertificate(original.Certificate))
		writer := metadata.NewTable[int](replacement.NewClient(t), "numbers")
		expected := []metadata.Entry[int]{writeValue(t, writer, "a", 1), writeValue(t, writer, "b", 2), writeValue(t, writer, "c", 3)}
		writeValue(t, table, "b", 7)
		require.Equal(t, expected[2].Revision, writeValue(t, table, "c", 9).Revision, "one key has an equal revision in both")
		old := writeValue(t, table, "old", 8)
		waitUntil(t, "the old key", func() bool { return table.Cached("old") == old })

		link.setTarget(replacement.Address)
		waitUntil(t, "the new keys only", func() bool { return assert.ObjectsAreEqual(expected, table.ListCached()) })
	})
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		_, err := etcd.Server.Server.Put(t.Context(), &etcdserverpb.PutRequest{
			Key: []byte("/vaselka/v1/numbers/future"), Value: []byte(`{"version":2,"value":1}`),
		})
		require.NoError(t, err)
		table := startTable(t, etcd.NewClient(t))
		_, err = table.Get(t.Context(), "future")
		assert.EqualError(t, err, "etcd key /vaselka/v1/numbers/future has format version 2, expected 1")
		entry := writeValue(t, table, "a", 1)
		waitUntil(t, "other keys", func() bool { return table.Cached("a") == entry })
	})
}

func TestEtcdRequiresAClientCertificate(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t)
	anonymous := &tls.Config{RootCAs: etcd.TLSConfig.RootCAs, ServerName: etcd.TLSConfig.ServerName}
	client, err := metadata.NewClient([]string{etcd.Address}, anonymous, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer client.Close()
	_, err = metadata.NewTable[int](client, "numbers").Get(t.Context(), "a")
	assert.ErrorIs(t, err, metadata.ErrUnavailable)
}

func TestConfirmationCoversAWriteThatASilentMemberWithholds(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		members := []*proxy{startProxy(t, etcd.Address), startProxy(t, etcd.Address)}
		table, writer := startTable(t, newProxiedClient(t, etcd, members...)), metadata.NewTable[int](etcd.NewClient(t), "numbers")
		for index, member := range members {
			member.pause()
			entry := writeValue(t, writer, "a", index)
			require.NoError(t, table.WaitUntilConfirmed(t.Context()))
			require.Equal(t, entry, table.Cached("a"))
			member.resume()
		}
	})
}
