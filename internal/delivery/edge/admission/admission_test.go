package admission

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverloadCostsBitrateBeforeViewers(t *testing.T) {
	for name, test := range map[string]struct {
		config   Config
		cpuShare float64
		// capacity is the number of viewers that saturate the edge on the lowest rung.
		capacity int
	}{
		"own core":     {Config{WorkerCount: 1}, 1, 7600},
		"shared cores": {Config{WorkerCount: 3}, 0.3, 6850},
		"egress limit": {Config{WorkerCount: 8, LinkBitrate: 200e6}, 1, 560},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, test.config, func(t *testing.T, s *simulation) {
				s.cpuShare = test.cpuShare
				firstCount := test.capacity / 20
				require.Zero(t, s.join(firstCount, 4*time.Second, PriorityNew))
				s.run(4 * time.Second)
				fullBitrate, _ := s.run(time.Second)
				assert.InEpsilon(t, 5036e3*float64(firstCount), fullBitrate, 0.001)

				assert.Zero(t, s.join(test.capacity*6/10, 2*time.Second, PriorityNew), "viewers who fit on the lowest rung")
				s.run(3 * time.Second)
				_, deliveredShare := s.run(5 * time.Second)
				assert.Greater(t, deliveredShare, 0.99)

				s.join(test.capacity*3/2, 2*time.Second, PriorityNew)
				s.run(3 * time.Second)
				_, deliveredShare = s.run(5 * time.Second)
				assert.Greater(t, deliveredShare, 0.99)
				assert.Greater(t, len(s.players), test.capacity*8/10)
				assert.Zero(t, s.join(test.capacity/50, time.Second, PriorityPlaying), "viewers who swipe")

				s.keepPlayers(firstCount)
				s.run(4 * time.Second)
				assert.InEpsilon(t, fullBitrate, s.sentBitrate, 0.01)
			})
		})
	}
}

func TestViewersOfALostZoneAreRefusedLast(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 3}, func(t *testing.T, s *simulation) {
		s.cpuShare = 0.3 // That is enough for 6,850 viewers of the lowest rung.
		require.Zero(t, s.join(4400, 10*time.Second, PriorityNew))
		assert.Zero(t, s.join(2200, UpdateInterval, PriorityFailover))
		s.run(2 * time.Second)
		assert.Equal(t, 10, s.join(10, time.Second, PriorityNew))
		_, deliveredShare := s.run(5 * time.Second)
		assert.Greater(t, deliveredShare, 0.95)
		s.join(5000, 5*time.Second, PriorityFailover)
		assert.InEpsilon(t, 6850, len(s.players), 0.1, "a saturated edge refuses them too")
	})
}

func TestLostZoneLeavesHalfOfTheBitrate(t *testing.T) {
	for _, viewerCount := range []int{600, 700, 800} {
		forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
			s.cpuShare, s.setupShare, s.fixedShare = 0.3, 0.02, 0.2
			s.join(viewerCount, 10*time.Second, PriorityNew)
			s.run(15 * time.Second)
			bitrate := calculateMeanBitrate(s.players)
			s.setupShare = 0.3
			require.Zero(t, s.join(viewerCount/2, time.Second, PriorityFailover))
			s.setupShare = 0.02
			for range 10 * time.Second / UpdateInterval {
				s.step()
				require.Greater(t, calculateMeanBitrate(s.players), 0.5*bitrate, "%d viewers at %v", viewerCount, s.now)
			}
			_, deliveredShare := s.run(10 * time.Second)
			assert.Greater(t, deliveredShare, 0.99)
		})
	}
}

func TestCrowdStepsUpOnlyAfterItHasConnected(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
		s.join(300, 4*time.Second, PriorityNew)
		s.run(10 * time.Second)
		s.setupShare = 0.6
		s.join(1500, 2*time.Second, PriorityNew)
		assert.InEpsilon(t, 5000e3, calculateMeanBitrate(s.players[:300]), 0.01)
		assert.Less(t, calculateMeanBitrate(s.players[300:]), 700e3)
		s.setupShare = 0
		s.run(8 * time.Second)
		assert.Greater(t, calculateMeanBitrate(s.players[300:]), 4000e3)
	})
}

