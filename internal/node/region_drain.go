package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
)

// ErrRegionDrained is the result of Run after a drain that an operator has requested for the node's whole region. The caller starts
// the node again, which then waits for the end of that drain.
var ErrRegionDrained = errors.New("the node's region has been drained")

// watchDrainedRegions leaves control nodes out, because etcd needs its members in every region.
func (n *Node) watchDrainedRegions() {
	if n.self.Region == "" || n.self.Role == topology.RoleControl {
		return
	}
	regions := metadata.NewDrainedRegions(n.etcd)
	n.addTask(regions.Run)
	drained := make(chan struct{}, 1)
	isDrained := func() bool { return slices.Contains(regions.ListCachedNames(), n.self.Region) }
	regions.Subscribe(func(change metadata.Change[[]string]) {
		if slices.Contains(change.Current.Value, n.self.Region) {
			select {
			case drained <- struct{}{}:
			default:
			}
		}
	})
	n.loadSteps = append(n.loadSteps, regions.WaitUntilLoaded, func(ctx context.Context) error {
		logLimiter := rate.Sometimes{Interval: time.Minute}
		waitUntil(ctx, func() bool {
			select {
			case <-drained: // A node that has not registered has nothing to drain.
			default:
			}
			if isDrained() {
				logLimiter.Do(func() { n.logger.Info("the node's region is drained, so it waits for `vaselka region resume`") })
				return false
			}
			return true
		})
		return ctx.Err()
	})
	n.regionDrains = drained
}
