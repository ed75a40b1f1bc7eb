package replication_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/memnet"
)

// startBroadcast makes the first origin the writer of three stores, and commits 12 records.
func startBroadcast(t *testing.T, nodeCount int) (*cluster, *replication.Writer, []*media.Record) {
	c := startClusterInMemory(t, nodeCount)
	writer := c.acquire(0, channel)
	c.waitForState(func(state partlog.State) bool { return len(state.Members) == 3 })
	return c, writer, commitRecords(t, writer, getFirstPosition(writer), 12)
}

func TestCommitsArePublishedAndConfirmed(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, writer, records := startBroadcast(t, 3)
		c.origins[0].waitForRecords(t, records)
		require.Same(t, writer, c.acquire(0, channel))
		c.waitForState(partlog.State.IsLive)

		expected := []partlog.Confirmation{
			{Status: partlog.BarrierConfirmed, Position: records[11].Position, ChannelID: writer.ChannelID, ChannelFirstSequence: writer.FirstSequence},
			{Status: partlog.BarrierMoved, Writer: "origin-0"},
			{Status: partlog.BarrierAbsent},
		}
		require.Eventually(t, func() bool {
			return slices.Equal(expected, []partlog.Confirmation{
				c.origins[0].runBarrier(channel), c.origins[1].runBarrier(channel), c.origins[1].runBarrier("unknown"),
			})
		}, waitTimeout, pollInterval)
	})
}

func TestRequestedPayloadIsReadFromAnyStoreOfItsGeneration(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, records := startBroadcast(t, 4)
		local := c.origins[0]
		local.mutex.Lock()
		clear(local.records)
		local.mutex.Unlock()

		previous := c.readState(channel)
		require.NoError(t, c.origins[c.findOrigin(previous.Members[1].Name)].Drain(t.Context()))
		paths, err := filepath.Glob(filepath.Join(local.dataDirectory, "records", "*.log"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
		for _, record := range records {
			local.RequestPayload(channel, &record.Header)
		}
		local.waitForRecords(t, records)
	})
}

func TestAcquireNamesAWriterThatCanCommit(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, _ := startBroadcast(t, 3)
		_, err := c.origins[1].Acquire(t.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: channelID})
		remote, isRemote := errors.AsType[*replication.RemoteWriterError](err)
		require.True(t, isRemote, "error: %v", err)
		require.Equal(t, c.origins[0].node, remote.Node)
	})
}

func TestTakeoverContinuesTheTimelineWithItsHistory(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, records := startBroadcast(t, 4)
		c.origins[0].stop()
		require.ErrorIs(t, first.Err(), replication.ErrStopped)

		second := c.acquire(3, channel)
		require.Equal(t, first.Timeline, second.Timeline)
		require.Equal(t, records[11].Position, second.Last.Position)
		require.EqualValues(t, 12, commitRecords(t, second, getFirstPosition(second), 1)[0].Index)
		c.origins[c.findOrigin(c.readState(channel).WriterName())].waitForRecords(t, records)
	})
}

func TestAbandonedChannelIsAdopted(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, records := startBroadcast(t, 3)
		c.origins[0].stop()
		state := c.waitForState(func(state partlog.State) bool { return state.WriterName() != "origin-0" })
		c.origins[c.findOrigin(state.WriterName())].waitForRecords(t, records)
	})
}

func TestWriterSurvivesTheRestartOfBothOtherStores(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, writer, records := startBroadcast(t, 3)
		c.restartOrigin(1)
		c.restartOrigin(2)
		commitRecords(t, writer, records[11].NextPosition(), 3)
		require.Equal(t, writer.Timeline, c.readState(channel).Timeline)
	})
}

func TestOldTimelineIsServedAfterAllNodesRestart(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, records := startBroadcast(t, 3)
		limit := c.readState(channel).SequenceLimit
		for _, o := range c.origins {
			o.stop()
		}
		for index := range c.origins {
			c.restartOrigin(index)
		}
		second := c.acquire(1, channel)
		require.NotEqual(t, first.Timeline, second.Timeline)
		require.Greater(t, second.FirstSequence, limit)
		c.origins[1].waitForRecords(t, records)
	})
}

func TestChannelWithoutStoresResumesAfterTheirRemoval(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, _ := startBroadcast(t, 3)
		for _, o := range c.origins {
			o.stop()
		}
		c.addOrigin()
		c.addOrigin()
		_, err := c.origins[3].Acquire(t.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: channelID})
		require.ErrorIs(t, err, partlog.ErrUnavailable)

		for _, o := range c.origins[:3] {
			count, err := replication.RemoveStore(t.Context(), c.states, o.node.Name)
			require.NoError(t, err)
			require.LessOrEqual(t, count, 1)
		}
		require.NotEqual(t, first.Timeline, c.acquire(3, channel).Timeline)
	})
}

func TestDrainHandsOverTheWriterAndTheStores(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, writer, records := startBroadcast(t, 4)
		c.acquire(1, "other")
		require.NoError(t, c.origins[0].Drain(t.Context()))
		require.ErrorIs(t, writer.Err(), partlog.ErrSuperseded)

		state := c.readState(channel)
		require.Equal(t, writer.Timeline, state.Timeline)
		require.EqualValues(t, len(records), state.FirstIndex)
		require.NotContains(t, append(state.ListStoreNames(), c.readState("other").ListStoreNames()...), "origin-0")
	})
}

