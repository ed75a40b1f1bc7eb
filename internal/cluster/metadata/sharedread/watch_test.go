package sharedread_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/transport/memnet"
)

type fixture struct {
	*testing.T
	etcd   *metadatatest.Etcd
	client etcdserverpb.WatchClient
	// revisions has those of the table's writes.
	revisions []int64
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t)
		connection, err := grpc.NewClient("passthrough:///"+etcd.Address, grpc.WithContextDialer(memnet.Dial),
			grpc.WithTransportCredentials(credentials.NewTLS(etcd.TLSConfig)), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
			grpc.WithStaticStreamWindowSize(1<<16))
		require.NoError(t, err)
		defer connection.Close()
		test(&fixture{T: t, etcd: etcd, client: etcdserverpb.NewWatchClient(connection)})
	})
}

func (f *fixture) writeKey(key string, size int) int64 {
	response, err := f.etcd.Server.Server.Put(f.Context(), &etcdserverpb.PutRequest{Key: []byte(key), Value: make([]byte, size)})
	require.NoError(f, err)
	if strings.HasPrefix(key, "table/") {
		f.revisions = append(f.revisions, response.Header.Revision)
	}
	return response.Header.Revision
}

type watch struct {
	etcdserverpb.Watch_WatchClient
	startRevision int64
	received      []int64
}

func (f *fixture) startWatch(startRevision int64) *watch {
	stream, err := f.client.Watch(f.Context())
	require.NoError(f, err)
	require.NoError(f, stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
		CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("table/"), RangeEnd: []byte("table0"), StartRevision: startRevision},
	}}))
	response, err := stream.Recv()
	require.NoError(f, err)
	require.True(f, response.Created)
	return &watch{Watch_WatchClient: stream, startRevision: startRevision}
}

// requireComplete asks for a progress report, which must have the member's revision, and follow exactly the events from the watch's start.
func (f *fixture) requireComplete(w *watch) {
	require.NoError(f, w.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_ProgressRequest{ProgressRequest: new(etcdserverpb.WatchProgressRequest)}}))
	for {
		response, err := w.Recv()
		require.NoError(f, err)
		require.False(f, response.Canceled)
		require.EqualValues(f, f.etcd.Server.Server.Cluster().ID(), response.Header.ClusterId)
		if len(response.Events) == 0 {
			require.Equal(f, f.etcd.Server.Server.KV().Rev(), response.Header.Revision)
			break
		}
		for _, event := range response.Events {
			w.received = append(w.received, event.Kv.ModRevision)
		}
	}
	var expected []int64
	for _, revision := range f.revisions {
		if revision >= w.startRevision {
			expected = append(expected, revision)
		}
	}
	require.Equal(f, expected, w.received)
}

// The large values overflow the feed's log, while the watches that are not read fall behind it.
func TestEachWatchGetsEveryEventOnceAndInOrder(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(3, 4))
		var watches []*watch
		for step := range 300 {
			revision := f.writeKey(fmt.Sprint([]string{"table/", "table/", "table0", "other/"}[random.IntN(4)], step%7), []int{10, 500_000}[random.IntN(5)/4])
			if step%40 == 20 {
				watches = append(watches, f.startWatch(max(1, revision-[]int64{0, 5, 200}[len(watches)%3])))
			}
			if len(watches) > 1 && random.IntN(10) == 0 {
				f.requireComplete(watches[1+random.IntN(len(watches)-1)])
			}
		}
		for _, w := range watches {
			f.requireComplete(w)
		}
	})
}

func TestWatchThatIsBehindACompactionIsServedOnlyFromTheFeed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		oldRevision := f.writeKey("table/a", 1)
		f.requireComplete(f.startWatch(f.writeKey("table/a", 1)))
		feedRevision := f.writeKey("table/a", 1)
		_, err := f.etcd.Server.Server.Compact(f.Context(), &etcdserverpb.CompactionRequest{Revision: f.writeKey("table/a", 1), Physical: true})
		require.NoError(f, err)
		f.requireComplete(f.startWatch(feedRevision))
		response, err := f.startWatch(oldRevision).Recv()
		require.NoError(f, err)
		require.True(f, response.Canceled)
		require.Equal(f, feedRevision+1, response.CompactRevision)
	})
}

func TestEventsAreImmediateUntilTheRateIsExceeded(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var watches []*watch
		for revision := f.writeKey("other", 1); len(watches) < 100; {
			watches = append(watches, f.startWatch(revision))
			f.requireComplete(watches[len(watches)-1])
		}
		receiveEvents := func() (eventCount int, delay time.Duration) {
			startedAt := time.Now()
			response, err := watches[0].Recv()
			require.NoError(f, err)
			return len(response.Events), time.Since(startedAt)
		}
		for range 10 {
			f.writeKey("table/a", 1)
			eventCount, delay := receiveEvents()
			require.Equal(f, 1, eventCount)
			require.Less(f, delay, 10*time.Millisecond)
		}
		for range 20 {
			f.writeKey("table/a", 1)
		}
		eventCount, delay := receiveEvents()
		require.Equal(f, 20, eventCount)
		require.LessOrEqual(f, delay, 260*time.Millisecond)
	})
}

func TestWatchFromTheFutureGetsNoEarlierEvent(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		w := f.startWatch(f.writeKey("table/a", 1) + 3)
		for range 5 {
			f.writeKey("table/a", 1)
		}
		f.requireComplete(w)
	})
}
