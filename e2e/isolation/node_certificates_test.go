//go:build e2e

package isolation

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/witness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/wire"
)

// copiedCertificate is what a node had when copyCertificate was called.
type copiedCertificate struct {
	path   string
	config *tls.Config
}

func copyCertificate(t *testing.T, cluster *launcher.Cluster, name string) copiedCertificate {
	files := pki.FindNodeFiles(filepath.Dir(cluster.AuthorityPath), pki.Identity{Role: cluster.FindNode(name).Role, Name: name})
	config, err := pki.LoadNodeConfig(files)
	require.NoError(t, err)
	return copiedCertificate{harness.WriteTemporaryFile(t, "copy.crt", harness.ReadTextFile(t, files.Certificate)), config}
}

// revokeCertificates repeats the command while it is pending, as an operator does.
func revokeCertificates(t *testing.T, cluster *launcher.Cluster, paths ...string) {
	harness.WaitUntil(t, "the revocation", func() bool {
		output, err := exec.Command(harness.ExecutablePath, harness.BuildAdminArguments(cluster, append([]string{"node", "revoke"}, paths...)...)...).CombinedOutput()
		t.Log(string(output))
		return err == nil
	})
}

// renewCertificate returns when the node has loaded its new certificate.
func renewCertificate(t *testing.T, cluster *launcher.Cluster, node *launcher.Node) {
	countReloads := func() int {
		return strings.Count(harness.ReadTextFile(t, node.LogPath), "reloaded the node certificate")
	}
	reloadCount := countReloads()
	harness.RunVaselka(t, "certificate", filepath.Dir(cluster.AuthorityPath), "--node", string(node.Role)+":"+node.Name)
	require.NoError(t, node.Signal(syscall.SIGHUP))
	harness.WaitUntil(t, "the reload", func() bool { return countReloads() > reloadCount })
}

// watchEtcd returns a channel that is closed when an established watch of the member ends.
func watchEtcd(t *testing.T, member *launcher.Node, config *tls.Config) <-chan struct{} {
	connection, err := grpc.NewClient(member.Address("etcd"), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	stream, err := etcdserverpb.NewWatchClient(connection).Watch(t.Context())
	require.NoError(t, err)
	creation := &etcdserverpb.WatchCreateRequest{Key: []byte("/vaselka/v1/catalog/absent")}
	require.NoError(t, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: creation}}))
	_, err = stream.Recv()
	require.NoError(t, err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = stream.Recv() // The key never changes.
	}()
	return ended
}

func waitUntilClosed(t *testing.T, description string, closed <-chan struct{}) {
	select {
	case <-closed:
	case <-time.After(harness.WaitTimeout):
		t.Fatal(description, "is still open")
	}
}

func startSmallCluster(t *testing.T) *launcher.Cluster {
	return harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{
		topology.RoleControl: 1, topology.RoleOrigin: 2, topology.RoleRelay: 0, topology.RoleEdge: 1,
	}})
}

func TestNodeCertificateActsOnlyUnderItsName(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	client := harness.NewEtcdClient(t, cluster, copyCertificate(t, cluster, "edge-1").config)
	for _, tableName := range []string{"nodes/other", "roster/edge"} {
		_, _, err := metadata.NewTable[topology.Node](client, tableName).CompareAndSwap(t.Context(), "invented", 0, topology.Node{Name: "invented", Role: topology.RoleEdge})
		require.ErrorContains(t, err, `the certificate of the edge "edge-1" may not act as "invented"`)
	}

	origin := copyCertificate(t, cluster, "origin-2")
	member, err := grpc.NewClient(cluster.FindNode("control-1").Address("etcd"), grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(origin.config)))
	require.NoError(t, err)
	defer member.Close()
	report, err := json.Marshal(witness.Report{Node: witness.Node{Name: "origin-1"}})
	require.NoError(t, err)
	require.ErrorContains(t, member.Invoke(t.Context(), witness.ExchangeMethod, wrapperspb.Bytes(report), new(wrapperspb.BytesValue)), `may not act as "origin-1"`)

	conn := wire.Dialer{TLSConfig: origin.config}.Connect(cluster.FindNode("origin-1").Address("peer"), "log", wire.Options{HeartbeatInterval: time.Second})
	fields, _ := (&partlog.Message{Type: partlog.TypePing, Sender: partlog.Member{Name: "origin-3", BootID: 1}}).Marshal()
	require.NoError(t, conn.Send(wire.MessageType(partlog.TypePing), fields))
	go conn.Receive() //nolint:errcheck // Only heartbeats arrive.
	waitUntilClosed(t, "the log connection", conn.Done())

	directory := t.TempDir()
	harness.RunVaselka(t, "certificate", directory, "--node", "edge:edge-1")
	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "node-edge-1"+extension), filepath.Join(directory, "node-edge-2"+extension)))
	}
	require.Contains(t, harness.RunFailingVaselka(t, "edge", "--name", "edge-2", "--certificate-dir", directory), `expected "vaselka://node/edge-2"`)
	require.Contains(t, harness.RunFailingVaselka(t, harness.BuildAdminArguments(cluster, "node", "revoke", filepath.Join(directory, "node-edge-2.crt"))...), "unknown authority")
}

