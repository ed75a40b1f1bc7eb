package archiver

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"vaselka/internal/archive"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	// markerKey exists once an archiver has connected. Without it the cluster records nothing, and so does the origin.
	markerKey = "has-archivers"
	// maxOriginWriteSize bounds the bytes that compete with the writes of the log. It allows from 2 to 16 writes, because small ones
	// wait for the disk's latency.
	maxOriginWriteSize = 8 << 20
	// reportTimeout is the time without any report after which no archiver counts as connected.
	reportTimeout = 3 * reportInterval
	// finalCopyTimeout bounds the time that Close adds to an exit for its copies.
	finalCopyTimeout = 2 * time.Second
)

// OriginSpoolConfig holds the dependencies of an OriginSpool. No function blocks.
type OriginSpoolConfig struct {
	Self topology.Node
	// ListOrigins and Dialer give access to the other origins' spools.
	ListOrigins func() []topology.Node
	Dialer      wire.Dialer
	// Files, MeasureLimit and MeasureFreeSize are as Config.Spool, Config.MeasureSpoolLimit and Config.MeasureFreeSize.
	Files           objectstore.Store
	MeasureLimit    func(spooledSize int64) int64
	MeasureFreeSize func() int64
	// Sink receives all that the OriginSpool does as a replication.Sink.
	Sink replication.Sink
	// RequestPayload is that of fanout.Source.
	RequestPayload func(channelName string, header *media.Header)
	FindChannel    func(channelName string) archive.Channel
	IsDraining     func() bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// OriginSpool runs at an origin, between the log and the fan-out tree. It keeps each committed record until an archiver has reported a
// durable copy, whether or not the origin still writes the channel: first in memory, and after spoolDelay in a spool from which
// an archiver collects it. No commit waits for it. See journal/origin-spool.md.
type OriginSpool struct {
	OriginSpoolConfig
	spool        spool
	writeSlots   *semaphore.Weighted
	hasArchivers atomic.Bool
	// queueDelay is from ObserveQueueDelay.
	queueDelay atomic.Int64
	// copyFailureCount counts the consecutive failures of copyToPeer.
	copyFailureCount atomic.Int64
	// retainedSize counts the bytes of the entries that have isRetained and media. It changes under mutex.
	retainedSize        atomic.Int64
	droppedSegmentCount prometheus.Counter
	warnings            rate.Sometimes

	// mutex guards the other fields, and their elements.
	mutex  sync.Mutex
	queues map[uint64]*chunkQueue
	// collected has, by channel ID, the entries that an archiver has spooled and not uploaded. Those without isRetained are in queues too.
	// They are sorted by collectionIndex, of which collectionCount is the highest.
	collected       map[uint64][]*spoolEntry
	collectionCount uint64
	// isCollectedListStale reports that the file of collectedListKey may lack an entry of collected.
	isCollectedListStale bool
	// channels has an element for each channel ID of a name, and one for its stored tail. Only the last can have a writer.
	channels map[string][]*writtenChannel
	// reportedAt is the time of the last report, and legacyReportedAt of the last without provesContinuity.
	reportedAt, legacyReportedAt time.Time
	// nextFetchAt is when the pace allows the next chunk to be collected.
	nextFetchAt time.Time
	// uncopied has the entries that no other origin is known to have: those that this process has built, or all in a drain.
	uncopied []*spoolEntry
	// nonRedundant has the entries of queues that this process has built and that lack isRedundant, the oldest first.
	nonRedundant []*spoolEntry
}

// NewOriginSpool loads the chunks of an earlier process.
func NewOriginSpool(ctx context.Context, config OriginSpoolConfig) *OriginSpool {
	s := &OriginSpool{
		OriginSpoolConfig: config, writeSlots: semaphore.NewWeighted(maxOriginWriteSize), warnings: rate.Sometimes{Interval: time.Minute},
		queues: map[uint64]*chunkQueue{}, collected: map[uint64][]*spoolEntry{}, channels: map[string][]*writtenChannel{},
	}
	s.spool = spool{
		files: config.Files, measureLimit: config.MeasureLimit, measureFreeSize: config.MeasureFreeSize, onCorruption: s.reportCorruption, logger: config.Logger,
		evictChunk: s.evictChunk,
	}
	factory := promauto.With(config.Registerer)
	s.droppedSegmentCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "vaselka_origin_spool_dropped_segments_total", Help: "Segments that no archiver reported, and whose media this origin could not spool.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_origin_spool_bytes", Help: "Bytes that this origin keeps for the archivers."},
		func() float64 { return float64(s.spool.getSize()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_origin_spool_limit_bytes", Help: "Bytes that the origin's spool may hold."},
		func() float64 { return float64(s.spool.getLimit()) })
	s.loadChunks(ctx)
	_, _, err := config.Files.Get(ctx, markerKey)
	s.hasArchivers.Store(!errors.Is(err, archive.ErrNotFound))
	return s
}

func (s *OriginSpool) reportCorruption(err error) {
	s.droppedSegmentCount.Inc()
	s.Logger.Error("a corrupt file was removed from the spool", "error", err)
}

func (s *OriginSpool) warn(message string, attributes ...any) {
	s.warnings.Do(func() { s.Logger.Warn(message, attributes...) })
}

// StartChannel must precede the first record of each writer.
func (s *OriginSpool) StartChannel(writer partlog.WriterInfo) {
	channel := s.FindChannel(writer.Channel)
	if channel.ID != writer.ChannelID {
		channel = archive.Channel{ID: writer.ChannelID, Name: writer.Channel}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	written := s.findNewestChannel(writer.Channel)
	if written == nil || written.channel.ID != writer.ChannelID || written.tail != nil {
		written = &writtenChannel{name: writer.Channel, channel: channel}
		s.channels[writer.Channel] = append(s.channels[writer.Channel], written)
	}
	written.firstSequence, written.adjacentTimelines, written.isWithdrawn = writer.ChannelFirstSequence, listAdjacentTimelines(writer), false
}

// findNewestChannel requires the mutex.
func (s *OriginSpool) findNewestChannel(name string) *writtenChannel {
	if channels := s.channels[name]; len(channels) > 0 {
		return channels[len(channels)-1]
	}
	return nil
}

// Publish implements replication.Sink.
func (s *OriginSpool) Publish(channelName string, record *media.Record) {
	s.Sink.Publish(channelName, record)
	s.holdRecords(channelName, record)
}

// Backfill implements replication.Sink.
func (s *OriginSpool) Backfill(channelName string, records []*media.Record) {
	if served := s.selectWindowRecords(channelName, records); len(served) > 0 {
		s.Sink.Backfill(channelName, served)
	}
	s.holdRecords(channelName, records...)
}

// Withdraw implements replication.Sink.
func (s *OriginSpool) Withdraw(channelName string) {
	s.Sink.Withdraw(channelName)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if written := s.findNewestChannel(channelName); written != nil {
		written.isWithdrawn = true
	}
}

func (s *OriginSpool) holdRecords(channelName string, records ...*media.Record) {
	if !s.hasArchivers.Load() {
		return
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if written := s.findNewestChannel(channelName); written != nil {
		for _, record := range records {
			if count := written.addRecord(record, now); count > 0 {
				s.droppedSegmentCount.Add(float64(count))
			}
		}
	}
}

// Run returns when ctx has ended.
func (s *OriginSpool) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.spool.retryDeferredFiles(ctx, s.enqueueChunk) })
	tasks.Go(func() { s.askForMarker(ctx) })
	tasks.Go(func() { s.copyChunks(ctx) })
	tasks.Go(func() { s.maintainCollectedList(ctx) })
	for wait.Sleep(ctx, pollInterval) {
		s.spoolDueSegments(ctx, &tasks, false)
	}
}

