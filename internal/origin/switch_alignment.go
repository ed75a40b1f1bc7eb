package origin

import (
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// Dates without an encoder's clock are estimates, so two streams can date one frame differently. The writer measures that difference,
// the standby's lag, from their content. This file has no I/O and no clock. See journal/backup-streams.md.

const (
	// maxStandbyLag is the largest difference between the dates of one frame that is taken for latency, and not for a repetition in the show.
	maxStandbyLag = 5 * time.Second
	// A fingerprintHistory covers historyDuration, in at most maxHistoryLength fingerprints.
	historyDuration  = maxStandbyLag + 3*time.Second
	maxHistoryLength = 4 * native.MaxFingerprintCount
	// minMatchCount equal frames prove a lag.
	minMatchCount = 3
)

type datedFingerprint struct {
	hash uint32
	// captureTime is on this node's clock.
	captureTime time.Time
}

// fingerprintHistory holds the recent signatures of one encoder.
type fingerprintHistory struct {
	// newest has no fingerprints.
	newest       native.Signature
	fingerprints []datedFingerprint
}

// addSignature takes the time from which the fingerprints' ages count.
func (h *fingerprintHistory) addSignature(signature native.Signature, referenceTime time.Time) {
	if signature.IsEmpty() {
		return
	}
	if change := signature.CatchUp - h.newest.CatchUp; change != 0 {
		for index := range h.fingerprints {
			h.fingerprints[index].captureTime = h.fingerprints[index].captureTime.Add(-change)
		}
	}
	h.newest = native.Signature{SourceDelay: signature.SourceDelay, Lookahead: signature.Lookahead, CatchUp: signature.CatchUp}
	for _, fingerprint := range signature.Fingerprints {
		h.fingerprints = append(h.fingerprints, datedFingerprint{fingerprint.Hash, referenceTime.Add(-fingerprint.Age)})
	}
	for len(h.fingerprints) > maxHistoryLength || h.measureSpan() > historyDuration {
		h.fingerprints = h.fingerprints[1:]
	}
}

func (h *fingerprintHistory) measureSpan() time.Duration {
	if len(h.fingerprints) == 0 {
		return 0
	}
	return h.getEndTime().Sub(h.fingerprints[0].captureTime)
}

func (h *fingerprintHistory) getEndTime() time.Time {
	return h.fingerprints[len(h.fingerprints)-1].captureTime
}

// indexUniqueFrames returns capture times by hash. It omits the frames that recur, as those of silence do.
func (h *fingerprintHistory) indexUniqueFrames() map[uint32]time.Time {
	counts, captureTimes := map[uint32]int{}, map[uint32]time.Time{}
	for _, fingerprint := range h.fingerprints {
		if counts[fingerprint.hash]++; counts[fingerprint.hash] == 1 {
			captureTimes[fingerprint.hash] = fingerprint.captureTime
		} else {
			delete(captureTimes, fingerprint.hash)
		}
	}
	return captureTimes
}

// lagReference describes the active stream to which a standby's lag refers. It is zero unless this writer has measured that lag from shared frames.
type lagReference struct {
	activeEncoderID, standbyEncoderID uint64
	// shift is by how much the active stream's catch-up and its correction have moved the broadcast's dates earlier.
	shift time.Duration
}

// measureLag returns how much later standby dates a frame than the broadcast does. The broadcast's dates precede those of active by
// activeCorrection, and the standby's signatures have been on their way for transitDelay. previousLag stays without new evidence.
// isMeasured reports that the result, or with wasMeasured previousLag, derives from shared frames.
func measureLag(active, standby *fingerprintHistory, activeCorrection, transitDelay, previousLag time.Duration, wasMeasured bool) (_ time.Duration, isMeasured bool) {
	activeTimes, standbyTimes := active.indexUniqueFrames(), standby.indexUniqueFrames()
	var lags []time.Duration
	for hash, standbyTime := range standbyTimes {
		if activeTime, isShared := activeTimes[hash]; isShared && standbyTime.Sub(activeTime).Abs() <= maxStandbyLag {
			lags = append(lags, standbyTime.Sub(activeTime))
		}
	}
	if len(lags) >= minMatchCount {
		slices.Sort(lags)
		return (lags[len(lags)/2] - transitDelay + activeCorrection).Round(time.Millisecond), true
	}
	isDifferent := min(len(activeTimes), len(standbyTimes)) >= minMatchCount && min(active.measureSpan(), standby.measureSpan()) > maxStandbyLag+time.Second &&
		active.getEndTime().Sub(standby.getEndTime()).Abs() < time.Second
	if (previousLag != 0 || wasMeasured) && !isDifferent {
		return previousLag, wasMeasured
	}
	return estimateLag(&active.newest, &standby.newest, activeCorrection), false
}

// estimateLag returns the lag of a standby that shares no frame with active. A lookahead that its estimated source delay omits may be
// a live encoder's, so it counts, up to the broadcast's delay. The result is never negative, because active may be a recording.
func estimateLag(active, standby *native.Signature, activeCorrection time.Duration) time.Duration {
	if active.Lookahead == 0 || standby.SourceDelay.IsMeasured || standby.IsEmpty() {
		return 0
	}
	delay := min(active.SourceDelay.Duration+activeCorrection, media.AssumedSourceDelay+standby.Lookahead)
	return max(delay-standby.SourceDelay.Duration, 0)
}

// inferSignature describes a standby whose ingest node sends no signature, as during an upgrade from e70ce452. A keyframe is first
// offered within native.OfferInterval of its source delay. The encoder is assumed to have lookahead.
func (s *standbyStream) inferSignature(lookahead time.Duration) *native.Signature {
	delay := max(s.minKeyframeAge-native.OfferInterval, media.AssumedSourceDelay)
	return &native.Signature{SourceDelay: media.SourceDelay{Duration: delay}, Lookahead: lookahead}
}

// selectDelayCorrection returns what is added to the standby's source delay, so that it continues the broadcast's dates. A measured
// delay stays, and an estimate does not fall below that of an encoder without a lookahead.
func (s *standbyStream) selectDelayCorrection() time.Duration {
	delay := s.history.newest.SourceDelay
	if delay.IsMeasured {
		return 0
	}
	return max(s.lag, min(media.AssumedSourceDelay-delay.Duration, 0))
}
