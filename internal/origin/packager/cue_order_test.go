package packager_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

// buildBid returns an update of the price that has arrived between minAge and maxAge ago.
func buildBid(price int, minAge, maxAge time.Duration) packager.CueCommand {
	command := buildUpdate(fmt.Sprint("PRICE=", price))
	command.RequestID, command.RequestAge, command.AgeUncertainty = uint64(price), minAge, maxAge-minAge
	return command
}

func buildSequencedBid(sequence int) packager.CueCommand {
	command := buildBid(sequence, 0, 0)
	command.Sequence = uint64(sequence)
	return command
}

func queueCommands(t *testing.T, s *simulator, commands ...packager.CueCommand) {
	for _, command := range commands {
		_, err := s.packager.AddCueCommand(command, s.now)
		require.NoError(t, err)
	}
}

func TestUpdateTakesEffectOnlyIfItIsKnownToBeTheLaterOne(t *testing.T) {
	const millisecond = time.Millisecond
	// The applied update has arrived between 0 and 2 ms.
	for name, test := range map[string]struct {
		earliest, latest time.Duration
		expected         error
	}{
		"later":                          {3 * millisecond, 100 * millisecond, nil},
		"simultaneous":                   {-5 * millisecond, 5 * millisecond, nil},
		"earlier":                        {-50 * millisecond, -millisecond, packager.ErrCueConflict},
		"delayed for an unknown time":    {-100 * millisecond, 100 * millisecond, packager.ErrCueOrderUnknown},
		"older than the writer's memory": {-time.Minute, 100 * millisecond, packager.ErrCueOrderUnknown},
	} {
		s := startSimulatorWithCue(t, "PRICE=1")
		startTime := s.now.Add(-2 * millisecond)
		require.NoError(t, decideCommand(t, s, buildBid(3, 0, 2*millisecond)).Err)
		age := s.now.Sub(startTime)
		require.ErrorIs(t, decideCommand(t, s, buildBid(2, age-test.latest, age-test.earliest)).Err, test.expected, name)
		require.Equal(t, test.expected == nil, len(listCueEvents(s)) == 3, name)
	}
}

func TestOneControlNodesClockOrdersItsUpdatesWhateverTheirAges(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=1")
	buildNodeBid := func(price int) packager.CueCommand {
		command, arrivalTime := buildBid(price, time.Duration(price)*time.Millisecond, 900*time.Millisecond), time.Duration(price)*time.Microsecond
		command.NodeArrival = packager.NodeArrival{ClockID: 1, Earliest: arrivalTime, Latest: arrivalTime}
		return command
	}
	queueCommands(t, s, buildNodeBid(5), buildNodeBid(2))
	require.NoError(t, decideCommand(t, s, buildNodeBid(3)).Err)
	require.ErrorIs(t, decideCommand(t, s, buildNodeBid(4)).Err, packager.ErrCueConflict)
	require.NoError(t, decideCommand(t, s, buildNodeBid(6)).Err)
	require.Equal(t, []string{"cue.started 1", "cue.updated 2", "cue.updated 3", "cue.updated 5", "cue.updated 6"}, listCueEvents(s))
}

func TestOvertakenUpdateOfAnEndedCueIsRefused(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=1")
	decideCommand(t, s, buildBid(20, 0, 0))
	decideCommand(t, s, sellOut)
	require.ErrorIs(t, decideCommand(t, s, buildBid(10, time.Second, time.Second)).Err, packager.ErrCueNotRunning)
}

func TestUpdatePrecedesAnEndThatHasOvertakenIt(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=1")
	queueCommands(t, s, sellOut)
	require.NoError(t, decideCommand(t, s, buildBid(2, 50*time.Millisecond, 50*time.Millisecond)).Err)
	require.Equal(t, []string{"cue.started 1", "cue.updated 2", "cue.ended sold-out 2"}, listCueEvents(s))
}

