package loadgen

import (
	"slices"
	"time"

	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/httpclient"
	"vaselka/internal/lab/network/shaper"
	"vaselka/player"
)

// A viewer that waits only for a part that cannot exist yet can receive nothing until then. Its model and player
// therefore run ahead of the clock, while they and the socket are in the processor's cache, and its requests for that
// part leave early in one write. The edge holds them either way, so no response's time changes.
//
// An unforeseen event, such as a lost connection, reaches the player at the end of the lookahead: late, never early.

const (
	// minPartInterval is the time from the end of a part to the last frame of the next one, less a margin for the
	// offset between machines' clocks.
	minPartInterval = 160 * time.Millisecond
	// maxLookahead bounds the lookahead if the program dates are wrong.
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
	l.earliestPublication = min(captureEnd+encoder.IngestDelay+minPartInterval, now+maxLookahead)
}

// isHeld reports that the edge cannot answer request before earliestPublication.
func (l *lookahead) isHeld(request *player.Request) bool {
	return (request.Kind == player.RequestPart || request.IsBlocking) && !request.Position.IsBefore(l.nextPosition)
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

// runAhead runs the viewer until the next part can exist, or until it needs an earlier answer. It then writes the
// requests that are due.
func (s *session) runAhead() {
	l := &s.lookahead
	endTime := min(l.earliestPublication, s.leaveTime)
	for endTime > s.scheduler.Now() && s.awaitsOnlyNextPart() {
		nextTime := s.scheduler.NextTime()
		if nextTime >= endTime {
			l.flush()
			return
		}
		s.scheduler.RunUntil(nextTime)
	}
	if l.nextFlushTime() <= s.worker.now {
		l.flush()
	}
}

func (s *session) awaitsOnlyNextPart() bool {
	return !s.IsConnecting() && !slices.ContainsFunc(s.transport.downloads, func(d *download) bool {
		return !s.lookahead.isHeld(&d.request)
	})
}
