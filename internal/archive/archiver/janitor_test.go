package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archivetest"
)

const yearSeconds = 365 * 24 * 3600

func (c *testCluster) setRetention(seconds int64) {
	c.update(func() {
		c.channel.Settings.RetentionSeconds = seconds
		c.channel.Revisions.Retention++
	})
}

func (c *testCluster) recordShortBroadcast() {
	c.startNodes(c.nodes...)
	c.broadcastFor(10 * time.Second)
	c.endBroadcast()
	time.Sleep(5 * time.Second)
}

func TestEarlierSettingsInEtcdDeleteNothing(t *testing.T) {
	for _, hasRevisions := range []bool{true, false} { // A backup or a store of an earlier release has none.
		runCluster(t, 1, func(c *testCluster) {
			earlier := c.getChannel()
			earlier.Settings.RetentionSeconds, earlier.Settings.ThinningSeconds = 60, 30
			if c.channel.Settings.RetentionSeconds = yearSeconds; hasRevisions {
				earlier.Revisions.Retention, earlier.Revisions.Thinning = 1, 1
				c.channel.Revisions.Retention, c.channel.Revisions.Thinning = 2, 2
			}
			c.recordShortBroadcast()
			c.update(func() { c.channel = earlier })
			time.Sleep(time.Hour)
			require.False(t, c.readRecording().IsThinned)
			c.requireCompleteRecording()
			stored, err := archive.New(c.store).ReadChannel(t.Context(), testID.ChannelID)
			require.NoError(t, err)
			require.EqualValues(t, yearSeconds, stored.Settings.RetentionSeconds)
		})
	}
}

func TestNothingExpiresUntilEtcdConfirmsTheSettings(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.setRetention(60)
		c.recordShortBroadcast()
		c.update(func() { c.etcdErr = errInjected })
		time.Sleep(time.Hour)
		require.True(t, c.readRecording().HasMedia())
		c.update(func() { c.etcdErr = nil })
		time.Sleep(5 * time.Second)
		require.True(t, c.readRecording().IsExpired)
	})
}

func TestNothingExpiresUntilTheStoresClockAgrees(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.setRetention(3600)
		c.recordShortBroadcast()
		c.store.SetClockOffset(-2 * time.Hour)
		time.Sleep(90 * time.Minute)
		require.True(t, c.readRecording().HasMedia())
		c.store.SetClockOffset(0)
		time.Sleep(5 * time.Second)
		require.True(t, c.readRecording().IsExpired)
	})
}

func TestDeletionWaitsForNoClock(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.recordShortBroadcast()
		c.store.SetClockOffset(-2 * time.Hour)
		require.NoError(t, c.readRecording().Delete(t.Context()))
		time.Sleep(30 * time.Second)
		count, _ := c.store.MeasureObjects("v1/objects/")
		require.Zero(t, count)
	})
}

func TestWrongCaptureDatesDoNotShortenTheRetention(t *testing.T) {
	for _, laterOffset := range []time.Duration{-time.Hour, 0, time.Hour} {
		runCluster(t, 1, func(c *testCluster) {
			c.setRetention(300)
			c.dateOffset = -time.Hour
			c.startNodes(c.nodes...)
			c.broadcastFor(2 * time.Minute)
			c.dateOffset = laterOffset
			c.broadcastFor(2 * time.Minute)
			require.False(t, c.readRecording().IsEnded)
			c.endBroadcast()
			time.Sleep(290 * time.Second)
			c.requireCompleteRecording()
			time.Sleep(20*time.Second + max(laterOffset, 0))
			require.True(t, c.readRecording().IsExpired)
		})
	}
}

func TestRecordingThatLacksItsEndIsKeptForTheRetentionAfterItsInterruption(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.setRetention(600)
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.nodes[0].kill()
		time.Sleep(time.Hour)
		c.update(func() { c.isAbsent = true })
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		require.False(t, c.readRecording().IsEnded, "an origin's spool may have the rest")
		time.Sleep(590 * time.Second)
		require.Equal(t, archive.EndInterrupted, c.readRecording().EndReason)
		require.Zero(t, c.readRecording().FirstNumber)
		time.Sleep(time.Minute)
		require.True(t, c.readRecording().IsExpired)
	})
}

func TestReopenedRecordingIsInterruptedAgain(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for range 2 {
			c.update(func() { c.isAbsent = false })
			c.broadcastFor(time.Minute)
			require.False(t, c.readRecording().IsEnded)
			c.update(func() { c.isAbsent = true })
			time.Sleep(70 * time.Second)
			require.Equal(t, archive.EndInterrupted, c.readRecording().EndReason)
		}
	})
}

func TestRecordingOfADeletedChannelEndsSoonAfterTheArchiversHaveCollectedIt(t *testing.T) {
	for absence := time.Minute; absence < 2*time.Minute; absence += 10 * time.Second {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.start(1 << 30)
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.killArchivers()
			c.broadcastFor(20 * time.Second)
			origin.stopWriter()
			c.update(func() { c.channel, c.isAbsent = archive.Channel{}, true })
			time.Sleep(absence)
			c.startNodes(c.nodes...)
			time.Sleep(30 * time.Second)
			recording := c.readRecording()
			require.Equal(t, archive.EndInterrupted, recording.EndReason)
			require.Equal(t, 30*time.Second, recording.SumUsage().Duration)
		})
	}
}

func TestRootsOfAnEarlierReleaseAreCopiedOnceAllArchiversAreUpgraded(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.recordShortBroadcast()
		time.Sleep(2 * time.Minute)
		copyKey := "v1/objects/" + testID.String() + "/root-copy"
		require.NoError(t, c.store.Delete(t.Context(), copyKey))
		for _, node := range c.nodes {
			_, _, err := c.store.Get(t.Context(), copyKey)
			require.ErrorIs(t, err, archive.ErrNotFound)
			c.killArchivers()
			c.tasks.Wait()
			node.CopiesRoots = true
			c.startNodes(c.nodes...)
			time.Sleep(2 * time.Minute)
		}
		archivetest.DamageObject(t, c.store, "v1/recordings/"+testID.String())
		c.requireCompleteRecording()
	})
}
