package fanout

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/transport/wire"
)

// minAdvanceInterval bounds the rate of timer passes, so that the probes of many channels share messages.
const minAdvanceInterval = 5 * time.Millisecond

// Config holds the dependencies of a Node.
type Config struct {
	// Self is this node's registration. Its role decides whether the node is a root, a relay or a leaf.
	Self      topology.Node
	Directory topology.Directory
	// ListRosterOrigins returns the origins that are expected to run, sorted by name. One that is cut off from etcd leaves
	// the Directory, and keeps serving its channels. It is called only if the Directory lacks an origin that is needed,
	// must not block, and may be nil.
	ListRosterOrigins func() []topology.Node
	Dialer            wire.Dialer
	// Source answers barriers. Only an origin has one.
	Source Source
	// OnWatchedRungs receives, at an origin, the rungs of a channel that the edges' viewers have requested within
	// RungLeaseDuration, and the lowest. It is called with each barrier of an edge or its relay, from any goroutine, also for
	// channels that this origin does not write. It must not block, and may be nil.
	OnWatchedRungs func(channel string, rungs media.RungSet, viewerCount int)
	// DirectEdgeLimit is the number of edges that an origin serves with one channel before relays take over.
	DirectEdgeLimit int
	// MemoryBudget bounds the payload bytes of a relay or an edge, unless it is 0.
	MemoryBudget int
	// Logger defaults to slog.Default, and a nil Registerer registers no metrics.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Node runs the fan-out protocol of an origin, a relay or an edge on sockets.
type Node struct {
	config Config
	// epoch is a multiple of barrierInterval on the wall clock, which aligns the periodic barriers of all nodes. Only their cost depends on that.
	epoch time.Time
	// farChildren maps the ID of a bundle to its *farChild.
	farChildren sync.Map
	bbrWarning  sync.Once

	mutex     sync.Mutex
	tree      tree
	unflushed flushList
	// timer is set while Run runs, and expires at timerAt.
	timer                  *time.Timer
	timerAt, lastAdvanceAt time.Duration
}

// ChannelStatus describes a node's place in the tree of one channel.
type ChannelStatus struct {
	Name string
	// Parent is a node name. It is empty at an origin, and while the node looks for a parent.
	Parent     string
	ChildCount int
	View       View
}

// NewNode returns a node that is idle until Run is called.
func NewNode(config Config) *Node {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	now := time.Now()
	node := &Node{config: config, epoch: now.Add(-time.Minute - time.Duration(now.UnixNano())%barrierInterval)}
	node.tree = newTree(config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), node.connect)
	return node
}

func newTree(config Config, random *rand.Rand, connect func(*parent) link) tree {
	if config.ListRosterOrigins == nil {
		config.ListRosterOrigins = func() []topology.Node { return nil }
	}
	return tree{
		self:              config.Self,
		directory:         config.Directory,
		listRosterOrigins: config.ListRosterOrigins,
		directEdgeLimit:   config.DirectEdgeLimit,
		memoryBudget:      config.MemoryBudget,
		random:            random,
		metrics:           newMetrics(config.Registerer),
		logger:            cmp.Or(config.Logger, slog.Default()),
		connect:           connect,
		rankings:          map[topology.Role]*ranking{},
		nearAddresses:     map[string]bool{},
		channels:          map[string]*channel{},
		parents:           map[string]*parent{},
	}
}

// update runs one step of the protocol, and writes its messages.
func (n *Node) update(step func(tree *tree, now time.Duration)) { n.runStep(step).flush() }

// runStep also sets the timer to the time at which the next step is due.
func (n *Node) runStep(step func(tree *tree, now time.Duration)) (unflushed flushList) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Since(n.epoch)
	step(&n.tree, now)
	if wakeAt := max(n.tree.nextWake(), n.lastAdvanceAt+minAdvanceInterval); n.timer != nil && wakeAt != n.timerAt {
		n.timerAt = wakeAt
		n.timer.Reset(wakeAt - time.Since(n.epoch))
	}
	unflushed, n.unflushed = n.unflushed, nil
	return unflushed
}

func (n *Node) handleTimer() {
	n.update(func(tree *tree, now time.Duration) {
		if n.timer != nil && now >= n.timerAt {
			tree.advance(now)
			n.lastAdvanceAt, n.timerAt = now, 0
		}
	})
}

// Run drives the node's timers until ctx ends, and then closes its links to parents.
func (n *Node) Run(ctx context.Context) {
	n.update(func(*tree, time.Duration) { n.timer, n.timerAt = time.AfterFunc(0, n.handleTimer), 0 })
	<-ctx.Done()
	n.update(func(tree *tree, now time.Duration) {
		n.timer.Stop()
		n.timer = nil
		for _, known := range tree.parents {
			tree.handleParentFailure(now, known)
		}
	})
}