func TestRevocationClosesConnectionsAndARenewalNeedsNoRestart(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	harness.StartChannel(t, cluster, "shop")
	edge, origin := cluster.FindNode("edge-1"), cluster.FindNode("origin-1")
	stolen := copyCertificate(t, cluster, edge.Name)
	renewCertificate(t, cluster, edge)
	revoked := copyCertificate(t, cluster, edge.Name)
	connectToOrigin := func() *wire.Conn {
		conn := wire.Dialer{TLSConfig: stolen.config}.Connect(origin.Address("peer"), "fanout-barrier", wire.Options{HeartbeatInterval: 100 * time.Millisecond})
		go conn.ReceiveAll(func(wire.Message) error { return nil }) //nolint:errcheck // Err has it.
		return conn
	}
	conn, watchEnded := connectToOrigin(), watchEtcd(t, cluster.FindNode("control-1"), stolen.config)
	harness.AssertPlaysForNewViewer(t, cluster, "shop")
	require.NoError(t, conn.Err())

	revokeCertificates(t, cluster, revoked.path)
	waitUntilClosed(t, "the connection to the origin", conn.Done())
	waitUntilClosed(t, "the watch", watchEnded)
	conn = connectToOrigin()
	waitUntilClosed(t, "a new connection", conn.Done())
	require.ErrorContains(t, conn.Err(), "bad certificate")
	harness.WaitUntil(t, "the edge's isolation", func() bool {
		statusCode, _ := harness.FetchURL(t, edge.URL+"/live/shop/240p.m3u8")
		return statusCode == http.StatusServiceUnavailable
	})

	renewCertificate(t, cluster, edge)
	harness.WaitUntilPlaying(t, cluster, "shop")
	harness.AssertPlaysForNewViewer(t, cluster, "shop")
	require.Regexp(t, `edge +edge-1 `, harness.RunVaselka(t, harness.BuildAdminArguments(cluster, "node", "revoked")...))

	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	config := launcher.Config{DataDirectory: t.TempDir(), NodeCounts: harness.BuildControlOnlyCounts(1)}
	// A recovery keeps its authority, without which the revocation concerns no certificate.
	require.NoError(t, os.CopyFS(filepath.Join(config.DataDirectory, "certificates"), os.DirFS(filepath.Dir(cluster.AuthorityPath))))
	recovered := harness.StartCluster(t, config)
	_, err = recovered.Admin.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	list, err := recovered.Admin.ListRevokedCertificates(t.Context())
	require.NoError(t, err)
	require.Equal(t, []pki.Revocation{pki.NewRevocation(revoked.config.Certificates[0].Leaf)}, list.Revocations)
}

func TestSharedCertificateWorksUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	edge, directory := cluster.FindNode("edge-1"), filepath.Dir(cluster.AuthorityPath)
	edge.Kill()
	require.NoError(t, os.Remove(filepath.Join(directory, "node-edge-1.crt")))
	harness.StartAndWaitUntilHealthy(t, edge)
	harness.StartChannel(t, cluster, "shop")
	shared := copyCertificate(t, cluster, edge.Name)
	harness.WaitUntil(t, "the edge's report", func() bool {
		return regexp.MustCompile(`edge-1 .* up `).MatchString(harness.RunVaselka(t, harness.BuildAdminArguments(cluster, "node", "list")...))
	})
	require.Contains(t, harness.RunFailingVaselka(t, harness.BuildAdminArguments(cluster, "node", "revoke", shared.path)...), `"edge-1" runs with that shared certificate`)

	watchEnded := watchEtcd(t, cluster.FindNode("control-1"), shared.config)
	renewCertificate(t, cluster, edge)
	revokeCertificates(t, cluster, shared.path)
	waitUntilClosed(t, "the watch", watchEnded)
	harness.WaitUntilPlaying(t, cluster, "shop")
	harness.AssertPlaysForNewViewer(t, cluster, "shop")
}

//ci:cores 2
func TestRevokedControlNodeLeavesRaftUntilItHasANewCertificate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	members := cluster.ListNodes(topology.RoleControl)
	revokedNode, others := members[2], members[:2]
	stolen := copyCertificate(t, cluster, revokedNode.Name)
	raftClient := &http.Client{Transport: &http.Transport{TLSClientConfig: stolen.config}}
	fetchMembers := func() error {
		_, err := launcher.FetchBody(t.Context(), raftClient, "https://"+others[0].Address("raft")+"/members")
		return err
	}
	require.NoError(t, fetchMembers()) // Its connection stays open.
	hasLeader := func(node *launcher.Node) bool {
		return harness.FetchNodeMetrics(t, node)["etcd_server_has_leader"] == 1
	}
	createChannel := func(name string) {
		harness.WaitUntil(t, "the creation of "+name, func() bool {
			output, _ := exec.Command(harness.ExecutablePath, harness.BuildAdminArguments(cluster, "channel", "create", name)...).CombinedOutput()
			return strings.Contains(string(output), "exists")
		})
	}

	revokeCertificates(t, cluster, stolen.path)
	require.Error(t, fetchMembers())
	harness.WaitUntil(t, "the revoked member's isolation", func() bool { return !hasLeader(revokedNode) })
	createChannel("first")

	// Without a quorum, a restarted member knows the revocation only from its disk.
	for _, node := range others {
		node.Kill()
	}
	require.NoError(t, others[0].Start())
	harness.WaitUntil(t, "the refusal before etcd has started", func() bool {
		err := fetchMembers()
		return err != nil && strings.Contains(err.Error(), "bad certificate")
	})
	require.NoError(t, others[1].Start())

	renewCertificate(t, cluster, revokedNode)
	harness.WaitUntil(t, "the member's return", func() bool { return hasLeader(revokedNode) })
	others[0].Kill()
	createChannel("second")
}
