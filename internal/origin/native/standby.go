package native

import (
	"cmp"
	"context"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
	"vaselka/internal/transport/wait"
	"vaselka/internal/transport/wire"
)

// A standby is a session that waits for the failure of the encoder that is on the air. It keeps its frames, and sends the writer only
// offers, which say where it could start. The writer accepts it on the same connection. See journal/backup-streams.md.

const (
	// OfferInterval is the longest time between two offers. A keyframe is offered at once.
	OfferInterval = 100 * time.Millisecond
	// standbyBacklogAge is the age of the oldest frame that a standby keeps.
	standbyBacklogAge = 3 * time.Second
	// keyframeLeadTime covers the audio and the other tracks that are written before a keyframe, and belong with it.
	keyframeLeadTime        = 100 * time.Millisecond
	maxOfferedKeyframeCount = 8
	// maxMeasuredDelay is the source delay up to which a frame's CaptureTime is believed.
	maxMeasuredDelay = 3 * time.Second
	// A stream is steady if its video has not stalled for minStallDuration within steadyDuration.
	minStallDuration = 700 * time.Millisecond
	steadyDuration   = 5 * time.Second

	// MaxBroadcastWait is how long a backup waits for its show to start. It asks every broadcastPollInterval.
	MaxBroadcastWait      = 3 * time.Minute
	broadcastPollInterval = 500 * time.Millisecond
)

// Offer describes the frames that a standby holds.
type Offer struct {
	// Keyframes is in the order of capture.
	Keyframes []OfferedKeyframe
	// VideoAge is the time since the newest video frame was written.
	VideoAge time.Duration
	// IsSteady reports that the video has not stalled recently.
	IsSteady bool
	// ConnectionAge is as in a Hello, whose Date has advanced by as much.
	ConnectionAge time.Duration
	Signature     Signature
}

// OfferedKeyframe is a keyframe at which a standby can start.
type OfferedKeyframe struct {
	// Entry is the Acceptance.ResumeEntry that selects it.
	Entry uint64
	// Age is the time since its capture.
	Age time.Duration
}

func (o *Offer) visitFields(f *codec.Fields) {
	codec.List(f, 1, &o.Keyframes, func(keyframe *OfferedKeyframe, f *codec.Fields) {
		codec.Uint(f, 1, &keyframe.Entry)
		f.Duration(2, &keyframe.Age, time.Microsecond)
	})
	f.Duration(2, &o.VideoAge, time.Microsecond)
	f.Bool(3, &o.IsSteady)
	f.Duration(4, &o.ConnectionAge, time.Microsecond)
	f.Message(5, o.Signature.visitFields)
}

func unmarshalOffer(body []byte) (Input, error) {
	offer := new(Offer)
	if len(body) > maxControlMessageSize {
		return Input{}, NewRefusal(ReasonInvalidInput, "offer has %d bytes, limit %d", len(body), maxControlMessageSize)
	} else if _, err := codec.Unmarshal(body, offer.visitFields); err != nil {
		return Input{}, NewRefusal(ReasonInvalidInput, "offer: %v", err)
	}
	return Input{Offer: offer}, nil
}

// standbyAnswer is the body of typeStandby.
type standbyAnswer struct{ broadcastID media.TimelineID }

func (a *standbyAnswer) visitFields(f *codec.Fields) { codec.Uint(f, 1, &a.broadcastID) }

// StandBy answers a hello that has CanStandBy. The encoder then sends offers, until Accept or Refuse.
func (c *EncoderConn) StandBy(broadcastID media.TimelineID) {
	c.endPostponement()
	_ = c.conn.Send(typeStandby, codec.Marshal(nil, (&standbyAnswer{broadcastID}).visitFields)) // Receive returns the failure.
}

// standbyState belongs to a Publisher, whose mutex guards it.
type standbyState struct {
	// conn is nil unless the session stands by. timer then sends the offers.
	conn  *wire.Conn
	timer *time.Timer
	// videoTime is when the newest video frame was written, and stallEndTime when the last stall ended.
	videoTime, stallEndTime time.Time
	// signature is that of the next offer.
	signature pendingSignature
}

func isVideo(frame media.Frame) bool { return frame.Track != media.AudioTrack }

func isLeadingKeyframe(frame media.Frame) bool { return frame.Track == 0 && frame.IsKeyframe }

func (s *standbyState) recordBatch(batch *Batch, now time.Time) {
	if !slices.ContainsFunc(batch.Frames, isVideo) {
		return
	}
	if !s.videoTime.IsZero() && now.Sub(s.videoTime) >= minStallDuration {
		s.stallEndTime = now
	}
	s.videoTime = now
}

// listKeyframes returns the newest keyframes that no writer has been sent. Their ages agree with a Signature that has catchUp.
func (b *backlog) listKeyframes(now time.Time, catchUp time.Duration) (keyframes []OfferedKeyframe) {
	leadIndex := 0
	for index := range b.batches {
		queued := &b.batches[index]
		keyframeIndex := slices.IndexFunc(queued.Frames, isLeadingKeyframe)
		if keyframeIndex < 0 || queued.isSent {
			continue
		}
		for leadIndex < index && queued.writeTime.Sub(b.batches[leadIndex].writeTime) > keyframeLeadTime {
			leadIndex++
		}
		sourceDelay := queued.writeTime.Sub(queued.Frames[keyframeIndex].CaptureTime)
		if sourceDelay < -keyframeLeadTime || sourceDelay > maxMeasuredDelay {
			sourceDelay = cmp.Or(queued.SourceDelay.Duration, media.AssumedSourceDelay)
		}
		sourceDelay += max(catchUp-queued.Signature.CatchUp, 0)
		keyframes = append(keyframes, OfferedKeyframe{Entry: b.batches[leadIndex].FirstEntry, Age: now.Sub(queued.writeTime) + sourceDelay})
	}
	return keyframes[max(len(keyframes)-maxOfferedKeyframeCount, 0):]
}

