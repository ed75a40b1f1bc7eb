package partlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

func TestTimelineStartsAboveTheLimitAndTheClock(t *testing.T) {
	const day = 24 * 3600
	wallTime := sequenceEpoch.Add(day * time.Second)
	require.EqualValues(t, day, State{}.startTimeline(1, 2, wallTime).FirstSequence)
	require.EqualValues(t, 2*day+1, State{Numbering: Numbering{SequenceLimit: 2 * day}}.startTimeline(1, 2, wallTime).FirstSequence)
	require.EqualValues(t, 1, State{}.startTimeline(1, 2, time.Unix(0, 0)).FirstSequence)
}

func TestClosedGenerationsCoverTheWindowAndStayBounded(t *testing.T) {
	members := []Member{{Name: "a"}, {Name: "b"}}
	state := State{}.startTimeline(1, 2, sequenceEpoch).openGeneration(members, "", nil)
	last := &media.Header{Kind: media.KindGap, Position: media.Position{Sequence: state.FirstSequence}}
	last.InitSections = [][]byte{[]byte("init")}
	for range 50 {
		last.Index, last.Sequence = last.Index+10, last.Sequence+10
		state = state.closeAt(last, []string{"c", "a"}).openGeneration(members, "", nil)
	}
	require.Empty(t, state.decodePreviousHeader().InitSections)
	require.Len(t, state.ClosedGenerations, 7)
	require.Equal(t, ClosedGeneration{
		Timeline: state.Timeline, Generation: 50, EndIndex: 501, SegmentCount: 10, Holders: []string{"a", "b", "c"},
	}, state.ClosedGenerations[0])
	require.Equal(t, state.retainHolders(), state.closeAt(last, nil), "an empty generation is not listed")
}

func TestRepeatedRestoreStartsAboveWhatFollowedThePreviousOne(t *testing.T) {
	const age, interval = 24 * time.Hour, 10 * time.Minute
	state := RestoreFloor(State{}, Numbering{}, sequenceEpoch, sequenceEpoch.Add(age), 1)
	for range 10 { // Each of these timelines is lost.
		state.Numbering = state.startNumbering(1, 1, sequenceEpoch.Add(age))
	}
	require.Greater(t, estimateSequenceLimit(0, sequenceEpoch, sequenceEpoch.Add(age+interval)), state.SequenceLimit)
	require.Less(t, estimateSequenceLimit(0, sequenceEpoch, sequenceEpoch.AddDate(10, 0, 0)), uint64(1<<31))
}

func TestDiscontinuityCountsRiseAndStaySmall(t *testing.T) {
	startTimeline := func(previous State) State {
		return previous.startTimeline(1, previous.Timeline+1, sequenceEpoch.AddDate(1, 0, 0)).openGeneration([]Member{{Name: "a"}, {Name: "b"}}, "", nil)
	}
	buildHeader := func(state State, kind media.Kind, segmentCount, discontinuityCount uint64) *media.Header {
		return &media.Header{
			Kind: kind, Index: segmentCount, Position: media.Position{Sequence: state.FirstSequence + segmentCount},
			DiscontinuityCount: state.FirstDiscontinuityCount + discontinuityCount,
		}
	}
	first := startTimeline(State{Membership: Membership{Generation: 1}})
	end := buildHeader(first, media.KindEnd, 100, 7)
	unlimited := first // An earlier release wrote it.
	unlimited.SequenceLimit, unlimited.DiscontinuityLimit = first.FirstSequence+4800, 0
	old := unlimited
	old.FirstDiscontinuityCount = old.FirstSequence - 1
	old.SequenceLimit |= 1
	abandonTimeline := func(state State) State {
		closed, _ := state.closeWithoutReports()
		return closed
	}
	for name, test := range map[string]struct {
		previous      State
		expectedCount uint64
		followsLoss   bool
	}{
		"first":                   {State{Membership: Membership{Generation: 1}}, 0, false},
		"ended":                   {first.closeAt(end, nil), 8, false},
		"released":                {first.release(end, ""), 8, false},
		"lost":                    {abandonTimeline(first.recordCommit(buildHeader(first, media.KindGap, 100, 7))), 7 + discontinuityLimitReserve + 2, true},
		"lost without a commit":   {abandonTimeline(first), discontinuityLimitReserve + 1, true},
		"lost without a limit":    {abandonTimeline(unlimited), 4800 + 1, true},
		"lost in an old release":  {abandonTimeline(old), old.SequenceLimit + 1, true},
		"restored":                {State{Numbering: Numbering{IsRestored: true, SequenceLimit: 42_000_000}}, 42_000, false},
		"ended in an old release": {first.closeAt(buildHeader(first, media.KindEnd, 100, first.FirstSequence), nil), 0, false},
	} {
		next := startTimeline(test.previous)
		require.Equal(t, test.expectedCount, next.FirstDiscontinuityCount, name)
		require.Equal(t, test.followsLoss, buildHeader(next, media.KindGap, 0, 0).FollowsLostTimeline(), name)
	}
}

func TestRestoredLimitOutlastsTheBroadcastThatWasRunning(t *testing.T) {
	state := State{}.startTimeline(1, 2, sequenceEpoch)
	state.RestoredSequenceLimit = 42_000_000
	require.EqualValues(t, 42_000_001, state.release(nil, "").startTimeline(1, 3, sequenceEpoch).FirstSequence)
}

func TestSequenceReserveIsShortOnlyForADayOfSegmentsAfterARestore(t *testing.T) {
	floor := RestoreFloor(State{}, Numbering{}, sequenceEpoch, sequenceEpoch, 1)
	existing, _ := State{}.ApplyRestoredFloor(floor)
	for _, state := range []State{floor, existing} {
		state.Numbering = state.startNumbering(1, 1, sequenceEpoch).releaseNumbers(nil)
		next := state.startNumbering(1, 1, sequenceEpoch)
		require.Equal(t, next.FirstSequence+shortSequenceReserve, next.SequenceLimit)
		require.False(t, next.isSequenceLimitNear(next.FirstSequence+800))
		require.True(t, next.isSequenceLimitNear(next.FirstSequence+801))
		later := floor.SequenceLimit + minSequenceReserve
		require.Equal(t, later+sequenceReserve, next.calculateSequenceLimit(later))
	}
}
