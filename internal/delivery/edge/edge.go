// Package edge answers Low-Latency HLS requests from the windows that the fan-out tree delivers.
//
// Each update of a channel becomes an immutable snapshot, whose responses are built once and shared by all viewers.
// Each worker of the HTTP server has a shard, which holds that worker's unanswered requests. A request is evaluated
// by the same rules when it arrives, whenever its channel changes, and at its deadline.
package edge

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"vaselka/internal/cluster/status"
	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/suspension"
)

// Watcher delivers the views of a channel. *fanout.Node implements it.
type Watcher interface {
	Watch(channel string, onChange func(fanout.View)) (cancel func())
}

// DefaultUnsentLimit is the advised Config.Socket.UnsentLimit.
const DefaultUnsentLimit = 16 << 10

// MaxRetransmissionTimeout is the advised Config.Socket.MaxRetransmissionTimeout. A browser cannot replace a connection,
// so after an outage it waits for the edge's next retransmission (journal/player-outages.md).
const MaxRetransmissionTimeout = 2 * time.Second

// idleConnectionTimeout lets a cache keep its connections, and a third-party player one to its backup edge.
const idleConnectionTimeout = 5 * time.Minute

// writerBusyTimeout is how long routers are told of a writer's lack of CPU time after its last answer.
const writerBusyTimeout = 5 * time.Second

