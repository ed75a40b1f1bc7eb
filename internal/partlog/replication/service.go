// Package replication runs the channel log protocol of package partlog on sockets, a disk and etcd.
//
// The partlog.Node belongs to a loop, which runs one task at a time. No task blocks.
package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/suspension"
	"vaselka/internal/transport/wire"
)

const (
	// DefaultCapacity is 150 MB/s of channels at 10.2 Mbit/s.
	DefaultCapacity = 120
	// maxTaskCount bounds the loop's queue. When it is full, connections stop reading.
	maxTaskCount = 4096
)

// ErrStopped is the reason of writers and requests that end because Run has returned.
var ErrStopped = errors.New("the replication service has stopped")

// Config holds the dependencies of a Service. The caller runs Directory and Broadcasts.
type Config struct {
	Self       topology.Node
	Directory  topology.Directory
	States     *States
	Broadcasts *Broadcasts
	Channels   *metadata.Channels
	Dialer     wire.Dialer
	// DataDirectory receives the subdirectory "records".
	DataDirectory string
	// Capacity is the number of channels from which this node is no longer chosen as a third store. It starts no
	// broadcast while it writes half as many. The default is DefaultCapacity.
	Capacity   int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// MeasuresQueueDelay makes the service shed work when it lacks CPU time. It must be the only one in its process.
	MeasuresQueueDelay bool
	// ReadBootTime is the clock that includes suspensions. The default is suspension.ReadBootTime.
	ReadBootTime func() time.Duration
}

// Sink receives the committed records of the channels that this node writes. A fanout.Node is one.
type Sink interface {
	Publish(channel string, record *media.Record)
	Backfill(channel string, records []*media.Record)
	Withdraw(channel string)
}

// Service is an origin's share of every channel's log.
type Service struct {
	config  Config
	clock   *clock
	metrics *metrics
	disk    *disk
	loop
	writerTasks   writerQueue
	queueDelay    queueDelayWatchers
	lacksCPU      atomic.Bool
	stopped       chan struct{}
	watchedStates *metadata.Selection[partlog.State]
	// fitRegions is the loop's last result of partlog.Node.ListFitRegions.
	fitRegions atomic.Pointer[[]string]

	changesMutex sync.Mutex
	// These hold the newest unobserved value of each channel, so the number of channels bounds them.
	stateChanges     map[string]metadata.Entry[partlog.State]
	broadcastChanges map[string]bool
	hasChanges       chan struct{}

	// The loop owns the remaining fields.
	ctx      context.Context
	node     *partlog.Node
	sink     Sink
	onWriter func(*Writer)
	writers  map[*partlog.Writer]*Writer
	origins  []topology.Node
	links    map[string]*peerLinks
}

