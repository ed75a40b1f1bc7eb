package origin_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/media"
	"vaselka/internal/partlog"
	"vaselka/internal/transport/memnet"
)

func TestNewWriterAcceptsAnEncodersCueBeforeTheControlNodesAreUpgraded(t *testing.T) {
	t.Parallel()
	memnet.RunTest(t, func(t *testing.T) {
		etcd := metadatatest.StartEtcdInMemory(t, func(config *etcdserver.Config) {
			metadatatest.DenyRequests(config, func(request any) error {
				if read, _ := request.(*etcdserverpb.RangeRequest); bytes.Contains(read.GetKey(), []byte("/cue-ids/")) {
					return status.Error(codes.PermissionDenied, "the role origin may not read the etcd keys")
				}
				return nil
			})
		})
		channel := startClusterOnEtcd(t, time.Hour, etcd).createChannel(t)
		host := channel.startHost(0).publishInBackground()
		waitUntil(t, func() bool { return channel.readState().IsLive() && len(channel.readState().Members) == 3 })
		_, err := channel.cluster.states.Update(t.Context(), channel.name, func(entry metadata.Entry[partlog.State]) (partlog.State, error) {
			entry.Value.RecentCueIDs = make([]string, media.CueHistoryLength)
			return entry.Value, nil
		})
		require.NoError(t, err)

		state := channel.stopWriterAndStore()
		channel.waitForRecord(func(record *media.Record) bool { return record.Timeline == state.Timeline && record.Index > 2 })
		require.NoError(t, host.WriteCue(media.Cue{ID: "next"}, 0))
		channel.waitForRecord(func(record *media.Record) bool { return len(record.Cues) > 0 })
	})
}
