package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog/store/storetest"
)

const (
	// recoveryTimeout is how long after the last fault every channel must commit and confirm again.
	recoveryTimeout = 4 * time.Second
	// fencedRecoveryTimeout applies when nodes stay down, so that a takeover may have to wait for a lease to expire.
	fencedRecoveryTimeout = 18 * time.Second
)

// world is one run: a cluster, its workload, its faults and the virtual clock.
type world struct {
	// contentRandom decides what records carry, so that it does not change which faults a seed has.
	contentRandom *rand.Rand
	random        *rand.Rand
	now           time.Duration
	events        []event
	nextRank      uint64
	outcomes      map[string]int
	// decodedListCount counts the calls of ListEntries, and listRequestCount the messages of TypeList.
	decodedListCount, listRequestCount int

	hosts    []*host
	network  network
	etcd     etcd
	channels []*channel
	// regions is nil in a world of one region.
	regions *regions
	// locatorCount is usually below the number of hosts, so that some nodes watch a channel only on demand.
	locatorCount int

	// latency scales the network, the disks and etcd. Long ones widen the windows in which a fault can strike.
	latency    time.Duration
	faultKinds []faultKind
	// faultsEndedAt is the end of the faults. hasLostData is set once a fault has destroyed synced bytes or a node permanently.
	faultsEndedAt time.Duration
	hasLostData   bool

	// hasSteadyWorkload leaves the records to the shows of a loadedWorld.
	hasSteadyWorkload, measuresQueueDelay bool
}

type event struct {
	time time.Duration
	// rank orders the events of one instant by their creation.
	rank uint64
	run  func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.rank < other.rank
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15)), outcomes: map[string]int{}}
	w.contentRandom = rand.New(rand.NewPCG(seed, 1))
	w.latency = choose(w, []time.Duration{time.Millisecond, 4 * time.Millisecond, 15 * time.Millisecond})
	w.locatorCount = choose(w, []int{1, 1, 2, maxHostCount})
	w.faultsEndedAt = w.drawDuration(time.Second, 5*time.Second)
	if w.drawEvent(0.12) {
		w.faultsEndedAt = w.drawDuration(12*time.Second, 25*time.Second)
	}
	for index := range 3 + w.random.IntN(maxHostCount-2) {
		// From the fourth on, a node may share the machine of the first.
		machineIndex := index
		if index >= 3 && w.drawEvent(0.3) {
			machineIndex = 0
		}
		w.hosts = append(w.hosts, &host{world: w, index: index, fileSystem: storetest.NewFileSystem(), identity: topology.Node{
			Name: fmt.Sprint("origin-", index), Machine: fmt.Sprint("machine-", machineIndex), Zone: fmt.Sprint("zone-", machineIndex%3),
		}})
	}
	channelCount := 1 + w.random.IntN(4)/3
	if w.drawEvent(0.02) {
		channelCount = 10 // Only many channels can form a backlog.
	}
	for index := range channelCount {
		w.channels = append(w.channels, newChannel(w, fmt.Sprint("channel-", index)))
	}
	return w
}

func (w *world) run() {
	for _, h := range w.hosts {
		h.start()
	}
	for _, c := range w.channels {
		c.startWorkload()
		c.startEventWorkload()
	}
	w.scheduleFaults()
	w.runUntil(w.faultsEndedAt)
	w.requireRecovery(w.now + w.endFaults())
}

// requireRecovery runs until every channel works, which must be before deadline.
func (w *world) requireRecovery(deadline time.Duration) {
	for slices.ContainsFunc(w.channels, func(c *channel) bool { return c.describeMissingRecovery() != "" }) {
		if w.now > deadline {
			for _, c := range w.channels {
				missing := c.describeMissingRecovery()
				w.require(missing == "", "liveness: %s, %v after the last fault; state %+v", missing, w.now-w.faultsEndedAt, c.state)
			}
		}
		w.runUntil(w.now + 100*time.Millisecond)
	}
}

func (w *world) isHealed() bool { return w.now >= w.faultsEndedAt }

// schedule runs a function after delay. The queue is a binary heap, without the allocations of container/heap.
func (w *world) schedule(delay time.Duration, run func()) {
	w.nextRank++
	w.events = append(w.events, event{time: w.now + delay, rank: w.nextRank, run: run})
	for index := len(w.events) - 1; index > 0 && w.events[index].isBefore(&w.events[(index-1)/2]); index = (index - 1) / 2 {
		w.events[index], w.events[(index-1)/2] = w.events[(index-1)/2], w.events[index]
	}
}

func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].time < end {
		next := w.popEvent()
		w.now = next.time
		next.run()
	}
	w.now = end
}

func (w *world) popEvent() event {
	first, size := w.events[0], len(w.events)-1
	w.events[0] = w.events[size]
	w.events = w.events[:size]
	for index, child := 0, 1; child < size; index, child = child, 2*child+1 {
		if child+1 < size && w.events[child+1].isBefore(&w.events[child]) {
			child++
		}
		if !w.events[child].isBefore(&w.events[index]) {
			break
		}
		w.events[index], w.events[child] = w.events[child], w.events[index]
	}
	return first
}

func (w *world) drawEvent(probability float64) bool { return w.random.Float64() < probability }

// drawDuration is uniform in the logarithm, so that short and long durations are equally likely.
func (w *world) drawDuration(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), w.random.Float64()))
}

func (w *world) drawLatency() time.Duration {
	return w.latency/10 + time.Duration(w.random.Int64N(int64(w.latency)))
}

func choose[T any](w *world, options []T) T { return options[w.random.IntN(len(options))] }

func (w *world) findHost(name string) *host {
	index, _ := strconv.Atoi(strings.TrimPrefix(name, "origin-")) // The world has named it.
	return w.hosts[index]
}

func (w *world) findChannel(name string) *channel {
	index, _ := strconv.Atoi(strings.TrimPrefix(name, "channel-")) // The world has named it.
	return w.channels[index]
}

func (w *world) require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation(fmt.Sprintf(format, arguments...)))
	}
}

func (w *world) printEvent(format string, arguments ...any) {
	if *printingEvents {
		fmt.Printf("%12v %s\n", w.now.Round(time.Microsecond), fmt.Sprintf(format, arguments...))
	}
}
