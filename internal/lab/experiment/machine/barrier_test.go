package machine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBarrierWaitsForAQuorumAndThenLeavesOutStragglers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := &newBarrierServer().barriers[0], time.Now()
		go func() {
			for index := range 9 {
				time.Sleep(time.Minute)
				b.arrivals <- participant{Index: index}
				b.arrivals <- participant{Index: index}
			}
		}()
		participants := b.collect(t.Context(), 10)
		require.Len(t, participants, 9)
		require.Equal(t, 8, participants[8].Index)
		require.Equal(t, 9*time.Minute+stragglerTimeout, time.Since(start))
	})
}