func TestSequenceOrdersUpdatesAndMakesThemSafeToRepeat(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=1")
	queueCommands(t, s, buildSequencedBid(4))
	require.True(t, s.packager.WouldAddCue(buildSequencedBid(2), s.now), "it must count towards the limits")
	require.NoError(t, decideCommand(t, s, buildSequencedBid(2)).Err)
	delayed := buildSequencedBid(5)
	delayed.RequestAge = 500 * time.Millisecond
	require.NoError(t, decideCommand(t, s, delayed).Err)
	restated := buildSequencedBid(7)
	restated.Attributes = delayed.Attributes
	require.NoError(t, decideCommand(t, s, restated).Err)
	s.takeOver()
	require.Equal(t, "5", getPrice(decideCommand(t, s, buildSequencedBid(2)).Cues[0]))
	for _, sequence := range []uint64{3, 6, 7} {
		command := buildBid(99, 0, 0)
		command.Sequence = sequence
		require.ErrorIs(t, decideCommand(t, s, command).Err, packager.ErrCueConflict)
	}
	require.Equal(t, []string{"cue.started 1", "cue.updated 2", "cue.updated 4", "cue.updated 5", "cue.updated 5"}, listCueEvents(s))
	abridged := media.AbridgeCues(s.lastRecord().Cues)
	require.EqualValues(t, 7, abridged[len(abridged)-1].Tracking.Sequence)
}

func TestNewWriterTakesNoOrderFromARestatementThatPrecedesIt(t *testing.T) {
	s := startSimulatorWithCue(t, "PRICE=1")
	decideCommand(t, s, buildBid(9, 0, 0))
	s.takeOver()
	restated := buildBid(9, time.Second, time.Second)
	restated.RequestID = 8
	require.NoError(t, decideCommand(t, s, restated).Err)
	require.ErrorIs(t, decideCommand(t, s, buildBid(5, time.Second, time.Second)).Err, packager.ErrCueOrderUnknown)
}

func TestChangeThatArrivesBeforeThePlannedEndTakesEffect(t *testing.T) {
	for delayName, delay := range map[string]func(s *simulator){
		"in transit":   func(s *simulator) { s.runFor(1500 * time.Millisecond) },
		"stalled host": func(s *simulator) { s.isStalled = true; s.runFor(100 * time.Millisecond) },
		"takeover":     func(s *simulator) { s.stallUplink(time.Second); s.takeOver(); s.runFor(500 * time.Millisecond) },
	} {
		for expected, command := range map[string]packager.CueCommand{
			"[cue.started 1 cue.updated 2]":                     buildUpdate("DURATION=1h", "PRICE=2"),
			"[cue.started 1 cue.updated 2 cue.ended expired 2]": buildUpdate("PRICE=2"),
			"[cue.started 1 cue.ended sold-out 1]":              sellOut,
		} {
			s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
			endDate := s.lastRecord().Cues[0].PlannedEndDate()
			s.runFor(endDate.Sub(s.now) - 150*time.Millisecond)
			arrivalTime := s.now
			delay(s)
			command.RequestAge = s.now.Sub(arrivalTime)
			result := decideCommand(t, s, command)
			require.NoError(t, result.Err, delayName)
			require.False(t, result.Cues[0].EffectiveEndDate().Before(result.Cues[0].StartDate), delayName)
			require.Equal(t, len(command.Attributes) == 2, result.Cues[0].EffectiveEndDate().After(endDate), delayName)
			s.isStalled = false
			s.runFor(10 * time.Second)
			require.Equal(t, expected, fmt.Sprint(listCueEvents(s)), delayName)
		}
	}
}

func TestEndAfterThePlannedOneLeavesTheCueExpired(t *testing.T) {
	for _, delay := range []time.Duration{7 * time.Second, 12 * time.Second} { // Before and after the event of the expiry.
		s := startSimulatorWithCue(t, "DURATION=6", "PRICE=1")
		s.isStalled = true
		s.runFor(delay)
		require.Empty(t, decideCommand(t, s, sellOut).Cues[0].EndReason)
		timely := buildUpdate("DURATION=1h")
		timely.RequestAge = delay
		require.ErrorIs(t, decideCommand(t, s, timely).Err, packager.ErrCueChangeDelayed)
		require.ErrorIs(t, decideCommand(t, s, buildUpdate("DURATION=1h")).Err, packager.ErrCueNotRunning)
		require.Equal(t, []string{"cue.started 1", "cue.ended expired 1"}, listCueEvents(s))
	}
}

