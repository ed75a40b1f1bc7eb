package ingest

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/transport/wire"
)

// A node that hears neither etcd nor an origin asks the other ingest nodes. If they answer, and hear nothing either, none could serve its hosts.

const (
	// contactService sends typeNoContact if no origin answers this node, and otherwise closes the connection.
	contactService                  = "origin-contact"
	typeNoContact  wire.MessageType = 1
	// maxWitnessCount bounds the nodes that are asked.
	maxWitnessCount = 8
)

var contactOptions = wire.Options{MaxMessageSize: 64, SilenceTimeout: 2 * probeInterval}

// RegisterContactService lets other ingest nodes ask for the findings of MonitorIsolation.
func (s *Server) RegisterContactService(peerServer *wire.Server) {
	peerServer.Handle(contactService, contactOptions, func(conn *wire.Conn) {
		if s.isolation.lacksContact.Load() {
			_ = conn.Send(typeNoContact) // The client takes a failure for contact.
			_, _ = conn.Receive()        // Closing first could reset the connection before the message is read.
		}
	})
}

// selectWitnesses returns other nodes from all regions and zones, or none if they could be cut off with one zone of several.
func selectWitnesses(self topology.Node, ingestNodes, origins []topology.Node) []topology.Node {
	formatZone := func(node topology.Node) string { return node.Region + "/" + node.Zone }
	isInOtherZone := func(node topology.Node) bool { return formatZone(node) != formatZone(self) }
	others := slices.DeleteFunc(topology.RankNodes(self.Name, ingestNodes), func(node topology.Node) bool { return node.Name == self.Name })
	if slices.ContainsFunc(origins, isInOtherZone) && !slices.ContainsFunc(others, isInOtherZone) {
		return nil
	}
	others = topology.InterleaveZones(topology.InterleaveZones(others, formatZone), func(node topology.Node) string { return node.Region })
	return others[:min(len(others), maxWitnessCount)]
}

// doWitnessesLackContact reports whether there are witnesses, and each answers that it hears no origin. A silent one may be serving hosts.
func (s *Server) doWitnessesLackContact(ctx context.Context) bool {
	witnesses := selectWitnesses(s.Self, s.Directory.ListNodes(topology.RoleIngest), s.Directory.ListNodes(topology.RoleOrigin))
	queries, ctx := errgroup.WithContext(ctx)
	for _, witness := range witnesses {
		queries.Go(func() error {
			conn, err := s.PeerDialer.Dial(ctx, witness.PeerAddress, contactService, contactOptions)
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Close)()
			_, err = conn.Receive()
			return err
		})
	}
	return queries.Wait() == nil && len(witnesses) > 0
}
