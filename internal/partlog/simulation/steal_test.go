package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// These tests run shows on virtual machines whose hosts withhold CPU time. See journal/steal.md.

const (
	stealHostCount, stealShowsPerHost = 12, 8
	// The share of withheld time is log-normal, with the median, 90th percentile and maximum of 250 measured machines.
	medianStealShare, stealShareDeviation, maxStealShare = 0.11, 0.83, 0.57
	// A host draws a new share after meanStealShareDuration on average.
	meanStealShareDuration = 20 * time.Second
	// Stalls are uniform in the logarithm. The longest grows with the share, as the measured p99 of delivery did.
	minStallDuration, maxStallBase, maxStallPerShare = 10 * time.Millisecond, 100 * time.Millisecond, 1200 * time.Millisecond
	// relayProbeDelay is the age of a relay's newest confirmation from which it probes other origins.
	relayProbeDelay = 400 * time.Millisecond
)

// relay is the fan-out child of one show.
type relay struct {
	world *world
	// suspectAt is the time from which it probes.
	suspectAt time.Duration
	// resultDelay is the time that a result waits in its own queues.
	resultDelay time.Duration
}

func (r *relay) observeBarrier(startedAt time.Duration, result partlog.Confirmation) {
	if r == nil {
		return
	}
	r.world.schedule(r.resultDelay, func() {
		if result.Status == partlog.BarrierConfirmed {
			r.suspectAt = max(r.suspectAt, startedAt+relayProbeDelay)
		}
		if result.QueueDelay > 0 {
			r.suspectAt = max(r.suspectAt, r.world.now+media.PartTarget+10*result.QueueDelay)
		}
	})
}

func (s *show) runRelay() {
	w := s.world
	w.schedule(media.PartTarget/4, s.runRelay)
	if w.now < s.relay.suspectAt || !s.state.HasWriter() {
		return
	}
	if p := w.hosts[s.drawOtherHost(w.findHost(s.state.WriterName()).index)].process; p != nil {
		p.execute(func() {
			p.node.Confirm(s.name, s.startBarrierCheck())
			p.node.ObserveViewerCount(s.name, s.viewerCount)
		})
	}
}

// startIdleWorld returns a world whose origins need a fifth of their CPU time, and whose placement has settled.
func startIdleWorld(seed uint64, hostCount int) *loadedWorld {
	w := &loadedWorld{world: newWorld(seed)}
	w.measuresQueueDelay = true
	// The first four shows are worth a handover, and the last has one viewer.
	w.startShows(hostCount, stealShowsPerHost, hostCount*stealShowsPerHost)
	w.setCPUShare(5)
	for _, s := range w.shows {
		s.relay = &relay{world: w.world, suspectAt: w.now + relayProbeDelay}
		s.runRelay()
	}
	w.runUntil(w.now + partlog.HoldDownPeriod)
	return w
}

// stealCPU stalls a host for *share of the time, until that is 0.
func (h *host) stealCPU(share *float64) {
	w := h.world
	if *share == 0 {
		return
	}
	longest := maxStallBase + time.Duration(*share*float64(maxStallPerShare))
	meanStall := float64(longest-minStallDuration) / math.Log(float64(longest)/float64(minStallDuration))
	w.schedule(time.Duration(w.random.ExpFloat64()*meanStall*(1-*share) / *share), func() {
		stall := w.drawDuration(minStallDuration, longest)
		if h.process != nil {
			h.process.processor.stalledUntil = max(h.process.processor.stalledUntil, w.now+stall)
		}
		w.schedule(stall, func() { h.stealCPU(share) })
	})
}

// startMovingSteal gives each host a share that changes at random times.
func (w *loadedWorld) startMovingSteal() {
	for _, h := range w.hosts {
		var share float64
		var drawShare func()
		drawShare = func() {
			share = min(medianStealShare*math.Exp(stealShareDeviation*w.random.NormFloat64()), maxStealShare)
			w.schedule(time.Duration(w.random.ExpFloat64()*float64(meanStealShareDuration)), drawShare)
		}
		drawShare()
		h.stealCPU(&share)
	}
}

// stability describes a period of a loadedWorld.
type stability struct {
	takeoverCount, suspensionCount int
	countsByReason                 map[string]int
	// meanAge is that of the newest confirmed part, and stoppedShare the share of the time in which a show did not play. Both are per viewer.
	meanAge      time.Duration
	stoppedShare float64
}

