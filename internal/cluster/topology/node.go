// Package topology describes the nodes of a cluster and orders them by rendezvous hashing.
package topology

import "regexp"

// Role is the function of a node.
type Role string

// The node roles.
const (
	RoleControl  Role = "control"
	RoleIngest   Role = "ingest"
	RoleOrigin   Role = "origin"
	RoleRelay    Role = "relay"
	RoleEdge     Role = "edge"
	RoleRouter   Role = "router"
	RoleArchiver Role = "archiver"
)

// ListRoles returns all roles: the control plane, and then the others in the direction of the media.
func ListRoles() []Role {
	return []Role{RoleControl, RoleIngest, RoleOrigin, RoleRelay, RoleEdge, RoleRouter, RoleArchiver}
}

// UsesArchive reports whether the role reads or writes recordings.
func (r Role) UsesArchive() bool {
	return r == RoleControl || r == RoleEdge || r == RoleRouter || r == RoleArchiver
}

var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// IsValidLabel reports whether text can name a node, region, zone, machine or location.
func IsValidLabel(text string) bool { return labelPattern.MatchString(text) }

// Node is the registration of one running process.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// BootID is random for each start of the process.
	BootID uint64 `json:"boot_id,string"`
	// Region groups the zones that are within a few milliseconds of each other. It is empty in a cluster of one region.
	Region string `json:"region,omitempty"`
	// Zone and Machine are failure domains. Two nodes with equal Machine never count as two copies.
	Zone    string `json:"zone"`
	Machine string `json:"machine"`
	// Location groups the edges that are near a set of viewers. It may be empty.
	Location string `json:"location,omitempty"`
	// PeerAddress is the host:port of the mutual TLS listener for node-to-node services.
	PeerAddress string `json:"peer_address"`
	// URL and TLSURL are the base URLs of the cleartext and TLS HTTP listeners. Either may be empty.
	URL    string `json:"url,omitempty"`
	TLSURL string `json:"tls_url,omitempty"`
	// IngestAddress is the host:port at which an ingest node or an origin accepts encoders.
	IngestAddress string `json:"ingest_address,omitempty"`
	// ProtocolVersion is the node's wire.ProtocolVersion. Nodes of version 1 leave it at 0.
	ProtocolVersion int `json:"protocol_version,omitempty"`
	// CopiesRoots marks an archiver that stores a copy of each root that it ends. The fifth release does not.
	CopiesRoots bool `json:"copies_roots,omitempty"`
	// ReportsToRelays marks a relay whose status other relays may read. The fifth release denies that, and counts each attempt.
	ReportsToRelays bool `json:"reports_to_relays,omitempty"`
	// IsShield marks an edge that serves only CDNs.
	IsShield bool `json:"shield,omitempty"`
	// CDNNames has those of a router's CDNs, separated by spaces.
	CDNNames string `json:"cdn_names,omitempty"`
	// StoreUseTime is when the file:// store that the node saw at its start got its identity or its newest broadcast, in Unix nanoseconds, or 0.
	StoreUseTime int64 `json:"store_use_time,string,omitempty"`
	// IsDraining reports that the node is handing over its work and must receive no more.
	IsDraining bool `json:"draining,omitempty"`
}

// Directory lists the registered nodes. It keeps answering from its last known state while etcd is unavailable.
type Directory interface {
	// ListNodes returns the nodes of one role, sorted by name. It does not block or allocate; the caller must not
	// modify the result, and the same slice is returned until the membership changes.
	ListNodes(role Role) []Node
}
