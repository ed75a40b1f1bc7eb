package player_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/player"
)

const (
	firstCDN  = "http://cdn-1:8080"
	secondCDN = "http://cdn-2:8080"

	reportInterval = 4 * time.Second
)

// cdnState makes the servers firstCDN and secondCDN caches whose other viewers have requested each playlist on time.
type cdnState struct {
	// errorExpiries is keyed by URL.
	errorExpiries map[string]time.Duration
	// These apply to firstCDN. failureStatus, unless it is 0, answers its next playlist request.
	delay, jitter   time.Duration
	partDelay       time.Duration
	isClosed, polls bool
	failureStatus   int
}

func formatDirectory(server, directory string) string {
	if server == firstCDN || server == secondCDN {
		return server + "/cdn/7" + directory[strings.LastIndex(directory, "/live/"):]
	}
	return server + strings.TrimPrefix(directory, "/cdn/7")
}

func (s *session) getCDNDelay(request player.Request) time.Duration {
	if request.Source.Server == firstCDN {
		// Another viewer's request for the same object is waiting at the edge.
		if s.cdn.polls && rand.New(rand.NewPCG(uint64(request.ID), 1)).IntN(5) == 0 {
			return 400 * time.Millisecond
		}
		if request.Kind == player.RequestPart {
			return s.cdn.delay + s.cdn.partDelay
		}
		if s.cdn.jitter == 0 || request.Kind != player.RequestPlaylist {
			return s.cdn.delay
		}
		return s.cdn.delay + time.Duration(rand.New(rand.NewPCG(uint64(request.ID), 0)).Int64N(int64(s.cdn.jitter)))
	}
	return 0
}

// serveCDNError reports whether it has answered a playlist request with an error, new or cached.
func (s *session) serveCDNError(request *heldRequest, isLate bool) bool {
	if !request.Source.IsOnCDN() || request.Kind != player.RequestPlaylist {
		return false
	}
	key := string(request.AppendPath([]byte(request.Source.Server)))
	status, fields := http.StatusNotFound, map[string]string{"Vaselka-Reason": "not-ready", "Retry-After": "1"}
	switch {
	case s.now < s.cdn.errorExpiries[key]:
	case request.Source.Server == firstCDN && s.cdn.failureStatus != 0:
		status, fields, s.cdn.failureStatus = s.cdn.failureStatus, map[string]string{"Retry-After": "5"}, 0
	case isLate:
		s.cdn.errorExpiries[key] = s.now + time.Second
	default:
		return false
	}
	s.deliverResponseAt(max(s.now+s.roundTrip/2, s.linkFreeTime), request, true, func() { s.handleResponse(request.ID, status, fields) })
	return true
}

// selectCachedRecords returns those of the playlist that a CDN has kept since the requested part appeared, for a second.
func (s *session) selectCachedRecords(request *heldRequest, records []*media.Record) []*media.Record {
	const cachedPartCount = 5
	index := s.channel.findIndex(request.Position)
	if !request.Source.IsOnCDN() || strings.Contains(request.Parameters, "report=") {
		return records
	} else if request.Position == (player.Position{}) {
		index = len(records) - cachedPartCount
	}
	if index >= len(records)-cachedPartCount && index < len(records) {
		return records[:index+1]
	}
	return records
}

func (s *session) formatCDNAdvice(request *heldRequest) string {
	switch {
	case !request.Source.IsOnCDN():
		return ""
	case s.cdn.isClosed && request.Source.Server == firstCDN:
		return ", report;dur=4000, leave;dur=10000"
	}
	return ", report;dur=4000"
}

func (s *session) changeCDN(draw indexDrawer) {
	s.edges = drawValue(draw, "pathways", [2]string{firstCDN, secondCDN}, [2]string{firstCDN, primary}, [2]string{secondCDN, firstCDN})
	s.cdn.delay, s.cdn.isClosed = drawValue(draw, "CDN delay", 0, 0, 600*time.Millisecond), drawValue(draw, "closed", false, false, true)
	s.cdn.partDelay = drawValue(draw, "CDN part delay", 0, 0, 700*time.Millisecond)
	s.cdn.polls = drawValue(draw, "CDN polls", false, true)
	s.cdn.failureStatus = drawValue(draw, "CDN failure", 0, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusForbidden)
	s.setFault(firstCDN, drawValue(draw, "CDN fault", faultNone, faultNone, faultPaused, faultKilled, faultCutOff, faultDraining))
}

func startCDNSession(t *testing.T, seed uint64, backupServer string) *session {
	s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: seed}, nil)
	s.edges = [2]string{firstCDN, backupServer}
	s.runFor(40 * time.Second)
	return s
}

