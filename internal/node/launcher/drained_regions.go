package launcher

import (
	"context"
	"slices"
	"sync"
	"time"

	"vaselka/internal/transport/wait"
)

const regionPollInterval = 500 * time.Millisecond

// startResumingRegions ends the drains that an earlier run has left in etcd, until stop is called. The nodes of a drained region
// would never become healthy, and no operator can reach a cluster that does not start.
func (c *Cluster) startResumingRegions(ctx context.Context) (stop func()) {
	if c.sharedControls != nil || !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return node.Region != "" }) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for wait.Sleep(ctx, regionPollInterval) {
			list, _ := c.Admin.ListRegions(ctx) // The next iteration repeats a request that has failed.
			for _, region := range list.Regions {
				if region.IsDrained {
					_, _ = c.Admin.SetRegionDrained(ctx, region.Name, false)
				}
			}
		}
	})
	return func() {
		cancel()
		task.Wait()
	}
}
