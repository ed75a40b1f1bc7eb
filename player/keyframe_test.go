package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

// The session's decoder checks that each part has its reference frames.

func TestSwipeStartsAtTheNextKeyframeOfALongInterval(t *testing.T) {
	for secondCount := range time.Duration(8) {
		s := startSteadySession(t)
		s.channel.keyframeSegmentCount = 8
		s.prefetch(nextURL)
		s.runFor((20 + secondCount) * time.Second)
		s.changeChannel(nextURL)
		s.runFor(8 * time.Second)
		assert.Equal(t, player.StatePlaying, s.getStatus().State)
		assert.Less(t, s.getStatus().Latency, deadline)
		s.requireReach(5*time.Second, 0)
	}
}

func TestSegmentWithoutPartTagsIsNotTakenForAKeyframe(t *testing.T) {
	for secondCount := range time.Duration(8) {
		s := newSession(t, "hlsjs")
		s.channel.keyframeSegmentCount = 8
		s.runFor((20 + secondCount) * time.Second)
		s.runOutage(20 * time.Second)
		s.requireRecovery()
	}
}
