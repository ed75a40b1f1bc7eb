package metadata

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	grpcmetadata "google.golang.org/grpc/metadata"

	"vaselka/internal/cluster/topology"
)

// A certificate names only a role. A process proves which node it is with a secret, whose hash is its boot ID.

const (
	secretHeader = "vaselka-process-secret"
	leaseTagMask = 0xff
)

// processSecret is sent with each request to etcd.
type processSecret string

func (s processSecret) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{secretHeader: string(s), protocolVersionHeader: protocolVersionText}, nil
}

func (processSecret) RequireTransportSecurity() bool { return true }

func (s processSecret) deriveBootID() uint64 {
	hash := sha256.Sum256([]byte(s))
	return binary.BigEndian.Uint64(hash[:])
}

// BootID returns the random boot ID that the client's requests prove.
func (c *Client) BootID() uint64 { return c.secret.deriveBootID() }

// isSentBy reports whether the request that an etcd member handles in ctx comes from the process of node.
func isSentBy(ctx context.Context, node topology.Node) bool {
	secrets := grpcmetadata.ValueFromIncomingContext(ctx, secretHeader)
	return len(secrets) == 1 && processSecret(secrets[0]).deriveBootID() == node.BootID
}

// leaseTags are the low bits of lease IDs.
var leaseTags = map[topology.Role]int64{
	topology.RoleControl: 1, topology.RoleIngest: 2, topology.RoleOrigin: 3, topology.RoleRelay: 4, topology.RoleEdge: 5, topology.RoleRouter: 6,
	topology.RoleArchiver: 7,
}

// deriveLeaseID shows whose lease a request names, without a read.
func deriveLeaseID(role topology.Role, bootID uint64) int64 {
	return int64(bootID>>1)&^leaseTagMask | leaseTags[role]
}
