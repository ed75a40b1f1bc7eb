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

// lookahead holds what a session knows about the next part, and its unwritten requests.
type lookahead struct {
	// nextPosition cannot be published before earliestPublication.
	nextPosition        player.Position
	earliestPublication time.Duration
	// waitingConn is nil, or has unwritten requests that are due at flushTime.
	waitingConn httpclient.Conn
	flushTime   time.Duration
}

// observePlaylist takes the worker's time, and the date of its time 0.
func (l *lookahead) observePlaylist(playlist *player.Playlist, now time.Duration, startDate time.Time) {
	if len(playlist.Parts) == 0 || playlist.HasEnded {
		return
	}
	last := &playlist.Parts[len(playlist.Parts)-1]
	captureEnd := last.Date + last.Duration - time.Duration(startDate.UnixNano())
	l.nextPosition = playlist.Hint
	l.earliestPublication = min(captureEnd+encoder.IngestDelay+media.PartTarget, now+maxLookahead)
}

// isHeld reports that a request that reaches the edge at sendTime must wait there until earliestPublication.
func (l *lookahead) isHeld(request *player.Request, sendTime time.Duration) bool {
	return sendTime < l.earliestPublication &&
		(request.Kind == player.RequestPart || request.IsBlocking) && !request.Position.IsBefore(l.nextPosition)
}

// selectConn precedes the queuing of a request or a cancel on conn. Unless it is held, it is due at sendTime, and the
// held requests wait for it.
func (l *lookahead) selectConn(conn httpclient.Conn, sendTime time.Duration, isHeld bool) {
	if l.waitingConn != conn {
		l.flush()
		l.waitingConn, l.flushTime = conn, l.earliestPublication-heldRequestMargin
	}
	if !isHeld {
		l.flushTime = sendTime
	}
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
		if !s.lookahead.isHeld(&d.request, d.sendTime) {
			return 0
		}
		horizon = min(horizon, s.lookahead.earliestPublication)
	}
	if s.IsConnecting() {
		return 0
	}
	return horizon
}
