package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/partlog"
)

func TestRegionalSeeds(t *testing.T) {
	runSeeds(t, newRegionalWorld, (*seedCount+4)/5, []string{"fenced region", "timeline moved to another region", "abandoned timeline whose writer still runs"})
}

// forEachRegionalWorld runs test on faultless worlds that have one channel in each region, in the order of the regions.
func forEachRegionalWorld(t *testing.T, worldCount uint64, test func(w *world)) {
	forEachLoadedRegionalWorld(t, worldCount, regionCount, test)
}

// forEachLoadedRegionalWorld gives the regions further channels in turn.
func forEachLoadedRegionalWorld(t *testing.T, worldCount uint64, channelCount int, test func(w *world)) {
	forEachConfiguredRegionalWorld(t, worldCount, channelCount, func(*channel) {}, test)
}

// forEachConfiguredRegionalWorld calls configure for each channel before it starts.
func forEachConfiguredRegionalWorld(t *testing.T, worldCount uint64, channelCount int, configure func(c *channel), test func(w *world)) {
	t.Parallel()
	for seed := range worldCount {
		w := newRegionalWorld(seed)
		w.faultsEndedAt, w.channels, w.regions.leaderIndex = 1, nil, int(seed%regionCount)
		for index := range channelCount {
			c := newChannel(w, fmt.Sprint("channel-", index))
			c.skipsSequences, c.hasNoReferrals, c.encoderHosts = false, true, w.listRegionHosts(index%regionCount)
			configure(c)
			w.channels = append(w.channels, c)
		}
		require.NotPanics(t, func() {
			for _, h := range w.hosts {
				h.capacity = 100
				h.start()
			}
			for _, c := range w.channels {
				c.startWorkload()
			}
			w.runUntil(12 * time.Second)
			test(w)
		}, "seed %d", seed)
	}
}

// measureLongestOutages is measureLongestOutage for all channels.
func (w *world) measureLongestOutages(duration time.Duration) []time.Duration {
	count := len(w.channels)
	longest, confirmed, confirmedAt := make([]time.Duration, count), make([]*recordFacts, count), slices.Repeat([]time.Duration{w.now}, count)
	for end := w.now + duration; w.now < end; w.runUntil(w.now + 20*time.Millisecond) {
		for index, c := range w.channels {
			c.startBarriers()
			if longest[index] = max(longest[index], w.now-confirmedAt[index]); c.confirmed != confirmed[index] {
				confirmed[index], confirmedAt[index] = c.confirmed, w.now
			}
		}
	}
	return longest
}

// maxUndisturbedOutage is the longest interval between the workload's records, and the barriers around it.
const maxUndisturbedOutage = 400 * time.Millisecond

// requireRegionFailover fails a region. Its encoders reach one origin of another region a second later.
func (w *world) requireRegionFailover(fault regionFault, regionIndex int) (longest time.Duration) {
	const duration, encoderDelay = 6 * time.Second, time.Second
	var before []partlog.State
	for _, c := range w.channels {
		if before = append(before, c.state); c.state.Region == formatRegion(regionIndex) {
			target := choose(w, w.listRegionHosts((regionIndex+1+w.random.IntN(regionCount-1))%regionCount))
			w.schedule(encoderDelay, func() { c.encoderHosts, c.encoderBroadcast = []*host{target}, nil })
		}
	}
	w.failRegion(fault, regionIndex, duration)
	for index, outage := range w.measureLongestOutages(duration + 4*time.Second) {
		if c := w.channels[index]; before[index].Region == formatRegion(regionIndex) {
			longest = max(longest, outage)
			w.require(c.state.Region != before[index].Region && c.state.BroadcastID() == before[index].BroadcastID(), "%s did not continue elsewhere after the %s", c.name, fault.name)
		} else {
			w.require(outage < maxUndisturbedOutage && c.state.Timeline == before[index].Timeline, "%s stopped for %v after the %s of another region", c.name, outage, fault.name)
		}
	}
	return longest
}

func TestLostRegionIsReplacedAndSoIsAnotherAfterItsReturn(t *testing.T) {
	for _, fault := range regionFaults {
		t.Run(fault.name, func(t *testing.T) {
			var longest time.Duration
			forEachRegionalWorld(t, 6, func(w *world) {
				first := w.random.IntN(regionCount)
				longest = max(longest, w.requireRegionFailover(fault, first))
				longest = max(longest, w.requireRegionFailover(fault, w.findHost(w.channels[first].state.WriterName()).regionIndex))
			})
			t.Logf("the longest outage is %v", longest)
			require.Less(t, longest, 3200*time.Millisecond)
		})
	}
}

