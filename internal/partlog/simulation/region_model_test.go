package simulation

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/store/storetest"
)

const (
	regionCount = 3
	// regionalRecoveryTimeout allows for takeovers that cross between regions.
	regionalRecoveryTimeout = 8 * time.Second
	// idleConnectionTimeout is the time without a message after which a connection between regions needs new handshakes.
	idleConnectionTimeout = 10 * time.Second
)

var regionRoundTrips = [regionCount][regionCount]time.Duration{
	{0, 80 * time.Millisecond, 250 * time.Millisecond},
	{80 * time.Millisecond, 0, 170 * time.Millisecond},
	{250 * time.Millisecond, 170 * time.Millisecond, 0},
}

// regions models the distances, and one member of etcd in each region.
type regions struct {
	leaderIndex int
	// electionEndsAt is the time until which etcd holds its requests.
	electionEndsAt time.Duration
	// lostUntil is the end of each region's outage, and blockedUntil that of each link's.
	lostUntil    [regionCount]time.Duration
	blockedUntil [regionCount][regionCount]time.Duration
	// egressDelays holds the queueing delay of the messages that each region sends to the others.
	egressDelays [regionCount]time.Duration
}

func newRegionalWorld(seed uint64) *world {
	w := newWorld(seed)
	w.regions, w.hosts = &regions{leaderIndex: w.random.IntN(regionCount)}, nil
	w.latency, w.faultsEndedAt = min(w.latency, 4*time.Millisecond), w.drawDuration(4*time.Second, 16*time.Second)
	for index := range regionCount * (3 + w.random.IntN(2)) {
		w.hosts = append(w.hosts, &host{world: w, index: index, regionIndex: index % regionCount, fileSystem: storetest.NewFileSystem(), identity: topology.Node{
			Name: fmt.Sprint("origin-", index), Machine: fmt.Sprint("machine-", index), Region: formatRegion(index % regionCount), Zone: fmt.Sprint("zone-", index/regionCount%3),
		}})
	}
	return w
}

func formatRegion(index int) string { return fmt.Sprint("region-", index) }

func (w *world) listRegionHosts(regionIndex int) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.regionIndex != regionIndex })
}

// findRegionDelay returns what the distance adds to a message. A new connection first needs the round trips of TCP and TLS.
func (w *world) findRegionDelay(from, to *host, lane partlog.Lane) time.Duration {
	roundTrip, lastArrival := regionRoundTrips[from.regionIndex][to.regionIndex], w.network.links[from.index][to.index].lastArrivals[lane]
	var queueDelay time.Duration
	if roundTrip > 0 {
		queueDelay = w.regions.egressDelays[from.regionIndex] + from.egressDelay
	}
	if lastArrival == 0 || w.now-lastArrival > idleConnectionTimeout {
		return roundTrip*5/2 + 3*queueDelay
	}
	return roundTrip/2 + queueDelay
}

// findSlowStartDelay assumes that TCP's initial window holds 16 headers.
func (w *world) findSlowStartDelay(from, to *host, message *partlog.Message) time.Duration {
	if !w.network.hasSlowStart {
		return 0
	}
	return regionRoundTrips[from.regionIndex][to.regionIndex] * time.Duration(bits.Len(uint(len(message.Headers)/16)))
}

// findRoundTrip takes the way through the third region while the link has failed.
func (w *world) findRoundTrip(from, to int) time.Duration {
	if third := regionCount - from - to; w.now < w.regions.blockedUntil[from][to] {
		return regionRoundTrips[from][third] + regionRoundTrips[third][to]
	}
	return regionRoundTrips[from][to]
}

// findEtcdReplyDelay returns what the distance adds to the way from etcd's leader to the host.
func (h *host) findEtcdReplyDelay() time.Duration {
	if h.world.regions == nil {
		return 0
	}
	return h.world.findRoundTrip(h.regionIndex, h.world.regions.leaderIndex) / 2
}

