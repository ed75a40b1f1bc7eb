package origin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func runCueCommand(t *testing.T, client origin.Client, writer topology.Node, channelName string, command *packager.CueCommand) ([]media.Cue, error) {
	answer, err := origin.NewCueClient(client.Dialer).SendCueRequest(t.Context(), writer, origin.CueRequest{Channel: channelName, Command: command})
	return answer.Cues, err
}

// startChannelWithCue returns a live channel with the cue "deal", and a function that sends a request to its writer.
func startChannelWithCue(t *testing.T) (*channel, func(origin.CueRequest) (origin.CueAnswer, error)) {
	channel := startCluster(t).createChannel(t)
	channel.startHost(0).publishInBackground()
	channel.waitForKind(media.KindPart)
	sendRequest := func(request origin.CueRequest) (answer origin.CueAnswer, err error) {
		request.Channel = channel.name
		waitUntil(t, func() bool {
			writer := channel.cluster.findNode(channel.readState().WriterName())
			answer, err = origin.NewCueClient(memnet.NewDialer(channel.cluster.etcd.TLSConfig)).SendCueRequest(t.Context(), writer.Node, request)
			return err == nil || origin.IsRefusal(err)
		})
		return answer, err
	}
	_, err := sendRequest(origin.CueRequest{Command: &packager.CueCommand{Cue: media.Cue{ID: "deal"}}})
	require.NoError(t, err)
	return channel, sendRequest
}

func TestCueRequestNamesItsBroadcastAndLimitsSpareEndsAndRepetitions(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		state := channel.readState()
		end := &packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}
		for index, test := range []struct {
			request  origin.CueRequest
			expected error
		}{
			{origin.CueRequest{ChannelID: state.ChannelID + 1, Command: end}, origin.ErrNotLive},
			{origin.CueRequest{BroadcastID: state.BroadcastID() + 1, Command: end}, origin.ErrNotLive},
			{origin.CueRequest{ExceededLimit: "full", Command: &packager.CueCommand{Cue: media.Cue{ID: "next"}}}, packager.ErrTooManyCues},
			{origin.CueRequest{ExceededLimit: "full", Command: &packager.CueCommand{Cue: media.Cue{ID: "deal"}}}, nil},
			{origin.CueRequest{ExceededLimit: "full", ChannelID: state.ChannelID, BroadcastID: state.BroadcastID(), Command: end}, nil},
		} {
			_, err := sendRequest(test.request)
			require.ErrorIs(t, err, test.expected, "request %d", index)
		}
	})
}

func TestWriterThatMayHaveBeenReplacedListsNoCues(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		channel.startHost(0).writeFrames(7) // No further record awaits its commit until the first gap.
		channel.waitForKind(media.KindPart)
		writer := channel.cluster.findNode(channel.readState().WriterName())
		for _, other := range channel.cluster.nodes {
			if other != writer {
				other.stop()
			}
		}
		cues, err := runCueCommand(t, origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}, writer.Node, channel.name, nil)
		require.True(t, err != nil && !origin.IsRefusal(err), "the writer returned %v and %v", cues, err)
	})
}

func TestEndOfAnotherBroadcastIsNotApplied(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		state, client := channel.readState(), origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}
		require.Error(t, client.EndBroadcast(t.Context(), channel.cluster.findNode(state.WriterName()).Node, channel.name, state.BroadcastID()+1))
		answer, err := sendRequest(origin.CueRequest{})
		require.NoError(t, err)
		require.Len(t, answer.Cues, 1)
	})
}

func TestNewWriterRefusesAnEncodersCueWhoseIDOnlyEtcdHas(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return channel.readState().IsLive() && len(channel.readState().Members) == 3 })
		entry, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			entry.Value.RecentCueIDs = make([]string, media.CueHistoryLength)
			return entry.Value, nil
		})
		require.NoError(t, err)
		key := origin.FormatCueKey(channel.name, entry.Value.BroadcastID(), "sold-out")
		_, _, err = origin.NewUsedCueIDs(channel.cluster.etcd.NewClient(t)).CompareAndSwap(t.Context(), key, 0, struct{}{})
		require.NoError(t, err)

		state := channel.stopWriterAndStore()
		channel.waitForRecord(func(record *media.Record) bool { return record.Timeline == state.Timeline && record.Index > 2 })
		for _, id := range []string{"sold-out", "next"} {
			require.NoError(t, host.WriteCue(media.Cue{ID: id}, 0))
		}
		record := channel.waitForRecord(func(record *media.Record) bool { return len(record.Cues) > 0 })
		require.Equal(t, "next", record.Cues[0].ID)
	})
}

