package player_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/player"
)

func startRegionalSession(t *testing.T, seed uint64, hasConnectionPool bool, remoteRoundTrip time.Duration) *session {
	s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: seed, HasConnectionPool: hasConnectionPool}, nil)
	s.remoteRoundTrip = remoteRoundTrip
	s.runFor(20*time.Second + time.Duration(seed)*130*time.Millisecond)
	return s
}

func TestPlayerContinuesInAnotherRegionWithoutItsRouter(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultSilent, faultCutOff} {
		for _, roundTrip := range []time.Duration{80 * time.Millisecond, 170 * time.Millisecond, 250 * time.Millisecond} {
			t.Run(fmt.Sprint("fault ", fault, " ", roundTrip), func(t *testing.T) {
				for seed := range uint64(8) {
					s := startRegionalSession(t, seed, seed%2 == 1, roundTrip)
					for _, server := range []string{primary, backup, router} {
						s.setFault(server, fault)
					}
					s.runFor(max(3*time.Second, 14*roundTrip))
					require.Equal(t, remote, s.getStatus().Server, "seed %d", seed)
					require.Less(t, s.now-s.receiveTime, time.Second, "seed %d", seed)
					s.runFor(2 * time.Second)
					s.requireReach(30*time.Second, 0)
					require.GreaterOrEqual(t, s.getStatus().Rung, topRung-1, "seed %d", seed)
				}
			})
		}
	}
}

func TestPlayerStaysInItsRegionWhileAnEdgeThereWorks(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultSilent, faultCutOff, faultDraining} {
		for seed := range uint64(8) {
			s := startRegionalSession(t, seed, seed%2 == 1, 80*time.Millisecond)
			for _, failed := range []string{primary, backup} {
				s.setFault(failed, fault)
				s.runFor(30 * time.Second)
				s.clearFaults()
			}
			assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Source.Server == remote }), "fault %d seed %d", fault, seed)
		}
	}
}

func TestLinkOutageSendsNoRequestToAnotherRegion(t *testing.T) {
	for outage := 100 * time.Millisecond; outage < 8*time.Second; outage += 150 * time.Millisecond {
		s := startRegionalSession(t, 0, false, 80*time.Millisecond)
		s.silenceConnections()
		s.isOffline = true
		s.runFor(outage)
		s.isOffline = false
		s.runFor(5 * time.Second)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Source.Server == remote }), "outage %v", outage)
	}
}

func TestPlayerReturnsToTheBackupInItsRegion(t *testing.T) {
	s := startRegionalSession(t, 0, false, 170*time.Millisecond)
	s.setFault(primary, faultSilent)
	s.setFault(backup, faultSilent)
	s.runFor(4 * time.Second)
	require.Equal(t, remote, s.getStatus().Server)
	s.setFault(backup, faultNone)
	s.runFor(10 * time.Second)
	assert.Equal(t, backup, s.getStatus().Server)
}

func TestPlayerLeavesAShedRungAndKeepsItsEdge(t *testing.T) {
	for seed := range uint64(8) {
		s := startRegionalSession(t, seed, seed%2 == 1, 0)
		s.setFault(primary, faultShed)
		s.connectCount = 0
		s.runFor(deadline)
		s.requireReach(10*time.Second, 0)
		assert.Equal(t, 1, s.getStatus().Rung, "seed %d", seed)
		assert.Zero(t, s.connectCount, "seed %d", seed)
	}
}

func TestPlayerReturnsToItsRegionAfterALongFailure(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultSilent, faultCutOff} {
		for seed := range uint64(2) {
			s := startRegionalSession(t, seed, seed == 1, 170*time.Millisecond)
			for _, server := range []string{primary, backup, router} {
				s.setFault(server, fault)
			}
			s.runFor(20 * time.Second)
			s.connectCount = 0
			s.requireReach(2*time.Minute, 0)
			require.LessOrEqual(t, s.connectCount, 6, "fault %d seed %d", fault, seed)
			s.clearFaults()
			s.requireReach(40*time.Second, 0)
			require.NotEqual(t, remote, s.getStatus().Server, "fault %d seed %d", fault, seed)
		}
	}
}

// The region had the channel's writer too, so the remote edge has no new part until another region has taken the channel over.
func TestPlayerWaitsAtTheRemoteEdgeWhileTheChannelLeavesItsRegion(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultSilent} {
		for _, remoteFault := range []serverFault{faultCutOff, faultLateSource} {
			t.Run(fmt.Sprint("fault ", fault, " remote fault ", remoteFault), func(t *testing.T) {
				for seed := range uint64(16) {
					s := startRegionalSession(t, seed, seed%2 == 1, 80*time.Millisecond)
					for _, server := range []string{primary, backup, router} {
						s.setFault(server, fault)
					}
					s.setFault(remote, remoteFault)
					s.runFor(2*time.Second + time.Duration(seed)*200*time.Millisecond)
					s.setFault(remote, faultNone)
					startTime := s.now
					for s.receiveTime <= startTime && s.now < startTime+time.Minute {
						s.runFor(50 * time.Millisecond)
					}
					assert.LessOrEqual(t, s.now-startTime, 1500*time.Millisecond, "seed %d", seed)
				}
			})
		}
	}
}

func TestPlayerReturnsToItsRegionAfterASwipeOnARemoteEdge(t *testing.T) {
	s := startRegionalSession(t, 0, false, 80*time.Millisecond)
	s.isWatchedOnEdges = true
	s.setFault(primary, faultKilled)
	s.setFault(backup, faultKilled)
	s.runFor(10 * time.Second)
	s.changeChannel(nextURL)
	s.runFor(2 * time.Second)
	s.requireReach(10*time.Second, 0)
	require.Equal(t, remote, s.getStatus().Server)
	s.clearFaults()
	s.runFor(time.Minute)
	assert.NotEqual(t, remote, s.getStatus().Server)
}