// findEtcdCommitDelay returns what an election and the distances add until the leader has a quorum for the host's request.
func (h *host) findEtcdCommitDelay() time.Duration {
	w, r := h.world, h.world.regions
	if r == nil {
		return 0
	}
	quorumDelay := time.Second
	for index := range regionCount {
		if index != r.leaderIndex && w.now >= max(r.lostUntil[index], r.blockedUntil[r.leaderIndex][index]) {
			quorumDelay = min(quorumDelay, regionRoundTrips[r.leaderIndex][index])
		}
	}
	return max(r.electionEndsAt-w.now, 0) + h.findEtcdReplyDelay() + quorumDelay
}

// readNearestMember is the read that needs no leader, and so may return an old value.
func (p *process) readNearestMember(c *channel) {
	w, state, revision := p.world, c.state, c.revision
	if w.regions == nil || !p.canReachEtcd() {
		return
	}
	if w.now-c.writtenAt < p.findEtcdReplyDelay()+w.etcd.watchDelay {
		state, revision = c.previousState, c.previousRevision
	}
	p.executeAfter(w.drawLatency(), func() { p.node.ObserveState(c.name, state, revision) })
}

// removeEtcdMember starts an election if the region has the leader. A silence takes Raft's timeout and a pre-vote longer than an exit.
func (w *world) removeEtcdMember(regionIndex int, duration time.Duration, isSilent bool) {
	r := w.regions
	if r.lostUntil[regionIndex] = max(r.lostUntil[regionIndex], w.now+duration); r.leaderIndex != regionIndex {
		return
	}
	r.leaderIndex = (regionIndex + 1 + w.random.IntN(regionCount-1)) % regionCount
	detection, roundTrip := regionRoundTrips[regionIndex][r.leaderIndex]*3/2, regionRoundTrips[r.leaderIndex][regionCount-regionIndex-r.leaderIndex]
	if isSilent {
		detection = detection/3 + w.drawDuration(500*time.Millisecond, time.Second) + roundTrip
	}
	r.electionEndsAt = w.now + detection + roundTrip
}

// regionFault makes a region unavailable to the others.
type regionFault struct {
	name   string
	inject func(w *world, hosts []*host, duration time.Duration)
}

var regionFaults = []regionFault{
	{"kill", func(w *world, hosts []*host, duration time.Duration) { w.restartRegionAfter(hosts, duration, false) }},
	{"power loss", func(w *world, hosts []*host, duration time.Duration) { w.restartRegionAfter(hosts, duration, true) }},
	{"loss of the disks", func(w *world, hosts []*host, duration time.Duration) {
		w.restartRegionAfter(hosts, duration, true)
		for _, h := range hosts {
			w.hasLostData, h.fileSystem = true, storetest.NewFileSystem()
		}
	}},
	{"pause", func(w *world, hosts []*host, duration time.Duration) {
		for _, h := range hosts {
			if p := h.process; p != nil && !p.isPaused {
				p.isPaused = true
				w.schedule(duration, p.resume)
			}
		}
	}},
	{"partition", func(w *world, hosts []*host, duration time.Duration) { w.cutOffRegion(hosts, duration, true, true) }},
	{"inbound partition", func(w *world, hosts []*host, duration time.Duration) { w.cutOffRegion(hosts, duration, true, false) }},
	{"outbound partition", func(w *world, hosts []*host, duration time.Duration) { w.cutOffRegion(hosts, duration, false, true) }},
}

func (w *world) failRegion(fault regionFault, regionIndex int, duration time.Duration) {
	w.printEvent("fault: %s of %s, %v", fault.name, formatRegion(regionIndex), duration)
	w.removeEtcdMember(regionIndex, duration, fault.name != "kill")
	fault.inject(w, w.listRegionHosts(regionIndex), duration)
}

func (w *world) restartRegionAfter(hosts []*host, duration time.Duration, isPowerLost bool) {
	for _, h := range hosts {
		h.kill(isPowerLost)
		w.schedule(duration, h.start)
	}
}