func TestPlayerOnACDNSendsOnlySharedURLsAndRareReports(t *testing.T) {
	s := startCDNSession(t, 1, secondCDN)
	s.requests, s.connectCount = nil, 0
	s.requireReach(40*time.Second, 0)
	assert.Equal(t, topRung, s.getStatus().Rung)
	assert.Zero(t, s.connectCount)
	assert.InDelta(t, 10, countRequests(s, func(request player.Request) bool {
		return request.Telemetry.IsSet || request.Parameters != "" && request.Parameters != "attempt=0"
	}), 2)
}

func TestJoinOnACDNIsAsNearToLiveAsOnAnEdge(t *testing.T) {
	measureLatency := func(server string) time.Duration {
		s := newSession(t, "")
		s.edges[0] = server
		s.runFor(time.Second)
		return s.latency()
	}
	assert.Equal(t, measureLatency(primary), measureLatency(firstCDN))
}

func TestLongRoundTripDoesNotFallBehindInTheCache(t *testing.T) {
	s := newSession(t, "")
	s.edges, s.roundTrip = [2]string{firstCDN, secondCDN}, 350*time.Millisecond
	s.runFor(30 * time.Second)
	for range 20 {
		s.requests = nil
		s.runFor(500 * time.Millisecond)
		for _, request := range s.requests {
			if request.Kind == player.RequestPlaylist {
				require.False(t, request.Position.IsBefore(s.channel.records[len(s.channel.records)-3].Position))
			}
		}
	}
}

func TestBusyCacheIsNoCongestion(t *testing.T) {
	s := startCDNSession(t, 1, secondCDN)
	s.cdn.jitter = 130 * time.Millisecond
	for range 30 {
		s.requireReach(time.Second, 0)
		require.Equal(t, topRung, s.getStatus().Rung)
	}
}

func TestCacheThatPollsIsNoCongestion(t *testing.T) {
	for seed := range uint64(5) {
		s := startCDNSession(t, seed, secondCDN)
		s.cdn.polls = true
		s.setFault(secondCDN, faultKilled)
		s.runFor(time.Minute)
		topRungCount := 0
		for range 30 {
			if s.runFor(time.Second); s.getStatus().Rung == topRung {
				topRungCount++
			}
		}
		require.GreaterOrEqual(t, topRungCount, 25, "seed %d", seed)
	}
}

func TestCachedErrorDoesNotHideAPart(t *testing.T) {
	for seed := range uint64(5) { // A report, which is never cached, may come at the right time.
		s := startCDNSession(t, seed, secondCDN)
		s.runUntilPart(1)
		s.channel.isStopped, s.connectCount = true, 0
		s.runFor(500 * time.Millisecond)
		s.channel.isStopped, s.requests = false, nil
		s.runFor(300 * time.Millisecond)
		assert.Positive(t, countRequests(s, func(request player.Request) bool {
			return request.Kind == player.RequestPlaylist && s.channel.last().IsBefore(request.Position)
		}), "the player has the newest playlist")
		assert.Zero(t, s.connectCount)
	}
}

func TestOneErrorOfTheCDNCostsNothing(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusServiceUnavailable} {
		s := startCDNSession(t, 1, secondCDN)
		s.cdn.failureStatus, s.connectCount = status, 0
		s.requireReach(10*time.Second, 0)
		assert.Zero(t, s.connectCount, "status %d", status)
	}
}

func TestPlayerLeavesADeadOrSlowCDNWithinTwoSeconds(t *testing.T) {
	for _, delay := range []time.Duration{0, 300, 450, 600, 800, 1200, 3000} {
		for _, backupServer := range []string{secondCDN, backup} {
			s := startCDNSession(t, 1, backupServer)
			if s.cdn.delay = delay * time.Millisecond; delay == 0 {
				s.setFault(firstCDN, faultPaused)
			}
			for checkTime := 2 * time.Second; checkTime < 30*time.Second; checkTime += time.Second {
				s.runAt(s.now+checkTime, func() {
					require.Equal(t, backupServer, s.getStatus().Server, "%v after a delay of %d ms", checkTime, delay)
				})
			}
			s.requireReach(30*time.Second, 0)
		}
	}
}

func TestPlayerLeavesACDNThatDelaysOnlyPartsWithinTwoSeconds(t *testing.T) {
	for _, delay := range []time.Duration{300, 400, 500, 1000, 3000, 20_000} {
		for _, backupServer := range []string{secondCDN, backup} {
			s := startCDNSession(t, 1, backupServer)
			s.cdn.partDelay = delay * time.Millisecond
			for checkTime := 2 * time.Second; checkTime < 30*time.Second; checkTime += time.Second {
				s.runAt(s.now+checkTime, func() {
					require.Equal(t, backupServer, s.getStatus().Server, "%v after a delay of %d ms", checkTime, delay)
				})
			}
			s.requireReach(30*time.Second, 0)
		}
	}
}

func TestSlowLinkIsNoReasonToLeaveACDN(t *testing.T) {
	for _, bandwidth := range []float64{800e3, 1.5e6, 3e6} {
		s := startCDNSession(t, 1, backup)
		s.bandwidth = bandwidth
		s.runFor(time.Minute)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Kind == player.RequestPart && r.Source.Server == backup }), "%v bit/s", bandwidth)
	}
}

