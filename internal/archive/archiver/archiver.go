// Package archiver records channels. An archiver subscribes to a channel as a relay does, and keeps its segments in a spool on the local
// disk until the archive has them. Each channel has two archivers. The standby uploads only what the primary has not. See journal/archive.md.
package archiver

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// resumeTimeout bounds the read that tells a new subscription which segments it need not fetch.
const resumeTimeout = time.Second

// Config holds the dependencies of an Archiver. Only ConfirmCaches blocks.
type Config struct {
	Self      topology.Node
	Directory topology.Directory
	Archive   *archive.Archive
	// Spool is on the local disk. MeasureSpoolLimit returns the bytes that it may hold, given those that it has, and
	// MeasureFreeSize the free bytes of its disk.
	Spool             objectstore.Store
	MeasureSpoolLimit func(spooledSize int64) int64
	MeasureFreeSize   func() int64
	// Watch is fanout.Node.Watch, and ListSubscriptions is fanout.Node.ListChannels.
	Watch             func(channelName string, onChange func(fanout.View)) (cancel func())
	ListSubscriptions func() []fanout.ChannelStatus
	// ListOrigins and Dialer give access to each OriginSpool.
	ListOrigins func() []topology.Node
	Dialer      wire.Dialer
	// ListBroadcasts returns the channels that have a writer.
	ListBroadcasts func() []Broadcast
	// FindChannel returns the ID 0 for a name that has no channel.
	FindChannel func(channelName string) archive.Channel
	// TakeChannelChanges returns what FindChannel would for each name that has changed since the last call, and at first for all.
	// isCurrent reports that etcd has lately confirmed the channels and the broadcasts.
	TakeChannelChanges func() (changes map[string]archive.Channel, isCurrent bool)
	// ConfirmCaches blocks until the functions above reflect every write to etcd that completed before the call.
	ConfirmCaches func(context.Context) error
	GetAudience   func(channelName string) Audience
	// ReadClocks is nil if the store has a clock of its own.
	ReadClocks func() ClockReading
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Broadcast names a channel that has a writer, and the writer's region.
type Broadcast struct {
	ChannelName, Region string
}

// Archiver records the channels that are assigned to its node.
type Archiver struct {
	Config
	metrics     metrics
	spool       spool
	loaded      []*spoolEntry
	backlog     originBacklog
	reviews     reviewQueue
	uploadSlots *semaphore.Weighted
	buffers     sync.Pool
	warnings    rate.Sometimes

	// ctx and tasks are those of Run.
	ctx            context.Context
	tasks          sync.WaitGroup
	isDraining     atomic.Bool
	isStoreChecked atomic.Bool
	// recordingContext is the parent of each recorder's. A drain ends it, by stopTime unless that is nil.
	recordingContext context.Context
	stopRecording    context.CancelCauseFunc
	stopTime         atomic.Pointer[time.Time]
	recorderCount    atomic.Int64
	// drainingOriginSeenAt is when an origin that has records last answered that it is draining.
	drainingOriginSeenAt atomic.Pointer[time.Time]
	// isStandby has an entry for each channel ID that this node records.
	isStandby atomic.Pointer[map[uint64]bool]
	// recorders maps a channel name to its *recorder, and namesByParent an origin's name to the channels that it supplies.
	recorders     sync.Map
	namesByParent atomic.Pointer[map[string][]string]

	assignerMutex sync.Mutex
	assigner      assigner

	mutex     sync.Mutex
	uploaders map[archive.RecordingID]*uploader
}

// New loads the spool of an earlier process.
func New(ctx context.Context, config Config) *Archiver {
	a := &Archiver{
		Config: config, uploadSlots: semaphore.NewWeighted(maxUploadCount),
		warnings: rate.Sometimes{Interval: time.Second}, uploaders: map[archive.RecordingID]*uploader{},
		backlog: originBacklog{offeredAt: map[uint64]time.Time{}}, reviews: reviewQueue{reviews: map[reviewKey]archive.Review{}, postponedUntil: map[reviewKey]time.Time{}},
	}
	a.spool = spool{
		files: config.Spool, measureLimit: config.MeasureSpoolLimit, measureFreeSize: config.MeasureFreeSize, onCorruption: a.reportCorruption, logger: config.Logger,
	}
	a.recordingContext, a.stopRecording = context.WithCancelCause(ctx)
	a.Archive, a.metrics = config.Archive.WithClock(), newMetrics(a)
	a.isStandby.Store(new(map[uint64]bool))
	a.loaded = a.spool.loadEntries(ctx)
	return a
}

func (a *Archiver) warn(message string, attributes ...any) {
	a.warnings.Do(func() { a.Logger.Warn(message, attributes...) })
}

func (a *Archiver) reportCorruption(err error) {
	a.metrics.droppedSegmentCount.Inc()
	a.Logger.Error("a corrupt file was removed from the spool", "error", err)
}

// Run records until ctx ends. What is not uploaded by then stays in the spool.
func (a *Archiver) Run(ctx context.Context) {
	a.ctx = ctx
	defer a.tasks.Wait()
	defer a.stopRecording(nil)
	for _, entry := range a.loaded {
		a.enqueueChunk(entry)
	}
	a.loaded = nil
	a.tasks.Go(func() { a.spool.retryDeferredFiles(ctx, func(entry *spoolEntry) { a.enqueueChunk(entry) }) })
	a.startJanitor(ctx)
	a.updateAssigner()
	a.tasks.Go(func() { a.followOrigins(ctx) })
	stops := map[string]context.CancelCauseFunc{}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, pollInterval) {
		a.updateAssigner()
		isAssigned, isStandby := map[string]bool{}, map[uint64]bool{}
		for _, broadcast := range a.ListBroadcasts() {
			name, channelID := broadcast.ChannelName, a.FindChannel(broadcast.ChannelName).ID
			if isAssigned[name] = channelID == 0; isAssigned[name] {
				continue // The recorder of a deleted channel continues to the broadcast's end.
			}
			if assigned := a.assign(channelID, broadcast.Region); assigned != unassigned {
				if isAssigned[name], isStandby[channelID] = true, assigned == standby; stops[name] == nil && a.recordingContext.Err() == nil {
					recorderContext, stop := context.WithCancelCause(a.recordingContext)
					stops[name] = stop
					a.recorderCount.Add(1)
					a.tasks.Go(func() { a.recordChannel(recorderContext, name) })
				}
			}
		}
		a.isStandby.Store(&isStandby)
		for name, stop := range stops {
			if isKept, isListed := isAssigned[name]; isKept {
				continue
			} else if !isListed {
				stop(errBroadcastGone)
			}
			stop(errUnassigned)
			delete(stops, name)
		}
		a.metrics.channelCount.Set(float64(len(stops)))
	}
}

