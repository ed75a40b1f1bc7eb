package archiver

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
)

var seedCount = flag.Int("seeds", 12, "number of random schedules of faults")

func TestRecordingFollowsTheBroadcastWithFewRequests(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		const duration = 300
		requestCount := c.store.CountRequests()
		for range duration {
			c.broadcastFor(time.Second)
			require.Less(t, time.Since(c.readRecording().EndDate), 3500*time.Millisecond)
		}
		const ownCount = duration
		require.Less(t, c.store.CountRequests()-requestCount-ownCount, duration)
		require.Zero(t, testutil.ToFloat64(c.nodes[1].archiver.metrics.uploadedSize))
		require.Equal(t, 1, c.nodes[0].spool.CountRequests(), "the primary must only list its spool at the start")

		c.endBroadcast()
		time.Sleep(200 * time.Millisecond)
		require.Empty(t, c.listMissingSequences())
		time.Sleep(3 * time.Second)
		c.requireCompleteRecording()
	})
}

func TestSecondArchiverCompletesTheRecordingSoonAfterTheEnd(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(20 * time.Second)
		c.nodes[0].kill()
		c.broadcastFor(time.Second)
		c.endBroadcast()
		time.Sleep(3 * time.Second)
		c.requireCompleteRecording()
	})
}

func TestRestartsDuringALongOutageOfTheStoreLoseNothing(t *testing.T) {
	for _, fault := range []storeFault{storeRefuses, storeHangs, storeLosesResponses} {
		runCluster(t, 2, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.fault.Store(int32(fault))
			for _, node := range c.nodes { // Each misses more than a window, so only both spools together have the broadcast.
				c.broadcastFor(4 * time.Minute)
				node.kill()
				c.broadcastFor(time.Minute)
				c.startNodes(node)
			}
			c.broadcastFor(10 * time.Second)
			c.fault.Store(int32(storeWorks))
			c.endBroadcast()
			time.Sleep(2 * time.Minute)
			c.requireCompleteRecording()
			require.Zero(t, c.readRecording().MissingSegmentCount)
		})
	}
}

func TestRestartedArchiverFetchesOnlyWhatTheRecordingLacks(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(31 * time.Second)
		c.nodes[0].kill()
		c.broadcastFor(5 * time.Second)
		c.startNodes(c.nodes...)
		c.broadcastFor(5 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Second)
		c.requireCompleteRecording()
		require.Equal(t, 6*5, c.fetchCount)
	})
}

func TestPowerLossLeavesNoGapBetweenTimelines(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(20*time.Second + 3*media.PartTarget)
		c.nodes[0].kill()
		c.nodes[1].kill()
		time.Sleep(time.Minute)
		c.loseTimeline()
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(5 * time.Second)
		c.requireCompleteRecording()
		require.Zero(t, c.readRecording().MissingSegmentCount)
	})
}

func TestFullSpoolGivesMarkedGapsAndKeepsTheCues(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.spoolLimit = 50_000
		c.startNodes(c.nodes...)
		c.broadcastFor(6 * time.Second)
		c.fault.Store(int32(storeRefuses))
		c.broadcastFor(2 * time.Minute)
		cue := media.Cue{ID: "deal", Revision: 1, StartDate: time.Now().UTC(), Duration: time.Second}
		record := c.log.AppendParts(1)
		record.Cues = []media.Cue{cue}
		c.publishRecord(record)
		c.broadcastFor(time.Minute)
		c.fault.Store(int32(storeWorks))
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		time.Sleep(time.Minute)

		missing := c.listMissingSequences()
		require.Contains(t, missing, record.Sequence)
		require.Less(t, missing[len(missing)-1], record.Sequence+70, "media must be recorded again once the store works")
		require.Len(t, missing, c.readRecording().MissingSegmentCount)
		require.Positive(t, testutil.ToFloat64(c.nodes[0].archiver.metrics.droppedSegmentCount))
		cues, err := c.readRecording().ListCues(t.Context())
		require.NoError(t, err)
		require.Equal(t, []media.Cue{cue}, cues)
	})
}

func TestArchiverThatReturnsFillsAMarkedGap(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.fault.Store(int32(storeRefuses))
		c.nodes[0].kill()
		c.broadcastFor(time.Minute)
		c.startNodes(c.nodes[0])
		c.nodes[1].kill()
		c.fault.Store(int32(storeWorks))
		c.broadcastFor(time.Minute)
		c.endBroadcast()
		time.Sleep(time.Second)
		require.NotEmpty(t, c.listMissingSequences())

		c.startNodes(c.nodes[1])
		time.Sleep(10 * time.Second)
		c.requireCompleteRecording()
		require.Zero(t, c.readRecording().MissingSegmentCount)
	})
}

// One archiver runs at all times, or both are down for less than a window.
func TestRandomFaultsLoseNothing(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, 2, func(c *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				c.startNodes(c.nodes...)
				for range 12 {
					c.fault.Store(max(random.Int32N(6)-2, 0))
					victims, downTime := []*testNode{c.nodes[random.IntN(2)]}, time.Duration(random.IntN(250))*media.PartTarget
					if random.IntN(4) == 0 {
						victims, downTime = c.nodes, downTime/10
					}
					for _, node := range victims {
						node.kill()
					}
					for _, duration := range []time.Duration{downTime / 2, downTime / 2} {
						if c.broadcastFor(duration); random.IntN(5) == 0 {
							c.loseTimeline()
						}
					}
					c.startNodes(victims...)
					c.broadcastFor(time.Duration(50+random.IntN(50)) * media.PartTarget)
				}
				c.fault.Store(int32(storeWorks))
				c.endBroadcast()
				time.Sleep(3 * time.Minute)
				c.requireCompleteRecording()
			})
		})
	}
}

