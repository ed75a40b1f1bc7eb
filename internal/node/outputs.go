package node

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/node/config"
	"vaselka/internal/restream"
)

// outputHandoverTimeout bounds a relay's waits for etcd and for the control node that assigns outputs.
const outputHandoverTimeout = 2 * time.Second

// outputNetworks is the setting that control nodes and relays share.
type outputNetworks []string

func (o *outputNetworks) addFlag(flags *pflag.FlagSet) {
	flags.StringSliceVar((*[]string)(o), "output-networks", nil, "private or loopback `networks`, such as 10.8.0.0/16, that outputs may connect to")
}

func (o outputNetworks) parse() (networks []netip.Prefix, err error) {
	for _, text := range config.TrimList(o) {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("--output-networks has %q, expected a network such as 10.8.0.0/16", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

// selectReportingRelays returns the relays whose status the relay selfName may read.
func selectReportingRelays(relays []topology.Node, selfName string) []topology.Node {
	return slices.DeleteFunc(slices.Clone(relays), func(relay topology.Node) bool { return relay.Name == selfName || !relay.ReportsToRelays })
}

// addOutputs makes a relay send the outputs that are assigned to it.
func (n *Node) addOutputs(tree *fanout.Node, allowedNetworks []netip.Prefix) {
	n.self.ReportsToRelays = true
	outputs := metadata.NewOutputs(n.etcd)
	var service *restream.Service
	// Only a relay that lacks etcd follows the others' reports.
	listOtherRelays := func() []topology.Node {
		if outputs.IsCurrent() {
			return nil
		}
		return selectReportingRelays(n.directory.ListNodes(topology.RoleRelay), n.self.Name)
	}
	reports := status.NewCollector(func() []topology.Node {
		if service.IsIdle() {
			return nil
		}
		return listOtherRelays()
	}, n.peerDialer)
	n.addTask(reports.Run)
	service = restream.NewService(n.ctx, restream.Config{
		Self: n.self, Dialer: restream.NewDialer(allowedNetworks), Watch: tree.Watch, Logger: n.logger, Registerer: n.registry,
		GetAssignmentTime: outputs.ConfirmationTime,
		HasSuccessor: func(channelName string) bool {
			return slices.ContainsFunc(listOtherRelays(), func(relay topology.Node) bool {
				report := reports.Report(relay.Name)
				return report != nil && report.CacheRevision > outputs.Revision() && report.HasOutputsOf(channelName)
			})
		},
		ConfirmAssignments: func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, outputHandoverTimeout)
			defer cancel()
			_ = outputs.WaitUntilConfirmed(ctx) // Outputs reconnect during an outage of etcd too.
		},
	})
	outputs.Subscribe(func(change metadata.Change[metadata.ChannelOutputs]) {
		service.SetOutputs(change.Current.Key, change.Previous.Value, change.Current.Value)
	})
	n.addCache(outputs)
	n.statusSources = append(n.statusSources, service)
	n.drainSteps = append(n.drainSteps, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, outputHandoverTimeout)
		defer cancel()
		waitUntil(ctx, func() bool {
			return service.IsIdle() || !slices.ContainsFunc(n.directory.ListNodes(topology.RoleRelay), func(relay topology.Node) bool { return !relay.IsDraining })
		})
	})
}
