package checker

import (
	"cmp"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/m3u8"
)

// P3: a blocking playlist request is answered within 3 part durations, with the part or an explicit retry-later,
// and never with a stale playlist.
var (
	ruleLateAnswer        = rule{P3, "answered late"}
	ruleMissingPart       = rule{P3, "200 without the requested part"}
	ruleStalePlaylist     = rule{P3, "stale playlist"}
	ruleUnclearRefusal    = rule{P3, "neither the part nor retry-later"}
	ruleMalformedPlaylist = rule{P3, "malformed playlist"}
)

const (
	answerDeadline = 600 * time.Millisecond
	freshnessBound = 600 * time.Millisecond
	// longAnswerDeadline allows as long for writing as answerDeadline does.
	longAnswerDeadline = 3200 * time.Millisecond
	// tierLifetime is max-age=1 in a cache that counts whole seconds of the wall clock, as nginx does.
	tierLifetime = 2 * time.Second
	// readBacklog is how long a client that runs again may take to reach one socket.
	readBacklog = 20 * time.Millisecond
	// delayRetention exceeds the longest request plus sweepInterval.
	delayRetention = time.Minute
)

// deadlineState defers the verdict on a late answer until the events that could explain it have been read.
type deadlineState struct {
	lateAnswers []*exchange
	// delays lists the periods in which a client did not read its sockets.
	delays map[loopKey][]period
}

// loopKey identifies an event loop of one recording process. Loop 0 is the process's goroutines.
type loopKey struct{ source, loop int }

func (e *exchange) arrivalTime() history.Time { return cmp.Or(e.ArrivalTime, e.EndTime) }

func (e *exchange) getAnswerDeadline() time.Duration {
	if e.isLongHold {
		return longAnswerDeadline
	}
	return answerDeadline
}

// getCacheLifetime returns the age that caches may have added to a playlist. A CDN must not reuse a plain one.
func (c *checker) getCacheLifetime(e *exchange) time.Duration {
	if e.isOnCDN && e.isBlocking {
		return max(c.options.CacheLifetime, c.faults.cdnLifetime)
	}
	return c.options.CacheLifetime
}

func (c *checker) checkBlockingAnswer(e *exchange) {
	c.report.countCheck(P3)
	if e.isOnCDN && e.Status >= http.StatusInternalServerError {
		c.report.RetryLaterCount++ // Its form may be the cache's own.
		return
	}
	if e.HasLinkDelay || e.isOnCDN {
		c.report.UntimedAnswerCount++
	} else if c.report.TimedAnswerCount++; e.arrivalTime().Sub(e.SendTime) > e.getAnswerDeadline() {
		c.deadlines.lateAnswers = append(c.deadlines.lateAnswers, e)
	}
	switch e.Status {
	case http.StatusOK:
	case 0, http.StatusUnauthorized, http.StatusForbidden:
		if e.Status != 0 || e.IsAborted {
			e.viewer.lastRefusal = e
		}
	case http.StatusServiceUnavailable:
		c.report.RetryLaterCount++
		if e.RetryAfter == "" || !strings.Contains(e.CacheControl, "no-store") || strings.TrimSpace(e.Text) == "" {
			c.reportExchange(ruleUnclearRefusal, e, "503 with Retry-After %q, Cache-Control %q and reason %q",
				e.RetryAfter, e.CacheControl, e.Text)
		}
	default:
		// Any other status is right only for a channel that is not live, or a part that is not imminent.
		// checkEndOfStream judges the end of a stream.
		seen := c.findNewestBefore(e.channel.newest, e.sendInstant())
		isImminent := seen.time != 0 && e.position.Sequence <= seen.position.Sequence+1
		if isImminent && !e.isEndOfListedStream() && e.SendTime.Sub(seen.time) < retrievalWindow && !c.faults.isDeleted(e.channelName, period{seen.time, e.EndTime}) {
			c.reportExchange(ruleUnclearRefusal, e, "status %d %q, although %v was listed at %v", e.Status, e.Text, seen.position, seen.time)
		}
	}
}