// Drain returns when other nodes have all that this origin no longer writes, when none can take it, or when ctx ends.
func (s *OriginSpool) Drain(ctx context.Context) {
	waitUntil(ctx, func() bool { return !s.awaitsArchivers() })
	s.Flush(ctx)
	s.markAllUncopied()
	waitUntil(ctx, func() bool { return s.findUncopiedChunk() == nil || s.copyFailureCount.Load() >= maxPeerCount })
}

// markAllUncopied is for an exit: the origins that had the other copies may have left.
func (s *OriginSpool) markAllUncopied() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uncopied = nil
	for _, queue := range s.queues {
		s.uncopied = append(s.uncopied, queue.entries...)
	}
	for _, entries := range s.collected {
		for _, entry := range entries {
			if entry.isRetainedAtExit = entry.isRetained; entry.isRetained {
				s.uncopied = append(s.uncopied, entry)
			}
		}
	}
	s.copyFailureCount.Store(0)
}

// Close spools the records of the writers that outlasted Drain, copies them, and logs an error if this disk may have the only copy of a
// chunk. Call it after Run has returned and the last writer has stopped, when nothing else can add a chunk.
func (s *OriginSpool) Close(ctx context.Context) {
	s.storeCollectedList(ctx)
	if s.Flush(ctx); !s.IsDraining() {
		s.markAllUncopied()
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalCopyTimeout)
	defer cancel()
	for _, peer := range s.listPeers() {
		if s.findUncopiedChunk() != nil && ctx.Err() == nil {
			_ = s.copyToPeer(ctx, peer) // A chunk that no peer takes is reported below.
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.uncopied, func(entry *spoolEntry) bool { return !entry.isRetainedAtExit }) {
		s.spool.reportRemainder()
	}
}

func (s *OriginSpool) awaitsArchivers() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isPending := len(s.queues) > 0
	for _, channels := range s.channels {
		isPending = isPending || channels[0].isWithdrawn
	}
	return isPending && s.isArchiverConnected()
}