func TestRegionThatIsCutOffRefusesEncoders(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c, hosts := w.channels[0], w.listRegionHosts(0)
		w.cutOffRegion(hosts, time.Minute, true, true)
		w.runUntil(w.now + 2*time.Second)
		for _, h := range hosts {
			var result error
			h.process.node.Acquire(partlog.AcquireRequest{Channel: c.name, ChannelID: c.id}, func(_ *partlog.Writer, err error) { result = err })
			w.require(errors.Is(result, partlog.ErrRegionCutOff), "%s answered an encoder with %v", h.identity.Name, result)
		}
	})
}

func TestFailedLinkDisturbsNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 12, func(w *world) {
		const duration = 15 * time.Second
		from := w.random.IntN(regionCount)
		to := (from + 1 + w.random.IntN(regionCount-1)) % regionCount
		if w.blockRegionLink(from, to, duration); w.drawEvent(0.5) {
			w.blockRegionLink(to, from, duration)
		}
		// A backup encoder beyond the link keeps asking for the channel.
		c, generation := w.channels[from], w.channels[from].state.Generation
		for delay := time.Duration(0); delay < duration; delay += time.Second / 2 {
			w.schedule(delay, func() { c.acquire(choose(w, w.listRegionHosts(to)), 0, false) })
		}
		outage := slices.Max(w.measureLongestOutages(duration + 4*time.Second))
		w.require(outage < maxUndisturbedOutage && c.state.Generation == generation, "a channel stopped for %v, or was taken over", outage)
	})
}

func TestChannelsOutlastAnOutageOfEtcdAndOneRegion(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		const duration = 30 * time.Second
		w.blockEtcd(w.hosts, duration)
		w.failRegion(regionFaults[1], 1, duration)
		outages := w.measureLongestOutages(duration)
		w.require(max(outages[0], outages[2]) < maxUndisturbedOutage, "the channels stopped for %v", outages)
	})
}

func TestWriterContinuesWithoutOtherRegionsWhileItReachesEtcd(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c, timeline := w.channels[0], w.channels[0].state.Timeline
		w.restartRegionAfter(slices.Concat(w.listRegionHosts(1), w.listRegionHosts(2)), 8*time.Second, true)
		outage := c.measureLongestOutage(12 * time.Second)
		w.require(outage < 1500*time.Millisecond && c.state.Timeline == timeline, "the channel stopped for %v", outage)
		w.require(len(c.state.RegionLease.Arbiters) == 4, "the lease has the arbiters %v after their return", c.state.RegionLease.Arbiters)
	})
}

func TestLostWriterOrZoneCostsOneWriteToEtcd(t *testing.T) {
	var longest time.Duration
	forEachRegionalWorld(t, 12, func(w *world) {
		c := choose(w, w.channels)
		before := c.state
		w.findHost(before.WriterName()).kill(false)
		startedAt := w.now
		c.acquire(w.findHost(before.Members[1].Name), 0, false)
		w.runUntilTrue(2*time.Second, "the next generation", func() bool {
			w.require(!c.state.IsClosing, "the takeover wrote an intent")
			return c.state.Generation > before.Generation
		})
		longest = max(longest, w.now-startedAt)
		w.require(c.state.Timeline == before.Timeline && c.state.Region == before.Region, "the channel left its timeline or its region")
	})
	require.Less(t, longest, 400*time.Millisecond)
}

func TestHandoverAndDrainMoveTheTimelineToAnotherRegion(t *testing.T) {
	var longest time.Duration
	forEachRegionalWorld(t, 12, func(w *world) {
		from := w.random.IntN(regionCount)
		c, before, isDrain := w.channels[from], w.channels[from].state, w.drawEvent(0.5)
		if isDrain {
			for _, h := range w.listRegionHosts(from) {
				h.process.node.StartDrain()
			}
		} else {
			c.handOverToRegion((from + 1 + w.random.IntN(regionCount-1)) % regionCount)
		}
		longest = max(longest, c.measureLongestOutage(5*time.Second))
		w.require(c.state.Region != before.Region && c.state.Timeline == before.Timeline, "the channel is in %s, on timeline %v", c.state.Region, c.state.Timeline)
		w.runUntilTrue(10*time.Second, "the repair and the drain", func() bool {
			return len(c.state.IncompleteStores) == 0 && !slices.ContainsFunc(w.listRegionHosts(from), func(h *host) bool { return isDrain && !h.process.node.IsDrained() })
		})
	})
	t.Logf("the longest outage is %v", longest)
	require.Less(t, longest, 1500*time.Millisecond)
}

