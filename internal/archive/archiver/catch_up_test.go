package archiver

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"vaselka/internal/archive"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
)

const partsPerSecond = int(time.Second / media.PartTarget)

func (c *testCluster) getFetchCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.fetchCount
}

// requireNoAlarm checks the counters that page an operator.
func (c *testCluster) requireNoAlarm() {
	for _, node := range c.nodes {
		require.Zero(c.t, testutil.ToFloat64(node.archiver.metrics.droppedSegmentCount))
		require.Zero(c.t, testutil.ToFloat64(node.archiver.metrics.missingSegmentCount))
	}
}

// broadcastWithoutArchivers leaves the origin with a spool of about that duration.
func (o *testOrigin) broadcastWithoutArchivers(limit int64, duration time.Duration) {
	o.start(limit)
	o.startNodes(o.nodes...)
	o.broadcastFor(10 * time.Second)
	o.killArchivers()
	o.broadcastFor(duration)
}

func TestReturningArchiversFetchNothingThatTheOriginKeeps(t *testing.T) {
	for _, absence := range []time.Duration{6 * time.Second, 25 * time.Second} {
		runClusterWithPeer(t, func(c *testCluster, origin, _ *testOrigin) {
			c.subscriptionDelay = 2 * time.Second
			origin.broadcastWithoutArchivers(1<<30, absence)
			fetchCount := c.getFetchCount()
			c.startNodes(c.nodes...)
			c.broadcastFor(20 * time.Second)
			require.Less(t, time.Since(c.readRecording().EndDate), 4*time.Second)
			require.LessOrEqual(t, c.getFetchCount()-fetchCount, len(c.nodes)*6*partsPerSecond)
			c.endBroadcast()
			time.Sleep(30 * time.Second)
			c.requireNoMissingSegment()
			c.requireNoAlarm()
		})
	}
}

func TestReturningArchiversFetchWhatAFullOriginHasDropped(t *testing.T) {
	runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
		c.subscriptionDelay = time.Second
		origin.broadcastWithoutArchivers(1, 12*time.Second)
		require.NotZero(t, testutil.ToFloat64(origin.spool.droppedSegmentCount))
		c.startNodes(c.nodes...)
		c.broadcastFor(20 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		c.requireNoMissingSegment()
	})
}

func TestSuccessorSpoolsWhatArchiversHaveLeftToAnOriginThatIsLost(t *testing.T) {
	runClusterWithOrigins(t, []string{originName, "successor"}, func(c *testCluster, origins []*testOrigin) {
		c.subscriptionDelay = 200 * time.Millisecond
		origins[0].broadcastWithoutArchivers(1<<30, 3*time.Second)
		origins[1].startProcess(origins[1].files, 1<<30)
		c.startNodes(c.nodes...)
		c.broadcastFor(time.Second)
		origins[0].kill()
		origins[1].startWriter()
		c.broadcastFor(20 * time.Second)
		c.endBroadcast()
		time.Sleep(time.Minute)
		c.requireNoMissingSegment()
	})
}

func TestArchiverThatWasCutOffFetchesOnlyWhatTheRecordingLacks(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.startNodes(c.nodes[1])
		c.broadcastFor(time.Second)
		var cutOff *testSubscription
		c.update(func() {
			for cutOff = range c.subscriptions {
				delete(c.subscriptions, cutOff)
			}
		})
		c.startNodes(c.nodes[0])
		c.broadcastFor(30 * time.Second)
		fetchCount := c.getFetchCount()
		c.update(func() { c.subscriptions[cutOff] = true })
		c.broadcastFor(10 * time.Second)
		require.LessOrEqual(t, c.getFetchCount()-fetchCount, 4*partsPerSecond)
	})
}

func TestUnansweredFetchesDelayLaterSegmentsOnceAndRaiseNoAlarm(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.broadcastFor(15 * time.Second)
		last := c.records[len(c.records)-1]
		c.firstFetchedSequence = last.Sequence - 2
		c.startNodes(c.nodes...)
		c.broadcastFor(orderTimeout + 2*time.Second)
		running, _ := c.nodes[0].archiver.recorders.Load(channelName)
		require.True(t, running.(*recorder).getCoverage().containsRange(describeRecords([]*media.Record{last})))
		c.broadcastFor(20 * time.Second)
		require.Zero(t, testutil.ToFloat64(c.nodes[0].archiver.metrics.droppedSegmentCount), "the spool has had room")
	})
}

// countQueuedChunks omits the files of chunks that are collected and await their upload.
func (o *testOrigin) countQueuedChunks() (count int) {
	o.spool.mutex.Lock()
	defer o.spool.mutex.Unlock()
	for _, queue := range o.spool.queues {
		count += len(queue.entries)
	}
	return count
}

func TestCollectionFollowsTheOriginsSpareCPUTime(t *testing.T) {
	for queueDelay, speed := range map[time.Duration]float64{0: 4, partlog.SaturatedDelay / 2: 1, partlog.SaturatedDelay: 0.25} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			const chunkCount = 60
			origin.broadcastWithoutArchivers(1<<30, chunkCount*media.TicksToDuration(chunkTicks)+spoolDelay)
			origin.spool.ObserveQueueDelay(queueDelay)
			duration := time.Duration(chunkCount * minPacedSize * float64(time.Second) / minBytesPerSecond / speed)
			c.startNodes(c.nodes...)
			c.broadcastFor(duration / 2)
			require.InEpsilon(t, chunkCount/2, origin.countQueuedChunks(), 0.2)
			c.broadcastFor(duration/2 + 10*time.Second)
			require.Zero(t, origin.countChunks())
			c.endBroadcast()
			time.Sleep(30 * time.Second)
			c.requireNoMissingSegment()
			c.requireNoAlarm()
		})
	}
}

