// Package restream sends channels to the RTMP, RTMPS and SRT servers of other platforms. It runs on relays, and a control node
// assigns each channel to one. Each output reads the relay's window at its own pace, so none can delay another, or a viewer.
// See journal/restreaming.md.
package restream

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/transport/wait"
)

// handoverDelay lets the previous connection of an output close first, because a target refuses a second one with its key.
const handoverDelay = 300 * time.Millisecond

// IsolationTimeout is the duration of a node's lease. A relay that has lacked etcd for that much longer than the writer is cut off.
// Its outputs have moved, and may have been deleted. Without a quorum the writer lacks etcd too, and the outputs continue.
const IsolationTimeout = 6 * time.Second

// Config holds the dependencies of a Service.
type Config struct {
	Self   topology.Node
	Dialer Dialer
	// Watch is fanout.Node.Watch.
	Watch func(channelName string, onChange func(fanout.View)) (cancel func())
	// ConfirmAssignments returns once SetOutputs has had every earlier change, or etcd has not answered in time. A relay that resumes
	// from a pause would otherwise displace its successor's connection.
	ConfirmAssignments func(context.Context)
	// GetAssignmentTime returns the time up to which SetOutputs has had every change. It must not block.
	GetAssignmentTime func() time.Time
	// HasSuccessor reports whether a relay that has seen later changes sends the channel's outputs. It must not block.
	HasSuccessor func(channelName string) bool
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

type metrics struct {
	sentSize, failureCount, skipCount prometheus.Counter
}

// Service runs the outputs that are assigned to its node.
type Service struct {
	Config
	ctx     context.Context
	metrics metrics

	mutex    sync.Mutex
	channels map[string]*channel
}

// NewService returns a service that closes its connections when ctx ends.
func NewService(ctx context.Context, config Config) *Service {
	factory := promauto.With(config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Service{Config: config, ctx: ctx, channels: map[string]*channel{}, metrics: metrics{
		sentSize:     newCounter("vaselka_output_sent_bytes_total", "Bytes of frames that this relay has sent to the targets of outputs."),
		failureCount: newCounter("vaselka_output_failures_total", "Connections of outputs that were refused or lost."),
		skipCount:    newCounter("vaselka_output_skips_total", "Times that an output has skipped media, because its target was too slow."),
	}}
}

// SetOutputs applies a change of a channel's outputs or of their assignment. It does not block, and leaves the unchanged outputs connected.
func (s *Service) SetOutputs(name string, previous, current metadata.ChannelOutputs) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c, isAssigned := s.channels[name], current.Relay.Name == s.Self.Name && current.Relay.BootID == s.Self.BootID && len(current.Outputs) > 0
	if c != nil && (!isAssigned || c.id != current.ChannelID) {
		c.stop()
		delete(s.channels, name)
		c = nil
	}
	if !isAssigned {
		return
	}
	if c == nil {
		c = &channel{Service: s, name: name, id: current.ChannelID, outputs: map[string]*output{}}
		if previous.Relay.Name != "" && previous.Relay != current.Relay {
			c.startTime = time.Now().Add(handoverDelay)
		}
		c.ctx, c.stop = context.WithCancel(s.ctx)
		c.publishView(fanout.View{})
		s.channels[name] = c
		go c.followWindow()
	}
	c.setOutputs(current.Outputs)
}

// IsIdle reports whether the node has no outputs.
func (s *Service) IsIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.channels) == 0
}

// FillReport implements status.Source.
func (s *Service) FillReport(report *status.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name, c := range s.channels {
		for id, running := range c.outputs {
			if report.Outputs == nil {
				report.Outputs = map[string]status.Output{}
			}
			report.Outputs[status.FormatOutputKey(name, id)] = running.buildReport()
		}
	}
}

// channel is the subscription that the outputs of one channel share.
type channel struct {
	*Service
	name      string
	id        uint64
	ctx       context.Context
	stop      context.CancelFunc
	startTime time.Time
	// outputs is keyed by ID, and guarded by Service.mutex.
	outputs map[string]*output
	view    atomic.Pointer[sharedView]
	// writerEtcdTime is when the writer or a successor was last known to reach etcd. It belongs to publishView.
	writerEtcdTime time.Time
}

