package machine

import (
	"context"
	"net"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

const (
	zoneCount = 3
	// lostZone has two of five control nodes, and not the first.
	lostZone = "zone-2"
	// auditedSequenceInterval makes the audit look for the copies of one segment in so many.
	auditedSequenceInterval = 16
)

// startNodes starts a control node, or else a router, an origin, a relay, an edge in each zone, and an ingest node
// if the scenario has any.
func (m *machine) startNodes(ctx context.Context) (err error) {
	config := launcher.Config{
		DataDirectory: m.DataDirectory, BasePort: m.BasePort, CredentialDirectory: m.CredentialDirectory, ControlHosts: m.ControlHosts,
		NodeCounts: map[topology.Role]int{
			topology.RoleRouter: 1, topology.RoleOrigin: 1, topology.RoleRelay: 1, topology.RoleEdge: zoneCount,
			topology.RoleIngest: min(1, m.scenario.Cluster.IngestCount),
		},
		Host: m.Host, NamePrefix: m.machineName() + "-", ConfigureNode: m.configureNode, NodeFlags: m.NodeFlags,
	}
	if m.getRegion() > 0 {
		config.NodeCounts = m.countRegionalNodes()
	}
	if m.isControl() {
		for role := range config.NodeCounts {
			config.NodeCounts[role] = 0
		}
	}
	m.cluster, err = launcher.Start(ctx, config)
	return err
}

func (m *machine) configureNode(node *launcher.NodeConfig) {
	// The default of one worker per core is for a node that has its machine to itself.
	switch node.Role {
	case topology.RoleEdge:
		node.ExtraArguments = append([]string{"--workers=" + strconv.Itoa(max(1, len(m.nodeCores)/(zoneCount-1)))}, m.scenario.Cluster.EdgeArguments...)
	case topology.RoleOrigin:
		node.ExtraArguments = slices.Clone(m.scenario.Cluster.OriginArguments)
	case topology.RoleRouter:
		node.ExtraArguments = []string{"--workers=1"}
	}
	// The benchmark's synthetic encoders and its scraper use cleartext between the machines of a private network.
	node.ExtraArguments = append(node.ExtraArguments, "--allow-public-metrics")
	if node.Role == topology.RoleOrigin || node.Role == topology.RoleIngest {
		node.ExtraArguments = append(node.ExtraArguments, "--allow-cleartext-ingest")
	}
	if region := m.getRegion(); region > 0 {
		// Each origin keeps its own Machine, so that one machine can stand for a region.
		node.Region, node.CommandPrefix = launcher.FormatRegion(region-1), m.nodeCores.BuildCommandPrefix()
		if node.Role == topology.RoleEdge || node.Role == topology.RoleRouter {
			node.Location = m.location()
		}
		return
	}
	if node.Role == topology.RoleControl {
		return
	}
	node.Machine, node.Location, node.CommandPrefix = m.machineName(), m.location(), m.nodeCores.BuildCommandPrefix()
	// A router sends the viewers of full edges elsewhere. With this address, they still stay off the network.
	if !m.CrossesNetwork && !net.ParseIP(m.Host).IsLoopback() {
		node.HTTPHost = "127.0.0.1"
	}
	if node.Role != topology.RoleEdge {
		node.Zone = launcher.FormatZone(m.Shard.Index)
	} else if !slices.Equal(m.nodeCores, m.viewerCores) {
		// In production, an origin's takeover does not wait behind an edge's reconnecting viewers.
		node.CommandPrefix = append(node.CommandPrefix, "nice", "-n", "5")
	}
}

// selectIngestAddress returns the address at which hosts reach this machine.
func (m *machine) selectIngestAddress() string {
	return slices.Concat(m.cluster.ListNodes(topology.RoleIngest), m.cluster.ListNodes(topology.RoleOrigin))[0].IngestAddress
}

// Cluster implements bench.Machine.
func (m *machine) Cluster() *launcher.Cluster { return m.cluster }

// loseZone kills the machine's nodes in lostZone, and starts them again with empty disks. It spares the router, which
// stands for a load balancer in front of the routers of all zones.
func (m *machine) loseZone(ctx context.Context, fault scenario.Fault, faultID int, recorder *history.Recorder) error {
	nodes := slices.DeleteFunc(slices.Clone(m.cluster.Nodes), func(node *launcher.Node) bool {
		return node.Zone != lostZone || node.Role == topology.RoleRouter
	})
	if !wait.SleepUntil(ctx, m.startTime.Add(fault.At)) {
		return nil
	}
	event := &history.Fault{ID: faultID, Label: "kill zone", Detail: lostZone}
	for _, node := range nodes {
		event.UnreachableServers = append(event.UnreachableServers, node.Address("http"), node.Address("https"))
	}
	recorder.Record(history.Event{Fault: event})
	defer recorder.Record(history.Event{Fault: &history.Fault{ID: faultID, IsEnd: true}})
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			node.Kill()
			// Halfway through, the audit has reported the old files, and it finds them gone before their names are reused.
			wait.Sleep(ctx, fault.Duration/2)
			if err := os.RemoveAll(node.DataDirectory); err != nil {
				return err
			}
			if !wait.SleepUntil(ctx, m.startTime.Add(fault.At+fault.Duration)) {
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
