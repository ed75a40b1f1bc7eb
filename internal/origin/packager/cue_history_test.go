package packager_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// decideCommand runs until a record decides the command.
func decideCommand(t *testing.T, s *simulator, command packager.CueCommand) *packager.CueResult {
	t.Helper()
	result, err := s.packager.AddCueCommand(command, s.now)
	require.NoError(t, err)
	for !result.IsDecided {
		s.runFor(media.PartTarget)
	}
	return result
}

func startSimulatorWithCue(t *testing.T, attributes ...string) *simulator {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	runCueCommand(t, s, packager.CueStart, buildCue("deal", attributes...), nil)
	return s
}

func buildUpdate(attributes ...string) packager.CueCommand {
	return packager.CueCommand{Action: packager.CueUpdate, Cue: buildCue("deal", attributes...)}
}

var sellOut = packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}

func TestRepeatedUpdateDoesNotUndoALaterOne(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=20")
	first := buildUpdate("PRICE=15")
	first.RequestID = 1
	decideCommand(t, s, first)
	later := decideCommand(t, s, buildUpdate("PRICE=10")).Cues
	require.Equal(t, later, decideCommand(t, s, first).Cues)
	s.takeOver()
	require.Equal(t, later, decideCommand(t, s, first).Cues)
}

func TestDelayedUpdateKeepsWhatALaterRequestHasSet(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=20", "STOCK=9")
	decideCommand(t, s, buildUpdate("STOCK=7"))
	delayed := buildUpdate("PRICE=15", "STOCK=8")
	delayed.RequestAge = time.Second
	require.ErrorIs(t, decideCommand(t, s, delayed).Err, packager.ErrCueOrderUnknown)
	cues := s.lastRecord().Cues
	require.Equal(t, buildCue("deal", "PRICE=20", "STOCK=7").Attributes, cues[len(cues)-1].Attributes, "the refusal has no effect")
	delayed.Attributes = delayed.Attributes[:1]
	require.Equal(t, buildCue("deal", "PRICE=15", "STOCK=7").Attributes, decideCommand(t, s, delayed).Cues[0].Attributes)
}

func TestRepeatedStartSucceedsAfterItsRevisionHasExpired(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=1h", "PRICE=20")
	decideCommand(t, s, buildUpdate("PRICE=15"))
	newest := decideCommand(t, s, buildUpdate("PRICE=10")).Cues[0]
	s.runFor(2 * media.Retention)
	s.takeOver()
	require.Equal(t, newest, runCueCommand(t, s, packager.CueStart, buildCue("deal", "DURATION=1h", "PRICE=20"), nil))
	runCueCommand(t, s, packager.CueStart, buildCue("deal", "DURATION=1h", "PRICE=21"), packager.ErrCueConflict)
}

func TestSoldOutCueDoesNotStartAgainHoweverManyFollow(t *testing.T) {
	s := startSimulatorWithCue(t)
	decideCommand(t, s, sellOut)
	for index := range 100 {
		runCueCommand(t, s, packager.CueStart, buildCue(fmt.Sprint(index), "DURATION=1"), nil)
	}
	runCueCommand(t, s, packager.CueStart, buildCue("deal"), packager.ErrCueConflict)
	s.takeOver()
	repeated := packager.CueCommand{Cue: buildCue("deal")}
	repeated.IsIDUsed = true
	require.ErrorIs(t, decideCommand(t, s, repeated).Err, packager.ErrCueConflict)
}

func TestEndedRevisionsOfAScheduledCueExpire(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	runCueCommand(t, s, packager.CueStart, media.Cue{ID: "deal", StartDate: epoch.Add(25 * time.Minute)}, nil)
	for index := range 200 {
		require.NoError(t, decideCommand(t, s, buildUpdate(fmt.Sprint("STOCK=", index))).Err)
		s.runFor(2 * media.PartTarget)
	}
	decideCommand(t, s, sellOut)
	s.runFor(media.Retention + time.Second)
	require.Empty(t, s.lastRecord().Cues)
}

func TestChangesDuringGapsApplyToTheLateFrames(t *testing.T) {
	for _, stallDuration := range []time.Duration{4 * time.Second, 30 * time.Second} {
		s := startSimulatorWithCue(t, "DURATION=1h", "PRICE=19")
		stallTime := s.now
		listActive := func() []media.Cue {
			return slices.DeleteFunc(slices.Clone(s.lastRecord().Cues), func(cue media.Cue) bool { return !cue.IsActiveAt(stallTime) })
		}
		s.isStalled = true
		s.runFor(stallDuration)
		updated := decideCommand(t, s, buildUpdate("PRICE=25")).Cues
		require.Equal(t, updated, listActive())
		require.ErrorIs(t, decideCommand(t, s, buildUpdate("DURATION=2")).Err, packager.ErrCueConflict)
		soldOut := decideCommand(t, s, sellOut).Cues[0]
		s.runFor(10 * time.Second)
		require.Empty(t, listActive())
		require.Contains(t, s.lastRecord().Cues, soldOut)
	}
}

