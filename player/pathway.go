package player

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// A CDN answers from its cache, which has each playlist and each error for a second, and hides the player from the edge.
// journal/cdn-player.md has the measurements of each rule.

const (
	// errorLifetime exceeds the time for which a cache keeps an error.
	errorLifetime = 2500 * time.Millisecond
	// attemptDelay is what each refusal adds to the least time between two playlist requests to a CDN.
	attemptDelay = 50 * time.Millisecond
	// maxSkippedPartCount keeps a blocking request within the two segments that an edge accepts.
	maxSkippedPartCount = 9

	// A CDN is slow if a playlist is maxCDNLag later than the earliest ones, or if even those take maxCDNRoundTrip.
	maxCDNLag       = 250 * time.Millisecond
	maxCDNRoundTrip = 400 * time.Millisecond
	// It is also slow if its parts are maxCDNLag later than its playlists, for minLatePartCount playlists in a row.
	minLatePartCount = 5
	// A cache answers its waiting viewers in turn, and adds no send time of its own. A playlist's lag on an idle link therefore counts
	// as server delay up to maxCacheDelay.
	maxCacheDelay = 100 * time.Millisecond
	// The time between two comparisons with the backup doubles from migrationInterval, at most maxComparisonDoublingCount times.
	maxComparisonDoublingCount = 4

	// reportLead is how long before the end of its lease a player may send the next report.
	reportLead = 1500 * time.Millisecond
	// maxAdvisedTime bounds the times of a CDNAdvice.
	maxAdvisedTime = 30 * time.Second
)

// CDNAdvice is what an edge tells all viewers of a CDN.
type CDNAdvice struct {
	// ReportInterval is the mean time between a player's reports.
	ReportInterval time.Duration
	// LeaveDuration, unless it is 0, is the time within which the player should ask the router for another pathway.
	LeaveDuration time.Duration
}

// ParseCDNAdvice reads "report;dur=N" and "leave;dur=N" in a playlist's Server-Timing field.
func ParseCDNAdvice(serverTiming string) CDNAdvice {
	return CDNAdvice{
		ReportInterval: min(parseTimingMetric(serverTiming, "report;dur="), maxAdvisedTime),
		LeaveDuration:  min(parseTimingMetric(serverTiming, "leave;dur="), maxAdvisedTime),
	}
}

// HandleCDNAdvice reports the result of ParseCDNAdvice for a RequestPlaylist, before HandlePlaylist. Without it, a viewer
// on a CDN is not counted, and stays on one that is being closed. It causes no action.
func (p *Player) HandleCDNAdvice(request RequestID, advice CDNAdvice) {
	if s := &p.current; advice != (CDNAdvice{}) {
		if index := s.findReload(request); index >= 0 && s.reloads[index].connection == s.failover.active {
			s.pathway.advice = advice
		}
	}
}

// IsOnCDN reports whether the playlist's URL is one that all viewers share.
func (s *Source) IsOnCDN() bool { return s.isOnCDN }

func isCDNDirectory(directory string) bool {
	return strings.Contains(directory[:max(strings.LastIndex(directory, "/live/"), 0)], "/cdn/")
}

// pathwayState is what a session needs on a CDN.
type pathwayState struct {
	advice CDNAdvice
	// attemptCount is the number of playlist refusals since the last new part, and refusalExpiry the time at which caches have
	// dropped the last one. mediaAttemptCount and mediaRefusalExpiry are the same for media.
	attemptCount, mediaAttemptCount   int
	refusalExpiry, mediaRefusalExpiry time.Duration

	polling pollDetector
	// isSlow describes the newest playlist.
	isSlow             bool
	latePartCount      int
	comparisonCount    int
	nextComparisonTime time.Duration

	// leaseEnd is when the next report is due, or 0. The edge counts the viewer until then, if hasLease.
	leaseEnd, leaseDuration time.Duration
	hasLease                bool
}

func (s *session) isOnCDN(slot *connection) bool { return s.activeSource(slot.edgeIndex, 0).isOnCDN }

