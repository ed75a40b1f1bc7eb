//go:build e2e

package e2e

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestKnownIssueSnapshotWithoutAWitnessLosesWrites(t *testing.T) {
	t.Parallel()
	cluster := restartOnOldData(t, func(directory string) { markAsOriginal(t, directory) })
	require.NoError(t, cluster.Nodes[0].WaitUntilHealthy(t.Context()))
	_, err := cluster.Admin.Channel(t.Context(), "confirmed")
	expectKnownIssue(t, "LOSS-12", err)
}

func TestKnownIssueEdgeCertificateRegistersAnyName(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(1)})
	registration := (&isolation{Cluster: cluster}).registerEdge(t, "invented")
	var violation error
	for deadline := time.Now().Add(waitTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(25 * time.Millisecond) {
		if registration.HasRegistered() {
			violation = errors.New("an edge that does not exist has registered")
		}
	}
	expectKnownIssue(t, "SECURITY-11", violation)
}

func TestKnownIssueEtcdThatHidesItsSizeGetsNoLimit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, nil))
	files, logger := pki.GetRoleFiles(directory, topology.RoleControl), slog.New(slog.DiscardHandler)
	// etcd 3.6 answers so unless the user has the role root.
	denyStatus := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if _, isStatus := request.(*etcdserverpb.StatusRequest); isStatus {
			return nil, rpctypes.ErrGRPCPermissionDenied
		}
		return handle(ctx, request)
	}
	const anyPort, quotaBytes = etcdserver.AnyLoopbackPort, 16 << 20
	server, err := etcdserver.Start(etcdserver.Config{
		Name: "test", DataDirectory: t.TempDir(), Members: map[string]string{"test": anyPort}, ClientListen: anyPort, RaftListen: anyPort,
		QuotaBytes: quotaBytes, Certificate: files, Logger: logger, Interceptors: []grpc.ServerOption{grpc.ChainUnaryInterceptor(denyStatus)},
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()
	tlsConfig, err := pki.LoadNodeConfig(files)
	require.NoError(t, err)
	client, err := metadata.NewClient([]string{server.Clients[0].Addr().String()}, tlsConfig, logger)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	for index := range 100 { // Small values leave few free pages, which count against the quota.
		_, _, err := metadata.NewTable[string](client, "filler").CompareAndSwap(t.Context(), strconv.Itoa(index), 0, strings.Repeat("x", quotaBytes/128))
		require.NoError(t, err)
	}
	monitor := &metadata.SpaceMonitor{Client: client}
	metadatatest.RunInBackground(t, monitor.Run)
	time.Sleep(4 * time.Second) // It reads about once a second.
	expectKnownIssue(t, "HANG-60", describeViolation(monitor.CheckSpace() == nil, "cues are accepted above 78%% of the quota"))
}
