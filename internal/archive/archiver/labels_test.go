package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

func TestRecordingHasTheLabelsOfItsStartWhoeverUploadsFirst(t *testing.T) {
	for _, hasLateArchivers := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			first := metadata.Labels{"seller": "first"}
			c.update(func() { c.channel.Labels = first })
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			if c.broadcastFor(time.Second); hasLateArchivers {
				c.killArchivers()
			}
			c.update(func() {
				c.channel.Labels, c.channel.BroadcastLabels = metadata.Labels{"seller": "second"}, metadata.BroadcastLabels{{ID: testID.BroadcastID, Labels: first}}
			})
			if c.broadcastFor(30 * time.Second); hasLateArchivers {
				c.startNodes(c.nodes...)
			}
			c.broadcastFor(20 * time.Second)
			require.Equal(t, first, c.readRecording().Labels)
		})
	}
}

func TestRecordingKeepsItsLabelsIfTheyChangeDuringTheNextBroadcast(t *testing.T) {
	for _, hasLateArchivers := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			first := metadata.Labels{"seller": "first"}
			c.update(func() { c.channel.Labels = first })
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			if time.Sleep(time.Second); hasLateArchivers {
				c.killArchivers()
			}
			c.broadcastFor(600 * time.Millisecond)
			c.update(func() {
				c.channel.Labels = metadata.Labels{"seller": "second"}
				c.channel.BroadcastLabels = metadata.BroadcastLabels{{ID: testID.BroadcastID + 1, Labels: first, Sequence: 200}}
			})
			c.endBroadcast()
			if time.Sleep(30 * time.Second); hasLateArchivers {
				c.releaseChannel()
				c.startNodes(c.nodes...)
			}
			time.Sleep(30 * time.Second)
			require.Equal(t, first, c.readRecording().Labels)
		})
	}
}

func TestArchiveKeepsTheLastLabelsOfARecordedChannel(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.recordShortBroadcast()
		for _, labels := range []metadata.Labels{{"seller": "first"}, {"seller": "second"}, nil} {
			c.update(func() { c.channel.Labels = labels })
			time.Sleep(2 * janitorInterval)
			stored, err := archive.New(c.store).ReadLastLabels(t.Context(), testID.ChannelID)
			require.NoError(t, err)
			require.Equal(t, labels, stored)
		}
	})
}

func TestKnownIssueUnwrittenBroadcastLosesItsLabelsAfterChangesInThreeLaterOnes(t *testing.T) {
	channel := metadata.Channel{Settings: metadata.ChannelSettings{Labels: metadata.Labels{"seller": "first"}}}
	for id := media.TimelineID(1); id <= 4; id++ {
		channel.ReplaceLabels(metadata.Labels{"seller": "later" + id.String()}, id, 100*uint64(id))
	}
	require.NotEqual(t, "first", channel.BroadcastLabels.FindLabels(1, 100)["seller"], "if the first labels remain, make this test assert that")
	t.Skip("expected failure of STATE-603: a channel keeps the replaced labels of three broadcasts")
}