// standBy sends offers until the writer answers them, and returns that answer.
func (c *connector) standBy(conn *wire.Conn, body []byte) (message wire.Message, err error) {
	var answer standbyAnswer
	if _, err := codec.Unmarshal(body, answer.visitFields); err != nil {
		return message, err
	}
	c.config.Logger.Info("standing by, because another encoder is on the air", "is_backup", c.config.IsBackup)
	c.silent.clear()
	c.busySince, c.pendingCount = time.Time{}, 0
	c.retry.resetFailures()
	if c.config.OnAudience != nil {
		c.config.OnAudience(media.Audience{Rungs: media.AllRungs}) // The viewers of any rung may need it at once.
	}
	c.publisher.attachStandby(conn, answer.broadcastID)
	defer c.publisher.detachStandby()
	for message, err = conn.Receive(); err == nil && (message.Type == typeNotice || message.Type == typeRegions); message, err = conn.Receive() {
		if err := c.handleMessage(conn, message); err != nil {
			return message, err
		}
	}
	return message, err
}

// waitForBroadcast delays the next attempt of a backup whose show has not started. It returns an error if the session must end.
func (c *connector) waitForBroadcast(ctx context.Context) error {
	c.retry.resetFailures()
	c.regions.resetFailures()
	c.stopSearch()
	if c.publisher.isFinishing() {
		return ErrClosed
	} else if time.Since(cmp.Or(c.config.OpenTime, c.startTime)) > MaxBroadcastWait {
		return NewRefusal(ReasonEnded, "channel %q has had no broadcast for %v, and a backup stream starts none", c.config.Channel, MaxBroadcastWait)
	}
	wait.Sleep(ctx, broadcastPollInterval)
	return nil
}

// isAwaitingBroadcast reports that the session is a backup, and has not joined a broadcast.
func (p *Publisher) isAwaitingBroadcast() bool {
	return p.config.IsBackup && p.GetIdentity().BroadcastID == 0
}

func (p *Publisher) isFinishing() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.finishBody != nil
}

func (p *Publisher) attachStandby(conn *wire.Conn, broadcastID media.TimelineID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The encoder's parts have been superseded, which is no reason to refuse it after a switch.
	p.identity.ContinuesBroadcast, p.identity.BroadcastID, p.identity.CommittedSequence = true, broadcastID, 0
	p.standby.conn, p.statistics.IsStandby, p.isFinishSent = conn, true, false
	for index := range p.backlog.batches {
		if queued := &p.backlog.batches[index]; len(queued.Frames) > 0 {
			p.standby.signature.add(queued.Signature, queued.writeTime)
		}
	}
	p.standby.timer = time.AfterFunc(OfferInterval, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.sendOffer()
	})
	p.sendOffer()
	p.markAccepted()
}

func (p *Publisher) detachStandby() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.standby.timer.Stop()
	p.standby.conn, p.standby.signature = nil, pendingSignature{}
}

// endStandby removes the frames before the keyframe that the writer has selected. The caller holds the mutex.
func (p *Publisher) endStandby(acceptance Acceptance) {
	if p.statistics.IsStandby && !acceptance.IsResumed {
		p.backlog.release(acceptance.ResumeEntry)
	}
	p.statistics.IsStandby = false
}

// holdForSwitch takes the batch that has just joined a standby's backlog. The caller holds the mutex.
func (p *Publisher) holdForSwitch(batch *Batch, now time.Time) {
	p.backlog.removeWhile(func(queued *queuedBatch) bool {
		return now.Sub(queued.writeTime) > standbyBacklogAge || p.backlog.size > MaxBacklogSize/2
	})
	if len(batch.Frames) > 0 {
		p.standby.signature.add(batch.Signature, now)
	}
	if slices.ContainsFunc(batch.Frames, isLeadingKeyframe) {
		p.sendOffer()
	}
}

// sendOffer sends a standby's offer or its request to finish. The caller holds the mutex. The receiving goroutine handles a failure.
func (p *Publisher) sendOffer() {
	switch s, now := &p.standby, time.Now(); {
	case s.conn == nil || p.isFinishSent:
	case p.finishBody != nil:
		p.isFinishSent = true
		_ = s.conn.Send(typeFinish, p.finishBody)
	default:
		offer := Offer{VideoAge: min(now.Sub(s.videoTime), time.Hour), Signature: s.signature.take(now)}
		offer.Keyframes = p.backlog.listKeyframes(now, offer.Signature.CatchUp)
		offer.IsSteady = offer.VideoAge < minStallDuration && now.Sub(s.stallEndTime) >= steadyDuration
		if !p.config.OpenTime.IsZero() {
			offer.ConnectionAge = now.Sub(p.config.OpenTime)
		}
		_ = s.conn.Send(typeOffer, codec.Marshal(nil, offer.visitFields))
		s.timer.Reset(OfferInterval)
	}
}