func TestPaceFollowsTheNumberOfChannelsOrElseTheSizeOfChunks(t *testing.T) {
	for _, test := range []struct {
		channelCount, size int
		expected           time.Duration
	}{{1, 4_000_000, 100 * time.Millisecond}, {75, 4_000_000, 10 * time.Millisecond}, {750, 1000, time.Millisecond}} {
		runClusterWithOrigin(t, func(_ *testCluster, origin *testOrigin) {
			origin.startProcess(origin.files, 1<<30)
			origin.publishOtherChannels(test.channelCount, 0)
			require.Equal(t, test.expected, origin.spool.paceFetch(test.size))
			require.Equal(t, 2*test.expected, origin.spool.paceFetch(test.size), "archivers share the rate")
		})
	}
}

// publishOtherChannels has the origin write count further channels for a duration, one part at a time.
func (o *testOrigin) publishOtherChannels(count int, duration time.Duration) {
	var logs []*mediatest.Log
	for index := range count {
		logs = append(logs, mediatest.NewLog(media.TimelineID(1000+index), 100))
		o.spool.StartChannel(partlog.WriterInfo{Channel: fmt.Sprint("other-", index), ChannelID: uint64(1000 + index)})
	}
	for range duration / media.PartTarget {
		time.Sleep(media.PartTarget)
		for index, log := range logs {
			record := log.AppendParts(1)
			if record.Part == 0 {
				record.BroadcastID = record.Timeline
			}
			o.spool.Publish(fmt.Sprint("other-", index), record)
		}
	}
}

func TestRecordingGetsNoMarkWhileItsChunksWaitForOtherChannels(t *testing.T) {
	for _, endsEarlier := range []bool{false, true} {
		runClusterWithOrigin(t, func(c *testCluster, origin *testOrigin) {
			origin.broadcastWithoutArchivers(1<<30, 30*time.Second)
			if endsEarlier {
				c.endBroadcast()
				c.releaseChannel()
			}
			origin.spool.mutex.Lock()
			origin.spool.queues[testID.ChannelID].collector = c.dialer.Connect(*origin.address.Load(), serviceName, serviceOptions)
			defer origin.spool.queues[testID.ChannelID].collector.Close()
			origin.spool.queues[testID.ChannelID].progressAt = time.Now().Add(3 * time.Minute) // No archiver gets a chunk until then.
			origin.spool.mutex.Unlock()
			if c.startNodes(c.nodes...); endsEarlier {
				time.Sleep(3 * time.Minute)
			} else {
				c.broadcastFor(3 * time.Minute)
				c.endBroadcast()
			}
			require.NotEqual(t, archive.EndInterrupted, c.readRecording().EndReason)
			time.Sleep(time.Minute)
			c.requireNoMissingSegment()
			c.requireNoAlarm()
		})
	}
}

// The primary has the chunks before and after those that only the standby has.
func TestArchiversWithAlternateChunksMarkNoGap(t *testing.T) {
	for offset := range 8 {
		runCluster(t, 2, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.broadcastFor(10 * time.Second)
			c.fault.Store(int32(storeRefuses))
			for _, node := range []*testNode{c.nodes[1], c.nodes[0]} {
				node.kill()
				c.broadcastFor(30 * time.Second)
				c.startNodes(node)
				c.broadcastFor(5 * time.Second)
			}
			c.nodes[0].kill()
			c.fault.Store(int32(storeWorks))
			c.broadcastFor(time.Duration(1+offset) * time.Second)
			c.startNodes(c.nodes[0])
			c.broadcastFor(time.Minute)
			c.endBroadcast()
			time.Sleep(30 * time.Second)
			c.requireNoMissingSegment()
			c.requireNoAlarm()
		})
	}
}

func TestOriginWithASlowDiskSpoolsManyChannelsInTime(t *testing.T) {
	runClusterWithOrigin(t, func(_ *testCluster, origin *testOrigin) {
		const channelCount, duration = 60, time.Minute
		require.NoError(t, origin.files.Put(t.Context(), markerKey))
		files := origin.files
		files.Intercept = func(_ context.Context, apply func() error) error {
			time.Sleep(300 * time.Millisecond)
			return apply()
		}
		origin.startProcess(files, 1<<30)
		origin.publishOtherChannels(channelCount, duration)
		require.Greater(t, origin.countChunks(), channelCount*int((duration-2*spoolDelay)/media.TicksToDuration(chunkTicks)))
	})
}

func TestOriginCountsWhatItDropsWhileItsDiskHangs(t *testing.T) {
	runClusterWithOrigin(t, func(_ *testCluster, origin *testOrigin) {
		files, repaired := origin.files, make(chan struct{})
		defer close(repaired)
		require.NoError(t, files.Put(t.Context(), markerKey))
		startedAt := time.Now()
		files.Intercept = func(_ context.Context, apply func() error) error {
			if time.Since(startedAt) > time.Second {
				<-repaired
			}
			return apply()
		}
		origin.startProcess(files, 1<<30)
		origin.publishOtherChannels(1, (maxHeldSegmentCount+30)*time.Second)
		require.InDelta(t, 28, testutil.ToFloat64(origin.spool.droppedSegmentCount), 2)
	})
}
