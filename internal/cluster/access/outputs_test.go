package access

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/cluster/topology"
)

func TestRelayReadsOnlyTheOutputsOfItsProcess(t *testing.T) {
	authorizers, ctx := newAuthorizers(t), t.Context()
	address := startEtcd(t, authorizers)
	openOutputs := func(role topology.Role) *metadata.Outputs {
		return metadata.NewOutputs((&metadatatest.Etcd{Address: address, TLSConfig: loadConfig(t, authorizers[role])}).NewClient(t))
	}
	assigner, relays := openOutputs(control), []*metadata.Outputs{openOutputs(relay), openOutputs(relay)}
	outputs := []metadata.Output{{ID: "first", URL: "rtmp://example.com/live/secret"}}
	assignOutputs := func(relay metadata.Process) {
		_, err := assigner.Update(ctx, "shop", func(metadata.Entry[metadata.ChannelOutputs]) (metadata.ChannelOutputs, error) {
			return metadata.ChannelOutputs{ChannelID: 7, Outputs: outputs, Relay: relay}, nil
		})
		require.NoError(t, err)
	}
	// The caches list the first assignment, and get the others as events.
	for step, assignedIndex := range []int{0, 1, -1, 0} {
		var assigned metadata.Process
		if assignedIndex >= 0 {
			assigned = metadata.Process{Name: "relay", BootID: relays[assignedIndex].GetClient().BootID()}
		}
		assignOutputs(assigned)
		for index, table := range append(relays, assigner) {
			if step == 0 {
				metadatatest.RunInBackground(t, table.Run)
			}
			expected := metadata.ChannelOutputs{ChannelID: 7, Relay: assigned}
			if index == assignedIndex || table == assigner {
				expected.Outputs = outputs
			}
			require.NoError(t, table.WaitUntilConfirmed(ctx))
			assert.Equal(t, expected, table.Cached("shop").Value, "step=%d index=%d", step, index)
			entry, err := table.Get(ctx, "shop")
			require.NoError(t, err)
			assert.Equal(t, expected, entry.Value, "step=%d index=%d", step, index)
		}
	}

	connection, err := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithTransportCredentials(authorizers[relay].NewGRPCCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	key := buildKey("outputs/shop")
	for _, transaction := range []*pb.TxnRequest{
		{Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, Result: pb.Compare_GREATER}}},
		{Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}}},
	} {
		_, err = pb.NewKVClient(connection).Txn(ctx, transaction)
		assert.Equal(t, codes.PermissionDenied, status.Code(err))
	}

	ranges, err := pb.NewKVClient(connection).RangeStream(ctx, &pb.RangeRequest{Key: key})
	require.NoError(t, err)
	_, err = ranges.Recv()
	assert.Equal(t, codes.PermissionDenied, status.Code(err))

	// etcd itself serves this stream, whose second watch replays the history with the previous values.
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	for _, creation := range []*pb.WatchCreateRequest{{Key: buildKey("regions/absent")}, {Key: key, StartRevision: 1, PrevKv: true}} {
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}))
	}
	for eventCount := 0; eventCount < 4; {
		response, err := stream.Recv()
		require.NoError(t, err)
		assert.NotContains(t, response.String(), "secret")
		eventCount += len(response.Events)
	}
}
