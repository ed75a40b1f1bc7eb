package node

import (
	"context"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/router"
	"vaselka/internal/media"
	"vaselka/internal/partlog/replication"
)

type routerRole struct {
	workerCount  uint
	playbackKeys playbackKeyFile
}

func (r *routerRole) addFlags(flags *pflag.FlagSet) {
	flags.UintVar(&r.workerCount, "workers", 0, "`number` of HTTP workers (default: one per core)")
	r.playbackKeys.addFlag(flags)
}

func (r *routerRole) setUp(node *Node) error {
	tokenKeys, err := r.playbackKeys.load()
	if err != nil {
		return err
	}
	broadcasts := replication.NewBroadcasts(node.etcd)
	node.addCache(broadcasts)
	reports := node.addCollector(func() []topology.Node {
		return router.SelectMonitoredEdges(node.self.Location, node.directory.ListNodes(topology.RoleEdge))
	})
	addWatchPage(node.endpoints)
	server, err := router.New(router.Config{
		Endpoints: node.endpoints, WorkerCount: int(r.workerCount), Logger: node.logger,
		Location: node.self.Location, Directory: node.directory, TokenKeys: tokenKeys, Registerer: node.registry,
		GetReport: func(nodeName string) (status.Report, bool) {
			if report := reports.Report(nodeName); report != nil {
				return *report, true
			}
			return status.Report{}, false
		},
		CachedLadder: func(channel string) media.Ladder { return broadcasts.Cached(channel).Value.Ladder },
		FindLadder: func(ctx context.Context, channel string) (media.Ladder, error) {
			return replication.FindLadder(ctx, broadcasts, channel)
		},
	})
	if err != nil {
		return err
	}
	node.httpServer = server
	listIngestNodes := func() []topology.Node { return node.directory.ListNodes(topology.RoleIngest) }
	node.addTask(status.NewThumbnailCollector(listIngestNodes, node.peerTLS, server.SetThumbnail).Run)
	return nil
}

// addCollector subscribes to the status reports of the nodes that listNodes returns.
func (n *Node) addCollector(listNodes func() []topology.Node) *status.Collector {
	collector := status.NewCollector(listNodes, n.peerTLS)
	n.addTask(collector.Run)
	return collector
}
