package origin

import (
	"cmp"
	"time"

	"vaselka/internal/origin/native"
	"vaselka/internal/origin/packager"
)

// When a standby replaces the encoder that is on the air. This file has no I/O and no clock. See journal/backup-streams.md.

const (
	// steadySwitchDelay is the time without a part after which a steady standby takes over. An unsteady one waits until a gap is almost
	// due, so two streams that arrive in bursts do not alternate.
	steadySwitchDelay   = time.Second
	unsteadySwitchDelay = packager.LossTimeout - native.OfferInterval
	// takeoverSwitchDelay is how much later than a standby the previous writer's encoder may reach a new writer.
	takeoverSwitchDelay = 600 * time.Millisecond
	// A standby whose offers were maxOfferInterval apart shows that this node may have stalled. The other encoder's frames then get
	// stallRecoveryDelay to arrive.
	maxOfferInterval   = 4 * native.OfferInterval
	stallRecoveryDelay = 2 * native.OfferInterval
	// The capture margin is the round trip to the standby, within these bounds. Its frames look newer than they are by their way
	// to its node, and from there to the writer.
	minCaptureMargin = 50 * time.Millisecond
	maxCaptureMargin = 300 * time.Millisecond
)

// activeStream describes the encoder that is on the air.
type activeStream struct {
	// progressTime is the latest of its newest part, the start of its session, and the end of a delay that the cluster has caused.
	progressTime time.Time
	// publishedTime is the capture time of its newest frame.
	publishedTime time.Time
	// hasLeft reports that it is known to send no more, and isExpected that it has not reached this writer yet.
	hasLeft, isExpected bool
	// isDistant reports that it is expected from another region, and may still be on its way.
	isDistant bool
}

// standbyStream describes the encoder that stands by.
type standbyStream struct {
	offer native.Offer
	// offerTime is the arrival of offer, or zero. answerTime is when the encoder was told to stand by.
	offerTime, answerTime time.Time
	// resumptionTime is the arrival of the last offer that followed maxOfferInterval.
	resumptionTime time.Time
	roundTrip      time.Duration
	history        fingerprintHistory
	// minKeyframeAge is the least age of an offered keyframe, or 0.
	minKeyframeAge time.Duration
	// lag is the result of measureLag.
	lag time.Duration
}

func (s *standbyStream) recordOffer(offer native.Offer, now time.Time) {
	if s.offerTime.IsZero() {
		s.roundTrip = now.Sub(s.answerTime)
	} else if now.Sub(s.offerTime) >= maxOfferInterval {
		s.resumptionTime = now
	}
	s.offer, s.offerTime = offer, now
	s.history.addSignature(offer.Signature, now)
	for _, keyframe := range offer.Keyframes {
		s.minKeyframeAge = min(cmp.Or(s.minKeyframeAge, keyframe.Age), keyframe.Age)
	}
}

// selectSwitchEntry returns the entry from which the standby must take over, at the time of its newest offer. There is none until
// it has a keyframe that was captured after all published frames, so the other encoder may resume without a loss until then.
func (s *standbyStream) selectSwitchEntry(active activeStream) (entry uint64, isDue bool) {
	delay := unsteadySwitchDelay
	switch {
	case active.hasLeft:
		delay = 0
	case active.isDistant:
		return 0, false
	case active.isExpected:
		delay = takeoverSwitchDelay
	case s.offer.IsSteady:
		delay = steadySwitchDelay - min(s.roundTrip, maxCaptureMargin) // Its first frames arrive a round trip after the switch.
	}
	if s.offerTime.Sub(active.progressTime) < delay || s.offerTime.Sub(s.resumptionTime) < min(delay, stallRecoveryDelay) {
		return 0, false
	}
	earliestTime := active.publishedTime.Add(min(max(s.roundTrip, minCaptureMargin), maxCaptureMargin) + max(s.lag, s.selectDelayCorrection()))
	for _, keyframe := range s.offer.Keyframes {
		if !s.offerTime.Add(-keyframe.Age).Before(earliestTime) {
			return keyframe.Entry, true
		}
	}
	return 0, false
}