func TestTimelyEndThatFollowsTheExpiryIsRefused(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=6", "PRICE=1")
	s.runFor(12 * time.Second)
	timely := sellOut
	timely.RequestAge = 7 * time.Second
	require.ErrorIs(t, decideCommand(t, s, timely).Err, packager.ErrCueChangeDelayed)
	timely.RequestAge, timely.AgeUncertainty = 0, 8*time.Second // Its control node was paused.
	require.ErrorIs(t, decideCommand(t, s, timely).Err, packager.ErrCueChangeDelayed)
	require.NoError(t, decideCommand(t, s, sellOut).Err)
	require.Equal(t, []string{"cue.started 1", "cue.ended expired 1"}, listCueEvents(s))
}

func TestCueThatHasJustRunOutExpiresWithItsBroadcast(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=2", "PRICE=1")
	s.runFor(2500 * time.Millisecond)
	s.packager.End(s.now)
	s.collectOutputs()
	require.Equal(t, []string{"cue.started 1", "cue.ended expired 1"}, listCueEvents(s))
}

func TestUpdateThatIsOvertakenInPartGetsNoFinalRefusal(t *testing.T) {
	for name, test := range map[string]struct {
		later         []string
		expectedErr   error
		expectedPrice string
	}{
		"an extension":             {[]string{"DURATION=60"}, nil, "41"},
		"another attribute":        {[]string{"BIDDER=bob"}, packager.ErrCueOrderUnknown, "40"},
		"a bid without a duration": {[]string{"BIDDER=bob", "PRICE=42"}, packager.ErrCueOrderUnknown, "42"},
		"a whole bid":              {[]string{"BIDDER=bob", "DURATION=60", "PRICE=42"}, packager.ErrCueConflict, "42"},
	} {
		s := startSimulatorWithCue(t, "DURATION=30", "PRICE=40")
		s.runFor(2 * time.Second)
		require.NoError(t, decideCommand(t, s, buildUpdate(test.later...)).Err)
		bid := buildUpdate("BIDDER=ann", "DURATION=45", "PRICE=41")
		bid.RequestID, bid.RequestAge = 41, time.Second
		require.ErrorIs(t, decideCommand(t, s, bid).Err, test.expectedErr, name)
		cue := s.packager.ListRunningCues(s.now).Cues[0]
		require.Contains(t, cue.Attributes, media.CueAttribute{Name: "PRICE", Value: test.expectedPrice}, name)
		require.NotContains(t, cue.Attributes, media.CueAttribute{Name: media.CueDurationName, Value: "45"}, name)
	}
}

func TestBidThatCanHaveArrivedBeforeThePlannedEndTakesEffect(t *testing.T) {
	for earliestOffset, expected := range map[time.Duration]error{-60 * time.Millisecond: nil, 60 * time.Millisecond: packager.ErrCueNotRunning} {
		s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
		endDate := s.lastRecord().Cues[0].PlannedEndDate()
		s.runFor(endDate.Sub(s.now) + time.Second)
		maxAge := s.packager.ConvertToDate(s.now).Sub(endDate) - earliestOffset
		require.ErrorIs(t, decideCommand(t, s, buildBid(2, maxAge-200*time.Millisecond, maxAge)).Err, expected, earliestOffset)
	}
}

func TestBidThatAStallMayHaveHeldBackUntilAfterThePlannedEndHasNoEffect(t *testing.T) {
	const millisecond = time.Millisecond
	// The offsets are from the planned end.
	for name, test := range map[string]struct {
		earliestOffset, latestOffset, stallDuration time.Duration
		expected                                    error
	}{
		"a stall before the end":     {-900 * millisecond, -10 * millisecond, 890 * millisecond, nil},
		"a stall across the end":     {-300 * millisecond, 900 * millisecond, 1200 * millisecond, packager.ErrCueOrderUnknown},
		"a short stall":              {-10 * millisecond, 50 * millisecond, 60 * millisecond, packager.ErrCueOrderUnknown},
		"an unknown offset of 1.2 s": {-300 * millisecond, 900 * millisecond, 0, packager.ErrCueOrderUnknown},
	} {
		s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
		endDate := s.lastRecord().Cues[0].PlannedEndDate()
		s.runFor(endDate.Sub(s.now) + time.Second)
		endAge := s.packager.ConvertToDate(s.now).Sub(endDate)
		bid := buildBid(2, endAge-test.latestOffset, endAge-test.earliestOffset)
		bid.NodeArrival = packager.NodeArrival{ClockID: 1, Earliest: time.Second, Latest: time.Second + test.stallDuration}
		require.ErrorIs(t, decideCommand(t, s, bid).Err, test.expected, name)
		require.Equal(t, test.expected != nil, len(s.lastRecord().Cues) == 1, name)
	}
}

