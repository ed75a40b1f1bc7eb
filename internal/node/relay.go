package node

import (
	"cmp"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
)

type relayRole struct {
	outputNetworks outputNetworks
}

func (r *relayRole) addFlags(flags *pflag.FlagSet) { r.outputNetworks.addFlag(flags) }

func (r *relayRole) setUp(node *Node) error {
	allowedNetworks, err := r.outputNetworks.parse()
	if err != nil {
		return err
	}
	tree := node.addFanout(fanout.Config{})
	tree.RegisterServices(node.peerServer)
	node.addOutputs(tree, allowedNetworks)
	node.drainSteps = append(node.drainSteps, tree.Drain)
	return nil
}

// addFanout runs the node's part of the fan-out tree. It fills in the fields of config that all roles share.
func (n *Node) addFanout(config fanout.Config) *fanout.Node {
	// The windows are most of the heap, and their payloads hold no pointers, so frequent collections cost little. An origin
	// also allocates every record that it stores, so it would collect three times as often as a relay.
	if os.Getenv("GOGC") == "" && n.self.Role != topology.RoleOrigin {
		debug.SetGCPercent(50)
	}
	config.Self, config.Directory, config.Dialer = n.self, n.directory, n.peerDialer
	config.MemoryBudget, config.Logger, config.Registerer = cmp.Or(config.MemoryBudget, applyMemoryLimit()), n.logger, n.registry
	roster := metadata.NewOriginRoster(n.etcd)
	n.addTask(roster.Run)
	config.ListRosterOrigins = roster.ListOrigins
	tree := fanout.NewNode(config)
	n.addTask(tree.Run)
	if n.self.Role != topology.RoleArchiver { // It serves no viewer, so it has no bearing on a channel's health.
		n.statusSources = append(n.statusSources, treeReporter{tree})
	}
	return tree
}

// treeReporter adds a node's position in each channel's tree to its status report.
type treeReporter struct {
	tree *fanout.Node
}

func (r treeReporter) FillReport(report *status.Report) {
	for _, channel := range r.tree.ListChannels() {
		// Viewers can ask for any name, so absent channels would make the report unbounded.
		if len(channel.View.Window) == 0 {
			continue
		}
		confirmedAt := channel.View.ConfirmedAt
		report.UpdateChannel(channel.Name, func(entry *status.Channel) {
			entry.Parent, entry.ChildCount = channel.Parent, channel.ChildCount
			entry.IsStale = !confirmedAt.IsZero() && time.Since(confirmedAt) > time.Second
		})
	}
}
