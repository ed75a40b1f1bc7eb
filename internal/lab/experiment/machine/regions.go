package machine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// In a scenario with regions, the machines take the regions in turn, as the hosts do. Each runs all nodes of cluster, and a
// control node if it is in ControlHosts. The network between them is the real one, so cluster.links does not apply.

// getRegion returns the number of the machine's region, or 0 without regions.
func (m *machine) getRegion() int { return m.scenario.SelectHostRegion(m.Shard.Index + 1) }

func (o *Options) validateRegions(description *scenario.Scenario) error {
	if count := description.Cluster.RegionCount; o.Shard.Count%count != 0 {
		return fmt.Errorf("--shard is %v, expected a count that is a multiple of cluster.regions, which is %d", o.Shard, count)
	}
	if o.CrossesNetwork {
		return errors.New("--cross-network is set, expected it only without cluster.regions")
	}
	for index, audience := range description.Audiences {
		if audience.Region != 0 {
			return fmt.Errorf("audiences[%d].region is %d, expected none: viewers are in their machine's region", index, audience.Region)
		}
	}
	for index, fault := range description.Faults {
		if fault.Action != scenario.ActionKill && fault.Action != scenario.ActionPause || fault.RepeatCount > 1 || fault.Disk != "" ||
			fault.Channel == 0 || !slices.Equal(fault.Targets, []scenario.Target{scenario.TargetRegion}) {
			return fmt.Errorf("faults[%d] is %s of %v, expected kill or pause of [region] with a channel, and without repeat or disk",
				index, fault.Action, fault.Targets)
		}
	}
	return nil
}

func (m *machine) countRegionalNodes() map[topology.Role]int {
	shape := m.scenario.Cluster
	return map[topology.Role]int{
		topology.RoleRouter: 1, topology.RoleOrigin: shape.OriginCount, topology.RoleRelay: shape.RelayCount, topology.RoleEdge: shape.EdgeCount,
	}
}

// loseRegion applies a fault to all of the machine's nodes, if the fault's channel has its host in the machine's region.
func (m *machine) loseRegion(ctx context.Context, fault scenario.Fault, faultID int, recorder *history.Recorder) error {
	if m.scenario.SelectHostRegion(fault.Channel) != m.getRegion() || !wait.SleepUntil(ctx, m.startTime.Add(fault.At)) {
		return nil
	}
	event := &history.Fault{ID: faultID, Label: string(fault.Action) + " region", Detail: launcher.FormatRegion(m.getRegion() - 1), MayDestroyMedia: true}
	for _, edge := range m.cluster.ListNodes(topology.RoleEdge) {
		event.UnreachableServers = append(event.UnreachableServers, edge.Address("http"), edge.Address("https"))
	}
	recorder.Record(history.Event{Fault: event})
	defer recorder.Record(history.Event{Fault: &history.Fault{ID: faultID, IsEnd: true}})
	var group errgroup.Group
	for _, node := range m.cluster.Nodes {
		group.Go(func() error {
			if fault.Action == scenario.ActionPause {
				if err := node.Signal(syscall.SIGSTOP); err != nil {
					return err
				}
				wait.Sleep(ctx, fault.Duration)
				return node.Signal(syscall.SIGCONT)
			}
			if node.Kill(); !wait.Sleep(ctx, fault.Duration) {
				return nil
			}
			if err := node.Start(); err != nil {
				return err
			}
			return node.WaitUntilHealthy(ctx)
		})
	}
	return group.Wait()
}
