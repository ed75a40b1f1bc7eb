package access

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
)

var logger = slog.New(slog.DiscardHandler)

func listNoNodes(topology.Role, func(topology.Node) bool) []topology.Node { return nil }

func newAuthorizers(t testing.TB) map[topology.Role]*Authorizer {
	directory, authorizers := t.TempDir(), map[topology.Role]*Authorizer{}
	require.NoError(t, pki.WriteDirectory(directory, nil))
	for _, role := range topology.ListRoles() {
		authorizer, err := NewAuthorizer(directory, pki.Identity{Role: role, Name: string(role)}, logger, nil)
		require.NoError(t, err)
		authorizers[role] = authorizer
	}
	return authorizers
}

func loadConfig(t *testing.T, authorizer *Authorizer) *tls.Config {
	config, err := pki.LoadNodeConfig(authorizer.GetFiles())
	require.NoError(t, err)
	return config
}

func verifyPeer(authorizer *Authorizer, address string, state tls.ConnectionState) error {
	config, release := authorizer.GuardPeer(nil, address)
	defer release()
	return config.VerifyConnection(state)
}

// startEtcd returns the address of a member in which one node of each role is registered, under the role's name.
func startEtcd(t *testing.T, authorizers map[topology.Role]*Authorizer) string {
	const anyPort = etcdserver.AnyLoopbackPort
	server, err := etcdserver.Start(etcdserver.Config{
		Name: "test", DataDirectory: t.TempDir(), Members: map[string]string{"test": anyPort}, ClientListen: anyPort, RaftListen: anyPort,
		Credentials: authorizers[control].Credentials, Interceptors: authorizers[control].NewEtcdInterceptors(listNoNodes), Logger: logger,
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	address := server.Clients[0].Addr().String()
	for _, role := range []topology.Role{edge, router, relay, ingest, origin, control} {
		etcd := metadatatest.Etcd{Address: address, TLSConfig: loadConfig(t, authorizers[role])}
		registration := metadata.NewRegistration(etcd.NewClient(t), topology.Node{Name: string(role), Role: role})
		directory := metadata.NewUpstreamDirectory(etcd.NewClient(t))
		metadatatest.RunInBackground(t, registration.Run)
		metadatatest.RunInBackground(t, directory.Run)
		require.Eventually(t, func() bool { return registration.HasRegistered() && directory.IsCurrent() }, 20*time.Second, time.Millisecond, role)
	}
	return address
}

func buildKey(suffix string) []byte { return []byte("/vaselka/v1/" + suffix) }

func buildPut(suffix, value string, leaseID int64) []*pb.RequestOp {
	return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: buildKey(suffix), Value: []byte(value), Lease: leaseID}}}}
}

func buildDeletion(suffix string, end []byte) *pb.TxnRequest {
	request := &pb.DeleteRangeRequest{Key: buildKey(suffix), RangeEnd: end}
	return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}}}
}

func buildRegistration(tableName, name string, role topology.Role, leaseID int64) *pb.TxnRequest {
	return &pb.TxnRequest{Success: buildPut(tableName+"/"+name, fmt.Sprintf(`{"version":1,"value":{"name":%q,"role":%q}}`, name, role), leaseID)}
}

