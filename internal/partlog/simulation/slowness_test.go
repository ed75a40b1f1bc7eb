package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) countTakeovers() (count int) {
	for name, outcomeCount := range w.outcomes {
		if strings.HasPrefix(name, "takeover: ") {
			count += outcomeCount
		}
	}
	return count
}

// startFaultlessWorld returns a world whose channels are running.
func startFaultlessWorld(seed uint64) *world {
	w := newWorld(seed)
	w.faultsEndedAt = 1
	for _, h := range w.hosts {
		h.start()
	}
	for _, c := range w.channels {
		c.skipsSequences = false
		c.startWorkload()
	}
	w.runUntil(5 * time.Second)
	return w
}

// throttle lets a process run for a tenth of the time until endTime.
func (p *process) throttle(maxPause, endTime time.Duration) {
	if w := p.world; w.now < endTime {
		pause := min(w.drawDuration(maxPause/10, maxPause), endTime-w.now)
		p.isPaused = true
		w.schedule(pause, p.resume)
		w.schedule(pause*10/9, func() { p.throttle(maxPause, endTime) })
	}
}

// stopIrregularly stops a process for half of the time until endTime, as the host of a virtual machine does.
func (p *process) stopIrregularly(maxPause, endTime time.Duration) {
	if w := p.world; w.now < endTime {
		pause := min(w.drawDuration(maxPause/30, maxPause), endTime-w.now)
		p.isPaused = true
		w.schedule(pause, p.resume)
		w.schedule(pause+w.drawDuration(maxPause/30, maxPause), func() { p.stopIrregularly(maxPause, endTime) })
	}
}

// No takeover can help while every node is equally slow, and each one adds to the load.
func TestUniformSlownessCausesFewTakeoversAndPasses(t *testing.T) {
	const seedCount, duration, maxTakeoversPerChannel = 200, 20 * time.Second, 1.5
	// The first delays cannot be told from faults. After them, takeovers must be rare.
	const onsetDuration, maxLaterTakeoversPerChannel = 5 * time.Second, 0.5
	for name, slowDown := range map[string]func(w *world){
		"slow network, disks and etcd": func(w *world) { w.latency = w.drawDuration(100*time.Millisecond, time.Second) },
		"irregular stops": func(w *world) {
			maxPause := w.drawDuration(500*time.Millisecond, 3*time.Second)
			for _, h := range w.hosts {
				h.process.stopIrregularly(maxPause, w.now+duration)
			}
		},
		"irregularly slow disks": func(w *world) {
			for _, h := range w.hosts {
				for delay := time.Duration(0); delay < duration; delay += time.Second {
					w.schedule(delay, func() { h.syncDelay = w.drawDuration(50*time.Millisecond, 2*time.Second) })
				}
				w.schedule(duration, func() { h.syncDelay = 0 })
			}
		},
		"withheld CPU": func(w *world) {
			maxPause := w.drawDuration(200*time.Millisecond, time.Second)
			for _, h := range w.hosts {
				h.process.throttle(maxPause, w.now+duration)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			takeoverCount, onsetCount, channelCount := 0, 0, 0
			for seed := range uint64(seedCount) {
				w := startFaultlessWorld(seed)
				latency, initialCount := w.latency, w.countTakeovers()
				slowDown(w)
				w.runUntil(w.now + onsetDuration)
				onsetCount += w.countTakeovers() - initialCount
				w.runUntil(w.now + duration - onsetDuration)
				w.latency, w.faultsEndedAt = latency, w.now
				w.requireRecovery(w.now + 10*time.Second)
				w.runUntil(w.faultsEndedAt + 10*time.Second)
				takeoverCount, channelCount = takeoverCount+w.countTakeovers()-initialCount, channelCount+len(w.channels)
			}
			t.Logf("%d takeovers of %d channels, %d of them at the onset", takeoverCount, channelCount, onsetCount)
			require.LessOrEqual(t, float64(takeoverCount-onsetCount)/float64(channelCount), maxLaterTakeoversPerChannel)
			// The simulated encoder leaves a stopped writer without any timeout, so each of the first stops moves its channels.
			limit := maxTakeoversPerChannel
			if name == "irregular stops" {
				limit *= 2
			}
			require.LessOrEqual(t, float64(takeoverCount)/float64(channelCount), limit)
		})
	}
}

func TestRecurringPausesDoNotPostponeATakeoverForever(t *testing.T) {
	forEachSettledWorld(t, func(w *world, c *channel) {
		members, timeline, endTime := c.listMembers(), c.state.Timeline, w.now+time.Minute
		members[0].kill(false)
		members[1].kill(false)
		for _, h := range w.hosts {
			if h.process != nil {
				h.process.throttle(time.Second, endTime)
			}
		}
		for w.now < endTime && c.state.Timeline == timeline {
			w.runUntil(w.now + time.Second)
		}
		w.require(c.state.Timeline != timeline, "no timeline follows the lost one")
	})
}