func TestOnlySelectedRungsAreRecorded(t *testing.T) {
	for _, isHistoryOnly := range []bool{false, true} {
		runCluster(t, 1, func(c *testCluster) {
			c.channel.Settings.RecordedRungs, c.channel.Settings.IsHistoryOnly = []string{"720p"}, isHistoryOnly
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.endBroadcast()
			time.Sleep(time.Second)
			recording := c.readRecording()
			require.NoError(t, c.store.Delete(t.Context(), "v1/objects/"+testID.String()+"/root-copy"))
			_, size := c.store.MeasureObjects("v1/objects/")
			if isHistoryOnly {
				require.False(t, recording.HasMedia())
				require.Zero(t, size)
			} else {
				require.Equal(t, mediatest.Ladder[1:], recording.Ladder)
				require.Equal(t, media.RungSet(2), c.selectedRungs)
				require.Equal(t, 50*len(c.records[0].PartPayload(1)), size)
			}
			require.Equal(t, 10*time.Second, recording.SumUsage().Duration)
			require.Zero(t, recording.MissingSegmentCount)
		})
	}
}

func TestRetentionBoundsALiveRecordingAndThenExpiresIt(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.channel.Settings.RetentionSeconds = 300
		c.startNodes(c.nodes...)
		c.broadcastFor(20 * time.Minute)
		recording := c.readRecording()
		require.InDelta(t, 330, recording.GetEndNumber()-recording.FirstNumber, 35)
		count, _ := c.store.MeasureObjects("v1/objects/")
		require.Less(t, count, 150)

		c.endBroadcast()
		time.Sleep(295 * time.Second)
		require.True(t, c.readRecording().HasMedia())
		time.Sleep(10 * time.Second)
		require.True(t, c.readRecording().IsExpired)
		require.Equal(t, 20*time.Minute, c.readRecording().SumUsage().Duration)
		for _, prefix := range []string{"v1/objects/", "v1/reviews/"} {
			count, _ = c.store.MeasureObjects(prefix)
			require.Zero(t, count, prefix)
		}
	})
}

func TestChangedRetentionAppliesAndOutlastsTheChannel(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(2 * time.Minute)
		c.setRetention(600)
		time.Sleep(10 * time.Second)
		// A later channel has the same name, and a shorter retention.
		c.update(func() { c.channel.ID, c.channel.Settings.RetentionSeconds, c.isAbsent = 8, 1, true })
		time.Sleep(7 * time.Minute)
		require.True(t, c.readRecording().HasMedia())
		time.Sleep(time.Minute)
		require.True(t, c.readRecording().IsExpired)
	})
}

func TestTwoDueReviewsThinARecordingOnce(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		c.nodes[0].kill()
		c.update(func() { c.channel.Settings.ThinningSeconds, c.channel.Revisions.Thinning = 1, 1 })
		for age := range int64(2) {
			require.NoError(t, archive.New(c.store).ScheduleReview(t.Context(), archive.Review{ID: testID, DueSeconds: time.Now().Unix() - age}))
		}
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		require.True(t, c.readRecording().IsThinned)
		objectCount := 0
		for _, err := range c.store.List(t.Context(), "v1/objects/"+testID.String()+"/", "") {
			require.NoError(t, err)
			objectCount++
		}
		require.Equal(t, 2, objectCount, "the thinned media and the root's copy")
	})
}

func TestBroadcastThatVanishesIsMarkedAsInterrupted(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.broadcastFor(10*time.Second + 2*media.PartTarget)
		time.Sleep(5 * time.Minute)
		require.False(t, c.readRecording().IsEnded, "a stalled broadcast is still open")
		c.update(func() { c.isAbsent = true })
		time.Sleep(70 * time.Second)
		require.Equal(t, archive.EndInterrupted, c.readRecording().EndReason)
		require.Equal(t, 10*time.Second+2*media.PartTarget, c.readRecording().SumUsage().Duration, "the unfinished segment was listed too")
	})
}

func TestEachChannelHasTwoArchiversInDifferentZonesOfItsRegion(t *testing.T) {
	var nodes []topology.Node
	for index := range 14 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("archiver-", index), Region: fmt.Sprint(index / 7), Zone: fmt.Sprint(index % 7 / 5)})
	}
	for channelID := range uint64(100) {
		var locations []string
		var assignments []assignment
		for _, node := range nodes {
			var decider assigner
			if decider.setNodes(node, nodes); decider.assign(channelID, "1") != unassigned {
				locations, assignments = append(locations, node.Region+"/"+node.Zone), append(assignments, decider.assign(channelID, "1"))
			}
		}
		require.Equal(t, []string{"1/0", "1/1"}, locations)
		require.ElementsMatch(t, []assignment{primary, standby}, assignments)
	}
}
