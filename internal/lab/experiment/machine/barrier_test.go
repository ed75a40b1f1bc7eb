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
				b.arrivals <- participant{Index: index, Speed: float64(index)}
				b.arrivals <- participant{Index: index, Speed: float64(index)}
			}
		}()
		participants := b.collect(t.Context(), 10)
		require.Len(t, participants, 9)
		require.Equal(t, 8, participants[0].Index)
		require.Equal(t, 9*time.Minute+stragglerTimeout, time.Since(start))
	})
}

func TestOnlySlowMachinesGetAnotherShare(t *testing.T) {
	require.Equal(t, []float64{1, 1, 0.4}, computeWeights([]participant{{Speed: 200}, {Speed: 100}, {Speed: 40}}))
}