func TestSoldOutThatAStallMayHaveHeldBackUntilAfterThePlannedEndHasNoEffect(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
	endDate := s.lastRecord().Cues[0].PlannedEndDate()
	s.runFor(endDate.Sub(s.now) + time.Second)
	endAge := s.packager.ConvertToDate(s.now).Sub(endDate)
	soldOut := buildBid(2, endAge-900*time.Millisecond, endAge+300*time.Millisecond)
	soldOut.Action, soldOut.EndReason, soldOut.Attributes = packager.CueEnd, media.CueSoldOut, nil
	soldOut.NodeArrival = packager.NodeArrival{ClockID: 1, Earliest: time.Second, Latest: 2200 * time.Millisecond}
	require.ErrorIs(t, decideCommand(t, s, soldOut).Err, packager.ErrCueOrderUnknown)
	require.Empty(t, s.lastRecord().Cues[0].EndReason)
}

func TestNewTimelineKnowsTheSequencedUpdatesOfFiveSeconds(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=1h", "PRICE=1")
	for sequence := 2; sequence <= 200; sequence++ {
		require.NoError(t, decideCommand(t, s, buildSequencedBid(sequence)).Err)
	}
	abridged := media.AbridgeCues(s.lastRecord().Cues)
	requestIDs := abridged[len(abridged)-1].Tracking.RequestIDs
	require.Contains(t, requestIDs, buildSequencedBid(200-125).RequestID)
	require.Len(t, requestIDs, 128)
}

func TestRepeatedBidGetsAConflictOnlyIfItIsKnownToHaveHadNoEffect(t *testing.T) {
	for _, step := range []int{2, 1_000_000} {
		for _, startsTimeline := range []bool{false, true} {
			s := startSimulatorWithCue(t, "DURATION=1h", "PRICE=1")
			const bidCount = 240
			for index := 1; index <= bidCount; index++ {
				require.NoError(t, decideCommand(t, s, buildSequencedBid(index*step)).Err)
			}
			knownCount := 232
			if startsTimeline {
				knownCount = 128
				s.lastRecord().Cues = media.AbridgeCues(s.lastRecord().Cues)
			}
			s.takeOver()
			for index := 1; index <= bidCount; index++ {
				appliedErr, overtakenErr := error(nil), packager.ErrCueConflict
				if index <= bidCount-knownCount {
					appliedErr, overtakenErr = packager.ErrCueOutcomeUnknown, packager.ErrCueOutcomeUnknown
				}
				overtaken, err := s.packager.AddCueCommand(buildSequencedBid(index*step-1), s.now)
				require.NoError(t, err)
				require.ErrorIs(t, decideCommand(t, s, buildSequencedBid(index*step)).Err, appliedErr, "bid %d", index)
				require.ErrorIs(t, overtaken.Err, overtakenErr, "bid %d", index)
			}
		}
	}
}

func TestBidThatIsRepeatedLongAfterTheLotGetsItsOutcome(t *testing.T) {
	for _, isSoldOut := range []bool{false, true} {
		s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
		require.NoError(t, decideCommand(t, s, buildSequencedBid(2)).Err)
		require.NoError(t, decideCommand(t, s, buildSequencedBid(4)).Err)
		if isSoldOut {
			require.NoError(t, decideCommand(t, s, sellOut).Err)
		}
		s.takeOver()
		s.runFor(5 * time.Minute)
		for sequence, expected := range map[int]error{2: nil, 3: packager.ErrCueConflict, 4: nil, 5: packager.ErrCueNotRunning} {
			result := decideCommand(t, s, buildSequencedBid(sequence))
			if require.ErrorIs(t, result.Err, expected, "sequence %d", sequence); expected == nil {
				require.Equal(t, buildCue("", "DURATION=3", "PRICE=4").Attributes, result.Cues[0].Attributes)
			}
			require.Empty(t, s.lastRecord().Cues)
		}
		require.ErrorIs(t, decideCommand(t, s, buildBid(6, 0, 0)).Err, packager.ErrCueNotRunning, "an update without a sequence is no repetition")
		s.takeOver()
		require.ErrorIs(t, decideCommand(t, s, buildSequencedBid(2)).Err, packager.ErrCueOutcomeUnknown)
		unknown := buildSequencedBid(2)
		unknown.ID = "unknown"
		require.ErrorIs(t, decideCommand(t, s, unknown).Err, packager.ErrCueNotRunning)
	}
}

