package replication

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/metadata/metadatatest"
	"vaselka/internal/partlog"
)

func TestCopiesStopBeforeEtcdRefusesCues(t *testing.T) {
	t.Parallel()
	const quota = 16 << 20
	client := metadatatest.StartEtcdWithQuota(t, quota).NewClient(t)
	copier := newStateCopier(Config{States: NewStates(client), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, copier.StartCopying(t.Context()))
	swap := partlog.StateSwap{Channel: "shop"}
	writeEvent := func(size int) (isCopied bool) {
		swap.Next.Timeline, swap.Next.StreamKeyID = swap.Previous.Timeline+1, strings.Repeat("a", size)
		current, isSwapped, err := copier.swapState(t.Context(), swap, nil)
		require.True(t, isSwapped, err)
		swap.Previous, swap.Revision = current.Value, current.Revision
		keys, err := copier.keys.List(t.Context())
		require.NoError(t, err)
		return keys[len(keys)-1].Revision == current.Revision
	}
	// etcd's use can fall again, when it frees pages.
	selectEventSize := func() int {
		status, err := client.ReadMemberStatus(t.Context())
		require.NoError(t, err)
		if status.DbSizeInUse < quota*52/100 {
			return quota / 256
		}
		return 0
	}
	for size := selectEventSize(); size > 0; size = selectEventSize() {
		require.True(t, writeEvent(size))
	}
	for deadline := time.Now().Add(10 * time.Second); writeEvent(selectEventSize()); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "states are copied above half of the quota")
		copier.monitorSpace()
	}
	require.NoError(t, copier.space.CheckSpace())
}
