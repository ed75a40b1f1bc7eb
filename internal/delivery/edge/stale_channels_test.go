package edge

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/delivery/fanout"
)

func (f *fixture) requestUnconfirmedChannels(count int) {
	f.update(func(view *fanout.View) { *view = fanout.View{} })
	for index := range count {
		f.get(fmt.Sprintf("/live/show-%d/480p.m3u8", index))
	}
}

func TestCutOffEdgeReportsItsIdleChannelsWithOneSubscription(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(string) bool { return true }}, func(f *fixture) {
		f.requestUnconfirmedChannels(5)
		f.advance(retriedChannelTimeout + time.Second)
		require.Len(f, f.edge.channels.list(), 1)
		channels := f.report().Channels
		require.Len(f, channels, 5)
		for _, entry := range channels {
			require.True(f, entry.IsStale)
		}
		f.advanceConfirmed(time.Second)
		require.Empty(f, f.report().Channels)
	})
}

func TestReportsOfACutOffEdgeExpire(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(string) bool { return true }}, func(f *fixture) {
		f.requestUnconfirmedChannels(3)
		f.advance(retriedChannelTimeout + time.Second)
		f.advance(staleChannelTimeout - retriedChannelTimeout)
		require.Empty(f, f.report().Channels)
	})
}

func TestIdleChannelsOfABusyWriterLeaveNoReport(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(string) bool { return true }}, func(f *fixture) {
		f.requestUnconfirmedChannels(3)
		for second := range int(retriedChannelTimeout/time.Second) + 1 {
			f.update(func(view *fanout.View) { view.WriterBusyAt = time.Now() })
			if f.advance(time.Second); second == 2 {
				require.True(f, f.report().Channels["show-0"].IsWriterBusy)
			}
		}
		require.Empty(f, f.edge.channels.list())
		require.Empty(f, f.report().Channels)
	})
}

func TestEdgeThatIsCutOffFromABusyWriterDoesNotBlameIt(t *testing.T) {
	runFixture(t, Config{IsBroadcasting: func(string) bool { return true }}, func(f *fixture) {
		f.get(playlistPath)
		f.update(func(view *fanout.View) { view.WriterBusyAt = time.Now() })
		f.advance(1500 * time.Millisecond)
		entry := f.report().Channels["shoes"]
		require.True(f, entry.IsStale)
		require.False(f, entry.IsWriterBusy)
	})
}

func TestPlayersOfABusyWriterAreNotSentToTheirBackup(t *testing.T) {
	runFixture(t, Config{}, func(f *fixture) {
		f.get(playlistPath)
		f.advance(2 * maxTakeoverTime / 3)
		f.update(func(view *fanout.View) { view.WriterBusyAt = time.Now() })
		held := f.get(playlistPath + "?_HLS_msn=100")
		f.advance(time.Second)
		f.requireResponse(held, lateWriterResponse)
	})
}
