// Package router sends each new viewer to a primary and a backup edge, by answering the multivariant playlist with
// absolute URLs. It keeps no state that matters, so any number of routers can stand behind one name.
package router

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/cdn"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/wait"
)

const (
	// maxLookupCount bounds the requests that wait for Config.FindLadder, each of which has a goroutine.
	maxLookupCount = 4096
	// unsentLimit bounds the kernel's memory for a client that does not read.
	unsentLimit = 64 << 10
)

// Config holds the dependencies of a Router. Only FindLadder and HasChannel may block.
type Config struct {
	// Region is this router's own. Its viewers get edges elsewhere only if those here are unusable or full.
	Region string
	// Location is this router's own, which applies to all of its viewers. If it is empty, viewers may name one.
	Location  string
	Directory topology.Directory
	// FindLoad returns an edge's newest load, or nil if the edge has stopped reporting.
	FindLoad func(nodeName string) *status.Load
	// CachedLadder returns the rungs of a channel that is known to be broadcasting, and none otherwise.
	CachedLadder func(channel string) media.Ladder
	// CachedStreamID returns the stream of a channel that is known to have a broadcast, and false otherwise.
	CachedStreamID func(channel string) (media.StreamID, bool)
	// CachedChannelID returns the ID of the channel that is known to have a name, or 0.
	CachedChannelID func(channel string) uint64
	// RequiresToken reports whether the cached catalog requires a token for a channel, also at a router without TokenKeys.
	RequiresToken func(channel string) bool
	// IsSuspended reports whether the cached catalog has a channel as taken down. It may be nil.
	IsSuspended func(channel string) bool
	// GetCatalogConfirmationTime returns a time before which the cached catalog has every change, or zero before it is loaded.
	GetCatalogConfirmationTime func() time.Time
	// FindLadder returns a channel's rungs, or none if it is proven to have no playlist. An error is temporary.
	FindLadder func(ctx context.Context, channel string) (media.Ladder, error)
	// HasChannel reports false if the channel is proven not to exist. An error is temporary.
	HasChannel func(ctx context.Context, channel string) (bool, error)
	// GetEndTime returns when a channel's last broadcast stopped being listed, or the zero time if none is known.
	GetEndTime func(channel string) time.Time
	// CDNs are the pathways besides the edges. GetPathwayWeights is needed only with them, and must not block.
	CDNs              []cdn.Pathway
	GetPathwayWeights func() metadata.PathwayWeights
	// SteeringTTL is the time after which a player reloads its steering manifest. With 0 there is no content steering.
	SteeringTTL time.Duration
	// TokenKeys, if set, makes private channels require a playback token, which the edges' URLs then carry.
	TokenKeys *token.Keys
	// IsBehindTLSProxy reports that clients use TLS even if their requests arrive in cleartext.
	IsBehindTLSProxy bool
	Site             frontend.Site
	// Endpoints serves the other paths, such as /healthz and the watch page.
	Endpoints httpserver.Endpoints
	// WatchPathPrefix is the key of the watch page in Endpoints, which precedes the channel name in its path.
	WatchPathPrefix string
	// WorkerCount defaults to the number of usable cores.
	WorkerCount int
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
	// handshakeWaitLimit is httpserver.Options.HandshakeWaitLimit.
	handshakeWaitLimit time.Duration
}

// Router is the HTTP server of /live/{channel}/index.m3u8 and thumbnail.jpg.
type Router struct {
	httpserver.Server
	config          Config
	responseCount   *prometheus.CounterVec
	cdnViewerCount  *prometheus.CounterVec
	edgeViewerCount prometheus.Counter
	lookupSemaphore chan struct{}
	// thumbnails maps a thumbnailKey to its response.
	thumbnails sync.Map
	// playerReports maps the names of channels with recent reports to a *cmcd.Counter.
	playerReports sync.Map

	selector *selector
	divider  pathwayDivider

	// mutex guards playlists.
	mutex     sync.Mutex
	playlists map[playlistKey]*httpserver.Response
}

// New returns a router whose workers are running. Serve adds a listener to it, FollowEdges keeps it current, and Close stops it.
func New(config Config) (router *Router, err error) {
	router = &Router{
		config: config,
		responseCount: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_router_responses_total", Help: "Responses to requests for live playback, by status code.",
		}, []string{"code"}),
		cdnViewerCount: promauto.With(config.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vaselka_router_cdn_assignments_total", Help: "Selections of a CDN as a viewer's first pathway. The empty name stands for the edges.",
		}, []string{"cdn"}),
		playlists:       map[playlistKey]*httpserver.Response{},
		lookupSemaphore: make(chan struct{}, maxLookupCount),
	}
	router.edgeViewerCount = router.cdnViewerCount.WithLabelValues("")
	router.selector = newSelector(&router.config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	router.divider.random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	router.RefreshEdges()
	router.Server, err = httpserver.NewServer(httpserver.DefaultKind(), httpserver.Options{
		NewHandler: func(worker httpserver.Worker) httpserver.Handler {
			return config.Site.WrapHandler(&handler{router, frontend.Dispatcher{Worker: worker, Endpoints: config.Endpoints}})
		},
		WorkerCount: cmp.Or(config.WorkerCount, httpserver.CoreCount),
		Socket:      httpserver.SocketOptions{UnsentLimit: unsentLimit},
		Logger:      config.Logger,
		Registerer:  config.Registerer,
		IdleTimeout: 5 * time.Minute, // A feed keeps its connection between swipes.
		// A router holds no request with a deadline.
		TickInterval:       10 * httpserver.TickInterval,
		HandshakeWaitLimit: config.handshakeWaitLimit,
	})
	return router, err
}

// RefreshEdges reads the registered edges and their loads.
func (r *Router) RefreshEdges() { r.selector.refresh(time.Now()) }

// FollowEdges repeats RefreshEdges until ctx ends.
func (r *Router) FollowEdges(ctx context.Context) {
	for wait.Sleep(ctx, refreshInterval) {
		r.RefreshEdges()
	}
}

// selectEdges may be called from any worker.
func (r *Router) selectEdges(channel, requestedLocation, fromURL string) []topology.Node {
	return r.selector.selectEdgesFrom(time.Now(), channel, r.resolveLocation(requestedLocation), fromURL)
}

// isClientOnTLS reports whether the client has used TLS, to this router or to a proxy before it. The proxy's header field
// needs no authentication: a false one only gives its sender the TLS URLs.
func isClientOnTLS(request *httpserver.Request, isBehindTLSProxy bool) bool {
	return request.IsTLS || request.IsForwardedTLS || isBehindTLSProxy
}

func (r *Router) resolveLocation(requested string) string {
	return cmp.Or(r.config.Location, requested)
}
