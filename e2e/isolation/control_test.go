//go:build e2e

package isolation

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// TestIsolationInTheControlPlane covers the clients that can make etcd grow.
//
//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationInTheControlPlane(t *testing.T) {
	cluster := startIsolation(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	t.Run("an edge rewrites its roster key", cluster.testRosterFlood)
	t.Run("an edge replaces another", cluster.testReplacedRegistration)
	t.Run("a shop posts large cues", cluster.testLargeCues)
}

func (i *isolation) testRosterFlood(t *testing.T) {
	store := etcdserverpb.NewKVClient(i.dialEtcdAsEdge(t))
	value := `{"version":1,"value":{"name":"faulty","role":"edge","zone":"` + strings.Repeat("z", 1500) + `"}}`
	put := &etcdserverpb.PutRequest{Key: []byte("/vaselka/v1/roster/edge/faulty"), Value: []byte(value)}
	request := &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}}}
	var writtenCount, refusedCount atomic.Int32
	i.requireNoHarm(t, func(ctx context.Context) {
		var writers sync.WaitGroup
		defer writers.Wait()
		for range 4 {
			writers.Go(func() {
				for wait.Sleep(ctx, time.Millisecond) {
					if _, err := store.Txn(ctx, request); err == nil {
						writtenCount.Add(1)
					} else if strings.Contains(err.Error(), "times per second") {
						refusedCount.Add(1)
					}
				}
			})
		}
		_, err := i.Admin.CreateKey(ctx, harness.BystanderChannel, admin.CreateKeyRequest{})
		require.NoError(t, err)
		harness.WaitUntil(t, "the registration of another edge", i.registerEdge(t, "new").HasRegistered)
	})
	assert.Less(t, writtenCount.Load(), int32(60))
	assert.Positive(t, refusedCount.Load())
}

func (i *isolation) dialEtcdAsEdge(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(i.FindNode("control-1").Address("etcd"),
		grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(harness.LoadRoleCertificate(t, i.Cluster, topology.RoleEdge))))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// registerEdge registers an edge that serves nothing. It is draining, so that routers send it no viewer.
func (i *isolation) registerEdge(t *testing.T, name string) *metadata.Registration {
	client := harness.NewEtcdClient(t, i.Cluster, harness.LoadRoleCertificate(t, i.Cluster, topology.RoleEdge))
	registration := metadata.NewRegistration(client, topology.Node{Name: name, Role: topology.RoleEdge, BootID: client.BootID(), IsDraining: true})
	metadatatest.RunInBackground(t, registration.Run)
	return registration
}

func (i *isolation) testReplacedRegistration(t *testing.T) {
	connection := i.dialEtcdAsEdge(t)
	key := &etcdserverpb.RangeRequest{Key: []byte("/vaselka/v1/nodes/other/edge-1")}
	before, err := etcdserverpb.NewKVClient(connection).Range(t.Context(), key)
	require.NoError(t, err)
	i.requireNoHarm(t, func(ctx context.Context) {
		for _, name := range []string{"edge-1", "edge-2"} {
			require.ErrorContains(t, i.registerEdge(t, name).MarkDraining(ctx), "only that process")
		}
		_, err := etcdserverpb.NewLeaseClient(connection).LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: before.Kvs[0].Lease})
		require.ErrorContains(t, err, "only that process")
	})
	after, err := etcdserverpb.NewKVClient(connection).Range(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, before.Kvs[0].ModRevision, after.Kvs[0].ModRevision)
}

func (i *isolation) testLargeCues(t *testing.T) {
	playlistURL := i.FindNode("edge-1").URL + "/live/" + harness.BystanderChannel + "/720p.m3u8"
	var lastError error
	i.requireNoHarm(t, func(ctx context.Context) {
		// This is within the rate limit, and each byte of the title takes three in a playlist.
		for index := 0; wait.Sleep(ctx, 500*time.Millisecond); index++ {
			attributes := admin.CueAttributes{"title": strings.Repeat("é", 900), "duration": "1h"}
			_, lastError = i.Admin.CreateCue(t.Context(), harness.BystanderChannel, admin.CreateCueRequest{ID: fmt.Sprint(index), Attributes: attributes})
		}
	})
	require.ErrorContains(t, lastError, "bytes to each playlist, limit 16384")
	_, playlist := harness.FetchURL(t, playlistURL)
	size := len(strings.Join(regexp.MustCompile(`#EXT-X-DATERANGE.*\n`).FindAllString(playlist, -1), ""))
	require.True(t, size > 8<<10 && size <= 16<<10, "the cues have %d bytes", size)
}

//ci:extended the bystanders may not stall
//ci:cores 4
func TestIsolationFromBroadcastsPastCapacity(t *testing.T) {
	const admittedCount = 6 // Each of three origins starts half as many broadcasts as it may store.
	cluster := startIsolation(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_STORE_CAPACITY=4"} },
	})
	cluster.requireNoHarm(t, func(context.Context) {
		const refusedCount = 10
		results := make(chan error, admittedCount+refusedCount)
		for index := range admittedCount - 1 + refusedCount {
			host, err := demo.NewHost(t.Context(), cluster.Cluster, fmt.Sprint("late-", index), 0)
			require.NoError(t, err)
			metadatatest.RunInBackground(t, func(ctx context.Context) { results <- host.Run(ctx) })
		}
		harness.WaitUntil(t, "the refusals", func() bool { return len(results) >= refusedCount })
		for range refusedCount {
			require.ErrorContains(t, <-results, "at_capacity")
		}
	})
	live, err := cluster.Admin.QueryChannels(t.Context(), admin.ChannelQuery{IsLive: new(true)})
	require.NoError(t, err)
	require.Len(t, live.Channels, admittedCount)
}
