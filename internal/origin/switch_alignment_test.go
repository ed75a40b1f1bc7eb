package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/media"
	"vaselka/internal/origin/native"
)

// buildHistory returns that of a stream which has dated frame index at index * 100 ms + lag, for 8 s.
func buildHistory(lag time.Duration, description native.Signature, hashFrame func(index int) int) *fingerprintHistory {
	history := new(fingerprintHistory)
	for step := range 80 {
		elapsed := time.Duration(step) * 100 * time.Millisecond
		description.Fingerprints = []native.Fingerprint{{Hash: uint32(hashFrame(1000 + int((elapsed-lag)/(100*time.Millisecond))))}}
		history.addSignature(description, policyStartTime.Add(elapsed))
	}
	return history
}

func TestLagIsMeasuredFromFramesThatOccurOnce(t *testing.T) {
	const previousLag = 700 * time.Millisecond
	moving, still := func(index int) int { return index }, func(index int) int { return index % 10 }
	other := func(index int) int { return -index }
	plain := native.Signature{SourceDelay: media.SourceDelay{Duration: media.AssumedSourceDelay}}
	for name, test := range map[string]struct {
		hashActive, hashStandby func(int) int
		lag, expected           time.Duration
	}{
		"slower":            {moving, moving, 2 * time.Second, 2 * time.Second},
		"faster":            {moving, moving, -time.Second, -time.Second},
		"still":             {still, still, 2 * time.Second, previousLag},
		"different content": {moving, other, 2 * time.Second, 0},
		"repetition":        {moving, moving, maxStandbyLag + time.Second, 0},
	} {
		assert.Equal(t, test.expected, measureFirstLag(buildHistory(0, plain, test.hashActive), buildHistory(test.lag, plain, test.hashStandby), 0, 0, previousLag), name)
	}
	active, standby := buildHistory(0, plain, moving), buildHistory(time.Second, plain, moving)
	assert.Equal(t, 1200*time.Millisecond, measureFirstLag(active, standby, 300*time.Millisecond, 100*time.Millisecond, 0), "correction and transit")
	assert.Equal(t, previousLag, measureFirstLag(new(fingerprintHistory), standby, 0, 0, previousLag), "new writer")
}

func TestLagWithoutSharedFramesIsTheOmittedLookahead(t *testing.T) {
	const millisecond = time.Millisecond
	describe := func(sourceDelay, lookahead time.Duration) native.Signature {
		return native.Signature{SourceDelay: media.SourceDelay{Duration: sourceDelay * millisecond}, Lookahead: lookahead * millisecond}
	}
	live, measured := describe(1300, 1000), describe(400, 1000)
	measured.SourceDelay.IsMeasured = true
	for name, test := range map[string]struct {
		active, standby native.Signature
		expected        time.Duration
	}{
		"equal lookahead":          {live, describe(300, 1000), time.Second},
		"shorter lookahead":        {live, describe(300, 700), 700 * millisecond},
		"longer lookahead":         {live, describe(300, 2000), time.Second},
		"no lookahead":             {live, describe(300, 0), 0},
		"lookahead in the delay":   {live, describe(1000, 700), 0},
		"standby with a clock":     {live, measured, 0},
		"standby without a frame":  {live, native.Signature{}, 0},
		"recording, then live OBS": {describe(300, 1000), live, 0},
	} {
		active, standby := buildHistory(0, test.active, func(index int) int { return index }), &fingerprintHistory{newest: test.standby}
		assert.Equal(t, test.expected, measureFirstLag(active, standby, 0, 0, 0), name)
	}
}

func TestCorrectionKeepsAMeasuredDelayAndTheLeastEstimate(t *testing.T) {
	selectCorrection := func(lag time.Duration, delay media.SourceDelay) time.Duration {
		standby := standbyStream{lag: lag, history: fingerprintHistory{newest: native.Signature{SourceDelay: delay}}}
		return standby.selectDelayCorrection()
	}
	assert.Equal(t, time.Second, selectCorrection(time.Second, media.SourceDelay{Duration: time.Second}))
	assert.Equal(t, -700*time.Millisecond, selectCorrection(-2*time.Second, media.SourceDelay{Duration: time.Second}))
	assert.Zero(t, selectCorrection(time.Second, media.SourceDelay{Duration: time.Second, IsMeasured: true}))
}

// measureFirstLag is measureLag for a writer that has had no shared frames.
func measureFirstLag(active, standby *fingerprintHistory, activeCorrection, transitDelay, previousLag time.Duration) time.Duration {
	lag, _ := measureLag(active, standby, activeCorrection, transitDelay, previousLag, false)
	return lag
}
