package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStallsRefuseNoViewerWhoFits(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2}, func(t *testing.T, s *simulation) {
		// Waits for a core look like busy time at any load. The rest is enough for 1,500 viewers of the lowest rung.
		s.cpuShare, s.fixedShare, s.setupShare, s.stallProbability = 0.5, 0.65, 0.15, 0.3
		assert.Zero(t, s.join(1100, 40*time.Second, PriorityNew))
		assert.Zero(t, s.join(300, time.Second, PriorityFailover))
	})
}

func TestStarvedWorkerLeavesAReserveForItsWorstSeconds(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
		s.cpuShare, s.setupShare, s.stallProbability = 0.5, 0.05, 0.05
		require.Zero(t, s.join(1400, 10*time.Second, PriorityNew))
		for range 10 {
			s.cpuShare = 0.5
			s.run(4 * time.Second)
			s.cpuShare = 0.32
			_, deliveredShare := s.run(2 * time.Second)
			require.Greater(t, deliveredShare, 0.95)
		}
		assert.Greater(t, calculateMeanBitrate(s.players), 500e3)
	})
}
