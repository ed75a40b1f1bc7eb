package packager

import (
	"time"

	"vaselka/internal/media"
)

// captureOrder keeps an encoder from publishing frames that were captured before the newest part of another.
type captureOrder struct {
	source media.Source
	// lostStreamKeyID is the key of a lost timeline's last encoder, if etcd has missed that encoder.
	lostStreamKeyID string
	// publishedTime is an upper bound on the capture time of the newest part. Like session.captureTime it is on this node's
	// clock, and is calculated from ages, because the dates of two encoders may come from different wall clocks.
	publishedTime time.Time
}

// resumeCaptureOrder bounds the capture time of the parts that earlier writers have emitted.
func (p *Packager) resumeCaptureOrder(now time.Time) {
	switch {
	case p.last != nil:
		p.publishedTime = now.Add(-p.last.SourceDelay - time.Duration(p.gapCount)*gapDuration)
	case p.HasStarted():
		p.source, p.publishedTime = p.config.InheritedSource, now.Add(-p.config.FencedDuration)
	case p.config.MaxFirstFrameAge > 0:
		p.publishedTime = now.Add(-p.config.MaxFirstFrameAge)
	}
}

// SetEncoder names the current session's encoder, which may have had earlier sessions, and its stream key.
func (p *Packager) SetEncoder(encoderID uint64, streamKeyID string) {
	p.session.encoderID, p.session.streamKeyID = encoderID, streamKeyID
}

// GetSource returns the source of the broadcast's newest part.
func (p *Packager) GetSource() media.Source { return p.source }

// IsSuperseded reports whether another encoder has replaced the one whose newest part has committedSequence.
func (p *Packager) IsSuperseded(encoderID, committedSequence uint64) bool {
	p.loadLostState()
	return p.source.Supersedes(encoderID, committedSequence)
}

// IsSessionStale reports whether the current session's newest frame was captured before another encoder's part.
func (p *Packager) IsSessionStale() bool {
	s := p.session
	return !s.hasStarted && s.encoderID != p.source.EncoderID && s.captureTime.Before(p.publishedTime)
}

// recordSource is called for each part.
func (p *Packager) recordSource(sequence uint64) {
	s := p.session
	if p.publishedTime = selectLaterTime(p.publishedTime, s.captureTime); s.encoderID != p.source.EncoderID {
		p.source = media.Source{EncoderID: s.encoderID, FirstSequence: sequence}
	}
}