func (w *world) cutOffRegion(hosts []*host, duration time.Duration, blocksIncoming, blocksOutgoing bool) {
	w.blockEtcd(hosts, duration)
	for index := range regionCount {
		if own := hosts[0].regionIndex; index != own && blocksIncoming {
			w.blockRegionLink(index, own, duration)
		}
		if own := hosts[0].regionIndex; index != own && blocksOutgoing {
			w.blockRegionLink(own, index, duration)
		}
	}
}

// blockRegionLink blocks one direction for messages. etcd needs both.
func (w *world) blockRegionLink(fromIndex, toIndex int, duration time.Duration) {
	blockedUntil := &w.regions.blockedUntil
	blockedUntil[fromIndex][toIndex] = max(blockedUntil[fromIndex][toIndex], w.now+duration)
	blockedUntil[toIndex][fromIndex] = blockedUntil[fromIndex][toIndex]
	for _, from := range w.listRegionHosts(fromIndex) {
		for _, to := range w.listRegionHosts(toIndex) {
			w.blockLink(from, to, duration)
		}
	}
}

// scheduleRegionFaults adds to the faults of single nodes. Several regions may fail at once, and etcd then outlasts more than it could.
func (w *world) scheduleRegionFaults() {
	for range 1 + w.random.IntN(5) {
		w.schedule(time.Duration(w.random.Int64N(int64(w.faultsEndedAt))), func() {
			target, duration := w.chooseTarget(), min(w.drawDuration(500*time.Millisecond, 10*time.Second), w.faultsEndedAt-w.now)
			otherIndex := (target.regionIndex + 1 + w.random.IntN(regionCount-1)) % regionCount
			switch w.random.IntN(6) {
			case 0:
				w.printEvent("fault: link from %s to %s, %v", target.identity.Region, formatRegion(otherIndex), duration)
				w.blockRegionLink(target.regionIndex, otherIndex, duration)
			case 1:
				choose(w, w.channels).handOverToRegion(otherIndex)
			case 2: // The writers lose all arbiters, but keep etcd for a while, and so propose another lease.
				w.printEvent("fault: origins of %s are cut off, %v", target.identity.Region, duration)
				for _, index := range []int{otherIndex, regionCount - otherIndex - target.regionIndex} {
					w.blockRegionLink(target.regionIndex, index, duration)
				}
			default:
				w.failRegion(choose(w, regionFaults), target.regionIndex, duration)
			}
		})
	}
}

func (c *channel) handOverToRegion(regionIndex int) {
	c.world.printEvent("%s is asked to move to %s", c.name, formatRegion(regionIndex))
	for _, h := range c.world.hosts {
		if p := h.process; p != nil && !p.isPaused {
			for writer := range p.writers {
				if writer.Channel == c.name {
					writer.HandOverToRegion(formatRegion(regionIndex))
				}
			}
		}
	}
}

// endRegionFaults is endFaults. In some runs, a region is lost permanently once the channels have recovered.
func (w *world) endRegionFaults() time.Duration {
	if w.drawEvent(0.15) {
		w.requireRecovery(w.now + regionalRecoveryTimeout)
		w.runUntil(w.now + 3*time.Second)
		w.hasLostData, w.faultsEndedAt = true, w.now
		w.failRegion(regionFaults[1], w.chooseTarget().regionIndex, time.Hour)
	}
	return regionalRecoveryTimeout
}

// recordFence forbids further commits on the timeline that a new writer has fenced.
func (c *channel) recordFence(writer *partlog.Writer) {
	if closed := c.state.ClosedGenerations; writer.FencedDuration > 0 && writer.Timeline == c.state.Timeline && len(closed) > 0 && closed[0].IsAbandoned {
		c.world.outcomes["fenced region"]++
		c.timelines[closed[0].Timeline].isFenced = true
	}
}
