//go:build e2e

package etcd

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// recoverOnOneControlNode kills the control nodes, and starts the first one empty and alone.
func recoverOnOneControlNode(t *testing.T, cluster *launcher.Cluster) (recovered *launcher.Node, others []*launcher.Node) {
	controls := cluster.ListNodes(topology.RoleControl)
	for _, node := range controls {
		node.Kill()
	}
	recovered = controls[0]
	recovered.Command = slices.DeleteFunc(recovered.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd-members=") })
	restartWithEmptyDisks(t, recovered)
	require.NoError(t, recovered.WaitUntilHealthy(t.Context()))
	return recovered, controls[1:]
}

func TestPreviousEtcdIsRefusedWhileTheRecoveredOneIsDown(t *testing.T) {
	t.Parallel()
	counts := harness.BuildControlOnlyCounts(3)
	counts[topology.RoleOrigin] = 1
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	origin := cluster.ListNodes(topology.RoleOrigin)[0]
	origin.Kill()
	recovered, previous := recoverOnOneControlNode(t, cluster)
	harness.StartAndWaitUntilHealthy(t, origin)
	createWitnessedChannel(t, cluster, origin)
	recovered.Kill()
	for _, node := range previous {
		require.NoError(t, node.Start())
	}
	requireWaiting(t, cluster, "so it is waiting", previous...)
	harness.StartAndWaitUntilHealthy(t, recovered)
	for _, node := range previous {
		waitForLogText(t, node, "other control nodes have been rebuilt")
	}
	_, err := admin.NewClient(cluster.AdminToken, recovered.URL).Channel(t.Context(), "confirmed")
	require.NoError(t, err)
}

func TestOriginsThatRunThroughARecoveryExitAndResumeTheShow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	backup, err := cluster.Admin.Backup(t.Context())
	require.NoError(t, err)
	recoverOnOneControlNode(t, cluster)
	_, err = cluster.Admin.RestoreBackup(t.Context(), backup)
	require.NoError(t, err)
	origins := cluster.ListNodes(topology.RoleOrigin)
	for _, origin := range origins {
		waitForLogText(t, origin, "the origin must be started again")
		<-origin.Exited()
	}
	harness.StartAndWaitUntilHealthy(t, origins...)
	harness.WaitUntil(t, "a broadcast that etcd has", func() bool { return harness.ReadChannel(t, cluster, "shop").IsLive })
	harness.WaitUntilPlaying(t, cluster, "shop")
}

func TestRestartedOriginRefusesAnEmptyEtcd(t *testing.T) {
	t.Parallel()
	counts := harness.BuildControlOnlyCounts(1)
	counts[topology.RoleOrigin] = 1
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: counts})
	origin := cluster.ListNodes(topology.RoleOrigin)[0]
	createWitnessedChannel(t, cluster, origin)
	origin.Kill()
	recoverOnOneControlNode(t, cluster)
	require.NoError(t, origin.Start())
	waitForLogText(t, origin, "this node has seen another's channels")
	harness.RunChannelCommand(t, cluster, "create", "new")
	require.NoError(t, origin.WaitUntilHealthy(t.Context()))
}

func TestLocalClusterStartsWithoutTheDataOfItsControlNodes(t *testing.T) {
	t.Parallel()
	config := launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1), DataDirectory: t.TempDir()}
	config.NodeCounts[topology.RoleOrigin] = 1
	cluster := harness.StartCluster(t, config)
	createWitnessedChannel(t, cluster, cluster.ListNodes(topology.RoleOrigin)[0])
	cluster.Stop()
	require.NoError(t, os.RemoveAll(cluster.ListNodes(topology.RoleControl)[0].DataDirectory))
	harness.StartCluster(t, config)
}

func TestInterruptedJoinLeavesASingleControlNodeItsQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	recovered, returning := recoverOnOneControlNode(t, cluster)

	interruptJoin(t, cluster, returning[0])
	_, err := admin.NewClient(cluster.AdminToken, recovered.URL).ProvisionChannel(t.Context(), "shop", "")
	require.NoError(t, err)

	restartWithEmptyDisks(t, returning...)
	for _, node := range returning {
		require.NoError(t, node.WaitUntilHealthy(t.Context()))
	}
	recovered.Kill()
	harness.WaitUntil(t, "the new members have a quorum", func() bool {
		_, err := admin.NewClient(cluster.AdminToken, returning[0].URL).CreateKey(t.Context(), "shop", admin.CreateKeyRequest{})
		return err == nil
	})
}

func TestInterruptedJoinDoesNotBlockAnotherControlNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	_, returning := recoverOnOneControlNode(t, cluster)
	interruptJoin(t, cluster, returning[0])
	restartWithEmptyDisks(t, returning[1])
	waitForLogText(t, returning[1], "joining the existing etcd cluster")
	require.NoError(t, returning[1].WaitUntilHealthy(t.Context()))
}

func TestKilledLearnerBlocksNoJoinAndRejoins(t *testing.T) {
	t.Parallel()
	for name, hasCaughtUp := range map[string]bool{"empty WAL": false, "caught up": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
			_, returning := recoverOnOneControlNode(t, cluster)
			writeLearnerData(t, cluster, returning[0], hasCaughtUp)
			ctx, cancel := context.WithTimeout(t.Context(), 3*harness.WaitTimeout)
			defer cancel()
			restartWithEmptyDisks(t, returning[1])
			require.NoError(t, returning[1].WaitUntilHealthy(ctx))
			require.NoError(t, returning[0].Start())
			require.NoError(t, returning[0].WaitUntilHealthy(ctx))
		})
	}
}

func TestRunningLearnerNoticesItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(3)})
	recovered, returning := recoverOnOneControlNode(t, cluster)
	learner := returning[0]
	writeLearnerData(t, cluster, learner, true)
	// It cannot ask for its promotion until the third node runs.
	learner.Command = append(slices.DeleteFunc(learner.Command, func(argument string) bool { return strings.HasPrefix(argument, "--etcd=") }),
		"--etcd="+returning[1].Address("etcd"))
	require.NoError(t, learner.Start())
	waitForLogText(t, learner, "this etcd member has no vote yet")
	client := harness.NewEtcdClient(t, &launcher.Cluster{Nodes: []*launcher.Node{recovered}}, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
	harness.WaitUntil(t, "the removal", func() bool {
		return client.RemoveStoppedLearner(t.Context(), func(string) bool { return false }) == nil
	})
	restartWithEmptyDisks(t, returning[1])
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.WaitTimeout)
	defer cancel()
	require.NoError(t, learner.WaitUntilHealthy(ctx))
}

// writeLearnerData gives a stopped node the data of a learner that was killed just after it created its WAL, or just before its promotion.
func writeLearnerData(t *testing.T, cluster *launcher.Cluster, node *launcher.Node, hasCaughtUp bool) {
	status, err := harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl)).ReadMemberStatus(t.Context())
	require.NoError(t, err)
	identity, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(interruptJoin(t, cluster, node)), ClusterID: &status.Header.ClusterId})
	require.NoError(t, err)
	directory := filepath.Join(node.DataDirectory, "etcd")
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	log, err := wal.Create(zap.NewNop(), filepath.Join(directory, "member", "wal"), identity)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	if hasCaughtUp {
		files := pki.GetRoleFiles(filepath.Dir(cluster.AuthorityPath), topology.RoleControl)
		server, err := etcdserver.Start(etcdserver.Config{
			Name: node.Name, DataDirectory: directory, ClientListen: node.Address("etcd"),
			Members: map[string]string{node.Name: node.Address("raft")}, Certificate: files, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		// The other members cut off a Raft address that answers this path with 404, as an earlier release does.
		mux := http.NewServeMux()
		mux.HandleFunc("/vaselka/status", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
		mux.Handle("/", etcdhttp.NewPeerHandler(zap.NewNop(), server.Server))
		listener, err := net.Listen("tcp", node.Address("raft"))
		require.NoError(t, err)
		peerServer := &http.Server{Handler: mux, ReadHeaderTimeout: harness.WaitTimeout}
		defer peerServer.Close()
		go peerServer.ServeTLS(listener, files.Certificate, files.Key) //nolint:errcheck // It returns when the server is closed.
		harness.WaitUntil(t, "the learner's own publication", func() bool {
			select {
			case <-server.Server.ReadyNotify():
				return true
			default:
				return false
			}
		})
		server.Close()
	}
}

func TestControlNodeThatRunsWithAFullEtcdIsNotRemoved(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    harness.BuildControlOnlyCounts(3),
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_ETCD_QUOTA_MIB=8"} },
	})
	harness.FillEtcd(t, cluster)
	node := cluster.Nodes[2]
	require.NoError(t, node.Drain(t.Context()))
	harness.StartAndWaitUntilHealthy(t, node)
	harness.WaitUntil(t, "the removal is refused without a registration", func() bool {
		err := admin.NewClient(cluster.AdminToken, cluster.Nodes[0].URL).RemoveNode(t.Context(), node.Name)
		require.Error(t, err)
		return strings.Contains(err.Error(), "is still running")
	})
}

// interruptJoin makes the request of a joining node that is killed before its member starts.
func interruptJoin(t *testing.T, cluster *launcher.Cluster, joining *launcher.Node) (memberID uint64) {
	raftURLs := map[string]string{}
	for _, node := range cluster.Nodes {
		raftURLs[node.Name] = "https://" + node.Address("raft")
	}
	client := harness.NewEtcdClient(t, cluster, harness.LoadRoleCertificate(t, cluster, topology.RoleControl))
	members, err := client.ReplaceMember(t.Context(), joining.Name, raftURLs)
	require.NoError(t, err)
	return members[slices.IndexFunc(members, func(member *etcdserverpb.Member) bool { return member.Name == "" })].ID
}

func createWitnessedChannel(t *testing.T, cluster *launcher.Cluster, origin *launcher.Node) {
	harness.RunChannelCommand(t, cluster, "create", "confirmed")
	witnessPath := filepath.Join(origin.DataDirectory, "etcd-witness-origin")
	harness.WaitUntil(t, "the origin has seen the channel", func() bool { return strings.Contains(harness.ReadTextFile(t, witnessPath), "populated") })
}

func TestOneOfTwoControlNodesIsRetired(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(2)})
		survivor, retired := cluster.Nodes[0], cluster.Nodes[1]
		require.ErrorContains(t, cluster.Admin.RemoveNode(t.Context(), retired.Name), "still registered")
		createChannel(t, cluster, "confirmed")
		if isKilled {
			retired.Kill()
			harness.WaitUntil(t, "the removal", func() bool { return cluster.Admin.RemoveNode(t.Context(), retired.Name) == nil })
		} else {
			require.NoError(t, retired.Drain(t.Context()))
			require.NoError(t, cluster.Admin.RemoveNode(t.Context(), retired.Name))
		}
		requireChannelAt(t, cluster, "confirmed", survivor)
		createChannel(t, cluster, "later")
		survivor.Kill()
		startNodes(t, survivor)
		requireChannelAt(t, cluster, "later", survivor)
		startNodes(t, retired)
		waitForLogText(t, retired, "the etcd member was removed from its cluster")
		restartWithEmptyDisks(t, retired)
		requireChannelAt(t, cluster, "later", retired)
	}
}
