package archiver

import (
	"fmt"
	"maps"
	"strings"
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

// relabelChannel returns a channel whose seller was "first" in broadcast 1, and has changed in each of broadcastCount broadcasts.
func relabelChannel(broadcastCount int, interval time.Duration, extraLabels metadata.Labels) metadata.Channel {
	channel, now := metadata.Channel{Settings: metadata.ChannelSettings{Labels: metadata.Labels{"seller": "first"}}}, time.Unix(1_800_000_000, 0)
	for id := media.TimelineID(1); id <= media.TimelineID(broadcastCount); id++ {
		labels := metadata.Labels{"seller": "later" + id.String()}
		maps.Copy(labels, extraLabels)
		channel.ReplaceLabels(labels, id, 100*uint64(id), now)
		now = now.Add(interval)
	}
	return channel
}

func TestUnwrittenBroadcastKeepsItsLabelsThroughTheChangesOfADay(t *testing.T) {
	for broadcastCount, interval := range map[int]time.Duration{3: 1000 * time.Hour, 4: time.Second, 25: time.Hour, 64: time.Second} {
		require.Equal(t, "first", relabelChannel(broadcastCount, interval, nil).BroadcastLabels.FindLabels(1, 100)["seller"], broadcastCount)
	}
}

func TestReplacedLabelsAreBoundedByAgeCountAndSize(t *testing.T) {
	require.Len(t, relabelChannel(100, 24*time.Hour, nil).BroadcastLabels, 3)
	require.Len(t, relabelChannel(100, time.Second, nil).BroadcastLabels, 64)
	largeLabels := metadata.Labels{}
	for index := range 31 {
		largeLabels[fmt.Sprintf("%063d", index)] = strings.Repeat("x", 256)
	}
	require.Len(t, relabelChannel(100, time.Second, largeLabels).BroadcastLabels, 3)
}

func TestKnownIssueBroadcastThatIsUnwrittenForADayLosesItsLabels(t *testing.T) {
	labels := relabelChannel(4, 9*time.Hour, nil).BroadcastLabels.FindLabels(1, 100)
	require.NotEqual(t, "first", labels["seller"], "if the first labels remain, make this test assert that")
	t.Skip("expected failure of STATE-603: after a day, a channel keeps the replaced labels of three broadcasts")
}