// checkEarlierRefusal takes a playlist with status 200. A 401 or 403 is right only if the viewer has lost its access, and
// an abort only if the server has failed, so the same URL must not work directly afterwards.
func (c *checker) checkEarlierRefusal(e *exchange) {
	refusal := e.viewer.lastRefusal
	if refusal == nil || refusal.Server != e.Server || path.Dir(refusal.Path) != path.Dir(e.Path) || e.SendTime < refusal.EndTime {
		return
	}
	e.viewer.lastRefusal = nil
	mayHaveFailed := e.EndTime.Sub(refusal.EndTime) > answerDeadline ||
		c.faults.hasOverlap(period{refusal.SendTime.Add(-minRecoveryTime), e.EndTime}, func(fault *history.Fault) bool { return !fault.IsBackground })
	if refusal.Status != 0 || !mayHaveFailed {
		c.reportExchange(ruleUnclearRefusal, refusal, "status %d %q, although the viewer got a playlist at %v", refusal.Status, refusal.Text, e.EndTime)
	}
}

// checkLateAnswers judges the slow requests that ended before limit.
func (c *checker) checkLateAnswers(limit history.Time) {
	c.deadlines.lateAnswers = slices.DeleteFunc(c.deadlines.lateAnswers, func(e *exchange) bool {
		if e.EndTime >= limit {
			return false
		}
		request := period{e.SendTime.Add(-c.options.ClockTolerance), e.EndTime.Add(c.options.ClockTolerance)}
		if c.faults.isUnreachable(e.Server, request) || e.isDelayedByBackoff() {
			c.report.UnreachableAnswerCount++
			return true
		}
		if elapsed, delay := e.arrivalTime().Sub(e.SendTime), c.sumObserverDelay(e); elapsed-delay > e.getAnswerDeadline() {
			c.reportExchange(ruleLateAnswer, e, "status %d after %v, of which the client was not running for %v", e.Status, elapsed, delay)
		} else {
			c.report.UndecidedAnswerCount++
		}
		return true
	})
	for loop, delays := range c.deadlines.delays {
		c.deadlines.delays[loop] = slices.DeleteFunc(delays, func(delay period) bool { return c.now.Sub(delay.end) > delayRetention })
	}
}

// sumObserverDelay returns how much of a request's measured time the client itself can have caused. The kernel's own
// measurement decides that exactly. Without it, it is a delay at the moment of sending, and the unbroken delay that
// lasted until the answer was read. Any other only overlaps the server's wait. The second kind matters with an
// ArrivalTime too, which belongs to the last packet of a read, however late that is.
func (c *checker) sumObserverDelay(e *exchange) time.Duration {
	request := period{e.SendTime, e.arrivalTime()}
	if e.WireTime != 0 {
		return request.end.Sub(request.start) - e.WireTime
	}
	running := period{e.SendTime, e.EndTime}
	for _, delay := range slices.Backward(c.deadlines.delays[loopKey{e.source, e.viewer.Loop}]) {
		if delay.start <= e.SendTime {
			running.start = max(running.start, delay.end)
		}
		if delay.end >= running.end.Add(-readBacklog) {
			running.end = min(running.end, delay.start)
		}
	}
	return request.end.Sub(request.start) - running.overlap(request)
}

func (c *checker) checkPlaylistFreshness(e *exchange, playlist *m3u8.Playlist) {
	c.report.countCheck(P3)
	newest := playlist.NewestPart()
	if e.isBlocking && !playlist.IsEnded {
		hasPart := e.hasPart && !newest.IsBefore(e.position)
		if hasSegment := !e.hasPart && e.position.Sequence < playlist.NextPart().Sequence; !hasPart && !hasSegment {
			c.reportExchange(ruleMissingPart, e, "newest part is %v", newest)
		}
	}
	// The edge confirmed its playlist at most freshnessBound before it answered, and it answered after SendTime.
	limit := instant{e.source, e.SendTime.Add(-freshnessBound - c.getCacheLifetime(e))}
	if seen := c.findNewestBefore(e.channel.newest, limit); newest.IsBefore(seen.position) {
		c.reportExchange(ruleStalePlaylist, e, "newest part is %v, but %v was listed at %v", newest, seen.position, seen.time)
	}
}
