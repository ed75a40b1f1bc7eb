package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/internal/origin/native"
)

var policyStartTime = time.Unix(1_800_000_000, 0)

// measureSwitchDelay returns the time without a part after which a standby takes over, if it offers a new keyframe every 10 ms
// from firstOfferDelay on. Its previous offer arrived together with the last part.
func measureSwitchDelay(active activeStream, isSteady bool, roundTrip, firstOfferDelay time.Duration) time.Duration {
	active.progressTime, active.publishedTime = policyStartTime, policyStartTime.Add(-time.Second)
	standby := standbyStream{answerTime: policyStartTime.Add(-roundTrip)}
	offer := native.Offer{Keyframes: []native.OfferedKeyframe{{Entry: 1}}, IsSteady: isSteady}
	standby.recordOffer(offer, policyStartTime)
	for delay := firstOfferDelay; delay < time.Minute; delay += 10 * time.Millisecond {
		standby.recordOffer(offer, policyStartTime.Add(delay))
		if _, isDue := standby.selectSwitchEntry(active); isDue {
			return delay
		}
	}
	return time.Minute
}

func TestSwitchDelayDependsOnBothStreams(t *testing.T) {
	const millisecond = time.Millisecond
	assert.Equal(t, 1000*millisecond, measureSwitchDelay(activeStream{}, true, 0, 0), "steady standby")
	assert.Equal(t, 750*millisecond, measureSwitchDelay(activeStream{}, true, 250*millisecond, 0), "distant standby")
	assert.Equal(t, 700*millisecond, measureSwitchDelay(activeStream{}, true, 2*time.Second, 0), "round trip above maxCaptureMargin")
	assert.Equal(t, 1400*millisecond, measureSwitchDelay(activeStream{}, false, 0, 0), "unsteady standby")
	assert.Equal(t, 600*millisecond, measureSwitchDelay(activeStream{isExpected: true}, true, 0, 0), "new writer")
	assert.Equal(t, time.Minute, measureSwitchDelay(activeStream{isExpected: true, isDistant: true}, true, 0, 0), "encoder is on its way from another region")
	assert.Zero(t, measureSwitchDelay(activeStream{hasLeft: true}, false, 0, 0), "encoder has left")
	assert.Equal(t, 3200*millisecond, measureSwitchDelay(activeStream{}, true, 0, 3*time.Second), "writer was paused for 3 s")
}

func TestSwitchStartsAtTheFirstKeyframeAfterThePublishedFrames(t *testing.T) {
	active := activeStream{publishedTime: policyStartTime, hasLeft: true}
	standby := standbyStream{offerTime: policyStartTime.Add(time.Second)}
	for entry, captureOffset := range []time.Duration{-500, 0, 49, 50, 249, 250, 299} {
		keyframe := native.OfferedKeyframe{Entry: uint64(entry), Age: time.Second - captureOffset*time.Millisecond}
		standby.offer.Keyframes = append(standby.offer.Keyframes, keyframe)
	}
	for roundTrip, expectedEntry := range map[time.Duration]uint64{0: 3, 250 * time.Millisecond: 5} {
		standby.roundTrip = roundTrip
		entry, isDue := standby.selectSwitchEntry(active)
		assert.True(t, isDue, "round trip %v", roundTrip)
		assert.Equal(t, expectedEntry, entry, "round trip %v", roundTrip)
	}
	standby.roundTrip = 300 * time.Millisecond
	_, isDue := standby.selectSwitchEntry(active)
	assert.False(t, isDue, "no keyframe is newer by the round trip")
}