// A relay beyond a failed link keeps asking the origins of its own region. It would reach no other writer in the channel's region either.
func TestReferralsFromAnotherRegionMoveNoChannel(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c, generation := w.channels[0], w.channels[0].state.Generation
		for end := w.now + 5*time.Second; w.now < end; w.runUntil(w.now + 100*time.Millisecond) {
			w.listRegionHosts(1)[0].process.node.Confirm(c.name, c.startBarrierCheck())
		}
		w.require(c.state.Generation == generation, "the channel was handed over")
	})
}

// All encoders of the lost region reach one origin, and its takeovers each wait for a distant etcd.
func TestManyChannelsLeaveALostRegionAtOnce(t *testing.T) {
	forEachLoadedRegionalWorld(t, 1, 180, func(w *world) {
		const lostIndex, duration = 1, 10 * time.Second
		target := w.listRegionHosts(2)[0]
		for index := lostIndex; index < len(w.channels); index += regionCount {
			w.channels[index].encoderHosts = []*host{target}
		}
		w.failRegion(regionFaults[0], lostIndex, duration)
		outage := slices.Max(w.measureLongestOutages(4 * time.Second))
		w.require(outage < 2800*time.Millisecond, "a channel stopped for %v", outage)
	})
}

func TestFirstTimelineIsServedAfterASecondRegionIsLost(t *testing.T) {
	for _, lastRegionIndex := range []int{0, 2} {
		t.Run(formatRegion(lastRegionIndex), func(t *testing.T) {
			forEachRegionalWorld(t, 3, func(w *world) {
				c := w.channels[0]
				listed := c.selectListedRecords()
				listed = listed[len(listed)-5:]
				c.encoderHosts = w.listRegionHosts(1)
				w.failRegion(regionFaults[0], 0, 4*time.Second)
				w.runUntil(w.now + 7*time.Second)
				c.encoderHosts = w.listRegionHosts(lastRegionIndex)
				w.failRegion(regionFaults[0], 1, time.Minute)
				w.runUntilTrue(5*time.Second, "the first timeline's records", func() bool {
					return c.state.Region == formatRegion(lastRegionIndex) && c.areServed(listed)
				})
			})
		})
	}
}

// An archiver takes two timelines for neighbours only if PreviousEnd says so.
func TestWriterProvesNoEndAcrossATimelineThatItLacks(t *testing.T) {
	forEachRegionalWorld(t, 2, func(w *world) {
		c := w.channels[0]
		for _, index := range []int{0, 1} { // The channel moves to region 1, and back.
			c.encoderHosts = w.listRegionHosts(1 - index)
			w.failRegion(regionFaults[0], index, 4*time.Second+time.Duration(index)*time.Minute)
			w.runUntil(w.now + 8*time.Second)
		}
		w.require(c.state.Region == formatRegion(0), "the channel is in %s", c.state.Region)
		w.runUntilTrue(time.Second, "the encoder, which reconnects at random", func() bool { return c.encoderBroadcast != nil })
		recordCount := 0
		for record := range c.encoderBroadcast.served {
			if record.Timeline == c.state.Timeline {
				recordCount++
				w.require(record.PreviousEnd.Timeline == 0, "record %v names the end of timeline %v", record.Position, record.PreviousEnd.Timeline)
			}
		}
		w.require(recordCount > 10, "the third timeline has %d records", recordCount)
	})
}

// After an election between regions, origins get their first confirmations up to a second apart.
func TestWriterKeepsItsChannelThroughALateConfirmation(t *testing.T) {
	forEachRegionalWorld(t, 6, func(w *world) {
		c, before := w.channels[2], w.channels[2].state
		writer := []*host{w.findHost(before.WriterName())}
		w.blockEtcd(writer, 2500*time.Millisecond)
		w.runUntil(w.now + 6*time.Second)
		w.require(c.state.Generation == before.Generation, "the channel was handed over")
		w.blockEtcd(writer, time.Minute)
		w.runUntilTrue(8*time.Second, "the handover by a writer without etcd", func() bool { return c.state.WriterName() != before.WriterName() })
	})
}

func TestKnownIssueListedPartsOfALostRegionAreNotServed(t *testing.T) {
	forEachRegionalWorld(t, 1, func(w *world) {
		c := w.channels[0]
		listed := c.selectListedRecords()
		c.encoderHosts = w.listRegionHosts(1)
		w.failRegion(regionFaults[0], 0, time.Minute)
		w.runUntil(w.now + 8*time.Second)
		w.require(c.state.Region == formatRegion(1), "the channel is in %s", c.state.Region)
		w.require(!c.areServed(listed[len(listed)-5:]), "if the new writer serves these records, make this test assert that")
	})
	if !t.Failed() {
		t.Skip("expected failure of LOSS-611: only the lost region stores the parts that it has listed")
	}
}
