package loadgen

import (
	"time"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/media"
	"vaselka/player"
)

// A viewer that waits only for a part that cannot exist yet can receive nothing until then. Its model and player
// therefore run ahead of the clock, while they and the socket are in the processor's cache, and its requests for that
// part leave early in one write. The edge holds them either way, so no response's time changes. A viewer without a
// request at the edge likewise runs ahead until it makes one.
//
// An unforeseen event, such as a lost connection, reaches the player at the end of the lookahead: late, never early.

const (
	// maxLookahead bounds the lookahead of a viewer without requests, and if the program dates are wrong.
	maxLookahead = 190 * time.Millisecond
	// heldRequestMargin is the time before a part's earliest publication by which requests for it are written.
	heldRequestMargin = 30 * time.Millisecond
)

// lookahead holds a session's unwritten requests.
type lookahead struct {
	// waitingConn is nil, or has unwritten requests that are due at flushTime.
	waitingConn httpclient.Conn
	flushTime   time.Duration
	// hasDueRequest reports that one of them is not held, and so must not leave before flushTime.
	hasDueRequest bool
}

func (s *session) observePlaylist(listed *channel, playlist *player.Playlist) {
	switch next := playlist.NextPart; {
	case !s.runsAhead:
		return
	case next != nil && next.Position == listed.nextPosition:
		listed.captureEnd, listed.nextPosition = listed.captureEnd+next.Duration, next.GetFollowingPosition()
	case len(playlist.Parts) > 0 && !playlist.HasEnded:
		last := &playlist.Parts[len(playlist.Parts)-1]
		listed.captureEnd = last.Date + last.Duration + listed.extraDateDelay - time.Duration(s.worker.config.StartTime.UnixNano())
		listed.nextPosition = playlist.Hint
	default:
		return
	}
	listed.earliestPublication = min(listed.captureEnd+encoder.IngestDelay+media.PartTarget, s.worker.now+maxLookahead)
}

// isHeld reports that the request must wait at the edge until its channel's earliestPublication.
func (d *download) isHeld() bool {
	request := &d.request
	return d.sendTime < d.channel.earliestPublication &&
		(request.Kind == player.RequestPart || request.IsBlocking) && !request.Position.IsBefore(d.channel.nextPosition)
}

// queueHeld precedes the queuing of a request that isHeld.
func (l *lookahead) queueHeld(conn httpclient.Conn, d *download) {
	dueTime := d.channel.earliestPublication - heldRequestMargin
	if l.waitingConn != conn || !l.hasDueRequest && dueTime < l.flushTime {
		l.queue(conn, dueTime)
		l.hasDueRequest = false
	}
}

// queue precedes the queuing of a request or a cancel on conn that is due at sendTime. The held requests wait for it.
func (l *lookahead) queue(conn httpclient.Conn, sendTime time.Duration) {
	if l.waitingConn != conn {
		l.flush()
	}
	l.waitingConn, l.flushTime, l.hasDueRequest = conn, sendTime, true
}

func (l *lookahead) nextFlushTime() time.Duration {
	if l.waitingConn == nil {
		return shaper.Never
	}
	return l.flushTime
}

func (l *lookahead) flush() {
	if l.waitingConn != nil {
		l.waitingConn.Flush()
		l.waitingConn = nil
	}
}

// runAhead runs the viewer until it can receive input. It then writes the requests that are due or held.
func (s *session) runAhead() {
	horizon := s.findHorizon()
	for ; s.scheduler.NextTime() < horizon; horizon = s.findHorizon() {
		s.scheduler.RunUntil(s.scheduler.NextTime())
	}
	if horizon > s.scheduler.Now() && len(s.transport.downloads) > 0 || s.lookahead.nextFlushTime() <= s.worker.now {
		s.lookahead.flush()
	}
}

// findHorizon returns a time before which the viewer receives no input, unless it loses a connection.
func (s *session) findHorizon() time.Duration {
	horizon := min(s.worker.now+maxLookahead, s.leaveTime)
	for _, d := range s.transport.downloads {
		if !d.isHeld() {
			return 0
		}
		horizon = min(horizon, d.channel.earliestPublication)
	}
	if s.IsConnecting() {
		return 0
	}
	return horizon
}
