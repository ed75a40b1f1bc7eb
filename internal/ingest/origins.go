package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

// regionListInterval is how often a native encoder's connection checks whether its list of regions has changed.
const regionListInterval = 500 * time.Millisecond

// listOrigins returns the origins to publish a channel to, in order of preference: this node if it is one, and then the
// channel's rendezvous order. A host that moves to another ingest node of the region thus keeps its writer. Other regions are listed,
// nearest first, only if this one has no origin, because a failover would otherwise reach them before it has tried each origin here.
// An origin of a region that cannot carry the show passes it on.
func (s *Server) listOrigins(channel string) []topology.Node {
	ranked := topology.PreferRegion(s.Self.Region, topology.RankNodes(channel, s.Directory.ListNodes(topology.RoleOrigin)))
	origins := slices.DeleteFunc(ranked, func(node topology.Node) bool {
		return node.IsDraining || node.Name == s.Self.Name
	})
	if s.Origin != nil || len(origins) > 0 && origins[0].Region == s.Self.Region {
		origins = slices.DeleteFunc(origins, func(node topology.Node) bool { return node.Region != s.Self.Region })
	} else {
		s.distances.sortByDistance(origins)
	}
	if s.Origin != nil {
		return slices.Insert(origins, 0, s.Self)
	}
	return origins
}

// listDistantOrigins returns the origins of the other regions, in turns that start with the nearest.
func (s *Server) listDistantOrigins(channel string) []topology.Node {
	origins := slices.DeleteFunc(slices.Clone(s.Directory.ListNodes(topology.RoleOrigin)), func(node topology.Node) bool {
		return node.IsDraining || node.Region == s.Self.Region
	})
	origins = topology.RankNodes(channel, origins)
	s.distances.sortByDistance(origins)
	return topology.InterleaveZones(origins, func(node topology.Node) string { return node.Region })
}

// sendRegionChanges keeps an encoder's list of regions current until ctx ends. It cannot ask for one when its region has failed.
func (s *Server) sendRegionChanges(ctx context.Context, encoder *native.EncoderConn, channel string, nodes []topology.Node) {
	for wait.Sleep(ctx, regionListInterval) {
		// The directory returns the same slice until it changes.
		if current := s.Directory.ListNodes(s.Self.Role); len(current) != len(nodes) || len(nodes) > 0 && &current[0] != &nodes[0] {
			nodes = current
			encoder.SendRegions(s.listRegions(channel))
		}
	}
}

// listRegions returns the ingest addresses of the nodes that have this node's role, with its own region first.
func (s *Server) listRegions(channel string) []native.Region {
	regions := []native.Region{{Name: s.Self.Region}}
	for _, node := range topology.RankNodes(channel, s.Directory.ListNodes(s.Self.Role)) {
		if node.IngestAddress == "" {
			continue
		}
		index := slices.IndexFunc(regions, func(region native.Region) bool { return region.Name == node.Region })
		if index < 0 {
			index, regions = len(regions), append(regions, native.Region{Name: node.Region})
		}
		if region := &regions[index]; len(region.Addresses) < native.MaxRegionAddressCount {
			region.Addresses = append(region.Addresses, node.IngestAddress)
		}
	}
	return regions[:min(len(regions), native.MaxRegionCount)]
}

// nativeHandler serves one connection of a native encoder.
type nativeHandler struct {
	server *Server
	client client
}

func (h nativeHandler) ServeEncoder(ctx context.Context, encoder *native.EncoderConn) error {
	s, hello := h.server, &encoder.Hello
	accepted, refusal := s.authenticate(ctx, h.client, credentials{channel: hello.Channel, streamKey: hello.StreamKey})
	if refusal != nil {
		return refusal
	}
	hello.Channel, hello.HostSession, hello.HostRegion = accepted.channel, s.describeHostSession(), s.Self.Region
	if hello.RequestsRegions && s.Self.Region != "" {
		nodes := s.Directory.ListNodes(s.Self.Role)
		encoder.SendRegions(s.listRegions(hello.Channel))
		go s.sendRegionChanges(ctx, encoder, hello.Channel, nodes)
	}
	if s.Origin != nil {
		return s.Origin.ServeEncoder(ctx, encoder)
	}
	origins := s.listOrigins(hello.Channel)
	if len(origins) == 0 {
		return errors.New("no origin is registered")
	}
	// The encoder fails over by itself, so each of its attempts gets the next origin, and a drain can disconnect it.
	selectOrigin := func(offset int) topology.Node { return origins[(hello.Attempt-1+uint64(offset))%uint64(len(origins))] }
	proxyTo := func(target topology.Node) error {
		return encoder.Proxy(s.getDrainContext(), native.Peer{Address: target.PeerAddress, IsDistant: target.Region != s.Self.Region}, s.PeerDialer)
	}
	err := proxyTo(selectOrigin(0))
	if err == nil {
		return nil
	}
	// The encoder takes this node's answer for that of a working region, so the node looks for another if no origin accepts a connection.
	distant := s.listDistantOrigins(hello.Channel)
	for offset := 1; err != nil && len(distant) > 0 && offset < min(len(origins), native.MaxHomeAttemptCount); offset++ {
		err = proxyTo(selectOrigin(offset))
	}
	for index := 0; err != nil && ctx.Err() == nil && index < min(len(distant), native.MaxHomeAttemptCount); index++ {
		err = proxyTo(distant[index])
	}
	return err
}
