package player_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

func TestRefusedPlayerHonoursRetryAfter(t *testing.T) {
	const secondCount = 60
	for _, retryAfter := range []int{1, 10} {
		for _, servers := range [][]string{{primary, backup}, {router}} {
			s := newSession(t, "")
			s.retryAfter = strconv.Itoa(retryAfter)
			for _, server := range servers {
				s.setFault(server, faultOverloaded)
			}
			s.runFor(secondCount * time.Second)
			requestCount := countRequests(s, func(r player.Request) bool { return r.Source.Server == servers[0] })
			assert.LessOrEqual(t, requestCount, secondCount/retryAfter, "Retry-After %d from %v", retryAfter, servers)
			clear(s.faults)
			s.runFor(time.Duration(retryAfter+11) * time.Second)
			assert.Equal(t, player.StatePlaying, s.getStatus().State)
		}
	}
}

func TestRefusedPlayerSendsAtMostOneRequestASecond(t *testing.T) {
	for seed := range uint64(10) {
		s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: seed, HasConnectionPool: seed%2 == 0}, nil)
		s.retryAfter = "1"
		s.setFault(primary, faultOverloaded)
		s.setFault(backup, faultOverloaded)
		s.runFor(15 * time.Second)
		assert.LessOrEqual(t, len(s.requests), 15, "seed %d", seed)
		s.runFor(45 * time.Second)
		assert.LessOrEqual(t, len(s.requests), 45, "seed %d", seed)
	}
}

func TestTakeoverCausesNoConnection(t *testing.T) {
	s := newSession(t, "")
	s.runFor(10 * time.Second)
	s.connectCount = 0
	s.setFault(primary, faultLateSource)
	s.setFault(backup, faultLateSource)
	s.runFor(1200 * time.Millisecond)
	s.clearFaults()
	s.requireReach(5*time.Second, 0)
	assert.Zero(t, s.connectCount)
}

func TestTakeoverCostsNoBitrate(t *testing.T) {
	for pause := 800 * time.Millisecond; pause <= 1200*time.Millisecond; pause += 200 * time.Millisecond {
		for phase := time.Duration(0); phase < time.Second; phase += 200 * time.Millisecond {
			s := newSession(t, "")
			s.runFor(20*time.Second + phase)
			rung := s.requests[len(s.requests)-1].Rung
			assert.Positive(t, rung)
			s.requests = nil
			s.setFault(primary, faultLateSource)
			s.setFault(backup, faultLateSource)
			s.runFor(pause)
			s.clearFaults()
			s.requireReach(5*time.Second, 0)
			assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Rung < rung }), "pause %v, phase %v", pause, phase)
		}
	}
}

func TestPlaybackIsBackWithinASecondOfAnOutage(t *testing.T) {
	for name, disconnect := range map[string]func(*session){
		"silence": func(s *session) {
			s.isOffline = true
			s.silenceConnections()
		},
		"errors": func(s *session) {
			for _, server := range []string{primary, backup, router} {
				s.setFault(server, faultKilled)
			}
		},
	} {
		for _, hasConnectionPool := range []bool{false, true} {
			for outage := 3 * time.Second; outage < time.Minute; outage += outage / 6 {
				s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: uint64(outage), HasConnectionPool: hasConnectionPool}, nil)
				s.runFor(10 * time.Second)
				disconnect(s)
				s.runFor(outage)
				s.clearFaults()
				s.runFor(time.Second)
				status := s.getStatus()
				assert.True(t, status.State == player.StatePlaying && status.Latency < deadline,
					"%s for %v, HasConnectionPool %v: %v at %v", name, outage, hasConnectionPool, status.State, status.Latency)
			}
		}
	}
}

func TestPlaybackIsBackWithinASecondOfARestartOfTheEdges(t *testing.T) {
	for _, hasConnectionPool := range []bool{false, true} {
		for _, routerFault := range []serverFault{faultNone, faultOverloaded} {
			for outage := 2 * time.Second; outage < time.Minute; outage += outage / 6 {
				s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: uint64(outage), HasConnectionPool: hasConnectionPool}, nil)
				s.runFor(10 * time.Second)
				for restartIndex := range 3 {
					s.setFault(router, routerFault)
					s.setFault(primary, faultKilled)
					s.setFault(backup, faultKilled)
					s.runFor(outage)
					s.clearFaults()
					s.runFor(time.Second)
					status := s.getStatus()
					assert.True(t, status.State == player.StatePlaying && status.Latency < deadline,
						"restart %d of %v, router fault %d, HasConnectionPool %v: %v at %v",
						restartIndex, outage, routerFault, hasConnectionPool, status.State, status.Latency)
				}
			}
		}
	}
}

// A cluster answers 404 between a restore and the host's return.
func TestPlaybackIsBackWithinThreeSecondsOfAColdStart(t *testing.T) {
	for _, faults := range [][2]serverFault{
		{faultKilled, faultCutOff}, {faultKilled, faultUnknownChannel}, {faultCutOff, faultUnknownChannel}, {faultPaused, faultUnknownChannel},
		{faultPaused, faultKilled}, {faultCutOff, faultKilled},
	} {
		for _, hasConnectionPool := range []bool{false, true} {
			for outage := 2 * time.Second; outage < 40*time.Second; outage += outage / 3 {
				s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: uint64(outage), HasConnectionPool: hasConnectionPool}, nil)
				s.runFor(5 * time.Second)
				for index, duration := range []time.Duration{outage, 2 * time.Second} {
					for _, server := range []string{primary, backup, router} {
						s.setFault(server, faults[index])
					}
					s.runFor(duration)
				}
				s.clearFaults()
				s.runFor(deadline)
				assert.Equal(t, player.StatePlaying, s.getStatus().State, "faults %v, outage %v, HasConnectionPool %v", faults, outage, hasConnectionPool)
			}
		}
	}
}

func TestWaitingPlayerJoinsANewBroadcastWithinThreeSeconds(t *testing.T) {
	for _, earlierPlayback := range []time.Duration{0, 5 * time.Second} {
		for _, url := range []string{routerURL, primary + "/live/demo/index.m3u8"} {
			for wait := 5 * time.Second; wait < 5*time.Minute; wait += wait / 4 {
				s := newConfiguredSession(t, player.Config{URL: url, Seed: uint64(wait), HasConnectionPool: wait%2 == 0}, nil)
				s.runFor(earlierPlayback)
				for _, server := range []string{primary, backup, router} {
					s.setFault(server, faultNotLive)
				}
				s.connectCount = 0
				s.runFor(wait)
				assert.LessOrEqual(t, s.connectCount, 12+int(wait.Seconds()), "connections in %v", wait)
				s.clearFaults()
				s.runFor(deadline)
				assert.Equal(t, player.StatePlaying, s.getStatus().State, "%s after %v and a wait of %v", url, earlierPlayback, wait)
			}
		}
	}
}
