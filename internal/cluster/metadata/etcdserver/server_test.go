package etcdserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/metadata/etcdserver"
	"vaselka/internal/cluster/metadata/metadatatest"
)

func TestFullEtcdStartsItsEpochOnceItHasSpace(t *testing.T) {
	etcd := metadatatest.StartEtcd(t)
	table := metadata.NewTable[string](etcd.NewClient(t), "history")
	first, _, err := table.CompareAndSwap(t.Context(), "id", 0, "populated")
	require.NoError(t, err)
	changeAlarm := func(action etcdserverpb.AlarmRequest_AlarmAction) {
		_, err := etcd.Server.Server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{Action: action, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE})
		require.NoError(t, err)
	}
	changeAlarm(etcdserverpb.AlarmRequest_ACTIVATE)
	metadatatest.RunInBackground(t, func(ctx context.Context) { etcdserver.StartEpoch(ctx, etcd.Server) })
	time.Sleep(200 * time.Millisecond) // The first attempt meets the alarm.
	changeAlarm(etcdserverpb.AlarmRequest_DEACTIVATE)
	require.Eventually(t, func() bool {
		entry, err := table.Get(t.Context(), "id")
		return err == nil && entry.Revision > first.Revision
	}, 20*time.Second, 10*time.Millisecond)
}
