package player_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vaselka/player"
)

func TestParseBitrateCeiling(t *testing.T) {
	for field, expected := range map[string]int{
		`"edge-1";mb=700`: 700e3,
		`"edge-1";mb=1400;rtt=8, "cdn";etp=96;mb=300`: 300e3,
		`"edge-1";mb=0`:                    1,
		`"edge-1";kmb=5`:                   0,
		`"edge-1";mb=-5`:                   0,
		`"edge-1";mb=99999999999999999999`: 0,
		``:                                 0,
	} {
		assert.Equal(t, expected, player.ParseBitrateCeiling(field), field)
	}
}

func TestMaxBitrateLimitsTheRung(t *testing.T) {
	for bitrate, expectedRung := range map[int]int{1: 0, 1400e3: 2, 2799e3: 2, 0: topRung} {
		s := newSession(t, "")
		s.player.SetMaxBitrate(bitrate)
		s.runFor(20 * time.Second)
		assert.Equal(t, expectedRung, s.getStatus().Rung)
		assert.Zero(t, countRequests(s, func(r player.Request) bool { return r.Rung > expectedRung }))
	}
}

func TestBitrateCeilingAppliesFromTheNextSegment(t *testing.T) {
	s := startSteadySession(t)
	s.runUntilPart(2)
	sequence := s.channel.next.Sequence
	s.bitrateCeiling = 700e3
	s.requireReach(10*time.Second, 0)
	assert.Zero(t, countRequests(s, func(r player.Request) bool {
		return r.Kind == player.RequestPart && r.Position.Sequence > sequence && r.Rung > 1
	}))
}

// An edge whose network is full congests its viewers' links before it sets a ceiling.
func TestBitrateReturnsWhenTheCeilingIsLifted(t *testing.T) {
	s := startSteadySession(t)
	s.bandwidth = 600e3
	s.runFor(5 * time.Second)
	s.bitrateCeiling = 300e3
	s.runFor(20 * time.Second)
	s.bandwidth, s.bitrateCeiling = 20e6, 0
	s.runFor(10 * time.Second)
	assert.Equal(t, topRung, s.getStatus().Rung)
}
