package node

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/transport/wait"
)

// addWitness keeps the newest state of etcd that the node has seen across its restarts, and adds it to its reports.
func (n *Node) addWitness() {
	path := metadata.GetWitnessPath(n.config.dataDirectory, n.self.Role)
	n.etcd.LoadWitness(path)
	n.addTask(func(ctx context.Context) { n.etcd.SaveWitness(ctx, path) })
	n.statusSources = append(n.statusSources, witnessSource{n.etcd})
}

type witnessSource struct{ etcd *metadata.Client }

func (s witnessSource) FillReport(report *status.Report) { report.EtcdWitness = s.etcd.GetWitness() }

// waitForWitnesses returns once etcd has what the reporting nodes have seen. They would report a rollback themselves,
// but only when they have reconnected, and the admin API must not accept a revoked token until then.
func (n *Node) waitForWitnesses(ctx context.Context, reports *status.Collector) error {
	for {
		var checks errgroup.Group
		for _, node := range n.listAllNodes() {
			if report := reports.Report(node.Name); report != nil && report.EtcdWitness.HistoryID != "" {
				checks.Go(func() error { return n.etcd.CheckWitness(ctx, report.EtcdWitness) })
			}
		}
		err := checks.Wait()
		if err == nil {
			return nil
		}
		n.logger.Warn("the admin API waits until etcd has what other nodes have seen", "error", err)
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}