func TestCostOfReconnectionsRefusesNoViewerWhoFailsOver(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 3}, func(t *testing.T, s *simulation) {
		limitRung := func(player *simulatedPlayer) { player.maxRung = 1 }
		s.cpuShare = 0.3
		require.Zero(t, s.join(4000, 10*time.Second, PriorityNew, limitRung))
		s.cpuShare, s.setupShare = 0.22, 0.2 // Handshakes take a quarter of the core.
		assert.Zero(t, s.join(2000, 3*time.Second, PriorityFailover, limitRung))
	})
}

func TestLastingConnectionSetupGetsABudget(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
		s.cpuShare, s.setupShare = 0.3, 0.3
		require.Zero(t, s.join(1000, 10*time.Second, PriorityNew))
		s.run(20 * time.Second)
		_, deliveredShare := s.run(5 * time.Second)
		assert.Greater(t, deliveredShare, 0.97)
	})
}

func TestCrowdTakesNoBitrateFromPlayingViewersAtFirst(t *testing.T) {
	for name, config := range map[string]Config{"processor": {WorkerCount: 1}, "link": {WorkerCount: 1, LinkBitrate: 2e9}} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, config, func(t *testing.T, s *simulation) {
				const playingCount = 240
				if name == "processor" {
					s.cpuShare = 0.3
				}
				s.join(playingCount, 4*time.Second, PriorityNew)
				s.run(5 * time.Second)
				require.Zero(t, s.join(950, 2*time.Second, PriorityNew))
				for range 15 * time.Second / UpdateInterval {
					s.step()
					require.Greater(t, calculateMeanBitrate(s.players[:playingCount]), 0.8*5000e3)
				}
				assert.Less(t, calculateMeanBitrate(s.players[playingCount:]), 1800e3)
				_, deliveredShare := s.run(3 * time.Minute)
				assert.Greater(t, deliveredShare, 0.99)
				assert.InEpsilon(t, calculateMeanBitrate(s.players[:playingCount]), calculateMeanBitrate(s.players[playingCount:]), 0.25)
			})
		})
	}
}

func TestCrowdThatFitsTakesNoBitrateAlthoughFewViewersLookedCostly(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
		s.cpuShare = 0.3 // Small bursts cost several times as much per viewer.
		s.join(300, 4*time.Second, PriorityNew)
		s.run(8 * time.Second)
		s.cpuShare, s.setupShare = 1, 0.15
		s.join(3600, 2*time.Second, PriorityNew, func(player *simulatedPlayer) { player.maxRung = 0 })
		for s.setupShare = 0; s.now < 20*time.Second; s.step() {
			require.Greater(t, calculateMeanBitrate(s.players[:300]), 0.8*5000e3)
		}
	})
}

func calculateMeanBitrate(players []*simulatedPlayer) (mean float64) {
	for _, player := range players {
		mean += referenceLadder[player.rung] / float64(len(players))
	}
	return mean
}

func TestEgressLimitIsUsedByViewersWithFastLinks(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 16, LinkBitrate: 200e6}, func(t *testing.T, s *simulation) {
		s.join(60, time.Second, PriorityNew)
		s.join(60, time.Second, PriorityNew, func(player *simulatedPlayer) { player.maxRung = 0 })
		s.join(5, time.Second, PriorityNew, func(player *simulatedPlayer) { player.ignoresCeiling = true })
		s.run(10 * time.Second)
		bitrate, deliveredShare := s.run(20 * time.Second)
		assert.InDelta(t, 0.89, bitrate/(200e6*1448/1538), 0.02)
		assert.InDelta(t, 1, deliveredShare, 1e-6)
	})
}

