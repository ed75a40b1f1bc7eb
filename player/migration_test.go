package player_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/player"
)

func TestLinkOutageSendsNoRequestToTheBackup(t *testing.T) {
	for outage := 100 * time.Millisecond; outage < 8*time.Second; outage += 350 * time.Millisecond {
		s := startSteadySession(t)
		s.silenceConnections()
		s.isOffline, s.requests = true, nil
		s.runFor(outage)
		s.isOffline = false
		s.runFor(5 * time.Second)
		assert.Equal(t, primary, s.getStatus().Server, "outage %v", outage)
		assert.False(t, slices.ContainsFunc(s.requests, func(request player.Request) bool {
			return request.Source.Server == backup
		}), "outage %v", outage)
	}
}

func TestPlayerReturnsToARecoveredPrimary(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused, faultCutOff} {
		s := startSteadySession(t)
		s.setFault(primary, fault)
		s.runAt(s.now+1400*time.Millisecond, func() {
			assert.Equal(t, backup, s.getStatus().Server, "fault %d", fault)
			s.setFault(primary, faultNone)
		})
		s.requireReach(6*time.Second, 0)
		assert.Equal(t, primary, s.getStatus().Server, "fault %d", fault)
	}
}

func TestAttemptsOnAFailedPrimaryAreBounded(t *testing.T) {
	for fault, expectedCount := range map[serverFault]int{faultKilled: 1, faultPaused: 3, faultCutOff: 3} {
		s := startSteadySession(t)
		s.setFault(primary, fault)
		s.runFor(1400 * time.Millisecond)
		s.connectCount = 0
		s.requireReach(30*time.Second, 0)
		assert.Equal(t, expectedCount, s.connectCount, "fault %d", fault)
		assert.Len(t, s.connections, 1, "fault %d", fault)
	}
}

func TestPlayerStaysOnTheBackupAfterALongFailureOfThePrimary(t *testing.T) {
	for _, fault := range []serverFault{faultKilled, faultPaused} {
		s := startSteadySession(t)
		s.setFault(primary, fault)
		s.runFor(25 * time.Second)
		s.setFault(primary, faultNone)
		s.silenceConnections()
		s.runFor(20 * time.Second)
		assert.Equal(t, backup, s.getStatus().Server, "fault %d", fault)
	}
}

func TestPlayerLeavesAnEdgeThatDrainsOrLags(t *testing.T) {
	for fault, timeout := range map[serverFault]time.Duration{
		faultDraining: 700 * time.Millisecond, faultStarved: 1200 * time.Millisecond, faultSlow: 7 * time.Second,
		faultAlwaysBusy: 1800 * time.Millisecond,
	} {
		s := startSteadySession(t)
		s.setFault(primary, fault)
		s.connectCount = 0
		s.runAt(s.now+timeout, func() { assert.Equal(t, backup, s.getStatus().Server, "fault %d", fault) })
		s.requireReach(30*time.Second, 0)
		assert.Equal(t, 1, s.connectCount, "fault %d", fault)
	}
}

func TestPlayerStaysWhenEveryEdgeIsEquallyLate(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(primary, faultSlow)
	s.setFault(backup, faultSlow)
	s.connectCount = 0
	s.requireReach(50*time.Second, 0)
	assert.Equal(t, primary, s.getStatus().Server)
	assert.Equal(t, topRung, s.getStatus().Rung)
	assert.Equal(t, 1, s.connectCount)
}

func TestPlayerPausesAtABusyEdgeWithoutAnotherConnection(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(primary, faultBusy)
	s.connectCount = 0
	s.requireReach(time.Minute, 0)
	assert.Zero(t, s.connectCount)
}

func TestPlayerOfASuspendedChannelRarelyTriesOtherServers(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(primary, faultSuspended)
	s.setFault(backup, faultSuspended)
	s.connectCount = 0
	s.runFor(14 * time.Second)
	assert.Zero(t, s.connectCount)
	s.runFor(2 * time.Minute)
	assert.LessOrEqual(t, s.connectCount, 12)
	s.clearFaults()
	s.runFor(3 * time.Second)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
}

func TestPlayerLeavesAnEdgeThatMissesTheEndOfASuspension(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(primary, faultSuspended)
	s.runFor(29 * time.Second)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
}

func TestRetryBudgetBoundsConnectionsToStarvedEdges(t *testing.T) {
	s := startSteadySession(t)
	s.setFault(primary, faultStarved)
	s.setFault(backup, faultStarved)
	s.connectCount = 0
	s.requireReach(time.Minute, 0)
	assert.LessOrEqual(t, s.connectCount, 5)
}

func TestRetryBudgetBoundsConnectionsToIntermittentEdges(t *testing.T) {
	s := startSteadySession(t)
	s.connectCount = 0
	for range 40 {
		s.faults[primary], s.faults[backup] = faultPaused, faultPaused
		s.runFor(1100 * time.Millisecond)
		clear(s.faults)
		s.serveHeld()
		s.runFor(400 * time.Millisecond)
	}
	assert.LessOrEqual(t, s.connectCount, 10)
}

func TestPlayerThatBothEdgesRefuseFindsAnEdgeWithCapacity(t *testing.T) {
	for _, s := range []*session{newSession(t, ""), startSteadySession(t)} {
		s.setFault(primary, faultOverloaded)
		s.setFault(backup, faultOverloaded)
		s.connectCount = 0
		s.runFor(time.Minute)
		assert.LessOrEqual(t, s.connectCount, 18)
		s.edges = [2]string{spare, primary}
		s.runFor(11 * time.Second)
		assert.Equal(t, spare, s.getStatus().Server)
	}
}

func TestRetryBudgetDoesNotDelaySuccessiveFailovers(t *testing.T) {
	for _, fault := range []serverFault{faultPaused, faultCutOff} {
		for period := 3200 * time.Millisecond; period < 8*time.Second; period += 900 * time.Millisecond {
			s := startSteadySession(t)
			for range 6 {
				failed := s.getStatus().Server
				s.setFault(failed, fault)
				s.runFor(1500 * time.Millisecond)
				require.NotEqual(t, failed, s.getStatus().Server, "fault %d every %v", fault, period)
				s.runFor(1500 * time.Millisecond)
				s.setFault(failed, faultNone)
				s.runFor(period - 3*time.Second)
			}
		}
	}
}