func (w *loadedWorld) measureStability(duration time.Duration) stability {
	previous, result := maps.Clone(w.outcomes), stability{countsByReason: map[string]int{}}
	var ageSum, stoppedSum, weightSum float64
	for end := w.now + duration; w.now < end; w.runUntil(w.now + media.PartTarget/4) {
		for _, s := range w.shows {
			weight := float64(s.viewerCount)
			if weightSum, ageSum = weightSum+weight, ageSum+weight*float64(w.now-s.confirmedCapture); !s.isPlaying() {
				stoppedSum += weight
			}
		}
	}
	for name, count := range w.outcomes {
		if reason, isReason := strings.CutPrefix(name, reasonOutcomePrefix); isReason && count > previous[name] {
			result.countsByReason[reason] = count - previous[name]
			result.takeoverCount += count - previous[name]
		}
	}
	result.suspensionCount = w.outcomes[suspendedOutcome] - previous[suspendedOutcome]
	result.meanAge, result.stoppedShare = time.Duration(ageSum/weightSum), stoppedSum/weightSum
	return result
}

func forEachIdleWorld(t *testing.T, hostCount int, test func(t *testing.T, w *loadedWorld)) {
	for offset := range max(*seedCount/1000, 1) {
		t.Run(fmt.Sprint("seed=", *firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			test(t, startIdleWorld(*firstSeed+offset, hostCount))
		})
	}
}

func (w *loadedWorld) findWriterHost(s *show) *host { return w.findHost(s.state.WriterName()) }

func (w *loadedWorld) listShowsOf(h *host) []*show {
	return slices.DeleteFunc(slices.Clone(w.shows), func(s *show) bool { return w.findWriterHost(s) != h })
}

func TestStallsOfAllHostsMoveFewChannels(t *testing.T) {
	t.Parallel()
	forEachIdleWorld(t, stealHostCount, func(t *testing.T, w *loadedWorld) {
		w.startMovingSteal()
		// The first long stall of a host cannot be told from a pause, and the stores of its channels settle afterwards.
		w.runUntil(w.now + 15*time.Second)
		result := w.measureStability(30 * time.Second)
		t.Logf("%+v", result)
		require.LessOrEqual(t, result.takeoverCount, len(w.shows)/10)
		require.Less(t, result.stoppedShare, 0.01)
	})
}

func TestWriterThatKeepsStallingLosesOnlyItsWatchedChannelsOnce(t *testing.T) {
	t.Parallel()
	forEachIdleWorld(t, maxHostCount, func(t *testing.T, w *loadedWorld) {
		slow, share := w.findWriterHost(w.shows[0]), 0.05
		ownShows := w.listShowsOf(slow)
		slow.stealCPU(&share)
		w.runUntil(w.now + 10*time.Second)
		require.Equal(t, len(ownShows), len(w.listShowsOf(slow)), "short stalls move nothing")
		// Stalls that grow faster than their prediction would count as a pause.
		var stallRepeatedly func(stall time.Duration)
		stallRepeatedly = func(stall time.Duration) {
			slow.process.processor.stalledUntil = w.now + stall
			w.schedule(2*stall, func() { stallRepeatedly(min(stall*21/20, 400*time.Millisecond)) })
		}
		share = 0
		stallRepeatedly(100 * time.Millisecond)
		w.runUntil(w.now + 20*time.Second)
		require.NotEqual(t, slow.identity.Name, w.shows[0].state.WriterName())
		require.Equal(t, slow.identity.Name, ownShows[len(ownShows)-1].state.WriterName())
		require.Zero(t, w.measureStability(10 * time.Second).countsByReason["handover_cpu"])
	})
}

// Random stalls also exceed their prediction at times. See journal/steal.md.
func TestKnownIssueStallBeyondItsPredictionChangesWriters(t *testing.T) {
	t.Parallel()
	const usualStall, longStall = 150 * time.Millisecond, 600 * time.Millisecond
	w := startIdleWorld(1, maxHostCount)
	slow := w.findWriterHost(w.shows[0]).process
	for range 10 {
		slow.processor.stalledUntil = w.now + usualStall
		w.runUntil(w.now + time.Second)
	}
	require.Positive(t, slow.node.GetQueueDelay(), "the origin must have announced its stalls")
	slow.processor.stalledUntil = w.now + longStall
	takeoverCount := w.measureStability(2 * time.Second).countsByReason["encoder_writer_silent"]
	require.Positive(t, takeoverCount, "no channel changed its writer: make this test assert that")
	t.Skipf("expected failure of HANG-602: a stall of %v after stalls of %v caused %d takeovers", longStall, usualStall, takeoverCount)
}