// selectParameters returns Request.Parameters, and whether they make the request reach an edge with a report.
func (s *session) selectParameters(slot *connection, request *Request) (parameters string, hasReport bool) {
	state, isActive := &s.pathway, slot.id == s.failover.active
	switch {
	case !request.Source.isOnCDN:
		if request.Kind != RequestPlaylist || !state.hasLease {
			return "", false
		}
		if isActive {
			state.leaseDuration = 0 // This edge measures the viewing time from now on.
		}
		if s.now < state.leaseEnd {
			return "counted=1", false
		}
		return "", false
	case request.Kind == RequestMultivariant:
		return "attempt=" + strconv.FormatUint(s.ladderSequence, 10), false
	case request.Kind != RequestPlaylist && s.now < state.mediaRefusalExpiry:
		return formatAttempt(state.mediaAttemptCount), false
	case request.Kind != RequestPlaylist:
		return "", false
	case s.playlist == nil: // A cached playlist would set the live clock up to a second late.
		return s.formatReport(0, 0, 0), true
	case !isActive || state.leaseEnd == 0 || s.now < state.leaseEnd-reportLead:
		return formatAttempt(state.attemptCount), false
	}
	// A session ends on average halfway through a lease, so each lease is credited with one half at its start, and the other at its end.
	delay, previousDuration := max(state.leaseEnd-s.now, 0), state.leaseDuration
	state.leaseDuration = state.advice.ReportInterval/2 + s.drawTime(state.advice.ReportInterval)
	state.leaseEnd, state.hasLease = s.now+delay+state.leaseDuration, true
	return s.formatReport(delay, state.leaseDuration, (previousDuration+state.leaseDuration)/2), true
}

func formatAttempt(count int) string {
	if count == 0 {
		return "attempt=0"
	}
	return "attempt=" + strconv.Itoa(count)
}

func (s *session) formatReport(leaseDelay, leaseDuration, viewingTime time.Duration) string {
	return fmt.Sprintf("%s&report=%d.%d.%d.%d", formatAttempt(s.pathway.attemptCount),
		leaseDelay.Milliseconds(), leaseDuration.Milliseconds(), viewingTime.Milliseconds(), int64(s.random.Float64()*math.MaxUint32))
}

// drawTime returns a uniform time below limit, in whole milliseconds.
func (s *session) drawTime(limit time.Duration) time.Duration {
	return time.Duration(s.random.Float64()*float64(limit.Milliseconds())) * time.Millisecond
}

// selectAwaitedPosition returns the position for a blocking request to a CDN. That has each older playlist in its cache, so
// a player that is behind names the newest part that should exist.
func (s *session) selectAwaitedPosition(now time.Duration) Position {
	position := s.playlist.Hint
	for count := 0; count < maxSkippedPartCount && s.canPredict && now >= s.pathway.refusalExpiry; count++ {
		next, _ := s.playlist.part(getFollowingPosition(position))
		if s.clock.earliestArrival(&next) > now+s.roundTrip.minimum {
			break
		}
		position = next.Position
	}
	return position
}

// translateCDNRefusal returns the refusal as an edge would have given it. A CDN's own errors, and those of one of its
// edges, count as a late part: another request may succeed, and the player leaves if none does.
func translateCDNRefusal(response refusal) refusal {
	switch {
	case response.status == statusNotFound && response.reason != "" && response.reason != "not-live":
		response.status = statusUnavailable
	case response.status >= statusServerError && (response.reason == "" || response.reason == "draining"):
		return refusal{status: statusUnavailable}
	}
	return response
}

// recordCDNRefusal makes the next request for a playlist another URL, which needs not wait for the error's expiry.
func (s *session) recordCDNRefusal(now time.Duration, slot *connection, refused reload) {
	s.pathway.attemptCount++
	s.pathway.refusalExpiry = now + errorLifetime
	slot.retryTime = min(slot.retryTime, refused.requestTime+time.Duration(s.pathway.attemptCount)*attemptDelay)
}

