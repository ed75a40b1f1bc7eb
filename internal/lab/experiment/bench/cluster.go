package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/s3server"
	"vaselka/internal/node/launcher"
)

// startCluster starts the local cluster that the scenario describes.
func (r *run) startCluster(ctx context.Context) (err error) {
	shape := r.scenario.Cluster
	config := launcher.Config{
		Executable: r.options.Executable, DataDirectory: filepath.Join(r.directory, "cluster"), BasePort: r.options.BasePort,
		RegionCount: shape.RegionCount,
		NodeCounts: map[topology.Role]int{
			topology.RoleControl: shape.ControlCount, topology.RoleOrigin: shape.OriginCount, topology.RoleRelay: shape.RelayCount,
			topology.RoleEdge: shape.EdgeCount, topology.RoleRouter: shape.RouterCount, topology.RoleIngest: shape.IngestCount,
			topology.RoleArchiver: shape.ArchiverCount,
		},
	}
	if r.archiveServer != nil {
		config.ArchiveURL = r.archiveServer.ArchiveURL
	}
	addCDNFlags, err := r.prepareCDNs()
	if err != nil {
		return err
	}
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		addCDNFlags(node)
		if r.archiveServer != nil {
			node.Environment = append(node.Environment, s3server.ListCredentials()...)
		}
		if r.injector != nil {
			r.injector.ConfigureNode(node)
		}
		if node.Role == topology.RoleIngest && r.scenario.Channels.Camera == nil {
			node.ExtraArguments = append(node.ExtraArguments, "--transcode-cores=0") // Viewers verify each byte of the hosts.
		}
		if node.Role == topology.RoleEdge {
			node.ExtraArguments = append(node.ExtraArguments, shape.EdgeArguments...)
		}
		if node.Role == topology.RoleOrigin {
			node.ExtraArguments = append(node.ExtraArguments, shape.OriginArguments...)
		}
	}
	if r.cluster, err = launcher.Start(ctx, config); err != nil {
		return err
	}
	r.endpoints = ListEndpoints(r.cluster, r.scenario.Protocol)
	fmt.Fprintf(r.options.Progress, "started %d nodes in %s\n", len(r.cluster.Nodes), config.DataDirectory)
	return nil
}

// listAddressesOfHostRegion returns the addresses at which the nodes in the region of a channel's host accept encoders.
func (r *run) listAddressesOfHostRegion(channel string, addresses []string) (nearby []string) {
	region := launcher.FormatRegion((r.scenario.Channels.ParseName(channel) - 1) % r.scenario.Cluster.RegionCount)
	for _, node := range r.cluster.Nodes {
		if node.Region == region && slices.Contains(addresses, node.IngestAddress) {
			nearby = append(nearby, node.IngestAddress)
		}
	}
	return nearby
}

// ListEndpoints returns the endpoints of a local cluster for viewers that use protocol.
func ListEndpoints(cluster *launcher.Cluster, protocol scenario.Protocol) *Endpoints {
	endpoints := &Endpoints{
		AuthorityPath: cluster.AuthorityPath, AdminURLs: cluster.Admin.URLs, AdminToken: cluster.AdminToken,
		IngestAddresses: cluster.ListIngestAddresses(),
	}
	for _, router := range cluster.ListNodes(topology.RoleRouter) {
		playbackURL := router.URL
		if protocol.UsesTLS() {
			playbackURL = router.TLSURL
		}
		endpoints.PlaybackURLs = append(endpoints.PlaybackURLs, playbackURL)
	}
	return endpoints
}
