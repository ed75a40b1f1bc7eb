package origin

import (
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
)

// A broadcast has up to two encoders: a primary and a backup. One is on the air, and the other stands by. They change places only when
// the first fails.

// standbySession is the encoder that stands by. Its zero value means that there is none.
type standbySession struct {
	conn *native.EncoderConn
	standbyStream
}

// mustStandBy reports whether hello is from the other of the two encoders.
func (b *broadcast) mustStandBy(hello *native.Hello) bool {
	b.inheritHostSession()
	return hello.CanStandBy && !hello.IsEndRequest && hello.IsBackup != b.hostSession.IsBackup
}

func (b *broadcast) attachStandby(conn *native.EncoderConn, now time.Time) error {
	hello := &conn.Hello
	if previous := b.standby.conn; previous != nil {
		switch {
		case hello.SessionID == previous.Hello.SessionID && hello.Attempt <= previous.Hello.Attempt:
			return native.NewRefusal(native.ReasonUnavailable, "connection attempt %d arrived after attempt %d", hello.Attempt, previous.Hello.Attempt)
		case hello.EncoderID != previous.Hello.EncoderID && b.standby.isReady(now):
			return native.NewRefusal(native.ReasonBusy, "channel %q has a primary and a backup encoder", hello.Channel)
		}
		b.refuseStandby(errReplaced)
	}
	b.setStandby(standbySession{conn, standbyStream{answerTime: now}})
	conn.StandBy(b.writer.BroadcastID())
	b.logger.Info("encoder stands by", "host_node", hello.HostSession.NodeName, "is_backup", hello.IsBackup, "is_forwarded", conn.IsForwarded)
	return nil
}

// isReady reports whether the standby has recent video. It gets sessionTimeout for its first offer.
func (s *standbySession) isReady(now time.Time) bool {
	if s.offerTime.IsZero() {
		return now.Sub(s.answerTime) < sessionTimeout
	}
	return now.Sub(s.offerTime)+s.offer.VideoAge < packager.LossTimeout
}

func (s *standbySession) buildReport(now time.Time) *status.Standby {
	if s.conn == nil {
		return nil
	}
	return &status.Standby{NodeName: s.conn.Hello.HostSession.NodeName, IsBackup: s.conn.Hello.IsBackup, IsReady: s.isReady(now)}
}

func (b *broadcast) setStandby(standby standbySession) {
	if b.standby.conn == nil && standby.conn != nil {
		b.service.metrics.standbyCount.Inc()
	} else if b.standby.conn != nil && standby.conn == nil {
		b.service.metrics.standbyCount.Dec()
	}
	b.standby = standby
	b.health.setStandby(standby)
}

// refuseStandby disconnects the standby, if there is one.
func (b *broadcast) refuseStandby(refusal *native.Refusal) {
	if conn := b.standby.conn; conn != nil {
		b.setStandby(standbySession{})
		conn.Refuse(refusal)
		b.service.RecordRefusal(b.writer.Channel, refusal)
	}
}

func (b *broadcast) handleStandbyInput(input *encoderInput) {
	switch {
	case input.err != nil:
		b.logger.Info("standby encoder disconnected", "error", input.err)
		b.setStandby(standbySession{})
	case input.IsFinish && input.EndsBroadcast && !input.conn.Hello.IsBackup:
		b.endBroadcast(errEndedByHost)
	case input.IsFinish:
		b.setStandby(standbySession{})
		input.conn.ConfirmFinish()
	case input.Offer == nil:
		b.refuseStandby(native.NewRefusal(native.ReasonInvalidInput, "a standby sent frames before its acceptance"))
	default:
		b.standby.recordOffer(*input.Offer, input.arrivalTime)
		b.alignStandby()
		b.health.setStandby(b.standby)
		if entry, isDue := b.standby.selectSwitchEntry(b.describeActiveStream(input.arrivalTime)); isDue && !b.isSuspended {
			b.switchToStandby(entry)
		}
	}
}

func (b *broadcast) alignStandby() {
	standby, correction := &b.standby, time.Duration(0)
	if !b.session.history.newest.SourceDelay.IsMeasured {
		correction = b.packager.FindDelayCorrection(b.session.encoderID).Calculate(b.session.history.newest.CatchUp)
	}
	encoderID, transitDelay := standby.conn.Hello.EncoderID, min(standby.roundTrip, maxCaptureMargin)/2
	catchUp := standby.history.newest.CatchUp
	previousLag, previous := b.packager.FindStandbyLag(encoderID, catchUp), b.lagReference
	reference := lagReference{b.session.encoderID, encoderID, b.session.history.newest.CatchUp + correction}
	if b.session.history.newest.IsEmpty() { // A new connection has had no signature yet.
		reference.shift = previous.shift
	}
	isMeasured := previous.activeEncoderID == reference.activeEncoderID && previous.standbyEncoderID == encoderID
	if isMeasured {
		previousLag += reference.shift - previous.shift
	}
	b.lagReference = lagReference{}
	if standby.lag, isMeasured = measureLag(&b.session.history, &standby.history, correction, transitDelay, previousLag, isMeasured); isMeasured {
		b.lagReference = reference
	}
	if active := &b.session.history.newest; active.Lookahead > 0 && standby.conn.Hello.HasDates && standby.minKeyframeAge > 0 && standby.history.newest.IsEmpty() {
		standby.lag = estimateLag(active, standby.inferSignature(active.Lookahead), correction)
	}
	b.packager.SetStandbyLag(encoderID, standby.lag, catchUp)
}

func (b *broadcast) describeActiveStream(now time.Time) activeStream {
	active := activeStream{progressTime: b.progressTime, publishedTime: b.packager.GetPublishedTime()}
	if b.session.conn == nil {
		active.hasLeft = b.hostSession.EndCause != "" || b.session.isFinishing && !b.session.changesFormat
		active.isExpected = b.session.attempt == 0
		active.isDistant = b.awaitsDistantEncoder(now)
	}
	if b.packager.IsLossMarked() {
		return active
	}
	if b.hasOverdueWork(now) || b.service.config.Replication.LacksCPU() {
		active.progressTime = now
	} else if b.clusterDelayEndTime.After(active.progressTime) {
		active.progressTime = b.clusterDelayEndTime
	}
	return active
}

// switchToStandby starts the standby's session at entry. The other encoder stands by when it connects again.
func (b *broadcast) switchToStandby(entry uint64) {
	standby, now := b.standby, b.time()
	hello := &standby.conn.Hello
	if cause := b.findRevocation(metadata.NewStreamKey(hello.StreamKey).ID()); cause != nil {
		b.refuseStandby(cause)
		return
	}
	if err := b.startSession(hello, now); err != nil {
		b.refuseStandby(native.GetRefusal(err))
		return
	}
	b.logger.Warn("switching to the standby encoder", "host_node", hello.HostSession.NodeName, "is_backup", hello.IsBackup)
	b.service.metrics.switchCount.Inc()
	b.setStandby(standbySession{})
	date := hello.Date
	if !date.IsZero() {
		date = date.Add(standby.offer.ConnectionAge - hello.ConnectionAge)
	}
	b.session.nextEntry = entry
	b.lagReference = lagReference{}
	b.packager.SetStandbyLag(0, 0, 0)
	b.packager.SetDelayCorrection(packager.DelayCorrection{Duration: standby.selectDelayCorrection(), CatchUp: standby.history.newest.CatchUp})
	b.packager.RecordAcceptance(date, standby.roundTrip, now)
	b.acceptEncoder(standby.conn, false)
}
