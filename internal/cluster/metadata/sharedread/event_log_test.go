package sharedread

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
)

func TestLogHasEveryEventFromItsFirstRevision(t *testing.T) {
	const minSize = 2000
	buildHeader := func(revision int64) *etcdserverpb.ResponseHeader {
		return &etcdserverpb.ResponseHeader{Revision: revision}
	}
	random, log, revision := rand.New(rand.NewPCG(1, 2)), newEventLog(10), int64(10)
	var appended []int64
	for range 500 {
		response := mvcc.WatchResponse{}
		for range random.IntN(3) {
			revision += 1 + random.Int64N(3)
			for range 1 + random.IntN(3) {
				value := make([]byte, []int{10, 100, 3 * minSize}[random.IntN(21)/10])
				response.Events, appended = append(response.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: revision, Value: value}}), append(appended, revision)
			}
		}
		if response.Revision = revision + 100; len(response.Events) == 0 {
			revision++
			response.Revision = revision
		}
		for range 2 { // A repetition changes nothing.
			log.appendResponse(response, buildHeader)
		}
		log.trimToSize(minSize)
		require.LessOrEqual(t, len(log.data), 2*minSize)
		require.Equal(t, revision, log.lastRevision)

		start := log.firstRevision + random.Int64N(revision+2-log.firstRevision)
		var decoded etcdserverpb.WatchResponse
		require.NoError(t, proto.Unmarshal(log.readFrom(start), &decoded))
		actual := []int64{}
		for _, event := range decoded.Events {
			actual = append(actual, event.Kv.ModRevision)
		}
		index, _ := slices.BinarySearch(appended, start)
		require.Equal(t, append([]int64{}, appended[index:]...), actual)
		if len(actual) > 0 {
			require.Equal(t, actual[len(actual)-1], decoded.Header.Revision)
		}
	}
	require.Greater(t, log.firstRevision, int64(11))
}