// isPrimary reports whether this node uploads a channel's chunks at once. Without a broadcast, no archiver does.
func (a *Archiver) isPrimary(channelID uint64) bool {
	isStandby, isAssigned := (*a.isStandby.Load())[channelID]
	return isAssigned && !isStandby
}

// recordChannel runs until ctx ends.
func (a *Archiver) recordChannel(ctx context.Context, name string) {
	defer a.recorderCount.Add(-1)
	r := newRecorder(name, a)
	a.recorders.Store(name, r)
	defer a.recorders.CompareAndDelete(name, r)
	r.run(ctx, a.Watch(name, r.handleView))
}

// selectStoredSegments returns those of segments that need not be recorded.
func (a *Archiver) selectStoredSegments(ctx context.Context, segments []takenSegment) (stored []takenSegment) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	var recording *archive.Recording
	for index, segment := range segments {
		descriptor := segment.Describe()
		if index == 0 || segment.id != segments[index-1].id {
			recording, _ = a.Archive.ReadRecording(ctx, segment.id) // Without it, segments are fetched that the upload then skips.
		}
		isStored := a.isSpooled(segment.id, descriptor)
		if !isStored && recording != nil {
			isNeeded, err := recording.NeedsSegment(ctx, descriptor)
			isStored = !isNeeded && err == nil
		}
		if isStored {
			stored = append(stored, segment)
		}
	}
	return stored
}

// storeChunk moves a chunk to the archive, or else to the spool.
func (a *Archiver) storeChunk(ctx context.Context, flushed *chunk) (hasMedia bool) {
	if a.isPrimary(flushed.Channel.ID) && a.uploadFromMemory(a.ctx, flushed) {
		return true
	}
	entry, err := a.spool.writeChunkOrHeaders(context.WithoutCancel(ctx), flushed) // A recorder flushes its last chunk when it stops.
	if err != nil {
		a.metrics.droppedSegmentCount.Add(float64(len(flushed.Segments)))
		a.warn("segments were not spooled, and are missing unless another node has them", "channel", flushed.Channel.Name, "error", err)
	}
	if entry != nil {
		a.enqueueChunk(entry)
	}
	return err == nil
}

func (a *Archiver) assign(channelID uint64, region string) assignment {
	a.assignerMutex.Lock()
	defer a.assignerMutex.Unlock()
	return a.assigner.assign(channelID, region)
}

func (a *Archiver) updateAssigner() {
	a.assignerMutex.Lock()
	defer a.assignerMutex.Unlock()
	a.assigner.setNodes(a.Self, a.Directory.ListNodes(topology.RoleArchiver))
}