func TestEdgeFollowsACutInBandwidth(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 16}, func(t *testing.T, s *simulation) {
		s.join(300, 5*time.Second, PriorityNew)
		s.run(3 * time.Second)
		s.linkBitrate = 300e6
		s.run(3 * time.Second)
		bitrate, deliveredShare := s.run(time.Minute)
		assert.Greater(t, deliveredShare, 0.99)
		assert.Greater(t, bitrate, 0.85*s.linkBitrate)
		assert.Positive(t, s.join(1500, time.Second, PriorityNew))
		assert.Less(t, len(s.players), 890)

		s.keepPlayers(300)
		s.linkBitrate = 1e12
		s.run(15 * time.Second)
		assert.InEpsilon(t, 300*5036e3, s.sentBitrate, 0.01)
	})
}

func TestFullInterfaceSetsCeilingsAndLimitsWithoutASocketsEvidence(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 4}, func(t *testing.T, s *simulation) {
		s.linkBitrate, s.isLinkLocal = 40e6, true
		s.join(12, 2*time.Second, PriorityNew)
		s.run(4 * time.Second)
		bitrate, deliveredShare := s.run(time.Minute)
		assert.Greater(t, deliveredShare, 0.97)
		assert.Greater(t, bitrate, 0.8*s.linkBitrate)
		s.join(300, 3*time.Second, PriorityNew)
		assert.InDelta(t, 105, len(s.players), 14)
	})
}

func TestOutageOfTheLinkIsNotItsRate(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2}, func(t *testing.T, s *simulation) {
		s.join(70, 5*time.Second, PriorityNew)
		s.run(3 * time.Second)
		s.linkBitrate = 0
		for range 3 * time.Second / UpdateInterval {
			for _, player := range s.players {
				player.socket.RetransmissionCount++
			}
			s.step()
		}
		s.linkBitrate = 1e12
		s.run(2 * time.Second)
		assert.Zero(t, s.join(70, time.Second, PriorityNew))
		s.run(3 * time.Second)
		assert.InEpsilon(t, 140*5036e3, s.sentBitrate, 0.01)
	})
}

func TestFullLinkIsDetectedAlthoughSomeSocketsEscapeLoss(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 16}, func(t *testing.T, s *simulation) {
		s.linkBitrate, s.hasShortQueue = 400e6, true
		s.join(50, 5*time.Second, PriorityNew)
		s.join(900, time.Second, PriorityNew)
		s.run(2 * time.Second)
		assert.InEpsilon(t, s.linkBitrate, s.Status().Link.PacingBitrate, 0.1)
	})
}

func TestProbeStaysNearALinkThatSparesSomeSockets(t *testing.T) {
	link := newLinkEstimator(0)
	link.measuredBitrate, link.isConfirmed = 200e6, true
	sockets := socketSummary{count: 450, congestedCount: 150, unimpairedCount: 150, provenCount: 5, deliveredBitrate: 200e6}
	for now := time.Duration(0); now < time.Minute; now += UpdateInterval {
		link.update(now, now+UpdateInterval, sockets)
	}
	assert.Less(t, link.calculateProbedBitrate(), 240e6)
}

func TestProbeEndsOnceItsFurtherOutputIsNotDelivered(t *testing.T) {
	for deliveredBitrate, isEnded := range map[float64]bool{200e6: true, 218e6: false} {
		link := newLinkEstimator(0)
		link.measuredBitrate, link.probeProgress = 200e6, 0.1
		for index := range time.Duration(2) {
			require.InEpsilon(t, 220e6, link.calculateRates(0).pacing, 0.01, "before interval %d", index)
			link.checkProbe(index*UpdateInterval, 220e6, socketSummary{deliveredBitrate: deliveredBitrate})
		}
		assert.Equal(t, isEnded, link.calculateRates(0).pacing < 200e6, "%g bit/s are delivered", deliveredBitrate)
	}
}

func TestWaitsForASharedInterfaceLeaveNoLimit(t *testing.T) {
	link := newLinkEstimator(0)
	for range 10 {
		link.updateInterface(interfaceUsage{sentBitrate: 30e6, waitShare: 1})
	}
	require.Less(t, link.calculateRates(0).admission, 31e6)
	link.updateInterface(interfaceUsage{sentBitrate: 30e6, waitShare: 0.5, isShared: true})
	require.Equal(t, linkRates{math.Inf(1), math.Inf(1), math.Inf(1)}, link.calculateRates(0))
}

