package control

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/control/admin"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

// labelFixture has the channel "shop", and the seller that each queued event is expected to name.
type labelFixture struct {
	*webhookFixture
	expectedSellers []string
}

func (f *labelFixture) createShop(t *testing.T, seller string) uint64 {
	key, err := f.client.CreateChannel(t.Context(), admin.CreateChannelRequest{Name: "shop", Labels: metadata.Labels{"seller": seller}})
	require.NoError(t, err)
	return key.ChannelID
}

func (f *labelFixture) setLabels(t *testing.T, labels metadata.Labels) {
	_, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{Labels: &labels})
	require.NoError(t, err)
}

func (f *labelFixture) queueEvent(t *testing.T, channelID uint64, expectedSeller string) {
	index := len(f.expectedSellers)
	batch := storedBatch{EventBatch: replication.EventBatch{ChannelID: channelID}, Webhooks: []admin.Event{{ID: strconv.Itoa(index)}}}
	_, _, err := metadata.NewTable[storedBatch](f.States.GetClient(), replication.OutboxTableName).CompareAndSwap(t.Context(), fmt.Sprintf("shop/r%d", index), 0, batch)
	require.NoError(t, err)
	f.expectedSellers = append(f.expectedSellers, expectedSeller)
}

func (f *labelFixture) requireSellers(t *testing.T) {
	f.waitForEvents(t, len(f.expectedSellers))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var sellers []string
	for _, event := range f.events {
		sellers = append(sellers, event.Labels["seller"])
	}
	require.Equal(t, f.expectedSellers, sellers)
}

func (f *labelFixture) countReplacedLabels(t *testing.T) int {
	entries, err := metadata.NewTable[metadata.Labels](f.States.GetClient(), "replaced-labels").List(t.Context())
	require.NoError(t, err)
	return len(entries)
}

func TestLateWebhookHasTheLabelsOfItsRevisionWithoutEtcdHistory(t *testing.T) {
	t.Parallel()
	for _, isDeletionForgotten := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeletionForgotten=", isDeletionForgotten), func(t *testing.T) {
			t.Parallel()
			memnet.RunTest(t, func(t *testing.T) {
				var isReceiverUp atomic.Bool
				f := &labelFixture{webhookFixture: newWebhookFixture(t, func(*http.Request, admin.Event) bool { return isReceiverUp.Load() })}
				firstID := f.createShop(t, "first")
				f.queueEvent(t, firstID, "first")
				f.setLabels(t, metadata.Labels{"seller": "unused"})
				f.setLabels(t, metadata.Labels{})
				f.queueEvent(t, firstID, "")
				f.setLabels(t, metadata.Labels{"seller": "last"})
				f.queueEvent(t, firstID, "last")
				require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
				secondID := f.createShop(t, "successor")
				f.queueEvent(t, firstID, "last")
				f.queueEvent(t, secondID, "successor")
				f.setLabels(t, metadata.Labels{"seller": "present"})
				f.queueEvent(t, secondID, "present")
				_, err := f.client.UpdateSettings(t.Context(), "shop", admin.SettingsPatch{IsHistoryOnly: new(true)})
				require.NoError(t, err)
				if isDeletionForgotten {
					deleted := metadata.NewTable[metadata.DeletedChannel](f.States.GetClient(), "last-channel-states")
					_, err := deleted.CompareAndDelete(t.Context(), "absent", 0, deleted.BuildClearing())
					require.NoError(t, err)
				}
				require.NoError(t, f.DefragmentEtcd(t.Context())) // It discards the history.

				sender := f.newSender(t, "control-1")
				sender.Channels = metadata.NewChannels(f.etcd.NewClient(t))
				metadatatest.RunInBackground(t, sender.Channels.Run)
				metadatatest.RunInBackground(t, sender.Run)
				time.Sleep(labelReclaimInterval + time.Second)
				replacedCount := f.countReplacedLabels(t)
				isReceiverUp.Store(true)
				time.Sleep(labelReclaimInterval)
				f.requireSellers(t)
				require.Equal(t, 4, replacedCount, "only the labels without an event are reclaimed")
				time.Sleep(labelReclaimInterval)
				require.Zero(t, f.countReplacedLabels(t))
			})
		})
	}
}