func TestEdgeInEtcd(t *testing.T) {
	authorizers := newAuthorizers(t)
	connection, err := grpc.NewClient(startEtcd(t, authorizers),
		grpc.WithNoProxy(), grpc.WithTransportCredentials(authorizers[edge].NewGRPCCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	readLeaseID := func(suffix string) int64 {
		response, err := pb.NewKVClient(connection).Range(t.Context(), &pb.RangeRequest{Key: buildKey(suffix)})
		require.NoError(t, err)
		return response.Kvs[0].Lease
	}
	buildWatch := func(suffix string, end []byte) *pb.WatchRequest {
		return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: buildKey(suffix), RangeEnd: end}}}
	}
	ownLeaseID, originLeaseID, noBound := readLeaseID("nodes/other/edge"), readLeaseID("nodes/upstream/origin"), []byte{0}
	const ok, denied = codes.OK, codes.PermissionDenied
	for _, test := range []struct {
		expected codes.Code
		method   string
		request  any
	}{
		{ok, "KV/Range", &pb.RangeRequest{Key: buildKey("catalog/"), RangeEnd: buildKey("catalog0")}},
		{denied, "KV/Range", &pb.RangeRequest{Key: buildKey("catalog/"), RangeEnd: buildKey("channels0")}},
		{denied, "KV/Range", &pb.RangeRequest{Key: buildKey("catalog/"), RangeEnd: noBound}},
		{denied, "KV/Range", &pb.RangeRequest{Key: buildKey("channels/shop")}},
		{denied, "KV/Range", &pb.RangeRequest{Key: buildKey("nodes/other/"), RangeEnd: buildKey("nodes/other0")}},
		{ok, "Watch/Watch", buildWatch("broadcasts/shop", nil)},
		{denied, "Watch/Watch", buildWatch("broadcasts/", noBound)},
		{denied, "Watch/Watch", buildWatch("channels/shop", nil)},
		{denied, "KV/Put", &pb.PutRequest{Key: buildKey("catalog/shop")}},
		{denied, "KV/Txn", &pb.TxnRequest{Compare: []*pb.Compare{{Key: buildKey("channels/shop")}}}},
		{denied, "KV/Txn", &pb.TxnRequest{Failure: buildPut("catalog/shop", "", 0)}},
		{denied, "KV/Txn", &pb.TxnRequest{Success: buildPut("history/id", "", 0)}},
		{denied, "KV/Txn", &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: buildDeletion("logs/shop", nil)}}}}},
		{denied, "KV/Txn", buildDeletion("nodes/other/router", nil)},
		{denied, "KV/Txn", buildDeletion("roster/origin/origin", nil)},
		{denied, "KV/Txn", buildDeletion("roster/edge/", noBound)},
		{denied, "KV/Txn", buildDeletion("roster/edge/", buildKey("roster/edge0"))},
		{ok, "KV/Txn", buildDeletion("roster/edge/edge", nil)},
		{ok, "KV/Txn", buildRegistration("nodes/other", "edge-2", edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/other", "edge-2", edge, 0)},
		{denied, "KV/Txn", buildRegistration("nodes/other", strings.Repeat("e", 10_000), edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/other", "origin-2", origin, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/upstream", "edge-2", edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/other", "router", edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/other", "origin", edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("nodes/other", "x/origin", edge, ownLeaseID)},
		{denied, "KV/Txn", buildRegistration("roster/edge", "origin-2", origin, 0)},
		{ok, "Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: ownLeaseID}},
		{denied, "Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: originLeaseID}},
		{denied, "Lease/LeaseRevoke", &pb.LeaseRevokeRequest{ID: originLeaseID}},
		{denied, "Lease/LeaseGrant", &pb.LeaseGrantRequest{ID: ownLeaseID + 256, TTL: 3600}},
		{denied, "KV/Compact", &pb.CompactionRequest{Revision: 1}},
		{denied, "Cluster/MemberRemove", &pb.MemberRemoveRequest{}},
		{denied, "Auth/AuthEnable", &pb.AuthEnableRequest{}},
		{denied, "Maintenance/Alarm", &pb.AlarmRequest{}},
		{denied, "Maintenance/Snapshot", &pb.SnapshotRequest{}},
	} {
		stream, err := connection.NewStream(grpcmetadata.AppendToOutgoingContext(t.Context(), "vaselka-protocol-version", "2"), &grpc.StreamDesc{ServerStreams: true}, "/etcdserverpb."+test.method)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(test.request))
		err = stream.RecvMsg(new(emptypb.Empty))
		assert.Equal(t, test.expected, status.Code(err), "%s %.200v: %v", test.method, test.request, err)
	}
}

func TestWritesAreLimitedPerNodeAndPerAddress(t *testing.T) {
	limiter, start := &newAuthorizers(t)[control].writeLimiter, time.Now()
	address, otherAddress := "127.0.0.2", "127.0.0.3"
	// measureFlood tries a write every millisecond for 100 s.
	measureFlood := func(formatName func(index int) string) (admittedSize int) {
		for index := range 100_000 {
			start = start.Add(time.Millisecond)
			request := buildRegistration("roster/edge", formatName(index), edge, 0)
			if limiter.admitWrite(edge, address, request, start) == nil {
				admittedSize += metadata.MeasureWrite(request)
			}
		}
		return admittedSize
	}
	neighbour := buildRegistration("roster/edge", "neighbour", edge, 0)
	assert.Less(t, measureFlood(func(int) string { return "edge" }), 100<<10)
	assert.NoError(t, limiter.admitWrite(edge, address, neighbour, start))
	assert.Less(t, measureFlood(strconv.Itoa), 9<<20)
	assert.NoError(t, limiter.admitWrite(edge, otherAddress, neighbour, start))
	assert.Less(t, len(limiter.buckets), 2000)
}

func TestBothEndsOfAPeerConnectionApplyThePolicy(t *testing.T) {
	authorizers := newAuthorizers(t)
	for _, test := range []struct {
		client, server topology.Role
		service        string
		isPermitted    bool
	}{
		{origin, origin, "log", true},
		{edge, origin, "log", false},
		{origin, edge, "log", false},
		{edge, relay, "fanout-media", true},
		{edge, edge, "fanout-media", false},
		{router, origin, "fanout-media", false},
		{ingest, origin, "fanout-media", false},
		{edge, origin, "ingest", false},
		{control, origin, "unlisted/1", false},
	} {
		buildState := func(peer topology.Role) tls.ConnectionState {
			return tls.ConnectionState{NegotiatedProtocol: test.service, PeerCertificates: []*x509.Certificate{authorizers[peer].GetCertificate()}}
		}
		assert.Equal(t, test.isPermitted, verifyPeer(authorizers[test.server], "", buildState(test.client)) == nil, "server of %v", test)
		assert.Equal(t, test.isPermitted, verifyPeer(authorizers[test.client], "server:1", buildState(test.server)) == nil, "client of %v", test)
	}
	assert.ErrorContains(t, CheckServices(origin, []string{"log", "unlisted/1"}), `no entry for the service "unlisted/1"`)
}

func TestCertificateOfAnotherRoleIsRefusedAtStart(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, nil))
	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(directory+"/control"+extension, directory+"/edge"+extension))
	}
	_, err := NewAuthorizer(directory, pki.Identity{Role: edge, Name: "edge-1"}, logger, nil)
	assert.ErrorContains(t, err, `edge.crt has the common name "vaselka-control", expected "vaselka-edge"`)
}

