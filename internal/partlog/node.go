// Package partlog is the protocol of the replicated channel log: writer, store member, takeover, read barrier and
// placement. docs/internals/storage.md gives the rules.
//
// It has no I/O, clock or goroutine of its own. Package replication runs a Node on sockets, a disk and etcd, and the
// seeded simulation runs the same Node on models of them. Nothing here is safe for concurrent use.
package partlog

import (
	"math/rand/v2"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
)

// clockOffset is added to the uptime, so that the zero value of a timestamp is older than every timeout.
const clockOffset = time.Hour

// maxPauseCount is the number of its own pauses through which a node extends a timeout. It has handled its input after each.
const maxPauseCount = 16

// Config holds the dependencies of a Node.
type Config struct {
	Self topology.Node
	// Capacity is the number of channels from which the node is no longer chosen as a third store.
	Capacity int
	// HasAdmissionControl refuses new broadcasts whose required copies would exceed Capacity, or while commits are slow.
	HasAdmissionControl bool
	// LocatorCount is the number of origins that watch a channel without storing it. It must be equal on all nodes.
	LocatorCount int
	Environment  Environment
	Observer     Observer
	Random       *rand.Rand
}

// Node is one origin's share of every channel's log.
type Node struct {
	config      Config
	environment Environment
	observer    Observer
	self        Member

	// Slices accompany the maps because the order of iteration must be reproducible.
	channelsByName map[string]*channel
	channels       []*channel
	// activeChannels are those with a writer, a takeover, a repair or a waiting Acquire. Only they need every tick.
	activeChannels []*channel
	peersByName    map[string]*peer
	// peers is in the rendezvous order of this node's name, which gives each node other candidates.
	peers []*peer
	// peerClocks outlasts the peers.
	peerClocks map[string]peerClock
	// processClocks is keyed by boot ID.
	processClocks map[uint64]clockSample
	// origins are the registered ones, and load is this node's own.
	origins []topology.Node
	load    Load
	// absenceChecks is in order of arrival.
	absenceChecks []absenceCheck

	regionLeases  regionLeases
	regionGrants  regionGrants
	regionFitness regionFitness

	disk       diskHealth
	isDraining bool
	// hasRegistered reports that the directory has listed this process. Before that, no other node can reach it.
	hasRegistered bool
	congestion    congestion
	writerEligibility
	// stateConfirmedAt is a time such that the states that were watched before it reflect every earlier write to etcd.
	stateConfirmedAt time.Duration
	// confirmationDelay is the age that stateConfirmedAt had when it was set.
	confirmationDelay time.Duration
	// resumedAt is the end of the last pause. Silence before it says nothing about other nodes.
	resumedAt time.Duration
	// pauseEndTimes is newest first.
	pauseEndTimes [maxPauseCount]time.Duration
	// commonDelay is twice the median of the peers' high round trips, twice the longest delay of an overload, or what this
	// node's own queues add to a round trip.
	commonDelay time.Duration
	overload    overload
	saturation  saturation
	stalls      stallHistory
	cpuState    CPUState
	shedding    shedding
	starvation  starvation
	tickedAt    time.Duration
	pingedAt    time.Duration
	// probedAt is the last tick at which covered writers could probe, and optional changes were due.
	probedAt time.Duration
	// answeredPingAt is when the newest ping that any peer has answered was sent.
	answeredPingAt time.Duration
	// peerShortageAt is when a peer last had too little CPU time for its channels.
	peerShortageAt time.Duration
	// massFailureAt is when many peers were last seen to fail together.
	massFailureAt time.Duration
	fetcher       fetcher
	// copyWriteSize is the sum of calculateFetchSize over the repairs' writes that are in progress.
	copyWriteSize    int
	budget           changeBudget
	swaps            swapQueue
	maintenanceIndex int
	// offers and admissions limit the channels that leave and reach the node for lack of CPU time.
	offers, admissions rateLimit
	drainChanges       drainPace
	// peerDrainAt is the arrival of the last message from a peer that drains.
	peerDrainAt time.Duration
}

// NewNode returns a node that knows no channel and no peer.
func NewNode(config Config) *Node {
	return &Node{
		config:         config,
		environment:    config.Environment,
		observer:       config.Observer,
		self:           Member{Name: config.Self.Name, BootID: config.Self.BootID},
		channelsByName: map[string]*channel{},
		peersByName:    map[string]*peer{},
		peerClocks:     map[string]peerClock{},
		processClocks:  map[uint64]clockSample{},
		regionGrants:   regionGrants{lastGrants: map[string]regionGrant{}, revocations: map[Member]epochRevocation{}},
		congestion:     congestion{progressAt: map[string]time.Duration{}},
		fetcher:        fetcher{timedOutAt: map[string]time.Duration{}},
	}
}