func TestDeletedChannelsLastWebhookKeepsItsLabelsWhenItsIDIsUsedAgain(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := &labelFixture{webhookFixture: newWebhookFixture(t, acceptEveryEvent)}
		channelID := f.createShop(t, "first")
		require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
		f.queueEvent(t, channelID, "first")
		sender := f.newSender(t, "control-1")
		sender.Channels = metadata.NewChannels(f.etcd.NewClient(t))
		successor := metadata.Channel{ID: channelID, Settings: metadata.ChannelSettings{Labels: metadata.Labels{"seller": "second"}}}
		isCreated, err := sender.Channels.CreateWithUsedID(t.Context(), "shop", successor, func() error { return nil })
		require.NoError(t, err)
		require.True(t, isCreated)
		f.queueEvent(t, channelID, "second")
		metadatatest.RunInBackground(t, sender.Channels.Run)
		metadatatest.RunInBackground(t, sender.Run)
		f.requireSellers(t)
	})
}

func TestWebhookLacksTheLabelsOfAnotherNameWithItsID(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := &labelFixture{webhookFixture: newWebhookFixture(t, acceptEveryEvent)}
		channelID := f.createShop(t, "first")
		require.NoError(t, f.client.DeleteChannel(t.Context(), "shop"))
		f.queueEvent(t, channelID, "first")
		sender := f.newSender(t, "control-1")
		sender.Channels = metadata.NewChannels(f.etcd.NewClient(t))
		successor := metadata.Channel{ID: channelID, Settings: metadata.ChannelSettings{Labels: metadata.Labels{"seller": "second"}}}
		_, err := sender.Channels.CreateWithUsedID(t.Context(), "other", successor, func() error { return nil })
		require.NoError(t, err)
		_, err = sender.Channels.Delete(t.Context(), "other")
		require.NoError(t, err)
		f.queueEvent(t, channelID, "first")
		metadatatest.RunInBackground(t, sender.Channels.Run)
		metadatatest.RunInBackground(t, sender.Run)
		f.requireSellers(t)
	})
}

func TestWebhookIgnoresACacheThatIsBehindItsRevision(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := &labelFixture{webhookFixture: newWebhookFixture(t, acceptEveryEvent)}
		channelID := f.createShop(t, "first")
		sender := f.newSender(t, "control-1")
		sender.Channels = metadata.NewChannels(f.etcd.NewClient(t))
		cacheContext, stopCache := context.WithCancel(t.Context())
		go func() {
			_ = sender.Channels.WaitUntilLoaded(cacheContext)
			stopCache()
		}()
		sender.Channels.Run(cacheContext)
		f.setLabels(t, metadata.Labels{"seller": "second"})
		f.queueEvent(t, channelID, "second")
		require.True(t, sender.Channels.IsCurrent())
		metadatatest.RunInBackground(t, sender.Run)
		f.requireSellers(t)
	})
}

func TestWebhookKeepsTheLabelsOfAChannelThatTheFifthReleaseDeletes(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		f := &labelFixture{webhookFixture: newWebhookFixture(t, acceptEveryEvent)}
		channelID := f.createShop(t, "first")
		f.setLabels(t, metadata.Labels{"seller": "last"})
		sender := f.newSender(t, "control-1")
		sender.Channels = metadata.NewChannels(f.etcd.NewClient(t))
		metadatatest.RunInBackground(t, sender.Channels.Run)
		metadatatest.RunInBackground(t, sender.Run)
		time.Sleep(time.Second)
		_, err := sender.Channels.CompareAndDelete(t.Context(), "shop", sender.Channels.Cached("shop").Revision)
		require.NoError(t, err)
		f.queueEvent(t, channelID, "last")
		f.requireSellers(t)
	})
}
