package origin

import (
	"sync"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

const (
	// audienceTimeout is the time without a barrier after which no edge has the channel.
	audienceTimeout = 1500 * time.Millisecond
	// A transcoder is told a number of viewers that has changed by 1/viewerCountResolution.
	viewerCountResolution = 8
)

// audienceState connects the fan-out tree with a broadcast's transcoder.
type audienceState struct {
	mutex       sync.Mutex
	watched     media.Audience
	watchedTime time.Time

	// sent is the newest report on sentConn. Both belong to the broadcast's goroutine.
	sent     media.Audience
	sentConn *native.EncoderConn
}

// ObserveAudience is fanout.Config.OnWatchedRungs.
func (s *Service) ObserveAudience(channel string, rungs media.RungSet, viewerCount int) {
	b := s.findBroadcast(channel)
	if b == nil {
		return
	}
	state := &b.audience
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if rungs&^state.watched.Rungs > 1 {
		// A viewer waits for the new rung, so the report does not wait for the next commit. A stopped broadcast needs none.
		go func() { _ = b.call(func() error { b.reportAudience(); return nil }) }()
	}
	state.watched, state.watchedTime = media.Audience{Rungs: rungs, ViewerCount: viewerCount}, time.Now()
}

func (s *audienceState) getWatched() media.Audience {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.watchedTime) > audienceTimeout {
		s.watched = media.Audience{}
	}
	return s.watched
}

// reportAudience tells a transcoder which of its tracks are watched or recorded, if that has changed.
func (b *broadcast) reportAudience() {
	conn, state := b.session.conn, &b.audience
	if conn == nil || !conn.Hello.Format.Video[0].Rung.IsTranscoded {
		return
	}
	audience := state.getWatched()
	recorded := b.service.config.Channels.Cached(b.writer.Channel).Value.Settings.SelectDemandedRungs(b.packager.GetLadder())
	audience.Rungs = b.packager.MapRungsToTracks(audience.Rungs | recorded)
	change := max(audience.ViewerCount-state.sent.ViewerCount, state.sent.ViewerCount-audience.ViewerCount)
	if conn != state.sentConn || audience.Rungs != state.sent.Rungs || change*viewerCountResolution > state.sent.ViewerCount {
		state.sent, state.sentConn = audience, conn
		conn.ReportAudience(audience)
	}
}