func TestAddedOriginTakesLoadWhileWritersContinue(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, writer, records := startBroadcast(t, 3)
		for index := range 12 {
			c.acquire(index%3, fmt.Sprint("other-", index))
		}
		c.addOrigin()
		position := records[11].NextPosition()
		require.Eventually(t, func() bool {
			position = commitRecords(t, writer, position, 1)[0].NextPosition()
			entries, _ := c.states.List(t.Context())
			return len(slices.DeleteFunc(entries, func(entry metadata.Entry[partlog.State]) bool {
				return !slices.Contains(entry.Value.ListStoreNames(), "origin-3")
			})) >= 4
		}, waitTimeout, 10*pollInterval)
	})
}

func TestEncoderAfterTheEndStartsANewTimeline(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, records := startBroadcast(t, 3)
		end := media.Header{Position: media.Position{Sequence: records[11].Sequence + 1}, Kind: media.KindEnd}
		require.NoError(t, first.Append(&media.Record{Header: end}))
		second := c.acquire(0, channel)
		require.Equal(t, end.Position, (<-first.Committed()).Position)
		require.NotEqual(t, first.Timeline, second.Timeline)

		second.Release()
		c.waitForState(func(state partlog.State) bool { return state.Timeline == first.Timeline && state.IsEnded() })

		third := c.acquire(0, channel)
		require.Greater(t, third.FirstSequence, end.Sequence)
		commitRecords(t, third, media.Position{Sequence: third.FirstSequence}, 1)
		third.Release()
		state := c.waitForState(func(state partlog.State) bool { return !state.HasWriter() })
		require.Greater(t, c.acquire(1, channel).FirstSequence, state.SequenceLimit)
	})
}

func TestOnlyTheCurrentChannelReplacesALog(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, _ := startBroadcast(t, 3)
		_, _, err := c.channels.CompareAndSwap(t.Context(), channel, 0, metadata.Channel{ID: channelID + 1})
		require.NoError(t, err)
		require.NoError(t, c.origins[1].channels.WaitUntilConfirmed(t.Context()))
		second, err := c.origins[1].Acquire(t.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: channelID + 1})
		require.NoError(t, err)
		require.NotEqual(t, first.Timeline, second.Timeline)
		require.Empty(t, c.readState(channel).ClosedGenerations)

		<-first.Done()
		_, err = c.origins[0].Acquire(t.Context(), partlog.AcquireRequest{Channel: channel, ChannelID: channelID})
		require.ErrorIs(t, err, metadata.ErrUnknownChannel)
	})
}

func TestRecordOutOfOrderStopsTheWriter(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		_, writer, records := startBroadcast(t, 3)
		require.NoError(t, writer.Append(buildRecord(records[3].Position, []byte("again"))))
		<-writer.Done()
		require.ErrorIs(t, writer.Err(), partlog.ErrInvalidRecord)
	})
}

func TestBroadcastChangesOnlyWithItsStartLadderAndEnd(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, records := startBroadcast(t, 4)
		c.waitForState(partlog.State.IsLive)
		broadcasts := replication.NewBroadcasts(c.etcd.NewClient(t))
		before, err := broadcasts.Get(t.Context(), channel)
		require.NoError(t, err)
		require.Equal(t, records[0].Ladder, before.Value.Ladder)

		c.origins[0].stop()
		successor := c.acquire(3, channel)
		after, err := broadcasts.Get(t.Context(), channel)
		require.NoError(t, err)
		require.Equal(t, before, after)

		successor.Release()
		c.waitForState(func(state partlog.State) bool { return !state.HasWriter() })
		after, err = broadcasts.Get(t.Context(), channel)
		require.NoError(t, err)
		require.False(t, after.Exists())
	})
}

func TestCacheThatIsBehindDeniesNoBroadcast(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, _, records := startBroadcast(t, 3)
		c.waitForState(partlog.State.IsLive)
		broadcasts := replication.NewBroadcasts(c.etcd.NewClient(t))
		stopWatch := metadatatest.RunInBackground(t, broadcasts.Run)
		require.Eventually(t, func() bool {
			ladder, err := replication.FindLadder(t.Context(), broadcasts, "other")
			return err == nil && ladder == nil
		}, waitTimeout, pollInterval)

		stopWatch()
		c.acquire(0, "other")
		_, err := replication.FindLadder(t.Context(), broadcasts, "other")
		require.ErrorIs(t, err, metadata.ErrUnavailable)
		ladder, err := replication.FindLadder(t.Context(), broadcasts, channel)
		require.NoError(t, err)
		require.Equal(t, records[0].Ladder, ladder)
	})
}

func TestChannelResumesAfterAllOriginsHaveDrainedAndOthersHaveStarted(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, first, _ := startBroadcast(t, 3)
		for _, o := range c.origins {
			require.NoError(t, o.Drain(t.Context()))
			o.stop()
		}
		c.addOrigin()
		c.addOrigin()
		require.NotEqual(t, first.Timeline, c.acquire(3, channel).Timeline)
	})
}

func TestEndHasTheReasonThatWasSetBeforeItInABusyLoop(t *testing.T) {
	memnet.RunTest(t, func(t *testing.T) {
		c, writer, records := startBroadcast(t, 3)
		isBlocked, isReleased := make(chan struct{}), make(chan struct{})
		go c.origins[0].Confirm([]string{channel}, func(string, partlog.Confirmation) {
			close(isBlocked)
			<-isReleased
		})
		<-isBlocked
		part := buildRecord(records[11].NextPosition(), []byte("payload"))
		require.NoError(t, writer.Append(part))
		writer.MarkTimedOut()
		require.NoError(t, writer.Append(&media.Record{Header: media.Header{Position: media.Position{Sequence: part.Sequence + 1}, Kind: media.KindEnd}}))
		close(isReleased)
		<-writer.Committed()
		require.EqualValues(t, partlog.EndTimedOut, (<-writer.Committed()).EndReason)
	})
}
