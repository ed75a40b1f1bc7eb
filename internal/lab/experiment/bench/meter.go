package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"vaselka/internal/cluster/topology"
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
	for _, node := range r.listMeasuredNodes(ctx) {
		meters.Go(func() {
			if measured, hasAnswered := usage.MeasureNode(ctx, r.startTime, node.URL); hasAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				servers := []string{strings.TrimPrefix(node.URL, "http://"), strings.TrimPrefix(node.TLSURL, "https://")}
				nodes[node.Name] = NodeUsage{Role: node.Role, Servers: servers, Machine: node.Machine, Measurement: measured}
			}
		})
	}
	meters.Wait()
	return own, nodes
}

// listMeasuredNodes returns the nodes that this process started, or else its share of those that the admin API lists.
func (r *run) listMeasuredNodes(ctx context.Context) (nodes []topology.Node) {
	local := r.cluster
	if r.options.Machine != nil {
		local = r.options.Machine.Cluster()
	}
	if local != nil {
		for _, node := range local.Nodes {
			nodes = append(nodes, topology.Node{
				Name: node.Name, Role: node.Role, URL: node.URL, TLSURL: node.TLSURL, Machine: r.options.MachineName,
			})
		}
		return nodes
	}
	if !r.options.RunsEncoders {
		return nil
	}
	list, err := r.admin.ListNodes(ctx)
	if err != nil {
		r.addFailure(fmt.Errorf("the nodes' late answers and CPU time are not measured: %w", err))
	}
	for index, node := range list.Nodes {
		if r.options.Shard.Owns(index) {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}
