package node

import (
	"cmp"

	"vaselka/internal/archive/replay"
	"vaselka/internal/delivery/edge"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/delivery/router"
)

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

// addReplayEndpoint makes a router answer the requests for recordings.
func (n *Node) addReplayEndpoint(server *router.Router) {
	var route router.ReplayRouter
	if n.archive != nil {
		route = n.newReplayService().Route
	}
	n.endpoints[frontend.ReplayPathPrefix] = server.NewReplayEndpoint(route)
}
