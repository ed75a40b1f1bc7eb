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
		for {
			select {
			case <-drained: // A node that has not registered has nothing to drain.
			default:
			}
			if !isDrained() {
				return nil
			} else if err := n.waitForRegion(ctx, isDrained); err != nil {
				return err
			}
		}
	})
	n.regionDrains, n.isRegionDrained = drained, isDrained
}

// waitForDrainRequest returns when ctx ends or the node's region is drained.
func (n *Node) waitForDrainRequest(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.regionDrains:
			if n.isRegionDrained() {
				return
			}
		}
	}
}

// runLocalDrainSteps returns false if it has interrupted them because the region was resumed. They can take hours on an ingest node.
func (n *Node) runLocalDrainSteps(ctx, runContext context.Context) (isComplete bool) {
	ctx, cancel := context.WithCancel(ctx)
	isResumed := make(chan bool, 1)
	go func() {
		defer cancel()
		isResumed <- waitUntil(ctx, func() bool { return n.undoDrain != nil && runContext.Err() == nil && !n.isRegionDrained() })
	}()
	for _, step := range n.localDrainSteps {
		step(ctx)
	}
	cancel()
	return !<-isResumed
}

func (n *Node) resumeAfterDrain(ctx context.Context, registration *metadata.Registration) {
	n.undoDrain(ctx)
	n.isDraining.Store(false)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = registration.MarkResumed(ctx) // The registration keeps trying.
	n.logger.Info("the node's region was resumed, so its drain has ended")
}

// waitForRegion keeps the ingest port closed until isDrained returns false.
func (n *Node) waitForRegion(ctx context.Context, isDrained func() bool) error {
	if n.closeIngestPort != nil {
		n.closeIngestPort()
	}
	n.isAwaitingRegion.Store(true)
	defer n.isAwaitingRegion.Store(false)
	logLimiter := rate.Sometimes{Interval: time.Minute}
	isResumed := waitUntil(ctx, func() bool {
		logLimiter.Do(func() { n.logger.Info("the node's region is drained, so it waits for `vaselka region resume`") })
		return !isDrained()
	})
	if !isResumed || n.reopenIngestPort == nil {
		return ctx.Err()
	}
	return n.reopenIngestPort() // After a failure the process restarts, and its setUp reports a port that is still in use.
}
