package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEdgeWatchesBroadcastsOnlyAfterRequestsForManyAbsentChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var absentCount, watchCount atomic.Int64
		hint := &broadcastHint{
			isInCatalog:         func(name string) bool { return name != "unknown" },
			countAbsentChannels: func() int { return int(absentCount.Load()) },
			watchBroadcasts: func(context.Context) (func(string) bool, error) {
				watchCount.Add(1)
				return func(name string) bool { return name == "live" }, nil
			},
		}
		go hint.run(t.Context())
		requireHints := func(expected ...bool) {
			t.Helper()
			require.Equal(t, expected, []bool{hint.mayBeBroadcasting("live"), hint.mayBeBroadcasting("ended"), hint.mayBeBroadcasting("unknown")})
		}
		absentCount.Store(maxAbsentChannelCount)
		time.Sleep(time.Minute)
		requireHints(true, true, false)
		require.Zero(t, watchCount.Load())

		absentCount.Add(1)
		time.Sleep(2 * time.Second)
		requireHints(true, false, false)

		absentCount.Store(0)
		time.Sleep(broadcastWatchDuration)
		requireHints(true, true, false)
		require.EqualValues(t, 1, watchCount.Load())
	})
}
