package node

import (
	"context"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/router"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
	"vaselka/web"
)

type routerRole struct {
	workerCount  uint
	steeringTTL  time.Duration
	playbackKeys playbackKeyFile
	pathways     pathwayConfig
}

func (r *routerRole) addFlags(flags *pflag.FlagSet) {
	flags.UintVar(&r.workerCount, "workers", 0, "`number` of HTTP workers (default: one per core)")
	flags.DurationVar(&r.steeringTTL, "steering-ttl", time.Minute, "time after which stock players ask which edges to use; 0 disables content steering")
	r.playbackKeys.addFlag(flags)
	r.pathways.addFlags(flags)
}

func (r *routerRole) setUp(node *Node) error {
	tokenKeys, err := r.playbackKeys.load()
	if err != nil {
		return err
	}
	cdns, getWeights, err := r.pathways.setUp(node)
	if err != nil {
		return err
	}
	broadcasts := replication.NewBroadcasts(node.etcd)
	node.addCache(broadcasts)
	loads := status.NewLoadCollector(func() []topology.Node {
		return router.SelectMonitoredEdges(node.self.Region, node.self.Location, node.directory.ListNodes(topology.RoleEdge))
	}, node.peerDialer)
	node.addTask(loads.Run)
	catalog := node.addCatalog(tokenKeys)
	enlargeHeapGoal(32 << 20)
	addWatchPage(node.endpoints, node.archive != nil)
	server, err := router.New(router.Config{
		Endpoints: node.endpoints, WatchPathPrefix: web.WatchPathPrefix, WorkerCount: int(r.workerCount), Logger: node.logger,
		Region: node.self.Region, Location: node.self.Location, Directory: node.directory, TokenKeys: tokenKeys, Registerer: node.registry,
		IsBehindTLSProxy: node.config.isBehindTLSProxy(), Site: node.config.site.Site, CDNs: cdns, GetPathwayWeights: getWeights,
		FindLoad: func(nodeName string) *status.Load {
			// An edge without playback keys refuses private channels, so it ranks as one that has stopped reporting.
			if load := loads.FindLoad(nodeName); load != nil && (tokenKeys == nil || !load.LacksPlaybackKeys) {
				return load
			}
			return nil
		},
		HasChannel: catalog.HasChannel, GetEndTime: watchEndTimes(broadcasts, catalog).getEndTime, SteeringTTL: r.steeringTTL,
		RequiresToken: func(channel string) bool { return catalog.Cached(channel).Value.RequiresToken }, GetCatalogConfirmationTime: catalog.ConfirmationTime,
		IsSuspended:     func(channel string) bool { return catalog.Cached(channel).Value.IsSuspended },
		CachedChannelID: func(channel string) uint64 { return catalog.Cached(channel).Value.ID },
		CachedLadder:    func(channel string) media.Ladder { return broadcasts.Cached(channel).Value.Ladder },
		CachedStreamID: func(channel string) (media.StreamID, bool) {
			entry := broadcasts.Cached(channel)
			return entry.Value.StreamID, len(entry.Value.Ladder) > 0
		},
		FindLadder: func(ctx context.Context, channel string) (media.Ladder, error) {
			return replication.FindLadder(ctx, broadcasts, channel)
		},
	})
	if err != nil {
		return err
	}
	node.httpServer = server
	node.addReplayEndpoint(server)
	node.addTask(server.FollowEdges)
	node.loadSteps = append(node.loadSteps, loads.WaitUntilLoaded, func(context.Context) error {
		server.RefreshEdges()
		return nil
	})
	node.statusSources = append(node.statusSources, server)
	listIngestNodes := func() []topology.Node { return node.directory.ListNodes(topology.RoleIngest) }
	ingestReports := status.NewThumbnailCollector(listIngestNodes, node.peerDialer, server.SetThumbnail)
	node.addTask(ingestReports.Run)
	hosts := router.HostDirectory{
		Region: node.self.Region, Directory: node.directory, FindIngestReport: ingestReports.Report, FindEdgeLoad: loads.FindLoad, IsBehindTLSProxy: node.config.isBehindTLSProxy(),
	}
	node.endpoints[router.HostPathPrefix] = hosts.WrapPage(node.endpoints[router.HostPathPrefix])
	return nil
}

// addCatalog maintains the catalog of channels, and makes tokenKeys, which may be nil, allow its public ones.
func (n *Node) addCatalog(tokenKeys *token.Keys) metadata.Catalog {
	catalog := metadata.NewCatalog(n.etcd)
	n.addCache(catalog)
	if tokenKeys != nil {
		tokenKeys.IsPublic, tokenKeys.FindChannelID, tokenKeys.IsViewerRevoked = catalog.IsPublic, catalog.FindID, catalog.IsViewerRevoked
		tokenKeys.FindNameRelease = catalog.FindNameRelease
	}
	return catalog
}
