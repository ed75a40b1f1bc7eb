package metadata_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
)

func TestSpaceMonitorRefusesWhileHistoryFillsMostOfTheQuota(t *testing.T) {
	t.Parallel()
	checkSpaceMonitor(t, metadatatest.StartEtcdWithQuota(t, 8<<20).NewClient(t))
}

// It is not parallel, because etcd's metrics describe the member that the process has started last.
func TestSpaceMonitorReadsTheMetricsOfAnEtcdThatDeniesItsStatus(t *testing.T) {
	checkSpaceMonitor(t, metadatatest.StartConfiguredEtcd(t, func(config *etcdserver.Config) {
		config.QuotaBytes = 8 << 20
		metadatatest.DenyStatus(config)
	}).NewClient(t))
}

func checkSpaceMonitor(t *testing.T, client *metadata.Client) {
	monitor, table := &metadata.SpaceMonitor{Client: client}, metadata.NewTable[string](client, "test")
	metadatatest.RunInBackground(t, monitor.Run)
	for range 200 {
		_, err := table.Update(t.Context(), "key", func(metadata.Entry[string]) (string, error) { return strings.Repeat("a", 31<<10), nil })
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return monitor.CheckSpace() != nil }, 20*time.Second, 10*time.Millisecond)
	require.NoError(t, client.Defragment(t.Context()))
	require.Eventually(t, func() bool { return monitor.CheckSpace() == nil }, 20*time.Second, 10*time.Millisecond)
}

func TestSpaceMonitorAsksForAnotherEtcdOnlyIfThatIsExternal(t *testing.T) {
	t.Parallel()
	for expected, denial := range map[string]error{
		`level=ERROR .*use etcd 3.7`:           rpctypes.ErrGRPCPermissionDenied,
		`level=WARN .*until they are upgraded`: status.Error(codes.PermissionDenied, "access denied"),
	} {
		var logText strings.Builder
		denyRequest := func(context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption) error {
			return denial
		}
		client, err := metadata.NewClient([]string{"127.0.0.1:0"}, &tls.Config{}, slog.New(slog.NewTextHandler(&logText, nil)), grpc.WithChainUnaryInterceptor(denyRequest))
		require.NoError(t, err)
		monitor := &metadata.SpaceMonitor{Client: client}
		metadata.ReadSpaceStatus(monitor, t.Context())
		client.Close()
		require.Regexp(t, expected, logText.String())
		require.Equal(t, 1, strings.Count(logText.String(), "cues can fill"))
		require.Error(t, monitor.CheckSpareSpace())
	}
}