func BenchmarkAuthorizeRead(b *testing.B) {
	authorizers := newAuthorizers(b)
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{authorizers[edge].GetCertificate()}}
	ctx := peer.NewContext(b.Context(), &peer.Peer{Addr: new(net.TCPAddr), AuthInfo: credentials.TLSInfo{State: state}})
	request := &pb.RangeRequest{Key: buildKey("catalog/"), RangeEnd: buildKey("catalog0")}
	for b.Loop() {
		if err := authorizers[control].authorizeEtcdRequest(ctx, request, nil); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOnlyProcessesOfThisProtocolVersionWriteToEtcd(t *testing.T) {
	authorizers := newAuthorizers(t)
	connection, err := grpc.NewClient(startEtcd(t, authorizers), grpc.WithTransportCredentials(credentials.NewTLS(loadConfig(t, authorizers[control]))))
	require.NoError(t, err)
	defer connection.Close()
	send := func(request *pb.TxnRequest, headers ...string) codes.Code {
		_, err := pb.NewKVClient(connection).Txn(grpcmetadata.AppendToOutgoingContext(t.Context(), headers...), request)
		return status.Code(err)
	}
	const secretHeader = "vaselka-process-secret"
	register := func(secret string, protocolVersion int) codes.Code {
		hash := sha256.Sum256([]byte(secret))
		node, err := json.Marshal(topology.Node{Name: secret, Role: control, BootID: binary.BigEndian.Uint64(hash[:]), ProtocolVersion: protocolVersion})
		require.NoError(t, err)
		value := fmt.Sprintf(`{"version":1,"value":%s}`, node)
		return send(&pb.TxnRequest{Success: append(buildPut("nodes/other/"+secret, value, 0), buildPut("roster/control/"+secret, value, 0)...)}, secretHeader, secret)
	}
	deletion := buildDeletion("catalog/.viewers/7/viewer-7", nil)
	assert.Equal(t, codes.PermissionDenied, register("fourth-release", 0))
	assert.Equal(t, codes.PermissionDenied, send(deletion, secretHeader, "fourth-release"))
	assert.Equal(t, codes.PermissionDenied, send(deletion, secretHeader, "later-release", "vaselka-protocol-version", "3"))
	assert.Equal(t, codes.OK, register("fifth-release", 2))
	assert.Equal(t, codes.OK, send(deletion, secretHeader, "fifth-release"))
}

func TestKnownIssueCertificatesPermitOtherNodesKeys(t *testing.T) {
	ctx := t.Context()
	require.NoError(t, metadata.AuthorizeNamedNode(ctx, pki.Identity{Role: edge}, buildRegistration("nodes/other", "any-name", edge, 0)))
	stateWrite := &pb.TxnRequest{Success: buildPut("logs/any-channel", "", 0)}
	require.NoError(t, metadata.AuthorizeNamedNode(ctx, pki.Identity{Role: origin, Name: "origin-1"}, stateWrite))
	require.NoError(t, policy[origin].Authorize(ctx, origin, stateWrite, nil))
	t.Skip("expected failure of SECURITY-608: a shared certificate takes any name, and an origin writes any log state")
}
