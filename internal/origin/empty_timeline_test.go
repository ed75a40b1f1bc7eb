package origin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

// waitUntilReplicated returns once the channel is live on three stores.
func (c *channel) waitUntilReplicated() {
	c.t.Helper()
	waitUntil(c.t, func() bool { return c.readState().IsLive() && len(c.readState().Members) == 3 })
}

func TestSilentHostDoesNotKeepANewTimelineEmpty(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0)
		host.writeFrames(30)
		channel.waitUntilReplicated()
		state := channel.stopWriterAndStore()

		client := origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}
		var err error
		waitUntil(t, func() bool {
			writer := channel.cluster.findNode(channel.readState().WriterName())
			_, err = runCueCommand(t, client, writer.Node, channel.name, &packager.CueCommand{Cue: media.Cue{ID: "deal"}})
			return err == nil || origin.IsRefusal(err)
		})
		require.NoError(t, err)
		channel.waitForRecord(func(record *media.Record) bool {
			return record.Timeline == state.Timeline && record.Kind == media.KindGap
		})
		waitUntil(t, func() bool { return channel.runBarrier().Status == partlog.BarrierConfirmed })

		host.publishInBackground()
		channel.waitForRecord(func(record *media.Record) bool {
			return record.Timeline == state.Timeline && record.Kind == media.KindPart
		})
	})
}

func TestLossOfEveryRecordIsMarked(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0)
		require.NoError(t, host.WaitUntilAccepted(t.Context()))
		_, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			entry.Value.Phase, entry.Value.Ladder = partlog.PhaseLive, new(host.session.Format()).Ladder()
			return entry.Value, nil
		})
		require.NoError(t, err)
		channel.waitUntilReplicated()
		host.Abort()
		channel.stopWriterAndStore()
		waitUntil(t, func() bool { return channel.readState().IsHostAway })
	})
}
