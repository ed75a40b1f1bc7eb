package ingest

import (
	"context"
	"errors"
	"slices"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/origin/native"
)

// listOrigins returns the origins to publish a channel to, in order of preference: this node if it is one, and then the
// channel's rendezvous order. A host that moves to another ingest node of the region thus keeps its writer. Other regions are listed,
// nearest first, only if this one has no origin, because a failover would otherwise reach them before it has tried each origin here.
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
		encoder.SendRegions(s.listRegions(hello.Channel))
	}
	if s.Origin != nil {
		return s.Origin.ServeEncoder(ctx, encoder)
	}
	origins := s.listOrigins(hello.Channel)
	if len(origins) == 0 {
		return errors.New("no origin is registered")
	}
	// The encoder fails over by itself, so each of its attempts gets the next origin, and a drain can disconnect it.
	target := origins[(hello.Attempt-1)%uint64(len(origins))]
	return encoder.Proxy(s.drainContext, native.Peer{Address: target.PeerAddress, IsDistant: target.Region != s.Self.Region}, s.PeerDialer)
}