// Flush spools what is in memory of the channels whose writers have stopped.
func (s *OriginSpool) Flush(ctx context.Context) {
	var tasks sync.WaitGroup
	s.spoolDueSegments(ctx, &tasks, true)
	tasks.Wait()
}

func (s *OriginSpool) spoolDueSegments(ctx context.Context, tasks *sync.WaitGroup, isUrgent bool) {
	s.mutex.Lock()
	channels := slices.Concat(slices.Collect(maps.Values(s.channels))...)
	s.mutex.Unlock()
	for _, written := range channels {
		channel, taken, awaited := s.takeDueSegments(written, isUrgent)
		for _, header := range awaited {
			s.RequestPayload(channel.Name, header)
		}
		if len(taken) > 0 {
			tasks.Go(func() {
				s.storeSegments(context.WithoutCancel(ctx), channel, taken, written.tail)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				written.isStoring = false
			})
		}
	}
}

// takeDueSegments also forgets a withdrawn channel that has nothing left.
func (s *OriginSpool) takeDueSegments(written *writtenChannel, isUrgent bool) (channel archive.Channel, taken []takenSegment, awaited []*media.Header) {
	current, now := s.FindChannel(written.name), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.ID == written.channel.ID {
		written.channel = current
	}
	if written.releaseSegments(now); written.isStoring && !isUrgent {
		return written.channel, nil, nil
	}
	if written.isWithdrawn && len(written.segments) == 0 {
		s.channels[written.name] = slices.DeleteFunc(s.channels[written.name], func(other *writtenChannel) bool { return other == written })
		if len(s.channels[written.name]) == 0 {
			delete(s.channels, written.name)
		}
	}
	taken, awaited = written.takeDueSegments(now, isUrgent)
	written.isStoring = len(taken) > 0
	return written.channel, taken, awaited
}

func (s *OriginSpool) storeChunk(ctx context.Context, built *chunk) {
	entry, err := s.spool.writeChunkOrHeaders(ctx, built)
	if err != nil {
		s.warn("segments that no archiver has reported were not spooled", "channel", built.Channel.Name, "error", err)
		s.droppedSegmentCount.Add(float64(len(built.Segments)))
	}
	if entry != nil {
		s.mutex.Lock()
		s.uncopied, s.nonRedundant = append(s.uncopied, entry), append(s.nonRedundant, entry)
		s.mutex.Unlock()
		s.enqueueChunk(entry)
	}
}

// acquireWriteSlot blocks until size bytes may be written.
func (s *OriginSpool) acquireWriteSlot(size int) (release func()) {
	weight := int64(min(max(size, maxOriginWriteSize/16), maxOriginWriteSize/2))
	_ = s.writeSlots.Acquire(context.Background(), weight) // It fails only if the context ends.
	return func() { s.writeSlots.Release(weight) }
}