func TestCueOutlastsTheGapsBeforeItsFramesUnlessAnotherNeedsItsSpace(t *testing.T) {
	title := "TITLE=" + strings.Repeat("é", 1000)
	s := startSimulatorWithCue(t, "DURATION=5", title)
	s.isStalled = true
	s.runFor(time.Minute)
	require.Len(t, s.lastRecord().Cues, 1)
	for _, id := range []string{"1", "2"} {
		require.NoError(t, decideCommand(t, s, packager.CueCommand{Cue: buildCue(id, title)}).Err)
	}
}

func TestDelayedCommandStartsItsCueAtTheRequest(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(5 * time.Second)
	result := decideCommand(t, s, packager.CueCommand{Cue: buildCue("deal"), RequestAge: 3 * time.Second})
	require.Equal(t, epoch.Add(2*time.Second), result.Cues[0].StartDate)
}

func TestCueRunsOutWhileTheLogStandsStill(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=19")
	now := s.now.Add(30 * time.Second)
	successor, err := packager.New(packager.Config{Last: &s.lastRecord().Header}, now)
	require.NoError(t, err)
	require.Empty(t, successor.ListRunningCues(now).Cues)
	result, err := successor.AddCueCommand(buildUpdate("PRICE=15"), now)
	require.NoError(t, err)
	successor.Tick(now.Add(packager.LossTimeout))
	require.ErrorIs(t, result.Err, packager.ErrCueNotRunning)
	require.WithinDuration(t, now, successor.TakeOutputs()[0].Record.CaptureDate, time.Second)
}

func TestEmptyDurationRestoresTheDefault(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=1h")
	updated := decideCommand(t, s, buildUpdate("DURATION=")).Cues[0]
	require.Equal(t, s.lastRecord().Cues[0].StartDate.Add(media.DefaultCueDuration), updated.PlannedEndDate())
}

func TestNewWriterRefusesAnUpdateThatMayHaveBeenOvertaken(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=20")
	decideCommand(t, s, buildUpdate("PRICE=10", "TITLE=Shirt"))
	s.takeOver()
	sendUpdate := func(attribute string, knownRevision int, requestAge time.Duration) error {
		command := buildUpdate(attribute)
		command.KnownRevision, command.RequestAge = knownRevision, requestAge
		return decideCommand(t, s, command).Err
	}
	require.ErrorIs(t, sendUpdate("PRICE=15", 1, 3*time.Second), packager.ErrCueOrderUnknown)
	require.NoError(t, sendUpdate("STOCK=9", 1, 3*time.Second))
	require.NoError(t, sendUpdate("TITLE=Hat", 2, 3*time.Second))
	require.NoError(t, sendUpdate("PRICE=15", 1, 0))
}

func TestNewWriterRefusesAnUpdateThatAnUnlistedRevisionMayHaveOvertaken(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=20")
	_, err := s.packager.AddCueCommand(buildUpdate("PRICE=10"), s.now)
	require.NoError(t, err)
	require.Equal(t, 3, decideCommand(t, s, buildUpdate("PRICE=20")).Cues[0].Revision)
	s.runFor(media.PartTarget)
	require.Len(t, s.lastRecord().Cues, 2, "no frame had revision 2")
	s.takeOver()
	delayed := buildUpdate("PRICE=15")
	delayed.KnownRevision, delayed.RequestAge = 1, 3*time.Second
	require.ErrorIs(t, decideCommand(t, s, delayed).Err, packager.ErrCueOrderUnknown)
	delayed.KnownRevision = 3
	require.NoError(t, decideCommand(t, s, delayed).Err)
}

func TestNewWriterRefusesAnUpdateThatARestatedValueMayHaveOvertaken(t *testing.T) {
	for _, later := range []packager.CueCommand{buildUpdate("PRICE=20"), buildUpdate("PRICE=20", "TITLE=Shirt")} {
		s := startSimulatorWithCue(t, "PRICE=20")
		require.NoError(t, decideCommand(t, s, later).Err)
		sendUpdate := func(attribute string, requestAge time.Duration) error {
			command := buildUpdate(attribute)
			command.KnownRevision, command.RequestAge = 1, requestAge
			return decideCommand(t, s, command).Err
		}
		for range 2 {
			s.takeOver()
			require.ErrorIs(t, sendUpdate("PRICE=1", 3*time.Second), packager.ErrCueOrderUnknown)
		}
		require.NoError(t, sendUpdate("STOCK=9", 3*time.Second))
		require.NoError(t, sendUpdate("PRICE=1", 0))
	}
}