// Config configures an Edge. Only Watcher is required.
type Config struct {
	Watcher Watcher
	// Name identifies the edge in the CMSD-Dynamic field.
	Name string
	// IsBroadcasting is a hint, which must not block. Requests for the names that it denies share a small budget, and
	// so cannot delay a real channel. If it is nil, no name is denied.
	IsBroadcasting func(channel string) bool
	// FindChannel reads the cached catalog. It must not block, and may be nil.
	FindChannel func(name string) CatalogEntry
	// ReadEnd asks etcd for the end record of a channel's broadcast. isPending reports that it has none yet. ObserveDeletion needs it.
	ReadEnd func(ctx context.Context, name string, channelID uint64) (_ *media.Header, isPending bool, _ error)
	// ReadEndSince returns the end of the broadcast that a channel had at an etcd revision, or nil. It may be nil.
	ReadEndSince func(ctx context.Context, name string, channelID uint64, revision int64) (*media.Header, error)
	// GetCatalogConfirmationTime returns a time before which FindChannel reflects every change. It must not block, and
	// may be nil.
	GetCatalogConfirmationTime func() time.Time
	// Suspensions may be nil.
	Suspensions *suspension.Detector
	// MayBeRestored reports whether an absent channel may be one that a restore has not reached. It must not block, and
	// may be nil.
	MayBeRestored func() bool
	// MaxChannelCount is the number of channels that fit into memory, or 0 for no limit.
	MaxChannelCount int
	// MaxEgressMbps is the rate of the network towards viewers, or 0 to rely on their sockets' congestion.
	MaxEgressMbps uint
	// Server defaults to httpserver.DefaultKind.
	Server string
	// WorkerCount defaults to the number of usable cores.
	WorkerCount int
	// MaxViewerCount is a fixed limit of admitted connections. By default the limit follows the measured load.
	MaxViewerCount int
	// TokenKeys, if set, makes every channel that is not public require a token. Without it, the edge refuses the channels
	// for which the catalog or the writer requires one.
	TokenKeys *token.Keys
	CDN       CDNConfig
	Socket    httpserver.SocketOptions
	// NewReplayWorker is nil without an archive. readLink returns one worker's share of the link.
	NewReplayWorker func(worker httpserver.Worker, readLink func() httpserver.Link) frontend.ReplayWorker
	Site            frontend.Site
	// Endpoints serves the other paths, such as /healthz and /metrics.
	Endpoints  httpserver.Endpoints
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Edge is an HTTP server for playback.
type Edge struct {
	httpserver.Server
	isDraining atomic.Bool
	tokenKeys  *token.Keys
	leases     leaseTable
	channels   *channelRegistry
	admission  *admission.Controller
	// startTime is the origin of the times that admission gets.
	startTime time.Time
	// shards is complete when New returns.
	shards    []*shard
	endpoints httpserver.Endpoints
	metrics   *metrics
}

// New returns an edge whose workers are running. Serve adds a listener to it, and Close stops it.
func New(config Config) (*Edge, error) {
	return newWithHandler(config, func(edge *Edge, worker httpserver.Worker) httpserver.Handler { return newShard(edge, worker) })
}

// newWithHandler calls newHandler for each worker. Tests use it to wrap the shards.
func newWithHandler(config Config, newHandler func(*Edge, httpserver.Worker) httpserver.Handler) (*Edge, error) {
	workerCount := cmp.Or(config.WorkerCount, httpserver.CoreCount)
	if workerCount < 0 || config.MaxViewerCount < 0 {
		return nil, fmt.Errorf("worker count is %d and viewer limit is %d, expected no negative value",
			config.WorkerCount, config.MaxViewerCount)
	}
	edge := newEdge(config, workerCount)
	options := httpserver.Options{
		NewHandler: func(worker httpserver.Worker) httpserver.Handler {
			return config.Site.WrapHandler(newHandler(edge, worker))
		},
		WorkerCount:       workerCount,
		Socket:            config.Socket,
		WaitsForInterface: config.MaxEgressMbps == 0,
		Logger:            config.Logger,
		Registerer:        config.Registerer,
		IdleTimeout:       idleConnectionTimeout,
		ServedIdleTimeout: admission.PlayerTimeout,
	}
	var err error
	edge.Server, err = httpserver.NewServer(config.Server, options)
	return edge, err
}

func newEdge(config Config, workerCount int) *Edge {
	config.MaxChannelCount = cmp.Or(config.MaxChannelCount, math.MaxInt)
	edge := &Edge{
		tokenKeys: config.TokenKeys,
		leases:    leaseTable{seed: maphash.MakeSeed()},
		channels:  newChannelRegistry(&config),
		admission: admission.NewController(admission.Config{
			WorkerCount: workerCount, FixedLimit: config.MaxViewerCount, LinkBitrate: 1e6 * float64(config.MaxEgressMbps),
			// The remaining file descriptors are for the connections that are being refused.
			ConnectionLimit: httpserver.ReadConnectionLimit() / 20 * 19,
		}),
		startTime: time.Now(),
		endpoints: config.Endpoints,
	}
	edge.metrics = newMetrics(config.Registerer, edge)
	return edge
}

func (e *Edge) findChannel(name string) CatalogEntry {
	if e.channels.config.FindChannel == nil {
		return CatalogEntry{}
	}
	return e.channels.config.FindChannel(name)
}

func (e *Edge) mayBeRestored() bool {
	return e.channels.config.MayBeRestored != nil && e.channels.config.MayBeRestored()
}

// Close closes all connections and ends all subscriptions.
func (e *Edge) Close() {
	e.Server.Close()
	e.channels.close()
}

// calculateReportedCapacity returns the number of viewers that fit without a ceiling, so that routers prefer other
// edges before any viewer loses bitrate. With a starved worker, the edge has too many viewers.
func (e *Edge) calculateReportedCapacity() int {
	capacity := e.admission.Status().FullRateCapacity
	if slices.ContainsFunc(e.shards, func(s *shard) bool { return s.isStarved.Load() }) {
		return min(capacity, e.admission.ViewerCount()*3/4)
	}
	return capacity
}

// isStale reports that the edge has not confirmed a broadcasting channel for a second, whether or not it has its media.
func (e *Edge) isStale(c *channel, now time.Time) bool {
	isBroadcasting := e.channels.config.IsBroadcasting
	return min(now.Sub(c.createdAt), now.Sub(c.snapshot.Load().ConfirmedAt)) > time.Second && isBroadcasting != nil && isBroadcasting(c.name)
}

// isWriterBusy reports that the writer has answered since the view expired, and that its lack of CPU time is the reason.
func isWriterBusy(current *snapshot, now time.Time) bool {
	return current.WriterBusyAt.Sub(current.ConfirmedAt) > freshnessLimit && now.Sub(current.WriterBusyAt) < writerBusyTimeout
}

// FillReport implements status.Source.
func (e *Edge) FillReport(report *status.Report) {
	report.ViewerCapacity = e.calculateReportedCapacity()
	report.ViewerCount = e.admission.ViewerCount()
	report.IsMemoryFull = e.channels.isFull()
	now, confirmedAt := time.Now(), time.Time{}
	for _, channel := range e.channels.list() {
		current, isStale := channel.snapshot.Load(), e.isStale(channel, now)
		if current.ConfirmedAt.After(confirmedAt) {
			confirmedAt = current.ConfirmedAt
		}
		if len(current.Window) == 0 && !isStale {
			continue
		}
		reportedCount, _ := channel.cdnAudience.Summarize(now.Sub(channel.createdAt))
		report.CDNViewerCount += reportedCount
		report.UpdateChannel(channel.name, func(entry *status.Channel) {
			entry.ViewerCount, entry.IsStale = channel.countViewers(now), entry.IsStale || isStale
			entry.IsWriterBusy = isWriterBusy(current, now)
			entry.ViewerSeconds = channel.measureViewingTime(now).Seconds()
			entry.Audience = channel.playerReports.Summarize(now)
		})
	}
	e.channels.stale.removeBefore(confirmedAt)
	for _, name := range e.channels.stale.listNames(now) {
		if open := e.channels.find(name); open == nil || open.snapshot.Load().ConfirmedAt.IsZero() {
			report.UpdateChannel(name, func(entry *status.Channel) { entry.IsStale = true })
		}
	}
}
