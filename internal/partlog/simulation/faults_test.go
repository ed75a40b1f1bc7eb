package simulation

import (
	"slices"
	"time"

	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store/storetest"
)

// faultKind starts a fault that concerns target and lasts for duration.
type faultKind struct {
	name   string
	inject func(w *world, target *host, duration time.Duration)
}

var allFaultKinds = []faultKind{
	{"kill", func(w *world, target *host, duration time.Duration) { w.restartAfter(target, duration, false) }},
	{"power loss", func(w *world, target *host, duration time.Duration) { w.restartAfter(target, duration, true) }},
	{"power loss of all nodes", func(w *world, _ *host, duration time.Duration) {
		for _, h := range w.hosts {
			w.restartAfter(h, duration/2+w.drawDuration(time.Millisecond, duration), true)
		}
	}},
	{"damaged disk", (*world).damageDisk},
	{"pause", func(w *world, target *host, duration time.Duration) {
		if p := target.process; p != nil && !p.isPaused {
			p.isPaused = true
			w.schedule(duration, p.resume)
		}
	}},
	{"drain", func(w *world, target *host, duration time.Duration) {
		if p := target.process; p != nil {
			p.execute(p.node.StartDrain)
			w.schedule(duration, func() { w.restartAfter(target, 0, false) })
		}
	}},
	{"partition", func(w *world, target *host, duration time.Duration) { w.partition([]*host{target}, duration) }},
	{"partition of two", func(w *world, target *host, duration time.Duration) {
		w.partition([]*host{target, w.chooseTarget()}, duration)
	}},
	{"blocked link", func(w *world, target *host, duration time.Duration) {
		w.blockLink(target, choose(w, w.hosts), duration)
	}},
	{"message disorder", func(w *world, _ *host, duration time.Duration) {
		setFor(w, &w.network.disorderRate, choose(w, []float64{0.01, 0.05, 0.2}), duration)
	}},
	{"etcd outage", func(w *world, _ *host, duration time.Duration) { w.blockEtcd(w.hosts, duration) }},
	{"etcd partition", func(w *world, target *host, duration time.Duration) { w.blockEtcd([]*host{target}, duration) }},
	{"slow etcd", func(w *world, _ *host, duration time.Duration) {
		setFor(w, &w.etcd.requestCost, w.drawDuration(5*time.Millisecond, 200*time.Millisecond), duration)
	}},
	{"refused connections", func(w *world, target *host, duration time.Duration) {
		target.refusedUntil = max(target.refusedUntil, w.now+duration)
	}},
	{"late watches", func(w *world, _ *host, duration time.Duration) {
		setFor(w, &w.etcd.watchDelay, w.drawDuration(10*time.Millisecond, time.Second), duration)
	}},
	{"slow disk", func(w *world, target *host, duration time.Duration) {
		setFor(w, &target.syncDelay, w.drawDuration(30*time.Millisecond, time.Second), duration)
	}},
	{"hidden writer", (*world).hideWriter},
	{"split generation", (*world).splitGeneration},
	{"lagging store", (*world).failBesideLaggingStore},
	{"full disk", func(w *world, target *host, duration time.Duration) {
		setFor(w, &target.fileSystem.IsFull, true, duration)
	}},
	{"failing sync", func(w *world, target *host, duration time.Duration) {
		setFor(w, &target.fileSystem.IsSyncFailing, true, duration)
	}},
}

// scheduleFaults enables a random subset of the kinds. A run with few kinds reaches their deep combinations.
func (w *world) scheduleFaults() {
	share := choose(w, []float64{0.1, 0.3, 0.8})
	w.faultKinds = []faultKind{choose(w, allFaultKinds)}
	for _, kind := range allFaultKinds {
		if w.drawEvent(share) {
			w.faultKinds = append(w.faultKinds, kind)
		}
	}
	for range 1 + w.random.IntN(10) {
		w.schedule(time.Duration(w.random.Int64N(int64(w.faultsEndedAt))), func() { w.injectFault(w.chooseTarget()) })
	}
	if w.regions != nil {
		w.scheduleRegionFaults()
	}
	// A writer that keeps one store and loses everything else for this long can only be fenced by its lease.
	if duration := 13 * time.Second; w.faultsEndedAt > duration+time.Second && w.drawEvent(0.3) {
		w.schedule(time.Second, func() {
			if members := w.channels[0].state.Members; len(members) > 0 {
				w.partition([]*host{w.findHost(members[0].Name), w.findHost(members[1].Name)}, duration)
			}
		})
	}
}

// injectFaultAfterSwap aims a fault at the middle of a takeover, which random times would rarely hit.
func (w *world) injectFaultAfterSwap(proposer *host) {
	if w.drawEvent(0.15) {
		w.schedule(3*w.drawLatency(), func() { w.injectFault(choose(w, []*host{proposer, w.chooseTarget()})) })
	}
}

func (w *world) injectFault(target *host) {
	if w.isHealed() {
		return
	}
	kind := choose(w, w.faultKinds)
	duration := min(w.drawDuration(20*time.Millisecond, 20*time.Second), w.faultsEndedAt-w.now)
	w.printEvent("fault: %s, %s, %v", kind.name, target.identity.Name, duration)
	w.outcomes["fault"]++
	kind.inject(w, target, duration)
}

// chooseTarget prefers writers, then other members.
func (w *world) chooseTarget() *host {
	members := choose(w, w.channels).state.Members
	switch {
	case len(members) == 0 || w.drawEvent(0.2):
		return choose(w, w.hosts)
	case w.drawEvent(0.3):
		return w.findHost(members[0].Name)
	default:
		return w.findHost(choose(w, members).Name)
	}
}

