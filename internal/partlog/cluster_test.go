package partlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
)

// largeCluster runs many nodes in virtual time, with no records and no delay that a test has not set. It covers the
// rules that depend on the number of nodes, which the simulation keeps at six.
type largeCluster struct {
	t     *testing.T
	now   time.Duration
	nodes map[string]*testNode
	// origins is in the order of the nodes' indexes.
	origins []topology.Node
	// events holds the work that is due in each tick, by its time.
	events map[time.Duration][]func()
	// getDelay returns the latency of a message, a multiple of TickInterval.
	getDelay func(to string, message *Message) time.Duration

	states     map[string]State
	revisions  map[string]int64
	isEtcdDown bool
	swapDelay  time.Duration
	// swapError, unless it is nil, is the immediate result of each swap.
	swapError error
	// onSwap, unless it is nil, sees each request, and returns whether etcd holds it for failureTimeout and then refuses it.
	onSwap   func([]StateSwap) (isRefused bool)
	capacity int
	// writeCount counts the writes of states, requestCount their batches, and eventCount their deliveries to watchers.
	writeCount, requestCount, eventCount int
}

type testNode struct {
	*Node
	Environment
	Observer
	cluster *largeCluster
	isDown  bool
	// refusesConnections makes each message to the node a disconnection.
	refusesConnections bool
	// isUnconfirmed withholds etcd's confirmations from the node.
	isUnconfirmed bool
	wallOffset    time.Duration
	hasStalled    bool
	isWatching    map[string]bool
}

// startLargeCluster gives each origin channelsPerOrigin channels to write.
func startLargeCluster(t *testing.T, originCount, channelsPerOrigin int) *largeCluster {
	return startClusterWithCapacity(t, originCount, channelsPerOrigin, 1000)
}

func startClusterWithCapacity(t *testing.T, originCount, channelsPerOrigin, capacity int) *largeCluster {
	c := &largeCluster{
		capacity: capacity,
		t:        t, nodes: map[string]*testNode{}, origins: buildOrigins(originCount), events: map[time.Duration][]func(){},
		getDelay: func(string, *Message) time.Duration { return 0 }, states: map[string]State{}, revisions: map[string]int64{},
	}
	c.startStoppedNodes()
	c.runFor(time.Second)
	for index := range originCount * channelsPerOrigin {
		c.node(index%originCount).Acquire(buildRequest(index), func(_ *Writer, err error) { require.NoError(t, err) })
	}
	c.runFor(2 * time.Second)
	return c
}

// startStoppedNodes starts a new process for each origin that is not running.
func (c *largeCluster) startStoppedNodes() {
	c.origins = slices.Clone(c.origins)
	for index := range c.origins {
		if n := c.node(index); n != nil && !n.isDown {
			continue
		}
		origin, n := &c.origins[index], &testNode{cluster: c, isWatching: map[string]bool{}}
		origin.BootID += uint64(c.now)
		n.Node = NewNode(Config{
			Self: *origin, Capacity: c.capacity, LocatorCount: DefaultLocatorCount, Environment: n, Observer: n,
			Random: rand.New(rand.NewPCG(uint64(index), 0)),
		})
		c.nodes[origin.Name] = n
	}
	for index := range c.origins {
		c.node(index).SetOrigins(c.origins)
	}
}

func buildRequest(channelIndex int) AcquireRequest {
	return AcquireRequest{Channel: fmt.Sprint("channel-", channelIndex), ChannelID: 1}
}

func (c *largeCluster) node(index int) *testNode { return c.nodes[c.origins[index].Name] }

// findUnrelatedNode returns a node that is up, does not watch the channel, and does not monitor its writer.
func (c *largeCluster) findUnrelatedNode(channelName string) *testNode {
	return c.node(slices.IndexFunc(c.origins, func(origin topology.Node) bool {
		n := c.nodes[origin.Name]
		return !n.isDown && !n.isWatching[channelName] && !n.peersByName[c.states[channelName].WriterName()].isMonitored
	}))
}

func (c *largeCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += TickInterval {
		for index := range c.origins {
			n := c.node(index)
			n.schedule(0, func() {
				if !c.isEtcdDown && !n.isUnconfirmed {
					n.ConfirmStates(c.now - TickInterval)
					n.ConfirmBroadcasts(c.now - TickInterval)
				}
				n.Tick()
			})
		}
		for index := 0; index < len(c.events[c.now]); index++ {
			c.events[c.now][index]()
		}
		delete(c.events, c.now)
	}
}

func (n *testNode) schedule(delay time.Duration, run func()) {
	events, dueAt := n.cluster.events, n.cluster.now+delay
	events[dueAt] = append(events[dueAt], func() {
		if !n.isDown {
			run()
		}
	})
}

