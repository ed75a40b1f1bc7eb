package node

import (
	"cmp"
	"path/filepath"

	"vaselka/internal/archive"
	"vaselka/internal/archive/replay"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/edge"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/router"
)

// replayCountersFileName is in the --data-dir of an archiver or a control node.
const replayCountersFileName = "replay-counters.json"

func (n *Node) newReplayService() *replay.Service {
	// The cache comes out of the memory for garbage and connections, which is as large as that for live media.
	cacheSize := min(cmp.Or(applyMemoryLimit()/4, replay.DefaultCacheSize), replay.DefaultCacheSize)
	return replay.NewService(replay.Config{Archive: n.archive, CacheSize: cacheSize, Logger: n.logger, Registerer: n.registry})
}

// addReplayWorkers makes an edge serve recordings, if the node has an archive.
func (n *Node) addReplayWorkers(config *edge.Config) {
	if n.archive != nil {
		service := n.newReplayService()
		config.NewReplayWorker, n.statusSources = service.NewWorker, append(n.statusSources, service)
		n.finalDrainSteps = append(n.finalDrainSteps, service.WaitForUsageCollection)
	}
}

// addReplayCollector stores the counters that listCounters returns, if the node has an archive.
func (n *Node) addReplayCollector(listCounters func() []status.ReplayCounter) {
	if n.archive != nil {
		path := filepath.Join(n.config.dataDirectory, replayCountersFileName)
		n.addTask((&archive.ReplayCollector{Archive: n.archive, ListCounters: listCounters, Path: path, Logger: n.logger}).Run)
	}
}

// listDrainingCounters returns the counters of the draining edges, which cannot wait for an absent archiver. It decodes no other report.
func (n *Node) listDrainingCounters(reports *status.Collector) (counters []status.ReplayCounter) {
	for _, listed := range n.directory.ListNodes(topology.RoleEdge) {
		if !listed.IsDraining {
			continue
		}
		if report := reports.Report(listed.Name); report != nil {
			counters = append(counters, report.ReplayCounters...)
		}
	}
	return counters
}

// addReplayEndpoint makes a router answer the requests for recordings.
func (n *Node) addReplayEndpoint(server *router.Router) {
	var route router.ReplayRouter
	if n.archive != nil {
		route = n.newReplayService().Route
	}
	n.endpoints[frontend.ReplayPathPrefix] = server.NewReplayEndpoint(route)
}