// Drain returns when no child subscribes to this node, or when ctx ends. Edges leave a relay once the directory
// lists it as draining.
func (n *Node) Drain(ctx context.Context) {
	ticker := time.NewTicker(barrierInterval)
	defer ticker.Stop()
	for {
		childCount := 0
		for _, status := range n.ListChannels() {
			childCount += status.ChildCount
		}
		if childCount == 0 {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// Watch subscribes to a channel until cancel is called. It calls onChange at once and after each change, with the
// node's lock held: onChange must not block or call the node.
func (n *Node) Watch(name string, onChange func(View)) (cancel func()) {
	added := &watcher{notify: func(state *channel) { onChange(n.buildView(state)) }}
	n.update(func(tree *tree, now time.Duration) { tree.addWatcher(now, name, added) })
	return func() {
		n.update(func(tree *tree, _ time.Duration) { tree.removeWatcher(name, added) })
	}
}

// bindView returns the fields of a channel's views that never change.
func (n *Node) bindView(state *channel) View {
	return View{
		ViewerCount: &state.audience.ownCount,
		requestRungs: func(rungs media.RungSet, start media.Position) {
			n.update(func(tree *tree, now time.Duration) { tree.requestRungs(now, state, rungs, start) })
		},
		FetchPayload: func(rungs media.RungSet, position media.Position) {
			n.update(func(*tree, time.Duration) { state.fetchPayload(rungs, position) })
		},
		SelectRungs: func(received, demanded media.RungSet) {
			n.update(func(tree *tree, now time.Duration) { tree.selectRungs(now, state, received, demanded) })
		},
	}
}

func (n *Node) buildView(state *channel) View {
	if state.boundView == nil {
		state.boundView = new(n.bindView(state))
	}
	view := *state.boundView
	view.ChannelID, view.IsAbsent, view.IsSuspended = state.id, state.isAbsent, state.isSuspended
	view.UpstreamDelay = state.upstream.getEstimate()
	view.RequiresToken, view.IsPrivate, view.IsDeleted = state.requiresToken, state.isPrivate, state.isDeleted
	view.IsTakenDown, view.RevocationID, view.WriterLacksEtcd = state.isTakenDown, state.revocationID, state.writerLacksEtcd
	view.ShedRungs = state.getShedRungs()
	// Only a barrier tells whose records an early subscription has delivered, and who may see them.
	if !state.isAbsent && (state.resultStart > 0 || n.tree.isRoot()) {
		view.Window = state.window
	}
	if last := view.Window.Last(); last != nil && last.Kind == media.KindEnd {
		view.IsUnlisted = last.Position == state.unlistedEnd
	}
	if state.confirmedAt > 0 {
		view.ConfirmedAt = n.epoch.Add(state.confirmedAt)
	}
	if state.writerBusyAt > 0 {
		view.WriterBusyAt = n.epoch.Add(state.writerBusyAt)
	}
	return view
}

// Publish pushes a committed record down the tree. The writer calls it for each record, in order.
func (n *Node) Publish(channel string, record *media.Record) {
	n.update(func(tree *tree, now time.Duration) {
		tree.addRecords(tree.useChannel(now, channel), []*media.Record{record}, true)
	})
}

// Backfill adds older records to a writer's window, in any order. A record may lack its payload, which a later call
// then supplies. A record that may not have been committed must be older than one that was published.
func (n *Node) Backfill(channel string, records []*media.Record) {
	var awaited []*media.Record
	n.update(func(tree *tree, now time.Duration) {
		state := tree.useChannel(now, channel)
		tree.addRecords(state, records, false)
		awaited = tree.listAwaitedRecords(state, records)
	})
	for _, record := range awaited {
		go n.config.Source.RequestPayload(channel, &record.Header) // The caller may be the goroutine that serves the request.
	}
}

// Withdraw drops the window of a channel that this origin no longer writes.
func (n *Node) Withdraw(channel string) {
	n.update(func(tree *tree, _ time.Duration) { tree.withdraw(channel) })
}

// CountAbsentChannels returns the number of channels that this node asks about, and that are not broadcasting.
func (n *Node) CountAbsentChannels() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.tree.absentCount
}

// ListChannels returns the status of each channel.
func (n *Node) ListChannels() []ChannelStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	statuses := make([]ChannelStatus, 0, len(n.tree.channels))
	for _, state := range n.tree.channelList {
		status := ChannelStatus{Name: state.name, ChildCount: len(state.subscriptions), View: n.buildView(state)}
		if state.route.parent != nil {
			status.Parent = state.route.parent.node.Name
		}
		statuses = append(statuses, status)
	}
	return statuses
}
