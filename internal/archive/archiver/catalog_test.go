package archiver

import (
	"context"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
)

// addIdleChannels must precede the start of the nodes that are to know them.
func (c *testCluster) addIdleChannels(count int, revisions metadata.RetentionRevisions) {
	c.idleChannels = map[string]archive.Channel{}
	for index := range count {
		name := fmt.Sprint("idle-", index)
		c.idleChannels[name] = archive.Channel{ID: uint64(1000 + index), Name: name, Revisions: revisions}
	}
}

func TestChannelsThatNeverBroadcastCostNoRequest(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addIdleChannels(5000, metadata.RetentionRevisions{})
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		c.nodes[0].kill()
		time.Sleep(time.Minute)
		require.Less(t, c.store.CountRequests(), 20)
	})
}

func TestDeletionDoesNotWaitForTheScanOfTheCatalog(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const channelCount = 5000
		c.addIdleChannels(channelCount, metadata.RetentionRevisions{Retention: 1})
		c.recordShortBroadcast()
		require.NoError(t, c.readRecording().Delete(t.Context()))
		time.Sleep(listingInterval + 2*janitorInterval)
		count, _ := c.store.MeasureObjects("v1/objects/")
		require.Zero(t, count)
		count, _ = c.store.MeasureObjects("v1/channels/")
		require.Less(t, count, channelCount, "the scan has ended too early for this test")
	})
}

func TestScanStoresEveryChangedRetentionDespiteAnOutageOrTheLossOfAnArchiver(t *testing.T) {
	for _, isArchiverLost := range []bool{false, true} {
		runCluster(t, 2, func(c *testCluster) {
			const channelCount = 1000
			c.addIdleChannels(channelCount, metadata.RetentionRevisions{Retention: 1})
			c.startNodes(c.nodes...)
			time.Sleep(3 * time.Second)
			c.fault.Store(int32(storeRefuses))
			if time.Sleep(10 * time.Second); isArchiverLost {
				c.nodes[0].kill()
			}
			time.Sleep(time.Minute)
			c.fault.Store(int32(storeWorks))
			time.Sleep(time.Minute)
			count, _ := c.store.MeasureObjects("v1/channels/")
			require.Equal(t, channelCount, count)
		})
	}
}

func TestLabelsThatChangedWhileArchiversWereAwayAreStored(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.recordShortBroadcast()
		time.Sleep(2 * time.Minute)
		c.killArchivers()
		expected := metadata.Labels{"seller": "first"}
		c.update(func() { c.channel.Labels = expected })
		c.startNodes(c.nodes...)
		time.Sleep(2 * janitorInterval)
		stored, err := archive.New(c.store).ReadLastLabels(t.Context(), testID.ChannelID)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	})
}

// listingCounter counts the listings of reviews.
type listingCounter struct {
	objectstore.Store
	count *atomic.Int64
}

func (s listingCounter) List(ctx context.Context, prefix, afterKey string) iter.Seq2[objectstore.Entry, error] {
	if prefix == "v1/reviews/" {
		s.count.Add(1)
	}
	return s.Store.List(ctx, prefix, afterKey)
}

func TestFrequentReviewsNeedNoFurtherListing(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		const retentionSeconds, duration = 16, 5 * time.Minute
		c.channel.Settings.RetentionSeconds = retentionSeconds // A review is due every 4 s.
		c.startNodes(c.nodes...)
		c.broadcastFor(duration)
		recording := c.readRecording()
		require.Less(t, recording.GetEndNumber()-recording.FirstNumber, uint64(retentionSeconds+10))
		require.LessOrEqual(t, c.listingCount.Load(), int64(duration/listingInterval)+1)
	})
}
