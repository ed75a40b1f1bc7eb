package player

import (
	"time"

	"vaselka/internal/media"
	"vaselka/player/abr"
	"vaselka/player/latency"
)

// session plays one channel.
type session struct {
	*Player
	strategy Strategy
	// source locates the multivariant playlist.
	source *Source

	state    State
	now      time.Duration
	wakeTime time.Duration
	joinTime time.Duration

	connections    connectionList
	failover       failover
	migration      migration
	retryBudget    retryBudget
	reloads        []reload
	bitrateCeiling int
	refusalStatus  int
	roundTrip      roundTripEstimator
	arrivals       arrivals
	pathway        pathwayState
	telemetry      telemetry

	multivariant *Multivariant
	bitrates     []float64
	// hasShedRung reports that an edge has refused the playlist of a rung above its ceiling.
	hasShedRung bool
	// ladderSequence is the segment in which an edge was last asked for the ladder.
	ladderSequence uint64
	// ladderExpiryTime is when the player learned that the ladder may have changed, or 0.
	ladderExpiryTime time.Duration
	// playlist is the newest media playlist, which belongs to playlistRung.
	playlist     *Playlist
	playlistRung int
	// playlistRequestTime is when the newest request was sent that brought a new part.
	playlistRequestTime time.Duration
	// joinPosition follows the parts of the first playlist.
	joinPosition Position
	// partTime is when the newest part was first listed.
	partTime  time.Duration
	clock     liveClock
	sendClock sendClock
	// knownCues holds the playlist's cues, and the earlier revisions that playback may not have passed.
	knownCues []Cue
	// pendingCues holds the changes up to listedCues that have not been reported.
	listedCues  []Cue
	pendingCues []cueEvent

	queue []entry
	// The first receivedCount entries of queue, at least, are received.
	receivedCount int
	cursor        cursor
	// rung is that of the newest request. nextRung, unless it is noRung, is already chosen for the next segment.
	rung, nextRung  int
	initSections    [media.MaxRungCount]initSection
	absence         absence
	canPredict      bool
	fetchResumeTime time.Duration

	playhead   playhead
	stallCount int
	// deadlineExtension is 0 unless the source is too late for the deadline. Decisions leave it out of every latency.
	deadlineExtension time.Duration

	// playback and fetchState are passed to interfaces, which would move local variables to the heap.
	playback   latency.State
	fetchState abr.State
}

func (s *session) start(now time.Duration) {
	s.now, s.joinTime, s.failover.nextAttemptTime = now, now, now
	s.finishEvent(now)
}

// stop reports the last interval and closes every connection.
func (s *session) stop(now time.Duration) {
	now = s.advance(now)
	s.reportInterval(now, s.playheadOffset(now))
	s.reportRemainingEnds()
	s.closeOthers(0)
	s.discardEntries(s.queue)
	s.queue, s.receivedCount = nil, 0
	s.state, s.playhead.rate, s.wakeTime = StateEnded, 0, Never
}

func (s *session) readStatus(now time.Duration) Status {
	now = s.advance(now)
	status := Status{
		State: s.state, Position: s.playhead.part.Position, Offset: s.playheadOffset(now), Rung: s.playhead.rung,
		Rate: s.playhead.rate, Throughput: s.strategy.Estimator.Throughput(), RefusalStatus: s.refusalStatus, Server: s.findServer(),
	}
	if s.state == StatePlaying || s.state == StateStalled {
		playback := s.measurePlayback(now)
		status.Buffer, status.Latency = convertSeconds(playback.Buffer), convertSeconds(playback.Latency)+s.deadlineExtension
		status.CaptureDate = time.Unix(0, int64(s.playhead.part.Date+status.Offset))
		status.IsSourceDelayMeasured = s.playlist.isSourceDelayMeasured
	}
	if s.playlist != nil {
		if status.CueDate = s.estimateLiveDate(now - convertSeconds(deadlineSeconds)); !status.CaptureDate.IsZero() {
			// The dates before a discontinuity may be those of another encoder's clock.
			status.CueDate = status.CaptureDate.Add(max(status.Latency-convertSeconds(deadlineSeconds), 0))
		}
		if status.IsHostAway = s.playlist.isHostAway; s.isPlaylistCurrent(now) {
			status.Cues = omitExpiredCues(extendOldestRevisions(s.knownCues, status.CueDate), status.CaptureDate, status.CueDate)
		}
	}
	return status
}

// advance begins every event. It returns now, or the previous event's time if that is later.
func (s *session) advance(now time.Duration) time.Duration {
	s.now = max(s.now, now)
	s.advancePlayback(s.now)
	return s.now
}

// finishEvent ends every event handler: it takes the actions that the new state calls for, and computes the wake time.
func (s *session) finishEvent(now time.Duration) {
	if s.state == StateEnded {
		return
	}
	s.wakeTime = Never
	if s.maintainRoute(now); s.route.isAwaited {
		s.wakeAt(s.getStepDeadline())
		return
	}
	if s.playlist != nil {
		s.decodePlayable()
		s.controlPlayback(now)
		s.reportCues(now)
	}
	if s.hasFetchedEverything() {
		s.finishPlayback(now)
		return
	}
	s.maintainConnections(now)
	if s.playlist != nil && s.failover.active != 0 {
		s.reviseFetch(now)
		s.fetchMedia(now)
	}
	s.requestPlaylists(now)
}

func (s *session) hasFetchedEverything() bool {
	return s.playlist != nil && s.playlist.HasEnded &&
		s.playlist.lastPart().Position.IsBefore(s.firstOutstandingPosition())
}

func (s *session) finishPlayback(now time.Duration) {
	s.closeOthers(0)
	if s.playhead.rate == 0 {
		s.finishBroadcast(now)
	} else {
		s.wakeAt(now + s.playlist.partTarget)
	}
}

// finishBroadcast leaves connections open only for a channel that is prefetched.
func (s *session) finishBroadcast(now time.Duration) {
	s.stop(now)
	s.closeIdleConnections(func(idleConnection) bool { return s.nextSource == nil })
}

func (s *session) wakeAt(wakeTime time.Duration) { s.wakeTime = min(s.wakeTime, wakeTime) }