func TestStallsDoNotDelayTheTakeoverOfAKilledWriter(t *testing.T) {
	t.Parallel()
	forEachIdleWorld(t, maxHostCount, func(t *testing.T, w *loadedWorld) {
		slow, share := w.findWriterHost(w.shows[0]), 0.2
		slow.stealCPU(&share)
		w.runUntil(w.now + 10*time.Second)
		require.Positive(t, slow.process.node.GetQueueDelay())
		ownShows := w.listShowsOf(slow)
		slow.kill(false)
		w.runUntil(w.now + 2*media.PartTarget)
		for _, s := range ownShows {
			require.NotEqual(t, slow.identity.Name, s.state.WriterName())
		}
	})
}

func TestStarvedRelayDoesNotReplaceAWriter(t *testing.T) {
	t.Parallel()
	forEachIdleWorld(t, maxHostCount, func(t *testing.T, w *loadedWorld) {
		w.shows[0].relay.resultDelay = relayProbeDelay
		require.Zero(t, w.measureStability(5*time.Second).takeoverCount)

		slow := w.findWriterHost(w.shows[1])
		for _, s := range w.listShowsOf(slow) {
			s.relay.resultDelay = relayProbeDelay
		}
		w.runUntil(w.now + 2*time.Second)
		require.Zero(t, len(w.listShowsOf(slow)), "every child is late, so the fault is the writer's")
	})
}

// Every 3 s, another origin has 0.3 of the CPU time that it needs.
func TestMovingShortageEvictsNoStore(t *testing.T) {
	t.Parallel()
	forEachLoadedWorld(t, func(t *testing.T, w *loadedWorld) {
		const period, periodCount = 3 * time.Second, 10
		w.setCPUShare(3)
		w.runUntil(w.now + partlog.HoldDownPeriod)
		for index := range periodCount {
			w.schedule(time.Duration(index)*period, func() {
				w.setCPUShare(3)
				choose(w.world, w.hosts).process.processor.coreCount = 0.3 * w.neededCores
			})
		}
		result := w.measureStability(periodCount * period)
		t.Logf("%d shows: %+v", len(w.shows), result)
		require.Less(t, result.countsByReason["stores_deferred_repair"], len(w.shows)/10)
		require.Less(t, result.takeoverCount, len(w.shows)*3/2)
	})
}

// stallRepeatedly makes the process of h announce a delay, as under a CPU quota.
func (h *host) stallRepeatedly() {
	const stall = 80 * time.Millisecond
	h.process.processor.stalledUntil = h.world.now + stall
	h.world.schedule(2*stall, h.stallRepeatedly)
}

// acquireNow returns the error with which h refuses an encoder of the channel at once, or nil.
func (h *host) acquireNow(channelName string, channelID uint64) (result error) {
	h.process.node.Acquire(partlog.AcquireRequest{Channel: channelName, ChannelID: channelID}, func(_ *partlog.Writer, err error) { result = err })
	return result
}

func TestStallingWriterOfARegionThatIsCutOffRefusesItsEncoder(t *testing.T) {
	forEachRegionalWorld(t, 3, func(w *world) {
		c := w.channels[0]
		writer := c.listMembers()[0]
		writer.process.sampleQueueDelay(0)
		writer.stallRepeatedly()
		w.runUntil(w.now + 5*time.Second)
		require.Positive(t, writer.process.node.GetAnnouncedDelay())
		require.Equal(t, writer, c.listMembers()[0])
		w.cutOffRegion(w.listRegionHosts(0), time.Minute, true, true)
		w.runUntil(w.now + 2*time.Second)
		require.ErrorIs(t, writer.acquireNow(c.name, c.id), partlog.ErrRegionCutOff)
	})
}

func TestStallingWriterThatIsCutOffWithOneStoreRefusesItsEncoder(t *testing.T) {
	t.Parallel()
	w := startIdleWorld(1, maxHostCount)
	s := w.shows[len(w.shows)-1]
	writer := w.findWriterHost(s)
	writer.stallRepeatedly()
	w.runUntil(w.now + 5*time.Second)
	require.Positive(t, writer.process.node.GetAnnouncedDelay())
	require.Equal(t, writer, w.findWriterHost(s))
	inside := []*host{writer, w.findHost(s.state.Members[1].Name)}
	w.blockEtcd(inside, time.Minute)
	for _, h := range w.hosts {
		for _, other := range inside {
			if !slices.Contains(inside, h) {
				w.blockLink(h, other, time.Minute)
				w.blockLink(other, h, time.Minute)
			}
		}
	}
	w.runUntil(w.now + 2500*time.Millisecond)
	require.ErrorContains(t, writer.acquireNow(s.name, s.id), "cannot commit")
}