func TestLinkIsDetectedAgainAfterTheProbeHasOutrunThePlayers(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 16}, func(t *testing.T, s *simulation) {
		setMaxRung := func(rung int) {
			for _, player := range s.players {
				player.maxRung = rung
			}
		}
		s.linkBitrate = 400e6
		s.join(50, 5*time.Second, PriorityNew)
		s.join(900, time.Second, PriorityNew, func(player *simulatedPlayer) { player.maxRung = 2 })
		s.run(2 * time.Second)
		slices.Reverse(s.players)
		s.keepPlayers(900) // No socket that has been fast remains.
		setMaxRung(0)
		s.run(20 * time.Second)
		require.Greater(t, s.Status().Link.PacingBitrate, 3*s.linkBitrate)
		setMaxRung(1)
		s.run(3 * time.Second)
		assert.InEpsilon(t, s.linkBitrate, s.Status().Link.PacingBitrate, 0.15)
	})
}

func TestAudienceOnSlowLinksIsNoSharedBottleneck(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 2}, func(t *testing.T, s *simulation) {
		assert.Zero(t, s.join(1000, 20*time.Second, PriorityNew, func(player *simulatedPlayer) { player.isLossy, player.maxRung = true, 1 }))
		for _, player := range s.players { // Their deliveries dip together, as when all step down from a failed probe.
			player.speed = 0.2
		}
		s.run(2 * time.Second)
		assert.True(t, math.IsInf(s.Status().Link.PacingBitrate, 1))
	})
}

func TestOneClientDoesNotChangeWhatOthersGet(t *testing.T) {
	for name, test := range map[string]struct {
		linkBitrate     float64
		connectionCount int
		configure       func(*simulatedPlayer)
	}{
		"connections that take no media":   {200e6, 5000, func(player *simulatedPlayer) { player.speed = 0 }},
		"connections that take a little":   {200e6, 1000, func(player *simulatedPlayer) { player.speed = 0.001 }},
		"a download at 10 times the speed": {200e6, 1, func(player *simulatedPlayer) { player.speed, player.ignoresCeiling = 10, true }},
		"lossy connections":                {0, 2000, func(player *simulatedPlayer) { player.isLossy, player.speed = true, 0.5 }},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, Config{WorkerCount: 2, LinkBitrate: test.linkBitrate}, func(t *testing.T, s *simulation) {
				s.join(5, 5*time.Second, PriorityNew)
				s.join(test.connectionCount, 20*time.Second, PriorityNew, test.configure)
				s.run(3 * time.Second)
				for range 20 {
					require.Zero(t, s.join(1, UpdateInterval, PriorityNew))
					require.True(t, math.IsInf(s.Status().FairBitrate, 1))
				}
			})
		})
	}
}

func TestCeilingsAverageTheFairBitrate(t *testing.T) {
	for fairBitrate, expected := range map[float64]float64{0: 300e3, 500e3: 500e3, 2500e3: 2500e3, math.Inf(1): 5000e3} {
		sum := 0.0
		for rank := range 1000 {
			sum += referenceLadder[referenceLadder.SelectCeiling(fairBitrate, Entitlement{rank: float32(rank) / 1000})]
		}
		assert.InEpsilon(t, expected, sum/1000, 0.01)
	}
}

func TestUpstreamFollowsTheMediaThatAConnectionTakes(t *testing.T) {
	forEachSeed(t, Config{WorkerCount: 1}, func(t *testing.T, s *simulation) {
		for speed, expectedRungCount := range map[float64]float64{0: 1, 1: 13} {
			s.join(1, UpdateInterval, PriorityNew, func(player *simulatedPlayer) { player.speed = speed })
			reservedSeconds := 0
			for range 1000 * time.Second / UpdateInterval {
				for s.step(); s.players[len(s.players)-1].viewer.ReserveUpstream(time.Second, s.now); {
					reservedSeconds++
				}
			}
			assert.InDelta(t, expectedRungCount, float64(reservedSeconds)/1000, 0.1)
		}
	})
}
