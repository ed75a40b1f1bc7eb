package origin

import (
	"context"
	"errors"
	"time"

	"vaselka/internal/origin/native"
	"vaselka/internal/partlog"
)

var errSuspended = native.NewRefusal(native.ReasonSuspended, "the origin lacks CPU time, and has suspended the channel in favour of those with more viewers")

// routeEncoderWhenAdmitted keeps an encoder waiting on its connection while the origin lacks the CPU time for it. A refusal would
// cost a handshake for each retry, and send the encoder to origins that can only forward it.
func (s *Service) routeEncoderWhenAdmitted(ctx context.Context, encoder *native.EncoderConn) error {
	defer s.config.Replication.WatchQueueDelay(encoder.AnnounceQueueDelay)()
	defer s.setEncoderWaiting(encoder, false)
	for {
		startTime := time.Now()
		if err := s.routeEncoder(ctx, encoder); !errors.Is(err, partlog.ErrOverloaded) {
			return err
		}
		encoder.Postpone(time.Since(startTime))
	}
}

func (s *Service) setEncoderWaiting(encoder *native.EncoderConn, isWaiting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isWaiting {
		s.waitingEncoders[encoder] = true
	} else {
		delete(s.waitingEncoders, encoder)
	}
}

// handleSuspension runs after the writer has been suspended or resumed. The time in between is not the host's absence.
func (b *broadcast) handleSuspension(now time.Time) {
	if b.isSuspended = b.writer.IsSuspended(); b.isSuspended {
		b.logger.Warn("broadcast suspended for lack of CPU time")
		b.refuseEncoder(errSuspended)
		return
	}
	b.logger.Info("broadcast resumed")
	b.packager.RestartLossTimeout(now)
	b.packager.RecordRequestDelay(now)
}
