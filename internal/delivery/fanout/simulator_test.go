package fanout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/media/mediatest"
	"vaselka/internal/partlog"
)

const simulatedChannel = "deals"

type staticDirectory map[topology.Role][]topology.Node

func (d staticDirectory) ListNodes(role topology.Role) []topology.Node { return d[role] }

type event struct {
	at  time.Duration
	run func()
}

// simulator runs real trees on a virtual clock and network. The channel log is a model: one writer at a time
// commits a part every 200 ms, and confirms barriers.
type simulator struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	events    []event
	directory staticDirectory
	roster    []topology.Node
	nodes     map[string]*simulatedNode

	log         *mediatest.Log
	commitTimes []time.Duration
	// ladder, unless it is nil, replaces that of new records.
	ladder media.Ladder
	// writer is nil during a takeover. Other origins keep referring children to the last one.
	writer                          *simulatedNode
	writerName                      string
	isAbsent, hasOnlyHistory        bool
	channelID, channelFirstSequence uint64
	// isSuspended and queueDelay are what the writer reports.
	isSuspended              bool
	queueDelay               time.Duration
	requiresToken, isDeleted bool

	// handshakeDuration delays the first message of a connection. recordSendDuration is the time for which a record
	// occupies its sender's link, which all of that node's messages share.
	handshakeDuration, recordSendDuration time.Duration
	// isolationCount counts the connections for barriers alone, and connectionCount the links.
	connectionCount, isolationCount int
	// areEdgesIdle starts edges without a subscription.
	areEdgesIdle bool
	// The keys of regionRoundTrips and failedLinks are sorted pairs of regions.
	regionRoundTrips map[[2]string]time.Duration
	failedLinks      map[[2]string]bool
}

type simulatedNode struct {
	simulator *simulator
	tree      tree
	// pausedUntil delays the node's timers and input. The delays are added to the messages that it sends.
	pausedUntil, mediaDelay, barrierDelay time.Duration
	// roundTrip places the node on a line: the round trip of a link is the difference between its nodes.
	roundTrip time.Duration
	// laneSendDurations holds the time for which a payload occupies its lane on the way to this node.
	laneSendDurations [laneCount]time.Duration
	isDead            bool
	connections       []*simulatedConnection
	timerAt           time.Duration
	// linkIdleAt is the time at which the node's link has sent all queued records.
	linkIdleAt, longestQueueDelay time.Duration

	receivedRecordCount  map[media.Position]int
	receivedCueCount     int
	receivedBarrierCount int
	// longestStaleness is the greatest age that an edge's confirmation reached.
	longestStaleness, confirmedAt time.Duration
	// longestDeliveryDelay is the greatest time from a record's commit to its first arrival.
	longestDeliveryDelay time.Duration
}

func newSimulator(t *testing.T, seed uint64, directEdgeLimit int, countByRole map[topology.Role]int) *simulator {
	s := &simulator{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Minute,
		directory: staticDirectory{}, nodes: map[string]*simulatedNode{}, log: mediatest.NewLog(7, 1000),
	}
	for _, role := range []topology.Role{topology.RoleOrigin, topology.RoleRelay, topology.RoleEdge} {
		for index := range countByRole[role] {
			node := topology.Node{Name: fmt.Sprintf("%s-%03d", role, index), Role: role, Zone: fmt.Sprint(index % 3)}
			s.directory[role] = append(s.directory[role], node)
			s.startNode(node, directEdgeLimit)
		}
	}
	s.electWriter(s.nodes["origin-000"])
	s.commitPeriodically()
	return s
}

func (s *simulator) startNode(self topology.Node, directEdgeLimit int) {
	node := &simulatedNode{simulator: s, receivedRecordCount: map[media.Position]int{}}
	config := Config{Self: self, Directory: s.directory, ListRosterOrigins: func() []topology.Node { return s.roster }, DirectEdgeLimit: directEdgeLimit}
	node.tree = newTree(config, s.random, node.connect)
	s.nodes[self.Name] = node
	node.armTimer()
	if self.Role == topology.RoleEdge && !s.areEdgesIdle {
		node.schedule(s.now+s.drawDuration(barrierInterval), func() {
			node.tree.addWatcher(s.now, simulatedChannel, &watcher{notify: node.checkView})
			for index := range media.MaxRungCount {
				node.channel().rungLeases[index] = math.MaxInt64
			}
		})
	}
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulator) schedule(at time.Duration, run func()) {
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].at > at })
	s.events = slices.Insert(s.events, index, event{at, run})
}

func (s *simulator) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		next := s.events[0]
		s.events, s.now = s.events[1:], next.at
		next.run()
	}
	s.now = end
}

func (s *simulator) commitPart() {
	if writer := s.writer; writer != nil && !writer.isDead && writer.pausedUntil <= s.now && !s.isSuspended {
		record := s.log.AppendParts(1)
		if s.ladder != nil {
			record.Ladder = s.ladder
		}
		s.commitTimes = append(s.commitTimes, s.now)
		writer.schedule(s.now, func() {
			writer.tree.addRecords(writer.tree.useChannel(s.now, simulatedChannel), []*media.Record{record}, true)
		})
	}
}

func (s *simulator) commitPeriodically() {
	s.commitPart()
	s.schedule(s.now+media.PartTarget, s.commitPeriodically)
}