func TestDelayedWinningBidOutlastsTheRevisionsThatItSupersedes(t *testing.T) {
	for _, pauseDuration := range []time.Duration{8 * time.Second, 15 * time.Second, 20 * time.Second, 28 * time.Second} {
		s := startSimulatorWithCue(t, "DURATION=3", "PRICE=1")
		require.NoError(t, decideCommand(t, s, buildSequencedBid(2)).Err)
		s.runFor(time.Second)
		s.now, s.isStalled = s.now.Add(pauseDuration), true
		s.takeOver()
		winner := buildSequencedBid(3)
		winner.RequestAge, winner.KnownRevision = pauseDuration, 2
		require.NoError(t, decideCommand(t, s, winner).Err) // The deciding record is a gap with the present date.
		s.isStalled = false
		firstIndex := len(s.outputs)
		for range 40 {
			s.runFor(time.Second)
			repeated := decideCommand(t, s, winner)
			require.NoError(t, repeated.Err, "pause of %v", pauseDuration)
			require.Equal(t, "3", getPrice(repeated.Cues[0]), "pause of %v", pauseDuration)
		}
		for _, output := range s.outputs[firstIndex:] {
			if cues := output.Record.Cues; len(cues) > 0 {
				require.False(t, cues[len(cues)-1].IsSuperseded(), "pause of %v, record %v", pauseDuration, output.Record.Position)
			}
		}
		require.Empty(t, s.lastRecord().Cues)
		require.Equal(t, []string{"cue.started 1", "cue.updated 2", "cue.updated 3", "cue.ended expired 3"}, listCueEvents(s))
	}
}

func TestBidForAForgottenLotGetsNoFinalRefusal(t *testing.T) {
	s := startSimulatorWithCue(t, "DURATION=1", "PRICE=1")
	require.NoError(t, decideCommand(t, s, buildSequencedBid(2)).Err)
	for index := range media.CueHistoryLength {
		s.runFor(time.Second)
		require.NoError(t, decideCommand(t, s, packager.CueCommand{Cue: buildCue(fmt.Sprint("lot-", index), "DURATION=1")}).Err)
	}
	require.NoError(t, decideCommand(t, s, buildSequencedBid(2)).Err)
	s.runFor(2 * media.Retention)
	require.ErrorIs(t, decideCommand(t, s, buildSequencedBid(2)).Err, packager.ErrCueOutcomeUnknown)
}

func TestCommandThatIsAcceptedInABacklogCanBeRepeated(t *testing.T) {
	start := packager.CueCommand{Cue: buildCue("short", "DURATION=1")}
	start.StartDate = epoch.Add(2 * time.Second)
	for name, test := range map[string]struct {
		command      packager.CueCommand
		expectedLate error
	}{
		"start": {start, packager.ErrCueConflict}, "update": {buildUpdate("PRICE=2"), packager.ErrCueNotRunning},
		"bid": {buildSequencedBid(2), nil}, "end": {sellOut, packager.ErrCueNotRunning},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulatorWithCue(t, "DURATION=5", "PRICE=1")
			s.now = s.now.Add(35 * time.Second) // The writer is paused, and the host is not.
			accepted := decideCommand(t, s, test.command)
			require.NoError(t, accepted.Err)
			s.runFor(media.Retention - 2*time.Second)
			require.Empty(t, s.lastRecord().Cues, "the backlog must shorten the cue's time in the records")
			repeated := decideCommand(t, s, test.command)
			require.NoError(t, repeated.Err)
			require.True(t, repeated.Cues[0].HasSameState(accepted.Cues[0]))
			s.runFor(3 * time.Second)
			require.ErrorIs(t, decideCommand(t, s, test.command).Err, test.expectedLate)
			require.Empty(t, s.lastRecord().Cues)
		})
	}
}