func TestPlayerLeavesACDNThatIsSlowFromTheStart(t *testing.T) {
	s := newSession(t, "")
	s.edges, s.cdn.delay = [2]string{firstCDN, secondCDN}, 500*time.Millisecond
	s.runFor(2500 * time.Millisecond)
	assert.Equal(t, secondCDN, s.getStatus().Server)
}

func TestPlayerLeavesAClosedCDNForTheRoutersChoice(t *testing.T) {
	s := startCDNSession(t, 1, secondCDN)
	s.cdn.isClosed, s.edges = true, [2]string{spare, primary}
	s.requireReach(11*time.Second, 0)
	assert.Equal(t, spare, s.getStatus().Server)
}

func TestSwipeFromACDNAsksTheRouter(t *testing.T) {
	s := startCDNSession(t, 1, backup)
	s.isWatchedOnEdges, s.requests = true, nil
	s.changeChannel(nextURL)
	s.runFor(time.Second)
	assert.Equal(t, router, s.requests[0].Source.Server)
	assert.Equal(t, player.StatePlaying, s.getStatus().State)
}

// sumReports returns what the session's requests have told the edges.
func (s *session) sumReports() (viewingTime, watchedTime, onTime time.Duration) {
	for _, request := range s.requests {
		var delay, duration, credited, watched, timely time.Duration
		_, queryText, _ := strings.Cut(string(request.AppendPath(nil)), "?")
		query, _ := url.ParseQuery(queryText)
		_, _ = fmt.Sscanf(cmp.Or(query.Get("report"), "0.0.0"), "%d.%d.%d", &delay, &duration, &credited)
		_, _ = fmt.Sscanf(query.Get("CMCD"), "com.vaselka-ot=%d,com.vaselka-wt=%d", &timely, &watched)
		viewingTime, watchedTime, onTime = viewingTime+credited, watchedTime+watched, onTime+timely
	}
	return viewingTime * time.Millisecond, watchedTime * time.Millisecond, onTime * time.Millisecond
}

func TestReportedViewingTimeIsUnbiasedForShortSessions(t *testing.T) {
	var reportedTime, trueTime time.Duration
	for seed := range uint64(600) {
		s := newConfiguredSession(t, player.Config{URL: routerURL, Seed: seed}, nil)
		s.edges = [2]string{firstCDN, secondCDN}
		duration := time.Second + time.Duration(seed)*5*reportInterval/600
		s.runFor(duration)
		viewingTime, _, _ := s.sumReports()
		reportedTime, trueTime = reportedTime+viewingTime, trueTime+duration
	}
	// The first playlist of these sessions of 11 s arrives after 0.2 s.
	assert.InEpsilon(t, trueTime-600*200*time.Millisecond, reportedTime, 0.02)
}

func TestReportedDealReachFollowsAnOutage(t *testing.T) {
	for _, server := range []string{primary, firstCDN} {
		s := newSession(t, "")
		s.edges[0] = server
		s.runFor(40 * time.Second)
		s.silenceConnections()
		s.isOffline = true
		s.runFor(12 * time.Second)
		s.isOffline = false
		s.runFor(50 * time.Second)
		var displayedTime time.Duration
		for _, interval := range s.intervals {
			if interval.Start-s.captureTime(interval) <= deadline {
				displayedTime += interval.End - interval.Start
			}
		}
		_, watchedTime, onTime := s.sumReports()
		assert.InDelta(t, displayedTime.Seconds()/102, onTime.Seconds()/watchedTime.Seconds(), 0.02, server)
	}
}

func TestPlayerThatLeavesACDNIsNotCountedTwice(t *testing.T) {
	s := startCDNSession(t, 1, backup)
	s.requests = nil
	for countRequests(s, func(request player.Request) bool { return request.Telemetry.IsSet }) == 0 {
		s.runFor(10 * time.Millisecond)
	}
	var delay, duration time.Duration
	for _, request := range s.requests {
		_, _ = fmt.Sscanf(request.Parameters, "attempt=0&report=%d.%d", &delay, &duration)
	}
	s.setFault(firstCDN, faultKilled)
	for _, expected := range []struct {
		duration   time.Duration
		parameters string
	}{{(delay+duration)*time.Millisecond - 20*time.Millisecond, "counted=1"}, {time.Second, ""}} {
		s.requests = nil
		s.runFor(expected.duration)
		isBackupPlaylist := func(request player.Request) bool {
			return request.Kind == player.RequestPlaylist && request.Source.Server == backup
		}
		assert.Positive(t, countRequests(s, isBackupPlaylist))
		assert.Zero(t, countRequests(s, func(request player.Request) bool {
			return isBackupPlaylist(request) && request.Parameters != expected.parameters
		}))
		s.runFor(20 * time.Millisecond)
	}
}