func TestEncodersCuesAreDroppedWhileEtcdIsNearlyFull(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t, metadatatest.WithQuota(16<<20))
		channel := startClusterOnEtcd(t, time.Hour, etcd).createChannel(t)
		filler := metadata.NewTable[string](etcd.NewClient(t), "filler")
		for index := range 200 {
			_, _, err := filler.CompareAndSwap(t.Context(), fmt.Sprint(index), 0, strings.Repeat("a", 63<<10))
			require.NoError(t, err)
		}
		host := channel.startHost(0).publishInBackground()
		for index := range 20 { // The first cue makes the origin read etcd's status.
			id, recordCount := fmt.Sprint(index), len(channel.listRecords())
			require.NoError(t, host.WriteCue(media.Cue{ID: id}, 0))
			record := channel.waitForRecord(func(record *media.Record) bool { return int(record.Index) > recordCount+5 })
			if !slices.ContainsFunc(record.Cues, func(cue media.Cue) bool { return cue.ID == id }) {
				return
			}
		}
		require.Fail(t, "all 20 cues were listed")
	})
}

func TestEncodersCueIsCheckedAgainstEtcdsQuotaLongAfterThePreviousOne(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t, metadatatest.WithQuota(16<<20))
		channel := startClusterOnEtcd(t, time.Hour, etcd).createChannel(t)
		filler := metadata.NewTable[string](etcd.NewClient(t), "filler")
		for index := range 200 {
			_, _, err := filler.CompareAndSwap(t.Context(), fmt.Sprint(index), 0, strings.Repeat("a", 63<<10))
			require.NoError(t, err)
		}
		host := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		for index := range 4 { // The first cue makes the origin read etcd's status.
			id, recordCount := fmt.Sprint(index), len(channel.listRecords())
			require.NoError(t, host.WriteCue(media.Cue{ID: id}, 0))
			record := channel.waitForRecord(func(record *media.Record) bool { return int(record.Index) > recordCount+20 })
			if !slices.ContainsFunc(record.Cues, func(cue media.Cue) bool { return cue.ID == id }) {
				return
			}
		}
		require.Fail(t, "all 4 cues were listed")
	})
}

func TestSuspendedWriterNamesItsReasonForEveryCueRequestButAnEnd(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		channel, sendRequest := startChannelWithCue(t)
		require.NoError(t, channel.cluster.nodes[0].service.MarkBroadcastSuspended(channel.name))
		client, writer := origin.Client{Dialer: memnet.NewDialer(channel.cluster.etcd.TLSConfig)}, channel.cluster.findNode(channel.readState().WriterName())
		for _, command := range []*packager.CueCommand{nil, {Cue: media.Cue{ID: "next"}}, {Action: packager.CueUpdate, Cue: media.Cue{ID: "deal"}}} {
			_, err := runCueCommand(t, client, writer.Node, channel.name, command)
			require.ErrorContains(t, err, "lacks CPU time")
			require.False(t, origin.IsRefusal(err), "a repetition must succeed once the channel has resumed")
		}
		_, err := sendRequest(origin.CueRequest{Command: &packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}})
		require.NoError(t, err)
	})
}

func TestEncodersCuesBeyondTheBurstWaitAndKeepTheirFrame(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		const cueCount = 24
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		for index := range cueCount {
			require.NoError(t, host.WriteCue(media.Cue{ID: fmt.Sprint(index)}, 0))
		}
		cues := channel.waitForRecord(func(record *media.Record) bool { return len(record.Cues) == cueCount }).Cues
		require.WithinDuration(t, cues[0].StartDate, cues[cueCount-1].StartDate, 50*time.Millisecond)
	})
}

func TestEncodersWaitingCueOutlastsItsWriter(t *testing.T) {
	t.Parallel()
	const cueCount = 24
	listedIDs := map[string]bool{}
	memnet.RunTest(t, func(t *testing.T) {
		channel := startCluster(t).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		channel.waitForKind(media.KindPart)
		for index := range cueCount {
			require.NoError(t, host.WriteCue(media.Cue{ID: fmt.Sprint(index)}, 0))
		}
		time.Sleep(time.Second)
		channel.cluster.findNode(channel.readState().WriterName()).stop()
		time.Sleep(20 * time.Second)
		records := channel.listRecords()
		require.Greater(t, len(records), 100, "the show continues")
		for _, record := range records {
			for _, cue := range record.Cues {
				listedIDs[cue.ID] = true
			}
		}
	})
	require.Len(t, listedIDs, cueCount)
}
