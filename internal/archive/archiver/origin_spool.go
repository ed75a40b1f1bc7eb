package archiver

import (
	"context"
	"errors"
	"fmt"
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
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

const (
	// markerKey exists once an archiver has connected. Without it the cluster records nothing, and so does the origin.
	markerKey = "has-archivers"
	// maxOriginWriteCount bounds the writes that compete with those of the log.
	maxOriginWriteCount = 2
)

// OriginSpoolConfig holds the dependencies of an OriginSpool. No function blocks.
type OriginSpoolConfig struct {
	// Files and MeasureLimit are as Config.Spool and Config.MeasureSpoolLimit.
	Files        objectstore.Store
	MeasureLimit func(spooledSize int64) int64
	// Source, ListChannels and Watch belong to the origin's fanout.Node.
	Source       fanout.Source
	ListChannels func() []fanout.ChannelStatus
	Watch        func(channelName string, onChange func(fanout.View)) (cancel func())
	FindChannel  func(channelName string) archive.Channel
	GetAudience  func(channelName string) Audience
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// OriginSpool runs at an origin. It records the segments of that origin's channels which no archiver reports in time, and
// keeps them until an archiver has collected them. It reads only committed records, so no commit waits for it. See journal/origin-spool.md.
type OriginSpool struct {
	OriginSpoolConfig
	spool               spool
	writeSlots          *semaphore.Weighted
	hasArchivers        atomic.Bool
	droppedSegmentCount prometheus.Counter
	warnings            rate.Sometimes

	mutex sync.Mutex
	// queues has the chunks of each channel ID, sorted by sequence number.
	queues   map[uint64][]*spoolEntry
	channels map[string]*writtenChannel
}

// NewOriginSpool loads the chunks of an earlier process.
func NewOriginSpool(ctx context.Context, config OriginSpoolConfig) (*OriginSpool, error) {
	s := &OriginSpool{
		OriginSpoolConfig: config, spool: spool{files: config.Files}, writeSlots: semaphore.NewWeighted(maxOriginWriteCount),
		warnings: rate.Sometimes{Interval: time.Minute}, queues: map[uint64][]*spoolEntry{}, channels: map[string]*writtenChannel{},
	}
	factory := promauto.With(config.Registerer)
	s.droppedSegmentCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "vaselka_origin_spool_dropped_segments_total", Help: "Segments that no archiver reported, and whose media this origin could not fetch or spool.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_origin_spool_bytes", Help: "Bytes that this origin keeps for the archivers."},
		func() float64 { return float64(s.spool.getSize()) })
	entries, err := s.spool.loadEntries(ctx, s.reportCorruption)
	if err != nil {
		return nil, fmt.Errorf("load the spool: %w", err)
	}
	for _, entry := range entries {
		s.enqueueChunk(entry)
	}
	s.spool.limit = config.MeasureLimit(s.spool.getSize())
	_, _, err = config.Files.Get(ctx, markerKey)
	s.hasArchivers.Store(err == nil)
	return s, nil
}

func (s *OriginSpool) reportCorruption(err error) {
	s.droppedSegmentCount.Inc()
	s.Logger.Error("a corrupt file was removed from the spool", "error", err)
}

func (s *OriginSpool) warn(message string, attributes ...any) {
	s.warnings.Do(func() { s.Logger.Warn(message, attributes...) })
}

// Run returns when ctx has ended.
func (s *OriginSpool) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for wait.Sleep(ctx, reportInterval) {
		if !s.hasArchivers.Load() {
			continue
		}
		// Only this goroutine replaces the map, and none modifies it.
		channels := make(map[string]*writtenChannel, len(s.channels))
		for _, status := range s.ListChannels() {
			if window := status.View.Window; len(window) > 0 {
				channel := s.channels[status.Name]
				if channel == nil {
					channel = &writtenChannel{OriginSpool: s, name: status.Name}
				}
				channels[status.Name] = channel
				channel.checkWindow(ctx, &tasks, window)
			}
		}
		for name, channel := range s.channels {
			if channels[name] == nil {
				channel.stopRecorder()
			}
		}
		s.mutex.Lock()
		s.channels = channels
		s.mutex.Unlock()
	}
}

