package access

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

type fixedDirectory []topology.Node

func (d fixedDirectory) ListNodes(topology.Role) []topology.Node { return d }

func TestNamedCertificateAffectsNoOtherNode(t *testing.T) {
	directory, authorizers := t.TempDir(), map[topology.Role]*Authorizer{}
	for _, role := range topology.ListRoles() {
		identity := pki.Identity{Role: role, Name: string(role)}
		require.NoError(t, pki.WriteDirectory(directory, nil, identity))
		authorizer, err := NewAuthorizer(directory, identity, logger, nil)
		require.NoError(t, err)
		authorizers[role] = authorizer
	}
	connection, err := grpc.NewClient(startEtcd(t, authorizers), grpc.WithNoProxy(), grpc.WithTransportCredentials(authorizers[edge].NewGRPCCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	store := pb.NewKVClient(connection)
	registration, err := store.Range(t.Context(), &pb.RangeRequest{Key: buildKey("nodes/other/edge")})
	require.NoError(t, err)
	leaseID := registration.Kvs[0].Lease
	for _, request := range []*pb.TxnRequest{buildRegistration("nodes/other", "edge-2", edge, leaseID), buildDeletion("roster/edge/edge-2", nil)} {
		_, err = store.Txn(t.Context(), request)
		require.ErrorContains(t, err, `may not act as "edge-2"`)
	}
	_, err = pb.NewLeaseClient(connection).LeaseRevoke(t.Context(), &pb.LeaseRevokeRequest{ID: leaseID})
	require.ErrorContains(t, err, "of another process")

	authorizers[edge].Directory = fixedDirectory{{Name: "origin-2", PeerAddress: "a:1"}, {Name: "origin-3", PeerAddress: "b:1"}, {Name: "origin", PeerAddress: "b:1"}}
	state := tls.ConnectionState{NegotiatedProtocol: "fanout-media", PeerCertificates: []*x509.Certificate{authorizers[origin].GetCertificate()}}
	require.ErrorContains(t, verifyPeer(authorizers[edge], "a:1", state), `may not act as "origin-2"`)
	require.NoError(t, verifyPeer(authorizers[edge], "b:1", state))
}
