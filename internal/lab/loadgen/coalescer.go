package loadgen

import (
	"time"

	"vaselka/internal/lab/encoder"
	"vaselka/internal/lab/httpclient"
	"vaselka/internal/lab/shaper"
	"vaselka/player"
)

const (
	// minPartInterval is the time from the end of a part to the last frame of the next one, less a margin for the
	// offset between machines' clocks.
	minPartInterval = 130 * time.Millisecond
	// maxCoalescingTime bounds the wait if the program dates are wrong.
	maxCoalescingTime = 150 * time.Millisecond
)

// coalescer lets a viewer's playlist request and part request share a write. A request for a part that cannot exist
// yet would only be held by the edge, so it may wait for a second request without changing any response's time.
// The zero value never delays a request.
type coalescer struct {
	// nextPosition cannot be published before earliestPublication.
	nextPosition        player.Position
	earliestPublication time.Duration
	// waitingConn has an unwritten request, or is nil.
	waitingConn httpclient.Conn
}

// observePlaylist takes the scheduler's time, and the date of its time 0.
func (c *coalescer) observePlaylist(playlist *player.Playlist, now time.Duration, startDate time.Time) {
	if len(playlist.Parts) == 0 || playlist.HasEnded {
		return
	}
	last := &playlist.Parts[len(playlist.Parts)-1]
	captureEnd := last.Date + last.Duration - time.Duration(startDate.UnixNano())
	c.flush()
	c.nextPosition = playlist.Hint
	c.earliestPublication = min(captureEnd+encoder.IngestDelay+minPartInterval, now+maxCoalescingTime)
}

func (c *coalescer) send(conn httpclient.Conn, d *download) {
	request := &d.request
	isHeld := (request.Kind == player.RequestPart || request.IsBlocking) && !request.Position.IsBefore(c.nextPosition)
	if isHeld && c.waitingConn == nil && d.sendTime < c.earliestPublication {
		conn.SendLater(d.name, d)
		c.waitingConn = conn
		return
	}
	conn.Send(d.name, d)
	c.flush()
}

// getFlushTime returns when flush is due.
func (c *coalescer) getFlushTime() time.Duration {
	if c.waitingConn == nil {
		return shaper.Never
	}
	return c.earliestPublication
}

func (c *coalescer) flush() {
	if c.waitingConn != nil {
		c.waitingConn.Flush()
		c.waitingConn = nil
	}
}
