// Package access decides what the certificate of each role may do in etcd and on the peer services.
package access

import (
	"fmt"
	"slices"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
)

const (
	control  = topology.RoleControl
	ingest   = topology.RoleIngest
	origin   = topology.RoleOrigin
	relay    = topology.RoleRelay
	edge     = topology.RoleEdge
	router   = topology.RoleRouter
	archiver = topology.RoleArchiver
)

// services maps the name of a peer service to the roles on which it may be called.
type services map[string][]topology.Role

// policy is all that a role may do, besides registering nodes of its own role. Control nodes run etcd, and so have
// every permission in it. docs/reference/security.md repeats the etcd tables.
var policy = map[topology.Role]struct {
	metadata.Permissions
	calls services
}{
	control: {
		calls: services{"status": topology.ListRoles(), "broadcast": {origin}, "cues": {origin}},
	},
	ingest: {
		metadata.Permissions{ReadTables: []string{"nodes", "regions", "channels"}},
		services{"ingest": {origin}, "end-sequence": {origin}, "transcode": {ingest}, "origin-contact": {ingest}},
	},
	origin: {
		metadata.Permissions{ReadTables: []string{"nodes/upstream", "regions", "channels", "floors", "cue-ids"}, WriteTables: []string{"broadcasts", "logs", "webhook-events"}},
		services{"ingest": {origin}, "ingest-forward": {origin}, "end-sequence": {origin}, "log": {origin}, "origin-spool-peer": {origin}},
	},
	relay: {
		metadata.Permissions{ReadTables: []string{"nodes", "regions", "roster/origin", "outputs"}},
		services{"fanout-media": {origin, relay}, "fanout-barrier": {origin, relay}, "status": {relay}},
	},
	edge: {
		metadata.Permissions{ReadTables: []string{"nodes/upstream", "regions", "roster/origin", "broadcasts", "catalog", "pathways"}},
		services{"fanout-media": {origin, relay}, "fanout-barrier": {origin, relay}},
	},
	router: {
		metadata.Permissions{ReadTables: []string{"nodes", "regions", "broadcasts", "catalog", "pathways"}},
		services{"status": {edge}, "thumbnails": {ingest}},
	},
	archiver: {
		metadata.Permissions{ReadTables: []string{"nodes", "regions", "roster/origin", "broadcasts", "channels"}, WriteTables: []string{"store-identities"}},
		services{"fanout-media": {origin}, "fanout-barrier": {origin}, "origin-spool": {origin}, "status": {edge, router}},
	},
}

func canCall(client, server topology.Role, service string) bool {
	return slices.Contains(policy[client].calls[service], server)
}

// CheckServices returns an error if a role serves a peer service that the policy lets no role call.
func CheckServices(server topology.Role, names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(topology.ListRoles(), func(client topology.Role) bool { return canCall(client, server, name) }) {
			return fmt.Errorf("the policy in package access has no entry for the service %q of the role %s", name, server)
		}
	}
	return nil
}