func (n *testNode) Uptime() time.Duration { return n.cluster.now }
func (n *testNode) WallTime() time.Time   { return sequenceEpoch.Add(n.cluster.now + n.wallOffset) }

func (n *testNode) Send(nodeName string, message *Message) {
	target := n.cluster.nodes[nodeName]
	if target.refusesConnections {
		n.schedule(0, func() { n.ObserveDisconnection(nodeName) })
	}
	target.schedule(n.cluster.getDelay(nodeName, message), func() { target.Receive(message) })
}

func (n *testNode) SwapStates(swaps []StateSwap, done func([]SwapResult)) {
	c, results := n.cluster, make([]SwapResult, len(swaps))
	if c.requestCount++; c.onSwap != nil && c.onSwap(swaps) || c.isEtcdDown {
		n.schedule(time.Second, func() { done(slices.Repeat([]SwapResult{{Err: ErrUnavailable}}, len(swaps))) })
		return
	}
	if c.swapError != nil {
		n.schedule(0, func() { done(slices.Repeat([]SwapResult{{Err: c.swapError}}, len(swaps))) })
		return
	}
	n.schedule(c.swapDelay, func() {
		for index, swap := range swaps {
			results[index] = n.applySwap(swap.Channel, swap.Revision, swap.Next)
		}
		n.schedule(0, func() { done(results) })
	})
}

func (n *testNode) applySwap(name string, expectedRevision int64, next State) SwapResult {
	c := n.cluster
	if c.revisions[name] == expectedRevision {
		c.checkZones(c.states[name], next)
		c.writeCount++
		c.states[name], c.revisions[name] = next, expectedRevision+1
		for index := range c.origins {
			c.node(index).notifyOfWrite(name)
		}
	}
	return SwapResult{Current: c.states[name], Revision: c.revisions[name]}
}

// checkZones lets a channel leave a zone only if its store there has stopped.
func (c *largeCluster) checkZones(previous, next State) {
	if next.HasWriter() {
		require.GreaterOrEqual(c.t, c.countZones(next), c.countZones(previous), "at %v, %v follow %v", c.now, next.Members, previous.Members)
	}
}

func (c *largeCluster) countZones(state State) int {
	zones := map[string]bool{}
	for _, member := range state.Members {
		if n := c.nodes[member.Name]; !n.isDown && n.self == member {
			zones[n.config.Self.Zone] = true
		}
	}
	return len(zones)
}

func (n *testNode) notifyOfWrite(name string) {
	state, revision := n.cluster.states[name], n.cluster.revisions[name]
	if n.isWatching[name] {
		n.cluster.eventCount++
	}
	n.schedule(0, func() {
		n.ObserveBroadcast(name, state.HasWriter())
		n.ObserveState(name, state, revision)
	})
}

func (n *testNode) WatchState(name string) {
	if n.isWatching[name] = true; !n.cluster.isEtcdDown {
		n.schedule(0, func() { n.ObserveState(name, n.cluster.states[name], n.cluster.revisions[name]) })
	}
}

func (n *testNode) RequestStateConfirmation() {
	n.schedule(0, func() {
		if !n.cluster.isEtcdDown && !n.isUnconfirmed {
			n.ConfirmStates(n.cluster.now)
		}
	})
}

func (n *testNode) UnwatchState(name string)                                      { delete(n.isWatching, name) }
func (*testNode) RequestBroadcastConfirmation()                                   {}
func (*testNode) ListEntries(Key) []Entry                                         { return nil }
func (*testNode) ListPositions(Key) []EntryPosition                               { return nil }
func (*testNode) OnWriterStarted(*Writer)                                         {}
func (*testNode) OnHistoryLoaded(*Writer, []*media.Record)                        {}
func (n *testNode) OnWriterStalled(*Writer)                                       { n.hasStalled = true }
func (*testNode) OnWriterSuspended(*Writer, bool)                                 {}
func (*testNode) OnWriterStopped(*Writer, error)                                  {}
func (*testNode) OnGenerationOpened(string, State, Cause, Reason, TakeoverTiming) {}

// acquire runs the cluster until the node has answered an Acquire.
func (n *testNode) acquire(request AcquireRequest) (err error) {
	isDone := false
	n.Acquire(request, func(_ *Writer, result error) { isDone, err = true, result })
	for !isDone {
		n.cluster.runFor(TickInterval)
	}
	return err
}

func (n *testNode) runBarrier(channelName string) Confirmation {
	var result *Confirmation
	n.Confirm(channelName, func(confirmation Confirmation) { result = &confirmation })
	for result == nil {
		n.cluster.runFor(TickInterval)
	}
	return *result
}
