package origin

import (
	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// The writer records what the node that holds a host's connection tells it, and infers nothing from a lost connection
// to that node. See journal/health.md.

var errSessionEndRecorded = native.NewRefusal(native.ReasonEnded, "the session has ended")

func (b *broadcast) setHostSession(session media.HostSession) {
	b.hostSession = session
	b.health.setHostSession(session)
}

// inheritHostSession continues from the record before this writer's, which a new timeline may load only later.
func (b *broadcast) inheritHostSession() {
	if b.hostSession != (media.HostSession{}) {
		return
	}
	if b.writer.Last != nil {
		b.setHostSession(b.writer.Last.HostSession)
	} else if lost := b.writer.NewestLoaded(); lost != nil && b.packager.HasStarted() {
		b.setHostSession(lost.HostSession)
	}
}

// recordSessionEnd ignores the end of an encoder that another one has replaced.
func (b *broadcast) recordSessionEnd(encoderID uint64, cause media.SessionEndCause) {
	if b.inheritHostSession(); b.hostSession.EncoderID == encoderID && b.hostSession.EndCause == "" {
		b.logger.Info("session ended", "host_node", b.hostSession.NodeName, "cause", cause)
		session := b.hostSession
		session.EndCause = cause
		b.setHostSession(session)
	}
}

// serveSessionEnd answers a hello of native.ReportSessionEnd.
func (b *broadcast) serveSessionEnd(conn *native.EncoderConn) error {
	err := b.call(func() error {
		b.recordSessionEnd(conn.Hello.EncoderID, conn.Hello.HostSession.EndCause)
		return nil
	})
	if err == nil {
		conn.RefuseAndLinger(errSessionEndRecorded)
	}
	return err
}
