package bench

import (
	"context"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/load/browser/audience"
	"vaselka/internal/lab/load/loadgen"
)

// runBrowsers needs the local cluster, which the packet-level shaper implies.
func (r *run) runBrowsers(ctx context.Context) (*loadgen.Result, error) {
	config := audience.Config{
		Scenario: r.scenario, Population: r.population, StartTime: r.startTime, RouterURLs: r.endpoints.PlaybackURLs,
		TLSConfig: r.tlsConfig, Progress: r.options.Progress,
	}
	for _, edge := range r.cluster.ListNodes(topology.RoleEdge) {
		config.EdgeURLs = append(config.EdgeURLs, edge.TLSURL)
	}
	return audience.Run(ctx, config)
}
