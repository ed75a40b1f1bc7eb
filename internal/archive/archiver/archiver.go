// Package archiver records channels. An archiver subscribes to a channel as a relay does, writes its segments to a spool on the local disk,
// and uploads them from there. Each channel has two archivers. The second uploads only what the first has not.
package archiver

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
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
)

// Config holds the dependencies of an Archiver. No function blocks.
type Config struct {
	Self      topology.Node
	Directory topology.Directory
	Archive   *archive.Archive
	// Spool is on the local disk. MeasureSpoolLimit returns the bytes that it may hold, given those that it has at the start.
	Spool             objectstore.Store
	MeasureSpoolLimit func(spooledSize int64) int64
	// Watch is fanout.Node.Watch.
	Watch func(channelName string, onChange func(fanout.View)) (cancel func())
	// ListBroadcasting returns the names of the channels that have a writer.
	ListBroadcasting func() []string
	// FindChannel returns the ID 0 for a name that has no channel.
	FindChannel func(channelName string) archive.Channel
	// ListChannels returns all channels, and whether etcd has lately confirmed them.
	ListChannels func() (channels []archive.Channel, isCurrent bool)
	GetAudience  func(channelName string) Audience
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Archiver records the channels that are assigned to its node.
type Archiver struct {
	Config
	metrics     metrics
	spool       spool
	loaded      []*spoolEntry
	uploadSlots *semaphore.Weighted
	buffers     sync.Pool
	warnings    rate.Sometimes

	// ctx and tasks are those of Run.
	ctx            context.Context
	tasks          sync.WaitGroup
	isDraining     atomic.Bool
	isStoreChecked atomic.Bool

	mutex     sync.Mutex
	uploaders map[archive.RecordingID]*uploader
}

// New loads the spool of an earlier process.
func New(ctx context.Context, config Config) (a *Archiver, err error) {
	a = &Archiver{
		Config: config, spool: spool{files: config.Spool}, uploadSlots: semaphore.NewWeighted(maxUploadCount),
		warnings: rate.Sometimes{Interval: time.Second}, uploaders: map[archive.RecordingID]*uploader{},
	}
	a.metrics = newMetrics(a)
	if a.loaded, err = a.spool.loadEntries(ctx, a.reportCorruption); err != nil {
		return nil, fmt.Errorf("load the spool: %w", err)
	}
	a.spool.limit = config.MeasureSpoolLimit(a.spool.getSize())
	return a, nil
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
	for _, entry := range a.loaded {
		a.enqueueChunk(entry)
	}
	a.loaded = nil
	a.tasks.Go(func() { (&janitor{Archiver: a, applied: map[uint64]archive.Channel{}}).run(ctx) })
	stops := map[string]context.CancelFunc{}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, pollInterval) {
		assigned, candidates := map[string]bool{}, a.listCandidates(true)
		for _, name := range a.ListBroadcasting() {
			// The recorder of a deleted channel continues to the broadcast's end.
			channelID := a.FindChannel(name).ID
			if assigned[name] = channelID == 0 && stops[name] != nil || channelID != 0 && a.isAssigned(channelID, candidates); assigned[name] && stops[name] == nil {
				recorderContext, stop := context.WithCancel(ctx)
				stops[name] = stop
				a.tasks.Go(func() { a.recordChannel(recorderContext, name) })
			}
		}
		for name, stop := range stops {
			if !assigned[name] {
				stop()
				delete(stops, name)
			}
		}
		a.metrics.channelCount.Set(float64(len(stops)))
	}
}

// Drain returns when the archive has all that was spooled before the call, or when ctx ends. The recording continues meanwhile.
func (a *Archiver) Drain(ctx context.Context) {
	a.isDraining.Store(true)
	for startedAt := time.Now(); a.findOldestChunkTime().Before(startedAt) && ctx.Err() == nil; {
		wait.Sleep(ctx, 50*time.Millisecond)
	}
}

// listCandidates returns the archivers that take work. If includesSelf, this node is one although it drains or has lost its registration.
func (a *Archiver) listCandidates(includesSelf bool) []topology.Node {
	candidates := slices.DeleteFunc(slices.Clone(a.Directory.ListNodes(topology.RoleArchiver)), func(node topology.Node) bool {
		return node.IsDraining || includesSelf && node.Name == a.Self.Name
	})
	if includesSelf || len(candidates) == 0 {
		candidates = append(candidates, a.Self)
	}
	return candidates
}

func formatRankKey(channelID uint64) string { return strconv.FormatUint(channelID, 16) }

// isAssigned reports whether this node is the channel's first archiver, or the next one that shares the fewest failure domains with it.
func (a *Archiver) isAssigned(channelID uint64, candidates []topology.Node) bool {
	ranked := topology.RankNodes(formatRankKey(channelID), candidates)
	if ranked[0].Name == a.Self.Name {
		return true
	}
	second := slices.IndexFunc(ranked, func(node topology.Node) bool { return node.Zone != ranked[0].Zone })
	if second < 0 {
		second = slices.IndexFunc(ranked, func(node topology.Node) bool { return node.Machine != ranked[0].Machine })
	}
	return ranked[max(second, 1)].Name == a.Self.Name
}

func (a *Archiver) isPrimary(channelID uint64) bool {
	return a.isFirstOf(a.listCandidates(false), channelID)
}

func (a *Archiver) isFirstOf(candidates []topology.Node, channelID uint64) bool {
	return slices.ContainsFunc(candidates, func(node topology.Node) bool { return node.Name == a.Self.Name }) &&
		topology.IsRankedFirst(formatRankKey(channelID), a.Self.Name, candidates, 1)
}