// Tick runs the timeouts.
func (n *Node) Tick() {
	now := n.readClock()
	if now-n.tickedAt > delayLimit {
		copy(n.pauseEndTimes[1:], n.pauseEndTimes[:])
		n.resumedAt, n.pauseEndTimes[0] = now, now
	}
	n.tickedAt = now
	n.observeOverdueSample()
	if now-n.probedAt >= n.getRetryInterval()-TickInterval/2 {
		n.probedAt = now
	}
	if now-n.regionLeases.requestedAt >= probeInterval-TickInterval/2 {
		n.requestRegionLeases()
	}
	if now-n.pingedAt >= pingInterval {
		n.pingedAt = now
		n.pingPeers()
		n.updateRegionArbiters()
		n.resumeChannels()
		n.relocateChannels()
		n.adoptAbandonedChannels()
		n.endUnusedWatches()
		n.expirePeerClocks()
		n.expireProcessClocks()
	}
	n.updateRegionFitness()
	n.confirmStatesAfterSilence()
	n.expireAbsenceChecks()
	n.swaps.isCollecting = true
	n.maintainWriters()
	for _, c := range n.activeChannels {
		switch {
		case c.writer == nil:
			c.advance()
		case !c.writer.canSkipTick():
			c.writer.tick()
			c.advance()
		case c.writer.mayOmitRound():
			c.writer.idleAt, c.writer.omittedAt = now, now
		}
		if c.repair != nil {
			c.repair.tick()
		}
	}
	n.activeChannels = slices.DeleteFunc(n.activeChannels, func(c *channel) bool {
		c.isActive = c.writer != nil || c.takeover != nil || c.repair != nil || len(c.acquisitions) > 0 || c.isReleasing
		return !c.isActive
	})
	n.sendQueuedSwaps()
	n.shedding.hasUrgentTakeovers = slices.ContainsFunc(n.activeChannels, (*channel).hasUrgentTakeover)
	n.expireFetches()
	n.fetchHistory()
}

// Receive handles a message from another node or from this one.
func (n *Node) Receive(message *Message) {
	n.observeSender(message)
	n.observeClocks(message)
	switch message.Type {
	case TypePing:
		pong := &Message{Type: TypePong, Capacity: n.config.Capacity, Load: n.load, Probe: message.Probe}
		pong.Index = uint64(max(n.environment.WallTime().UnixMilli(), 0))
		if !n.isEligibleWriter() {
			pong.Status = StatusRefused
		}
		if n.disk.isFull {
			pong.FirstIndex = 1
		}
		n.reply(message, pong)
	case TypePong:
	case TypeLeaseRequest:
		n.handleLeaseRequest(message)
	case TypeRegionLeaseRequest:
		n.handleRegionLeaseRequest(message)
	case TypeRegionLeaseGrant:
		n.handleRegionLeaseGrant(message)
	case TypeFenceRequest:
		n.handleFenceRequest(message)
	case TypeCopy:
		n.handleCopy(message)
	case TypeList:
		n.handleList(message)
	case TypeFetch:
		n.handleFetch(message)
	default:
		n.channel(message.Key.Channel).receive(message)
	}
}

// ObserveState passes a channel's value from etcd, or the zero State if it had none at that revision. Values may
// arrive more than once and out of order.
func (n *Node) ObserveState(channelName string, state State, revision int64) {
	c := n.channel(channelName)
	if !c.isWatched {
		return
	}
	isFirst := !c.isLoaded
	c.isLoaded = true
	c.observeState(state, revision)
	if isFirst {
		c.advance()
	}
}

// ConfirmStates reports that, for the channels that were watched before the given uptime, ObserveState has been called
// with every write that etcd completed before it.
func (n *Node) ConfirmStates(uptime time.Duration) {
	if uptime+clockOffset > n.stateConfirmedAt {
		n.stateConfirmedAt, n.confirmationDelay = uptime+clockOffset, n.environment.Uptime()-uptime
	}
}

// CountChannels returns the number of channels that name this node as a store, and how many of them as the writer.
func (n *Node) CountChannels() (storeCount, writerCount int) {
	return n.load.StoreCount, n.load.WriterCount
}

func (n *Node) areStatesFresh() bool { return n.readClock()-n.stateConfirmedAt < ProgressTimeout }

func (n *Node) readClock() time.Duration { return n.environment.Uptime() + clockOffset }

// measureSilence returns the part of the time since an event that is evidence of a fault. It excludes this node's own
// pauses, up to maxPauseCount of them, and the delay that all peers have in common.
func (n *Node) measureSilence(since time.Duration) time.Duration {
	now := n.readClock()
	if now-n.tickedAt > delayLimit { // What was queued during a pause can be handled before the next tick.
		n.resumedAt = now
	}
	if oldest := n.pauseEndTimes[maxPauseCount-1]; since < oldest {
		return now - oldest - n.commonDelay
	}
	return now - max(since, n.resumedAt) - n.commonDelay
}

func (n *Node) channel(name string) *channel {
	c := n.channelsByName[name]
	if c == nil {
		c = &channel{node: n, name: name, seed: n.config.Random.Uint64()}
		n.channelsByName[name] = c
		n.channels = append(n.channels, c)
	}
	return c
}

func (n *Node) send(nodeName string, message *Message) {
	message.Sender, message.Health, message.QueueDelay, message.IsDiskLagging = n.self, n.health(), n.GetAnnouncedDelay(), n.isDiskLagging()
	message.CPUState = n.cpuState
	n.environment.Send(nodeName, message)
}

func (n *Node) reply(request, response *Message) {
	response.Key = request.Key
	n.send(request.Sender.Name, response)
}