func (s *OriginSpool) storeChunk(ctx context.Context, channelName string, flushed *chunk) (hasMedia bool) {
	ctx = context.WithoutCancel(ctx) // A recorder flushes its last chunk when it stops.
	_ = s.writeSlots.Acquire(ctx, 1) // It fails only if ctx ends.
	defer s.writeSlots.Release(1)
	entry, err := s.spool.writeChunkOrHeaders(ctx, flushed)
	if err != nil {
		s.droppedSegmentCount.Add(float64(len(flushed.Segments)))
		s.warn("segments that no archiver has reported were not spooled", "channel", channelName, "error", err)
	}
	if entry != nil {
		s.enqueueChunk(entry)
	}
	return err == nil
}

func (s *OriginSpool) enqueueChunk(entry *spoolEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queues[entry.id.ChannelID] = insertEntry(s.queues[entry.id.ChannelID], entry)
}

// RegisterServices adds the service that archivers call.
func (s *OriginSpool) RegisterServices(server *wire.Server) {
	server.Handle(serviceName, serviceOptions, func(conn *wire.Conn) {
		ctx := context.Background()
		if !s.hasArchivers.Swap(true) {
			if err := s.Files.Put(ctx, markerKey); err != nil {
				s.warn("after a restart, this origin spools nothing until an archiver has connected", "error", err)
			}
		}
		var fetched *spoolEntry
		_ = conn.ReceiveAll(func(received wire.Message) (err error) { // The archiver connects again.
			var request, answer spoolMessage
			var file []byte
			if _, err := codec.Unmarshal(received.Body, request.visitFields); err != nil {
				return err
			}
			switch received.Type {
			case typeReport:
				answer.channelIDs = s.applyReport(request.channels)
			case typeFetch:
				if fetched, file = s.readOldestChunk(ctx, request.channelID); fetched != nil {
					answer.key = fetched.key
				}
			case typeRemove:
				if fetched != nil && fetched.key == request.key {
					s.removeChunk(ctx, fetched)
				}
			}
			return conn.Send(received.Type, codec.Marshal(nil, answer.visitFields), file)
		})
	})
}

// applyReport returns the IDs of the channels that have chunks.
func (s *OriginSpool) applyReport(reports []channelCoverage) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, report := range reports {
		if channel := s.channels[report.name]; channel != nil {
			channel.addReport(report.coverage)
		}
	}
	return slices.Collect(maps.Keys(s.queues))
}

// readOldestChunk returns nil if the channel has no chunk, or if its file cannot be read.
func (s *OriginSpool) readOldestChunk(ctx context.Context, channelID uint64) (entry *spoolEntry, file []byte) {
	s.mutex.Lock()
	if queue := s.queues[channelID]; len(queue) > 0 {
		entry = queue[0]
	}
	s.mutex.Unlock()
	if entry == nil {
		return nil, nil
	}
	file = make([]byte, entry.size)
	err := s.spool.readStart(ctx, entry.key, file)
	if err == nil {
		return entry, file
	}
	if !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, archive.ErrNotFound) {
		s.warn("a file of the spool was not read", "error", err)
	} else if s.removeChunk(ctx, entry) {
		s.reportCorruption(err)
	}
	return nil, nil
}

// removeChunk returns false if another connection has removed the chunk.
func (s *OriginSpool) removeChunk(ctx context.Context, entry *spoolEntry) (wasQueued bool) {
	s.mutex.Lock()
	queue := s.queues[entry.id.ChannelID]
	index := slices.Index(queue, entry)
	if index >= 0 && len(queue) == 1 {
		delete(s.queues, entry.id.ChannelID)
	} else if index >= 0 {
		s.queues[entry.id.ChannelID] = slices.Delete(queue, index, index+1)
	}
	s.mutex.Unlock()
	if index >= 0 {
		if err := s.spool.removeChunk(ctx, entry); err != nil {
			s.warn("a file of the spool was not deleted", "error", err)
		}
	}
	return index >= 0
}
