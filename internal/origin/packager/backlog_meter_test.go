package packager_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// uplinkSimulator has one rung, no audio and an uplink of limited speed.
type uplinkSimulator struct {
	*simulator
	// Unless isAgeKnown, entries wait in the network, so their age includes only the time before connectionTime.
	isAgeKnown     bool
	connectionTime time.Time
}

// newUplinkSimulator returns a simulator that has run for 5 s.
func newUplinkSimulator(t *testing.T, clockOffset time.Duration, isAgeKnown bool) *uplinkSimulator {
	settings := getDefaultSettings()
	settings.rungCount, settings.hasAudio, settings.clockOffset = 1, false, clockOffset
	s := newSimulator(t, settings)
	s.runFor(5 * time.Second)
	s.isStalled = true
	return &uplinkSimulator{simulator: s, isAgeKnown: isAgeKnown, connectionTime: epoch}
}

// runAtSpeed captures for duration, while the uplink carries speed times the stream's bitrate.
func (s *uplinkSimulator) runAtSpeed(duration time.Duration, speed int) {
	for endTime := s.now.Add(duration); s.now.Before(endTime); {
		s.step()
		s.deliverCount(speed)
	}
}

func (s *uplinkSimulator) deliverCount(count int) {
	for range min(count, len(s.unacknowledged)-s.sentCount) {
		next := s.unacknowledged[s.sentCount]
		age := max(s.connectionTime.Sub(next.writeTime), 0)
		if s.sentCount++; s.isAgeKnown {
			age = s.now.Sub(next.writeTime)
		}
		require.NoError(s.t, s.packager.AddFrame(next.number, &next.frame, age, s.now))
		s.collectOutputs()
	}
}

// replaceWriter gives a new packager only the entries that its predecessor had.
func (s *uplinkSimulator) replaceWriter() {
	sentCount := s.sentCount
	s.takeOver()
	s.connectionTime = s.now
	s.deliverCount(sentCount)
}

// sumDurations returns the sums of the records' Duration and RepeatedDuration.
func (s *simulator) sumDurations() (total, repeated time.Duration) {
	for _, output := range s.outputs {
		total, repeated = total+media.TicksToDuration(output.Record.Duration), repeated+output.Record.RepeatedDuration
	}
	return total, repeated
}

func TestUnrepeatedDurationOfAStallIsTheElapsedTime(t *testing.T) {
	type phase struct{ seconds, speed int }
	for name, phases := range map[string][]phase{
		"backlog catches up":          {{15, 0}, {4, 3}, {10, 3}},
		"backlog arrives in a burst":  {{15, 0}, {1, 20}, {5, 20}},
		"host stays late":             {{15, 0}, {17, 1}, {15, 0}, {17, 1}},
		"host catches up in part":     {{15, 0}, {3, 3}, {20, 1}},
		"host catches up much later":  {{15, 0}, {40, 1}, {20, 2}},
		"second stall in the backlog": {{15, 0}, {3, 3}, {10, 0}, {20, 3}},
	} {
		for _, isAgeKnown := range []bool{false, true} {
			for _, hasTakeovers := range []bool{false, true} {
				for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
					t.Run(fmt.Sprintf("%s,age=%t,takeovers=%t,offset=%v", name, isAgeKnown, hasTakeovers, clockOffset), func(t *testing.T) {
						s := newUplinkSimulator(t, clockOffset, isAgeKnown)
						for _, phase := range phases {
							s.runAtSpeed(time.Duration(phase.seconds)*time.Second, phase.speed)
							if hasTakeovers {
								s.replaceWriter()
							}
						}
						total, repeated := s.sumDurations()
						maxShortfall := 500 * time.Millisecond
						if name == "host stays late" { // Up to 1.5 s of each stall have no gap.
							maxShortfall = 2 * packager.LossTimeout
						}
						require.LessOrEqual(t, total-repeated, s.now.Sub(epoch))
						require.GreaterOrEqual(t, total-repeated, s.now.Sub(epoch)-maxShortfall)
					})
				}
			}
		}
	}
}

func TestNothingIsRepeatedWithoutGapsWhoseFramesFollow(t *testing.T) {
	for name, run := range map[string]func(*uplinkSimulator){
		"stalls without a gap": func(s *uplinkSimulator) {
			for range 5 {
				s.runAtSpeed(900*time.Millisecond, 0)
				s.runAtSpeed(2*time.Second, 3)
			}
		},
		"absence": func(s *uplinkSimulator) {
			s.advanceTo(s.now.Add(15 * time.Second))
			s.startSession(s.hostSettings)
		},
		"late host reconnects": func(s *uplinkSimulator) {
			s.runAtSpeed(15*time.Second, 0)
			s.runAtSpeed(10*time.Second, 1)
			s.startSession(s.hostSettings)
		},
		"new timeline in an absence": func(s *uplinkSimulator) {
			s.advanceTo(s.now.Add(15 * time.Second))
			s.startTimeline(0, 0, true)
			s.advanceTo(s.now.Add(5 * time.Second))
			s.startSession(s.hostSettings)
		},
		"late host reconnects to a new timeline": func(s *uplinkSimulator) {
			s.runAtSpeed(15*time.Second, 0)
			s.runAtSpeed(10*time.Second, 1)
			s.startTimeline(7*time.Second, 0, false)
			s.startSession(s.hostSettings)
		},
		"clock steps back in an absence": func(s *uplinkSimulator) {
			s.advanceTo(s.now.Add(15 * time.Second))
			s.clockOffset = -time.Hour
			s.startSession(s.hostSettings)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newUplinkSimulator(t, 0, false)
			run(s)
			s.runAtSpeed(20*time.Second, 3)
			_, repeated := s.sumDurations()
			require.Zero(t, repeated)
		})
	}
}