// recordCDNMediaRefusal does the same for media, unless that does not exist.
func (s *session) recordCDNMediaRefusal(now time.Duration, response refusal) {
	if response.status == statusNotFound {
		return
	}
	if now >= s.pathway.mediaRefusalExpiry {
		s.pathway.mediaAttemptCount = 0
	}
	s.pathway.mediaAttemptCount++
	s.pathway.mediaRefusalExpiry = now + errorLifetime
}

// reviewPathway follows each new part, whose playlist took lag longer from the edge than the earliest ones. A slow CDN and a
// slow link look alike, so the player compares the CDN with its backup unless a lower bitrate can still help.
func (s *session) reviewPathway(now time.Duration, active *connection, lag, waitTime time.Duration) {
	state := &s.pathway
	state.attemptCount, state.isSlow = 0, false
	if !s.isOnCDN(active) {
		state.advice.LeaveDuration, state.polling, state.latePartCount = 0, pollDetector{}, 0
		return
	}
	if interval := state.advice.ReportInterval; state.leaseEnd == 0 && interval > 0 {
		// A uniform phase makes the expected number of reports proportional to the length of a session, however short.
		state.leaseEnd, state.leaseDuration = now+reportLead+s.drawTime(interval), interval
	}
	isLinkIdle := now-s.arrivals.lastByteTime > maxBackToBackTime
	state.polling.addPlaylist(now, lag, waitTime)
	if state.latePartCount++; s.measurePartWait(now) <= maxCDNLag {
		state.latePartCount = 0
	}
	if clock := &s.sendClock; isLinkIdle || state.polling.isPolling {
		cacheDelay := min(lag, maxCacheDelay, maxServerDelay-clock.serverDelay)
		if state.polling.isPolling {
			cacheDelay = min(lag, pollPeriod)
			lag -= cacheDelay
		}
		s.roundTrip.lastLinkLag -= cacheDelay
		clock.serverDelay += cacheDelay
		clock.peakServerDelay = max(clock.peakServerDelay, clock.serverDelay)
	}
	state.isSlow = lag > maxCDNLag && (isLinkIdle || s.rung == 0) || s.roundTrip.minimum > maxCDNRoundTrip
	switch {
	case s.migration.startTime != 0 || s.findConnection(s.migration.connection) != nil:
	case state.advice.LeaveDuration > 0:
		s.migration = migration{preferredIndex: routerIndex, startTime: now + s.drawTime(state.advice.LeaveDuration)}
	case (state.isSlow || state.hasLateParts()) && now >= state.nextComparisonTime:
		if now > state.nextComparisonTime+migrationInterval<<maxComparisonDoublingCount {
			state.comparisonCount = 0
		}
		state.nextComparisonTime = now + migrationInterval<<min(state.comparisonCount, maxComparisonDoublingCount)
		state.comparisonCount++
		s.leaveEdge(now, !state.hasLateParts()) // Playlists cannot show which pathway has the earlier parts.
	}
}

func (p *pathwayState) hasLateParts() bool { return p.latePartCount >= minLatePartCount }

// measurePartWait returns how long the last part or the awaited one has been overdue on an idle link, beyond getAllowedPartWait.
// It is 0 if playlists are late too.
func (s *session) measurePartWait(now time.Duration) time.Duration {
	if s.roundTrip.lastLag > maxCacheDelay {
		return 0
	}
	wait := s.arrivals.lastPartWait
	if index := s.findFirstOutstanding(); index < len(s.queue) {
		wait = max(wait, s.measureIdleWait(now, &s.queue[index]))
	}
	return wait - s.getAllowedPartWait()
}

// measureIdleWait returns how late the first byte of a part is. It is 0 if that has waited behind another part.
func (s *session) measureIdleWait(now time.Duration, transfer *entry) time.Duration {
	firstByteTime := now
	if transfer.hasHeaders {
		firstByteTime = transfer.firstByteTime
	}
	if firstByteTime <= s.arrivals.lastCompletionTime+maxBackToBackTime {
		return 0
	}
	return firstByteTime - max(s.clock.earliestArrival(&transfer.Part), transfer.requestTime+s.roundTrip.minimum)
}