// sharedView is immutable. Its window is empty unless the channel may be sent.
type sharedView struct {
	fanout.View
	// replaced is closed when there is a newer view.
	replaced chan struct{}
	// isOffAir reports that the channel is suspended, deleted or absent, or this relay cut off from etcd. untilOffAir ends as soon as it is.
	isOffAir    bool
	untilOffAir context.Context
	takeOffAir  context.CancelFunc
}

func (v *sharedView) waitForChange(ctx context.Context) {
	select {
	case <-v.replaced:
	case <-ctx.Done():
	case <-time.After(recheckInterval):
	}
}

func (c *channel) loadView() *sharedView { return c.view.Load() }

// publishView does not block. Its calls do not overlap.
func (c *channel) publishView(view fanout.View) {
	previous, next := c.loadView(), &sharedView{replaced: make(chan struct{})}
	if !view.WriterLacksEtcd && view.ConfirmedAt.After(c.writerEtcdTime) && len(view.Window) > 0 {
		c.writerEtcdTime = view.ConfirmedAt
	}
	if c.HasSuccessor(c.name) { // etcd has had a quorum, although the writer may lack it too.
		c.writerEtcdTime = time.Now()
	}
	isIsolated := !c.writerEtcdTime.IsZero() && c.writerEtcdTime.Sub(c.GetAssignmentTime()) > IsolationTimeout
	if next.isOffAir = view.IsAbsent || view.IsTakenDown || view.IsDeleted || isIsolated; !next.isOffAir && view.ChannelID == c.id {
		next.View = view
	}
	if previous == nil || previous.ChannelID == 0 {
		next.untilOffAir, next.takeOffAir = context.WithCancel(context.Background())
	} else {
		next.untilOffAir, next.takeOffAir = previous.untilOffAir, previous.takeOffAir
	}
	if c.view.Store(next); next.ChannelID == 0 {
		next.takeOffAir()
	}
	if previous != nil {
		close(previous.replaced)
	}
}

// followWindow makes the outputs' rungs count as watched, so that a transcoder encodes them.
func (c *channel) followWindow() {
	defer c.Watch(c.name, c.publishView)()
	var demanded media.RungSet
	selectRungs := func(_, _ media.RungSet) {}
	defer func() { selectRungs(media.AllRungs, 0) }()
	for ; c.ctx.Err() == nil; c.loadView().waitForChange(c.ctx) {
		view, rungs := c.loadView(), media.RungSet(0)
		if last := view.Window.Last(); last != nil {
			c.mutex.Lock()
			for _, running := range c.outputs {
				rungs |= 1 << findRung(last.Ladder, running.Rung)
			}
			c.mutex.Unlock()
			// The call is repeated with each segment, since an earlier subscription of this name clears the demand when it ends.
			if selectRungs = view.SelectRungs; rungs != demanded || last.Part == 0 {
				selectRungs(media.AllRungs, rungs)
				demanded = rungs
			}
		}
	}
}

func (c *channel) setOutputs(outputs []metadata.Output) {
	previous := c.outputs
	c.outputs = make(map[string]*output, len(outputs))
	for _, configured := range outputs {
		predecessor := previous[configured.ID]
		if predecessor != nil && predecessor.URL == configured.URL && predecessor.Rung == configured.Rung {
			c.outputs[configured.ID] = predecessor
			delete(previous, configured.ID)
			continue
		}
		startTime := c.startTime
		if predecessor != nil {
			startTime = time.Now().Add(handoverDelay)
		}
		ctx, stop := context.WithCancel(c.ctx)
		started := &output{Output: configured, channel: c, stop: stop, logger: c.Logger.With("channel", c.name, "output", configured.ID)}
		started.report.State, c.outputs[configured.ID] = status.OutputConnecting, started
		go func() {
			if wait.Sleep(ctx, time.Until(startTime)) {
				started.run(ctx)
			}
		}()
	}
	for _, removed := range previous {
		removed.stop()
	}
}
