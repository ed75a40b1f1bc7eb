package packager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// startLaterTimeline returns a function that decides commands in a new timeline, which inherits the given cues and loads lost, unless that is nil.
func startLaterTimeline(t *testing.T, previous *simulator, inherited []media.Cue, lost *media.Header) func(packager.CueCommand) media.Cue {
	config := packager.Config{FirstSequence: 9000, InheritedLadder: previous.lastRecord().Ladder, InheritedCues: inherited}
	if lost != nil {
		config.FindLostRecord, config.ListLostRecords = func() *media.Header { return lost }, func() []*media.Header { return []*media.Header{lost} }
	}
	return startLaterWriter(t, config, previous.now.Add(3*time.Second))
}

// startLaterWriter returns a function that decides commands in a Packager without an encoder.
func startLaterWriter(t *testing.T, config packager.Config, now time.Time) func(packager.CueCommand) media.Cue {
	p, err := packager.New(config, now)
	require.NoError(t, err)
	now = now.Add(2 * time.Second)
	p.Tick(now)
	return func(command packager.CueCommand) media.Cue {
		result, err := p.AddCueCommand(command, now)
		require.NoError(t, err)
		now = now.Add(time.Second)
		p.Tick(now)
		require.True(t, result.IsDecided)
		require.NoError(t, result.Err)
		return result.Cues[0]
	}
}

func TestRepeatedStartRestoresTheDateRangeThatANewTimelineHasUndone(t *testing.T) {
	for name, test := range map[string]struct {
		duration, price string
		isRestored      bool
	}{
		"a repetition":           {"DURATION=60", "PRICE=1", true},
		"other attributes":       {"DURATION=60", "PRICE=5", false},
		"a cue that has run out": {"DURATION=3", "PRICE=1", false},
	} {
		previous := startSimulatorWithCue(t, test.duration, "PRICE=1")
		undone := previous.lastRecord().Cues[0]
		require.NoError(t, decideCommand(t, previous, buildSequencedBid(2)).Err)
		runCommand := startLaterTimeline(t, previous, nil, &previous.lastRecord().Header)
		started := runCommand(packager.CueCommand{Cue: buildCue(undone.ID, test.duration, test.price)})
		require.Equal(t, test.isRestored, started.IsSameRevision(undone), name)
		require.Equal(t, test.isRestored, runCommand(buildSequencedBid(2)).Revision == media.RevisionReserve+2, name)
	}
}

func TestLaterWriterRestoresTheDateRangeOfAnyLoadedTimeline(t *testing.T) {
	previous := startSimulatorWithCue(t, "DURATION=60", "PRICE=1")
	oldest := &previous.lastRecord().Header
	later := newSimulator(t, getDefaultSettings())
	later.runFor(3 * time.Second)
	last := &later.lastRecord().Header
	config := packager.Config{Last: last, ListLostRecords: func() []*media.Header { return []*media.Header{last, oldest} }}
	runCommand := startLaterWriter(t, config, later.now)
	started := runCommand(packager.CueCommand{Cue: buildCue(oldest.Cues[0].ID, "DURATION=60", "PRICE=1")})
	require.True(t, started.IsSameRevision(oldest.Cues[0]))
	require.Equal(t, media.RevisionReserve+2, runCommand(buildSequencedBid(2)).Revision, "viewers may have seen a revision 2")
}

func TestKnownIssueRepeatedChangeAltersAListedDateRange(t *testing.T) {
	previous := startSimulatorWithCue(t, "DURATION=60", "PRICE=1")
	running := previous.lastRecord().Cues[0]
	ended := decideCommand(t, previous, sellOut).Cues[0]
	started := startLaterTimeline(t, previous, nil, nil)(packager.CueCommand{Cue: buildCue(running.ID, "DURATION=60", "PRICE=1")})
	require.Equal(t, 1, started.Revision)
	require.NotEqual(t, running.StartDate, started.StartDate, "if the date range keeps its start date or gets another ID, make this test assert that")
	endedAgain := startLaterTimeline(t, previous, []media.Cue{running}, &previous.lastRecord().Header)(sellOut)
	require.True(t, endedAgain.IsSameRevision(ended))
	require.NotEqual(t, ended.EndDate, endedAgain.EndDate, "if the date range keeps its end date, make this test assert that")
	t.Skip("expected failure of LOSS-602: one date range ID is listed with two start dates, or two end dates")
}
