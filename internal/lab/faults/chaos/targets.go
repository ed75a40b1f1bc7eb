package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/node/launcher"
)

// errNoTarget means that a fault has nothing to act on at the moment.
var errNoTarget = errors.New("no node matches the target")

// reserveNodes resolves the fault's targets, and keeps other faults away from them until releaseNodes.
func (j *injection) reserveNodes(ctx context.Context) error {
	if len(j.fault.Targets) == 0 {
		return nil
	}
	channel, err := j.readChannel(ctx, j.channel)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoTarget, err)
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	var selected []*launcher.Node
	for _, target := range j.fault.Targets {
		candidates := slices.DeleteFunc(j.listCandidates(ctx, target, channel), func(node *launcher.Node) bool {
			return j.busyNodes[node] || slices.Contains(selected, node)
		})
		if len(candidates) == 0 {
			return fmt.Errorf("%w %q: channel %s has stores %v", errNoTarget, target, j.channel, channel.Stores)
		}
		if !slices.Contains([]scenario.Target{scenario.TargetZone, scenario.TargetRegion, scenario.TargetOrigins, scenario.TargetAll}, target) {
			candidates = candidates[j.random.IntN(len(candidates)):][:1]
		}
		if target == scenario.TargetSuccessor {
			j.successor = candidates[0]
		}
		selected = append(selected, candidates...)
	}
	for _, node := range selected {
		j.busyNodes[node] = true
	}
	j.nodes = selected
	return nil
}

func (j *injection) releaseNodes() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, node := range j.nodes {
		delete(j.busyNodes, node)
	}
}

// listRegionChannels returns history.Fault.RegionChannels. A channel that cannot be read counts as one of another region, whose limits are stricter.
func (j *injection) listRegionChannels(ctx context.Context) (names []string) {
	if !j.isRegionFault() {
		return nil
	}
	for _, host := range j.Hosts {
		if channel, _ := j.readChannel(ctx, host.Config().Channel); slices.Contains(j.nodes, j.Cluster.FindNode(channel.Writer)) {
			names = append(names, host.Config().Channel)
		}
	}
	return names
}

// readChannel asks each control node in turn, because a paused one accepts connections and never answers.
func (j *injection) readChannel(ctx context.Context, name string) (channel admin.Channel, err error) {
	const timeout = time.Second
	for _, address := range j.Cluster.Admin.URLs {
		client := *j.Cluster.Admin
		client.URLs = []string{address}
		limited, cancel := context.WithTimeout(ctx, timeout)
		channel, err = client.Channel(limited, name)
		cancel()
		if err == nil {
			break
		}
	}
	return channel, err
}

func (j *injection) listCandidates(ctx context.Context, target scenario.Target, channel admin.Channel) []*launcher.Node {
	writer := j.Cluster.FindNode(channel.Writer)
	switch target {
	case scenario.TargetWriter:
		return j.filterNodes(func(node *launcher.Node) bool { return node == writer })
	case scenario.TargetStore:
		return j.filterNodes(func(node *launcher.Node) bool { return node != writer && slices.Contains(channel.Stores, node.Name) })
	case scenario.TargetSuccessor:
		addresses := j.host.Config().Addresses
		return j.filterNodes(func(node *launcher.Node) bool {
			return writer != nil && node.IngestAddress == addresses[(slices.Index(addresses, writer.IngestAddress)+1)%len(addresses)]
		})
	case scenario.TargetIngest:
		return j.filterNodes(func(node *launcher.Node) bool {
			return node.IngestAddress != "" && node.IngestAddress == j.host.ServerAddress()
		})
	case scenario.TargetLeader:
		return j.filterNodes(func(node *launcher.Node) bool { return node.Role == topology.RoleControl && isEtcdLeader(ctx, node) })
	case scenario.TargetZone:
		return j.filterNodes(func(node *launcher.Node) bool {
			return writer != nil && node.Region == writer.Region && node.Zone == writer.Zone
		})
	case scenario.TargetRegion:
		return j.filterNodes(func(node *launcher.Node) bool { return writer != nil && node.Region == writer.Region })
	case scenario.TargetOrigins:
		return j.Cluster.ListNodes(topology.RoleOrigin)
	case scenario.TargetAll:
		// An ingest node's drain lasts until its shows end.
		return j.filterNodes(func(node *launcher.Node) bool {
			return node.Role != topology.RoleIngest || j.fault.Action != scenario.ActionDrain
		})
	}
	// Prefer the nodes of the role that carry the channel.
	role := topology.Role(target)
	carriers := j.filterNodes(func(node *launcher.Node) bool {
		return node.Role == role && slices.ContainsFunc(channel.Tree, func(member admin.TreeNode) bool { return member.Name == node.Name })
	})
	if len(carriers) > 0 && len(j.fault.Targets) == 1 {
		return carriers
	}
	return j.Cluster.ListNodes(role)
}

// isEtcdLeader is false for a node that does not answer.
func isEtcdLeader(ctx context.Context, node *launcher.Node) bool {
	metrics, _ := usage.ScrapeMetrics(ctx, &http.Client{Timeout: time.Second}, node.URL)
	return metrics["etcd_server_is_leader"] == 1
}

func (i *Injector) filterNodes(isIncluded func(*launcher.Node) bool) []*launcher.Node {
	return slices.DeleteFunc(slices.Clone(i.Cluster.Nodes), func(node *launcher.Node) bool { return !isIncluded(node) })
}

func filterRole(nodes []*launcher.Node, role topology.Role) []*launcher.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *launcher.Node) bool { return node.Role != role })
}
