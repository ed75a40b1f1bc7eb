package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

func TestCatalogAwaitsOnlyRevisionsOfItsOwnHistory(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := startHistory(t, "current")
		catalog := metadata.NewCatalog(etcd.NewClient(t))
		metadatatest.RunInBackground(t, catalog.Run)
		for historyID, expected := range map[string]bool{"previous": true, "current": false, "curr": false, "": false} {
			require.NoError(t, catalog.WaitUntilConfirmed(t.Context()))
			_, isCurrent := catalog.FindID("shop", historyID, catalog.Revision()+1000)
			assert.Equal(t, expected, isCurrent, "history ID %q", historyID)
		}
	})
}

func TestCatalogReportsEachDeletionOnceAlsoAfterALateLoad(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := startHistory(t, "current")
		channels := metadata.NewChannels(etcd.NewClient(t))
		metadatatest.RunInBackground(t, channels.ReclaimDeletedEntries)
		type deletion struct {
			name     string
			entry    metadata.CatalogEntry
			revision int64
		}
		startCatalog := func() (listDeletions func() []deletion) {
			catalog, deletions := metadata.NewCatalog(etcd.NewClient(t)), make(chan deletion, 10)
			catalog.SubscribeToDeletions(func(last metadata.Entry[metadata.CatalogEntry], revision int64) {
				assert.True(t, last.Exists())
				deletions <- deletion{last.Key, last.Value, revision}
			})
			metadatatest.RunInBackground(t, catalog.Run)
			return func() (listed []deletion) {
				require.NoError(t, catalog.WaitUntilConfirmed(t.Context()))
				for len(deletions) > 0 {
					listed = append(listed, <-deletions)
				}
				return listed
			}
		}
		_, err := channels.Create(t.Context(), "shop", metadata.Channel{ID: 7, Settings: metadata.ChannelSettings{IsPublic: true}})
		require.NoError(t, err)
		listDeletions := startCatalog()
		require.Empty(t, listDeletions())
		_, err = channels.Delete(t.Context(), "shop")
		require.NoError(t, err)
		expected := listDeletions()
		require.Len(t, expected, 1)
		require.Equal(t, deletion{"shop", metadata.CatalogEntry{ID: 7, IsPublic: true}, expected[0].revision}, expected[0])
		channels.RepairCatalog(t.Context())
		time.Sleep(16 * time.Second)
		require.Equal(t, expected, startCatalog()())
		time.Sleep(20 * time.Second)
		require.Empty(t, startCatalog()())
		require.Empty(t, listDeletions())
	})
}
