package packager

import "time"

// standbyLag is how much later the encoder that stands by dates a frame than the broadcast does. Records carry it, because a writer
// can fail together with the encoder on the air, and its successor then has nothing to measure it from.
type standbyLag struct {
	encoderID uint64
	// duration was measured when the encoder's native.Signature had catchUp.
	duration, catchUp time.Duration
}

// DelayCorrection aligns an ingest node's estimated dates with those of the encoder that its stream has replaced.
type DelayCorrection struct {
	// Duration was measured when the stream's native.Signature had CatchUp.
	Duration, CatchUp time.Duration
}

// Calculate returns the correction for a frame whose signature has catchUp. Duration may include a queue, which the ingest node removes
// from the dates when it drains.
func (c DelayCorrection) Calculate(catchUp time.Duration) time.Duration {
	return max(c.Duration+c.CatchUp-catchUp, min(c.Duration, 0))
}

// GetPublishedTime returns the capture time, on this node's clock, that the first frame of another encoder must not precede. It
// includes the frames that StartSession would flush.
func (p *Packager) GetPublishedTime() time.Time {
	if p.session != nil && p.session.isAnchored() {
		return selectLaterTime(p.publishedTime, p.session.captureTime)
	}
	return p.publishedTime
}

// SetStandbyLag sets the standbyLag of the next records.
func (p *Packager) SetStandbyLag(encoderID uint64, lag, catchUp time.Duration) {
	p.standbyLag = standbyLag{encoderID, lag, catchUp}
}

// FindStandbyLag returns the newest lag that this or an earlier writer has set for encoderID, less what that has caught up since, or 0.
func (p *Packager) FindStandbyLag(encoderID uint64, catchUp time.Duration) time.Duration {
	lag := p.standbyLag
	if lag.duration == 0 {
		if lost := p.loadLostState(); lost != nil {
			lag = lost.standbyLag
		}
	}
	if lag.encoderID != encoderID {
		return 0
	}
	return DelayCorrection{lag.duration, lag.catchUp}.Calculate(catchUp)
}

// SetDelayCorrection adds correction to the estimated source delay of the current session, before its first frame.
func (p *Packager) SetDelayCorrection(correction DelayCorrection) {
	p.session.delayCorrection = correction
}

// SetCatchUp takes the native.Signature.CatchUp of the current session's next frames.
func (p *Packager) SetCatchUp(catchUp time.Duration) { p.session.catchUp = catchUp }

// FindDelayCorrection returns the correction of the newest session, also of a lost timeline, if that was encoderID's. It is 0 otherwise.
func (p *Packager) FindDelayCorrection(encoderID uint64) DelayCorrection {
	newest := p.session
	if lost := p.loadLostState(); lost != nil && (newest == nil || newest.encoderID != encoderID) {
		newest = lost.session
	}
	if newest == nil || newest.encoderID != encoderID {
		return DelayCorrection{}
	}
	return newest.delayCorrection
}

// getAppliedCorrection returns by how much the dates of the current batch precede those that its ingest node has given it.
func (d *frameDates) getAppliedCorrection() time.Duration {
	if d.declaredDelay.IsMeasured {
		return 0
	}
	return d.delayCorrection.Calculate(d.catchUp)
}