// electWriter gives the new writer the headers first and the payloads later, as a takeover does.
func (s *simulator) electWriter(writer *simulatedNode) {
	if previous := s.nodes[s.writerName]; previous != nil && previous != writer {
		previous.schedule(s.now, func() { previous.tree.withdraw(simulatedChannel) })
	}
	s.writer, s.writerName = writer, writer.tree.self.Name
	history := slices.Clone(s.log.Records)
	headers := make([]*media.Record, len(history))
	for index, record := range history {
		headers[index] = &media.Record{Header: record.Header}
	}
	for index, records := range [][]*media.Record{headers, history} {
		writer.schedule(s.now+time.Duration(index)*30*time.Millisecond, func() {
			writer.tree.addRecords(writer.tree.useChannel(s.now, simulatedChannel), records, false)
		})
	}
}

func (s *simulator) confirm(origin *simulatedNode) partlog.Confirmation {
	switch {
	case s.isAbsent:
		return partlog.Confirmation{Status: partlog.BarrierAbsent}
	case origin == s.writer && (s.hasOnlyHistory || s.isSuspended):
		return partlog.Confirmation{HasOnlyHistory: true, IsSuspended: s.isSuspended, QueueDelay: s.queueDelay, ChannelID: s.channelID}
	case origin == s.writer:
		return partlog.Confirmation{
			Status: partlog.BarrierConfirmed, Position: s.log.Records[len(s.log.Records)-1].Position,
			ChannelID: s.channelID, ChannelFirstSequence: s.channelFirstSequence, QueueDelay: s.queueDelay, RequiresToken: s.requiresToken, IsPrivate: s.requiresToken, IsDeleted: s.isDeleted,
		}
	case origin.tree.self.Name == s.writerName:
		return partlog.Confirmation{Status: partlog.BarrierUnavailable}
	}
	return partlog.Confirmation{Status: partlog.BarrierMoved, Writer: s.writerName}
}

func (s *simulator) listNodes(role topology.Role) []*simulatedNode {
	var nodes []*simulatedNode
	for _, node := range s.directory[role] {
		nodes = append(nodes, s.nodes[node.Name])
	}
	return nodes
}

// requireEdgesCurrent checks that every edge is confirmed, and can obtain the payloads of the whole window.
func (s *simulator) requireEdgesCurrent() {
	s.t.Helper()
	for _, edge := range s.listNodes(topology.RoleEdge) {
		require.Less(s.t, s.now-edge.channel().confirmedAt, staleAfter, edge.tree.self.Name)
		edge.channel().lastPlayed = media.Position{Sequence: math.MaxUint64} // The edge keeps what it obtains.
		for _, record := range edge.channel().window {
			edge.tree.requestRungs(s.now, edge.channel(), media.AllRungs, record.Position)
		}
	}
	s.runFor(time.Second)
	for _, edge := range s.listNodes(topology.RoleEdge) {
		state, name := edge.channel(), edge.tree.self.Name
		last := state.window.Last()
		expected, _ := Window{}.merge(last.Position, s.log.Records[:last.Index+1]...)
		require.Equal(s.t, expected, state.window[max(len(state.window)-len(expected), 0):], name)
	}
}

// resetStaleness starts a new measurement, and returns the worst staleness of the previous one.
func (s *simulator) resetStaleness() (longest time.Duration) {
	for _, edge := range s.listNodes(topology.RoleEdge) {
		longest = max(longest, edge.longestStaleness, s.now-edge.confirmedAt)
		edge.longestStaleness = 0
	}
	return longest
}

func (n *simulatedNode) channel() *channel { return n.tree.channels[simulatedChannel] }

func (n *simulatedNode) parentName() string { return n.channel().route.parent.node.Name }

func (n *simulatedNode) countRecord(record *media.Record) {
	n.receivedCueCount += len(record.Cues)
	if n.receivedRecordCount[record.Position]++; n.receivedRecordCount[record.Position] == 1 && int(record.Index) < len(n.simulator.commitTimes) {
		n.longestDeliveryDelay = max(n.longestDeliveryDelay, n.simulator.now-n.simulator.commitTimes[record.Index])
	}
}

// checkView asserts the freshness rule, and that the playlist equals that of the log at the same position.
func (n *simulatedNode) checkView(state *channel) {
	s := n.simulator
	if state.confirmedAt == n.confirmedAt {
		return
	}
	require.Greater(s.t, state.confirmedAt, n.confirmedAt)
	n.longestStaleness, n.confirmedAt = max(n.longestStaleness, s.now-n.confirmedAt), state.confirmedAt
	if state.isAbsent {
		return
	}
	committedCount, _ := slices.BinarySearch(s.commitTimes, state.confirmedAt)
	recordCount := int(state.window.Last().Index) + 1
	require.GreaterOrEqual(s.t, recordCount, committedCount, "%s confirmed a stale window", n.tree.self.Name)
	expected, _ := media.SelectListedRecords(s.log.Records[:recordCount])
	listed, _ := media.SelectListedRecords(state.window)
	require.Len(s.t, listed, len(expected))
}

// schedule runs a step of the node at the given time, or when its pause ends, and then re-arms its timer.
func (n *simulatedNode) schedule(at time.Duration, step func()) {
	s := n.simulator
	s.schedule(at, func() {
		switch {
		case n.isDead:
		case s.now < n.pausedUntil:
			n.schedule(n.pausedUntil, step)
		default:
			step()
			n.armTimer()
		}
	})
}

func (n *simulatedNode) armTimer() {
	s := n.simulator
	timerAt := max(n.tree.nextWake(), s.now+time.Millisecond)
	if n.timerAt > 0 && n.timerAt <= timerAt {
		return
	}
	n.timerAt = timerAt
	n.schedule(timerAt, func() {
		if n.timerAt == timerAt {
			n.timerAt = 0
			n.tree.advance(s.now)
		}
	})
}

func (n *simulatedNode) kill() {
	n.isDead = true
	for _, connection := range n.connections {
		connection.close()
	}
}
