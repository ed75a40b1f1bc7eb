package admission

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The costs of the simulation's connections, in seconds of a whole core.
const (
	handshakeCost, setupCost, refusalCost = 450e-6, 120e-6, 15e-6
	// lowestRungCapacity is the number of viewers that saturate a whole core.
	lowestRungCapacity = 7600
	playerBuffer       = 2200 * time.Millisecond
)

// crowdSimulation adds the loops in which an overload could sustain itself. A player whose buffer has run out connects
// again as a failover, and one that is refused or reset retries. All of that takes from the same CPU budget as serving.
type crowdSimulation struct {
	*simulation
	// coreShare is the budget of each worker, with its handshakes.
	coreShare float64
	waiting   []waitingPlayer
	buffers   map[*simulatedPlayer]time.Duration
}

type waitingPlayer struct {
	priority    Priority
	retryTime   time.Duration
	isConnected bool
}

func (s *crowdSimulation) addPlayers(count int, priority Priority) {
	for range count {
		s.waiting = append(s.waiting, waitingPlayer{priority: priority, retryTime: s.now + time.Duration(s.random.Int64N(int64(time.Second)))})
	}
}

// removePlayers keeps count players, and the playing ones first.
func (s *crowdSimulation) removePlayers(count int) {
	s.waiting = s.waiting[:max(count-len(s.players), 0)]
	s.keepPlayers(min(count, len(s.players)))
}

// connectPlayers gives handshakes a quarter of the budget, as the kernel does. A late worker throttles new connections.
func (s *crowdSimulation) connectPlayers() {
	budget := s.coreShare * float64(len(s.workers)) * UpdateInterval.Seconds()
	var handshakeSeconds, setupSeconds, refusalSeconds float64
	handshakeBudget := budget / 4
	if s.deliveredShare < 0.999 {
		handshakeBudget = budget / 8
	}
	waiting := s.waiting
	s.waiting = nil
	for _, next := range waiting {
		if next.retryTime <= s.now {
			if next.retryTime = s.now + time.Second; !next.isConnected && handshakeSeconds < handshakeBudget {
				next.isConnected, handshakeSeconds, setupSeconds = true, handshakeSeconds+handshakeCost, setupSeconds+setupCost
			}
			if next.isConnected && s.admitPlayer(next.priority) {
				continue
			}
			refusalSeconds += refusalCost
		}
		s.waiting = append(s.waiting, next)
	}
	servingSeconds := max(budget-handshakeSeconds-refusalSeconds, budget/4)
	s.cpuShare, s.setupShare = s.coreShare*servingSeconds/budget, setupSeconds/servingSeconds
}

// runCrowd returns the mean number of viewers who got their media.
func (s *crowdSimulation) runCrowd(duration time.Duration) (servedCount float64) {
	for range duration / UpdateInterval {
		s.connectPlayers()
		s.step()
		servedCount += s.deliveredShare * float64(len(s.players)) * UpdateInterval.Seconds() / duration.Seconds()
		s.players = slices.DeleteFunc(s.players, func(player *simulatedPlayer) bool {
			change := time.Duration(2 * s.random.Float64() * (s.deliveredShare - 1) * float64(UpdateInterval))
			if s.deliveredShare > 0.999 {
				change = UpdateInterval / 10
			}
			if s.buffers[player] = min(s.buffers[player]+change, 0); s.buffers[player] > -playerBuffer {
				return false
			}
			player.viewer.Close()
			s.addPlayers(1, PriorityFailover)
			return true
		})
	}
	return servedCount
}

var seedCount = flag.Uint64("seeds", 12, "number of simulated overloads")

func TestEdgeRecoversByItselfFromAnyOverload(t *testing.T) {
	seeds := []uint64{192, 283} // These leave each worker less than minWorkRate.
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			simulateOverload(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// simulateOverload offers a crowd of up to twice the capacity, and takes up to 60% of the CPU time away.
func simulateOverload(t *testing.T, random *rand.Rand) {
	workerCount, coreShare := 1+random.IntN(2), 0.25+0.1*random.Float64()
	s := &crowdSimulation{coreShare: coreShare, buffers: map[*simulatedPlayer]time.Duration{}, simulation: &simulation{
		Controller: NewController(Config{WorkerCount: workerCount, ConnectionLimit: 1e6}), linkBitrate: 1e12,
		random: random, usages: make([]Usage, workerCount),
	}}
	capacity := lowestRungCapacity * coreShare * float64(workerCount)
	usualCount := int(capacity * (0.2 + 0.4*random.Float64()))
	s.addPlayers(usualCount, PriorityNew)
	s.runCrowd(16 * time.Second)

	crowdCount, priority := int(2*capacity*random.Float64()), Priority(random.IntN(int(priorityCount)))
	remainingShare := min(0.4+random.Float64(), 1)
	t.Logf("capacity %.0f, %d viewers, a crowd of %d with priority %d, %.2f of the CPU time", capacity, usualCount, crowdCount, priority, remainingShare)
	s.addPlayers(crowdCount, priority)
	s.coreShare *= remainingShare
	s.runCrowd(20 * time.Second)
	// Handshakes and their connections may take a third of the time.
	remainingCapacity := remainingShare*capacity*2/3 - refusalCost*float64(len(s.waiting))*lowestRungCapacity
	expectedCount := min(0.97*float64(usualCount+crowdCount), 0.75*remainingCapacity)
	servedCount := s.runCrowd(10 * time.Second)
	require.Greater(t, servedCount, expectedCount, "viewers who are served during the overload")
	require.Greater(t, servedCount, 0.75*float64(len(s.players)), "admitted viewers who are served")

	s.coreShare = coreShare
	s.removePlayers(usualCount)
	s.runCrowd(10 * time.Second)
	require.Greater(t, s.runCrowd(2*time.Second), 0.99*float64(usualCount), "viewers who are served 10 s after it")
}