func setFor[T any](w *world, variable *T, value T, duration time.Duration) {
	*variable = value
	w.schedule(duration, func() { *variable = *new(T) })
}

func (w *world) restartAfter(target *host, duration time.Duration, isPowerLost bool) {
	target.kill(isPowerLost)
	w.schedule(min(duration, w.faultsEndedAt-w.now), target.start)
}

// damageDisk restarts a node with an empty, corrupt or old disk.
func (w *world) damageDisk(target *host, duration time.Duration) {
	w.hasLostData = true
	switch w.random.IntN(3) {
	case 0:
		w.restartAfter(target, duration, true)
		target.fileSystem = storetest.NewFileSystem()
	case 1:
		w.restartAfter(target, duration, true)
		target.fileSystem.FlipBits(w.random)
	default:
		snapshot := target.fileSystem.Clone()
		w.schedule(duration/2, func() {
			w.restartAfter(target, duration/2, true)
			target.fileSystem = snapshot
		})
	}
}

// partition cuts a group off from the other nodes, in one or both directions, and usually from etcd.
func (w *world) partition(group []*host, duration time.Duration) {
	blocksOutgoing, blocksIncoming := w.drawEvent(0.85), w.drawEvent(0.85)
	for _, inside := range group {
		for _, outside := range w.hosts {
			if blocksOutgoing && !slices.Contains(group, outside) {
				w.blockLink(inside, outside, duration)
			}
			if blocksIncoming && !slices.Contains(group, outside) {
				w.blockLink(outside, inside, duration)
			}
		}
	}
	if w.drawEvent(0.7) {
		w.blockEtcd(group, duration)
	}
}

// hideWriter leaves a writer only its stores, slows their disks, and sends an encoder to another node. Seals then
// arrive during syncs whose acknowledgements the writer still awaits.
func (w *world) hideWriter(target *host, duration time.Duration) {
	c := choose(w, w.channels)
	if !c.state.HasWriter() {
		return
	}
	writer := w.findHost(c.state.WriterName())
	w.blockEtcd([]*host{writer}, duration)
	w.blockLink(target, writer, duration)
	for _, name := range c.state.ListStoreNames() {
		setFor(w, &w.findHost(name).syncDelay, w.drawDuration(30*time.Millisecond, 400*time.Millisecond), duration)
	}
	c.acquire(target, 0, false)
}

// splitGeneration separates a writer and one store from etcd and from the third member. Both sides reach the arbiters.
func (w *world) splitGeneration(_ *host, duration time.Duration) {
	c := choose(w, w.channels)
	names := c.state.ListStoreNames()
	if len(names) < 3 {
		return
	}
	inside, outside := []*host{w.findHost(names[0]), w.findHost(names[1])}, w.findHost(names[2])
	w.blockEtcd(inside, duration)
	for _, h := range inside {
		w.blockLink(h, outside, duration)
		w.blockLink(outside, h, duration)
	}
	c.acquire(outside, 0, false)
}

// failBesideLaggingStore makes a writer replace the store that has its newest records, and then kills the writer.
func (w *world) failBesideLaggingStore(_ *host, duration time.Duration) {
	members := choose(w, w.channels).listMembers()
	if len(members) < 3 {
		return
	}
	setFor(w, &members[1].syncDelay, w.drawDuration(200*time.Millisecond, time.Second), duration)
	w.schedule(duration/4, func() { setFor(w, &members[2].fileSystem.IsFull, true, duration/2) })
	w.schedule(duration/2, func() { w.restartAfter(members[0], duration/2, false) })
}

func (w *world) blockLink(from, to *host, duration time.Duration) {
	link := &w.network.links[from.index][to.index]
	link.blockedUntil, link.isBuffering = max(link.blockedUntil, w.now+duration), w.drawEvent(0.3)
}

func (w *world) blockEtcd(hosts []*host, duration time.Duration) {
	for _, h := range hosts {
		w.etcd.unreachableUntil[h.index] = max(w.etcd.unreachableUntil[h.index], w.now+duration)
	}
}

// endFaults returns the time that the channels have to recover. Every fault ends by itself now, but in some runs up to
// three nodes are then lost permanently.
func (w *world) endFaults() time.Duration {
	w.printEvent("faults end")
	if w.regions != nil {
		return w.endRegionFaults()
	}
	if !w.drawEvent(0.08) {
		return recoveryTimeout
	}
	w.hasLostData = true
	for range 3 {
		lost, machines := w.chooseTarget(), map[string]bool{}
		for _, h := range w.hosts {
			if h != lost && !h.isGoneForGood {
				machines[h.identity.Machine] = true
			}
		}
		if len(machines) >= 2 {
			w.printEvent("%s is lost permanently", lost.identity.Name)
			lost.kill(true)
			lost.isGoneForGood = true
		}
	}
	w.schedule(3*time.Second, w.removeLostStores)
	return fencedRecoveryTimeout
}

// removeLostStores is the operator, who is needed only for a channel that has lost all of its stores.
func (w *world) removeLostStores() {
	for _, c := range w.channels {
		state := c.state
		if state.HasWriter() && !slices.ContainsFunc(state.Members, func(m partlog.Member) bool { return !w.findHost(m.Name).isGoneForGood }) {
			for _, name := range state.ListStoreNames() {
				state, _ = state.MarkRemoved(name)
			}
			w.outcomes["operator removal"]++
			w.writeState(c, state)
		}
	}
}