// New opens the store. Run must follow, and closes it.
func New(config Config) (*Service, error) {
	if config.ReadBootTime == nil {
		config.ReadBootTime = suspension.ReadBootTime
	}
	s := &Service{
		config:           config,
		clock:            newClock(config.ReadBootTime),
		metrics:          newMetrics(config.Registerer),
		loop:             loop{tasks: make(chan func(), maxTaskCount), barriers: newBarrierQueue()},
		stopped:          make(chan struct{}),
		stateChanges:     map[string]metadata.Entry[partlog.State]{},
		broadcastChanges: map[string]bool{},
		hasChanges:       make(chan struct{}, 1),
		writers:          map[*partlog.Writer]*Writer{},
		links:            map[string]*peerLinks{},
	}
	var err error
	if s.disk, err = openDisk(s); err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", config.DataDirectory, err)
	}
	s.node = partlog.NewNode(partlog.Config{
		Self:                config.Self,
		Capacity:            cmp.Or(config.Capacity, DefaultCapacity),
		HasAdmissionControl: true,
		LocatorCount:        partlog.DefaultLocatorCount,
		Environment:         environment{s},
		Observer:            observer{s},
		Random:              rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	s.watchedStates = metadata.NewSelection(config.States, s.queueState)
	config.Broadcasts.Subscribe(s.queueBroadcast)
	return s, nil
}

// Run serves until ctx ends. It calls onWriter, which must not block, for each new Writer before Acquire returns it.
// That includes the channels that this node takes over without an encoder.
func (s *Service) Run(ctx context.Context, sink Sink, onWriter func(*Writer)) {
	s.ctx, s.sink, s.onWriter = ctx, sink, onWriter
	var tasks sync.WaitGroup
	tasks.Go(func() { s.disk.run(ctx) })
	tasks.Go(func() { s.watchedStates.Run(ctx) })
	if s.config.MeasuresQueueDelay {
		tasks.Go(func() { s.sampleQueueDelay(ctx) })
	}
	s.runLoop(ctx)
	close(s.stopped)
	for log := range s.writers {
		observer{s}.OnWriterStopped(log, ErrStopped)
	}
	for _, links := range s.links {
		links.close()
	}
	for _, name := range s.node.ListUndrainedChannels() {
		tasks.Go(func() { s.recordExit(ctx, name) })
	}
	tasks.Wait()
}

func (s *Service) tick() {
	// The times are read first: they cover the changes that were queued before them.
	statesConfirmedAt, broadcastsConfirmedAt := s.watchedStates.ConfirmationTime(), s.config.Broadcasts.ConfirmationTime()
	s.refreshOrigins()
	s.observeChanges()
	if uptime, isKnown := s.clock.convertToUptime(statesConfirmedAt); isKnown {
		s.node.ConfirmStates(uptime)
	}
	if uptime, isKnown := s.clock.convertToUptime(broadcastsConfirmedAt); isKnown {
		s.node.ConfirmBroadcasts(uptime)
	}
	s.node.Tick()
	if regions := s.node.ListFitRegions(); !slices.Equal(regions, s.ListFitRegions()) {
		s.fitRegions.Store(new(regions))
	}
	s.runDeferredAppends()
	s.disk.reportBlockedWrite()
	s.metrics.setChannelCounts(s.node.CountChannels())
	s.metrics.suspendedChannels.Set(float64(s.node.CountSuspendedChannels()))
}

// ListFitRegions returns the other regions that can carry a show and that this node reaches, nearest first.
func (s *Service) ListFitRegions() []string {
	if regions := s.fitRegions.Load(); regions != nil {
		return *regions
	}
	return nil
}

func (s *Service) queueState(entry metadata.Entry[partlog.State], revision int64) {
	entry.Revision = revision // An absence is ordered among the values too.
	s.queueChange(func() {
		if entry.Revision >= s.stateChanges[entry.Key].Revision {
			s.stateChanges[entry.Key] = entry
		}
	})
}

func (s *Service) queueBroadcast(change metadata.Change[Broadcast]) {
	s.queueChange(func() { s.broadcastChanges[change.Current.Key] = change.Current.Exists() })
}

func (s *Service) queueChange(record func()) {
	s.changesMutex.Lock()
	defer s.changesMutex.Unlock()
	record()
	select {
	case s.hasChanges <- struct{}{}:
	default:
	}
}

func (s *Service) observeChanges() {
	s.changesMutex.Lock()
	states, broadcasts := s.stateChanges, s.broadcastChanges
	s.stateChanges, s.broadcastChanges = map[string]metadata.Entry[partlog.State]{}, map[string]bool{}
	s.changesMutex.Unlock()
	for name, isListed := range broadcasts {
		s.node.ObserveBroadcast(name, isListed)
	}
	for name, entry := range states {
		s.node.ObserveState(name, entry.Value, entry.Revision)
	}
}

// RequestPayload implements fanout.Source.
func (s *Service) RequestPayload(channel string, header *media.Header) {
	s.post(func() { s.node.RequestPayload(channel, header) })
}

// FillReport implements status.Source.
func (s *Service) FillReport(report *status.Report) {
	switch err := s.disk.writeErr.Load(); {
	case s.disk.isBlocked.Load():
		report.DiskFault = "has not completed a write for several seconds"
	case s.disk.store.IsFull():
		report.DiskFault = "is full"
	case err != nil:
		report.DiskFault = "fails: " + (*err).Error()
	}
}

// Drain hands over the channels that this node writes, and waits until it has been replaced as a store of the others.
// It returns at once if too few origins remain to replace it, and no other region can take over. Run must still be running.
func (s *Service) Drain(ctx context.Context) error {
	s.post(s.node.StartDrain)
	for {
		isDrained, err := callInLoop(ctx, s, func(deliver func(bool)) { deliver(s.node.IsDrained()) })
		if isDrained || err != nil {
			return err
		}
		time.Sleep(partlog.TickInterval)
	}
}
