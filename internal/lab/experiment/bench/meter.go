package bench

import (
	"context"
	"fmt"
	"sync"

	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/transport/wait"
)

// measureUsage measures this process from the start until ctx ends. A process that runs encoders has access to the
// admin API, and also measures its share of the nodes.
func (r *run) measureUsage(ctx context.Context) (own usage.Measurement, nodes map[string]NodeUsage) {
	nodes = map[string]NodeUsage{}
	if !wait.SleepUntil(ctx, r.startTime) {
		return own, nodes
	}
	var mutex sync.Mutex
	var meters sync.WaitGroup
	meters.Go(func() { own = usage.MeasureOwnProcess(ctx, r.startTime) })
	if r.options.RunsEncoders {
		list, err := r.admin.ListNodes(ctx)
		if err != nil {
			fmt.Fprintf(r.options.Progress, "warning: the nodes' CPU time is not measured: %v\n", err)
		}
		for index, node := range list.Nodes {
			if !r.options.Shard.Owns(index) {
				continue
			}
			meters.Go(func() {
				if measured, hasAnswered := usage.MeasureNode(ctx, r.startTime, node.URL); hasAnswered {
					mutex.Lock()
					defer mutex.Unlock()
					nodes[node.Name] = NodeUsage{Role: node.Role, Measurement: measured}
				}
			})
		}
	}
	meters.Wait()
	return own, nodes
}