// startTimeline replaces the packager with one of a new timeline, which continues the same encoder after outage. It has loaded all
// records but the last unloadedCount.
func (s *uplinkSimulator) startTimeline(outage time.Duration, unloadedCount int, wasHostAway bool) {
	lost, source, sentCount := s.outputs[len(s.outputs)-1-unloadedCount].Record.Header, s.packager.GetSource(), s.sentCount
	var err error
	s.packager, err = packager.New(packager.Config{}, s.now) // It has not started, so it lists no gap.
	require.NoError(s.t, err)
	s.runAtSpeed(outage, 0)
	s.packager, err = packager.New(packager.Config{
		FirstSequence: lost.Sequence + firstSequence, InheritedLadder: lost.Ladder, InheritedSource: source, FindLostRecord: func() *media.Header { return &lost },
		WasHostAway: wasHostAway && lost.Kind == media.KindGap,
	}, s.now)
	require.NoError(s.t, err)
	require.NoError(s.t, s.packager.StartSession(uint64(s.sessionID), s.buildFormat(), s.now))
	s.sentCount, s.connectionTime = 0, s.now
	s.deliverCount(sentCount)
}

func TestNewTimelineWithinAStallOrItsBacklogRepeatsNoTime(t *testing.T) {
	type phase struct{ seconds, speed int }
	// A new timeline starts between each two lists of phases.
	for name, timelines := range map[string][][]phase{
		"in the backlog":                 {{{15, 0}, {2, 3}}, {{20, 3}}},
		"in the stall":                   {{{8, 0}}, {{7, 0}, {20, 3}}},
		"at the stall's start":           {{{1, 0}}, {{7, 0}, {20, 3}}},
		"at the stall's end":             {{{15, 0}}, {{20, 3}}},
		"at the start of a second stall": {{{15, 0}, {2, 3}}, {{5, 0}, {20, 3}}},
		"twice in the stall":             {{{5, 0}}, {{5, 0}}, {{5, 0}, {25, 3}}},
		"twice in the backlog":           {{{15, 0}, {2, 3}}, {{2, 3}}, {{25, 3}}},
		"while the host is late":         {{{15, 0}, {10, 1}}, {{10, 1}, {25, 3}}},
		"after the host has caught up":   {{{15, 0}, {10, 3}}, {{20, 3}}},
		"in a show without a single gap": {{{5, 1}}, {{20, 3}}},
	} {
		for _, outage := range []time.Duration{0, 7 * time.Second} {
			for _, unloadedCount := range []int{0, 20} {
				for variant := range 8 {
					wasHostAway, hasTakeovers, isAgeKnown := variant&1 != 0, variant&2 != 0, variant&4 != 0
					t.Run(fmt.Sprintf("%s,outage=%v,unloaded=%d,away=%t,takeovers=%t,age=%t", name, outage, unloadedCount, wasHostAway, hasTakeovers, isAgeKnown), func(t *testing.T) {
						s := newUplinkSimulator(t, 0, isAgeKnown)
						for index, phases := range timelines {
							if index > 0 {
								s.startTimeline(outage, unloadedCount, wasHostAway)
							}
							for phaseIndex, phase := range phases {
								if phaseIndex > 0 && hasTakeovers {
									s.replaceWriter()
								}
								s.runAtSpeed(time.Duration(phase.seconds)*time.Second, phase.speed)
							}
						}
						total, repeated := s.sumDurations()
						excess := total - repeated - s.now.Sub(epoch)
						require.GreaterOrEqual(t, excess, -500*time.Millisecond)
						if unloadedCount == 0 && isAgeKnown { // A new session takes an unknown age for a skew of the encoder's clock.
							require.LessOrEqual(t, excess, time.Duration(0))
						}
					})
				}
			}
		}
	}
}

func TestKnownIssueNewTimelineWithoutTheGapsOfAStallBillsThemTwice(t *testing.T) {
	s := newUplinkSimulator(t, 0, true)
	s.runAtSpeed(15*time.Second, 0)
	s.startTimeline(0, s.countRecords(media.KindGap), false)
	s.runAtSpeed(20*time.Second, 3)
	total, repeated := s.sumDurations()
	excess := total - repeated - s.now.Sub(epoch)
	require.Greater(t, excess, 5*time.Second, "if usage omits gaps that the new writer has not loaded, make this test assert that")
	t.Skipf("expected failure of STATE-603: %v are billed twice", excess.Round(time.Second))
}
