package packager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/origin/packager"
)

// buildCue takes attributes of the form NAME=value.
func buildCue(id string, attributes ...string) media.Cue {
	cue := media.Cue{ID: id}
	for _, attribute := range attributes {
		name, value, _ := strings.Cut(attribute, "=")
		cue.Attributes = append(cue.Attributes, media.CueAttribute{Name: name, Value: value})
	}
	return cue
}

// runCueCommand runs for one part, and returns the command's cue if expectedError is nil.
func runCueCommand(t *testing.T, s *simulator, action packager.CueAction, cue media.Cue, expectedError error) media.Cue {
	t.Helper()
	result, err := s.packager.AddCueCommand(packager.CueCommand{Action: action, Cue: cue}, s.now)
	require.NoError(t, err)
	s.runFor(media.PartTarget)
	require.True(t, result.IsDecided)
	require.ErrorIs(t, result.Err, expectedError)
	if expectedError != nil {
		return media.Cue{}
	}
	return result.Cues[0]
}

func TestCuesStayInEveryHeaderUntilTheyLeaveTheWindow(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	require.NoError(t, s.packager.AddMark(s.nextEntry, media.Cue{ID: "host"}, 2*media.Timescale, buildAdmission(true)))
	s.nextEntry++
	operator := runCueCommand(t, s, packager.CueStart, buildCue("operator", "DURATION=1m"), nil)
	require.Equal(t, epoch.Add(time.Second), operator.StartDate)
	require.Equal(t, time.Minute, operator.Duration)
	host := media.Cue{ID: "host", Revision: 1, StartDate: epoch.Add(2 * time.Second), Duration: 20 * time.Second}
	require.Equal(t, []media.Cue{host, operator}, s.lastRecord().Cues)

	s.takeOver()
	require.Equal(t, operator, runCueCommand(t, s, packager.CueStart, buildCue("operator", "DURATION=1m"), nil))
	runCueCommand(t, s, packager.CueStart, buildCue("operator", "DURATION=2m"), packager.ErrCueConflict)
	s.runFor(25 * time.Second)
	host.Tracking.HasExpired = true
	require.Equal(t, []media.Cue{host, operator}, s.lastRecord().Cues)
	require.Equal(t, []media.Cue{operator}, s.packager.ListRunningCues(s.now).Cues)

	s.runFor(time.Minute)
	s.takeOver()
	runCueCommand(t, s, packager.CueStart, buildCue("operator", "DURATION=1m"), packager.ErrCueConflict)
	require.Empty(t, s.lastRecord().Cues)
}

func TestUpdateStartsARevisionAndKeepsThePlannedEnd(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	first := runCueCommand(t, s, packager.CueStart, buildCue("deal", "DURATION=60", "NOTE=new", "PRICE=19"), nil)
	s.runFor(5 * time.Second)
	second := runCueCommand(t, s, packager.CueUpdate, buildCue("deal", "NOTE=", "PRICE=15"), nil)
	require.Equal(t, buildCue("deal", "DURATION=60", "PRICE=15").Attributes, second.Attributes)
	require.Equal(t, first.PlannedEndDate(), second.PlannedEndDate())
	require.Equal(t, second.StartDate, s.lastRecord().Cues[0].EndDate)
	require.Equal(t, second, runCueCommand(t, s, packager.CueUpdate, buildCue("deal", "NOTE=", "PRICE=15"), nil))

	runCueCommand(t, s, packager.CueUpdate, buildCue("deal", "DURATION=5"), packager.ErrCueConflict)
	third := runCueCommand(t, s, packager.CueUpdate, buildCue("deal", "DURATION=90"), nil)
	require.Equal(t, first.StartDate, third.FirstStartDate())
	require.Equal(t, first.StartDate.Add(90*time.Second), third.PlannedEndDate())

	soldOut := runCueCommand(t, s, packager.CueEnd, media.Cue{ID: "deal", EndReason: media.CueSoldOut}, nil)
	require.Equal(t, s.lastRecord().CaptureDate.Add(media.PartTarget), soldOut.EndDate)
	require.Equal(t, soldOut, runCueCommand(t, s, packager.CueEnd, media.Cue{ID: "deal", EndReason: media.CueWithdrawn}, nil))
	runCueCommand(t, s, packager.CueUpdate, buildCue("deal", "PRICE=1"), packager.ErrCueNotRunning)
	runCueCommand(t, s, packager.CueUpdate, buildCue("other", "PRICE=1"), packager.ErrCueNotRunning)
}

func TestCueStartsAtTheFrameOfItsRequestHoweverLateThatArrives(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(3 * time.Second)
	s.isStalled = true
	s.runFor(time.Second)
	const requestAge = 100 * time.Millisecond
	expected := s.now.Add(-requestAge)
	result, err := s.packager.AddCueCommand(packager.CueCommand{Cue: buildCue("deal"), RequestAge: requestAge}, s.now)
	require.NoError(t, err)
	soldOut, err := s.packager.AddCueCommand(packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}, s.now)
	require.NoError(t, err)
	s.isStalled = false
	s.runFor(time.Second)
	require.Equal(t, expected, result.Cues[0].StartDate)
	require.Equal(t, expected, soldOut.Cues[0].EndDate, "a deal that sells out before its frame arrives never runs")
}

// A suspended or stalled writer emits no record, not even a gap.
func TestCueStartsAtItsRequestHoweverLongItAwaitsARecord(t *testing.T) {
	for name, isHostAway := range map[string]bool{"a part": false, "a gap": true} {
		s := newSimulator(t, getDefaultSettings())
		s.runFor(3 * time.Second)
		s.packager.Flush(s.now) // Queued frames would become a record with the date of the request.
		s.collectOutputs()
		expected := s.now
		result, err := s.packager.AddCueCommand(packager.CueCommand{Cue: buildCue("deal", "DURATION=1m")}, s.now)
		require.NoError(t, err)
		s.packager.RestartLossTimeout(s.now.Add(10 * time.Second))
		s.isStalled = true
		s.runFor(10 * time.Second)
		require.False(t, result.IsDecided)
		if s.isStalled = isHostAway; !isHostAway {
			s.startSession(getDefaultSettings())
		}
		s.runFor(2 * time.Second)
		require.WithinDuration(t, expected, result.Cues[0].StartDate, time.Millisecond, "the next record is %s", name)
	}
}

func TestStartDateIsHonoredOrRefused(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	for offset, expectedError := range map[time.Duration]error{
		-5 * time.Second: nil, time.Minute: nil, -time.Minute: packager.ErrCueDateRange, time.Hour: packager.ErrCueDateRange,
	} {
		cue := media.Cue{ID: offset.String(), StartDate: epoch.Add(offset)}
		if started := runCueCommand(t, s, packager.CueStart, cue, expectedError); expectedError == nil {
			require.Equal(t, cue.StartDate, started.StartDate)
			require.Contains(t, s.packager.ListRunningCues(s.now).Cues, started)
			require.Equal(t, started, runCueCommand(t, s, packager.CueStart, cue, nil))
			cue.StartDate = cue.StartDate.Add(time.Second)
			runCueCommand(t, s, packager.CueStart, cue, packager.ErrCueConflict)
		}
	}
}

func TestCueThatEndsDuringGapsCoversNoLaterFrame(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	runCueCommand(t, s, packager.CueStart, buildCue("deal"), nil)
	stallTime := s.now
	s.isStalled = true
	s.runFor(5 * time.Second)
	result, err := s.packager.AddCueCommand(packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}, s.now)
	require.NoError(t, err)
	s.runFor(time.Second)
	require.WithinRange(t, result.Cues[0].EndDate, epoch, stallTime)
}

func TestCueEndsWithTheBroadcast(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	runCueCommand(t, s, packager.CueStart, buildCue("deal"), nil)
	s.packager.End(s.now)
	s.collectOutputs()
	end := s.lastRecord()
	require.Equal(t, media.CueBroadcastEnded, end.Cues[0].EndReason)
	require.False(t, end.Cues[0].IsActiveAt(end.CaptureDate))
}

func TestEscapedCueBytesAreBoundedAndAnEndAlwaysFits(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	title := "TITLE=" + strings.Repeat("é", 1000)
	runCueCommand(t, s, packager.CueStart, buildCue("1", title), nil)
	runCueCommand(t, s, packager.CueStart, buildCue("2", title), nil)
	runCueCommand(t, s, packager.CueStart, buildCue("3", title), packager.ErrTooManyCues)
	runCueCommand(t, s, packager.CueUpdate, buildCue("2", "PRICE=1"), nil) // Its previous revision gives way.
	var err error
	for index := 0; index < 1000 && err == nil; index++ {
		_, err = s.packager.AddCueCommand(packager.CueCommand{Cue: buildCue(fmt.Sprint("small-", index))}, s.now)
	}
	require.ErrorIs(t, err, packager.ErrTooManyCues)
	s.packager.End(s.now)
	s.collectOutputs()
	size := len((&hls.MediaPlaylist{Cues: s.lastRecord().Cues}).Render()) - len(new(hls.MediaPlaylist).Render())
	require.LessOrEqual(t, size, 16384)
	require.Greater(t, size, 16000)
}

func TestDurationIsHonoredOrRefused(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"60": time.Minute, "60s": time.Minute, "2M": 2 * time.Minute, "1m30s": 90 * time.Second, "0.5": time.Second / 2,
		"-5": 0, "0": 0, "": 0, "NaN": 0, "Inf": 0, "25h": 0, "1:30": 0, "1m30": 0,
	} {
		duration, err := media.ParseCueDuration(text)
		require.Equal(t, expected, duration, text)
		require.Equal(t, expected == 0, err != nil, text)
	}
}

func TestPendingCommandsCountOnceTowardsTheLimits(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	for index, command := range []packager.CueCommand{
		{Cue: buildCue("deal", "PRICE=19")},
		{Action: packager.CueUpdate, Cue: buildCue("deal", "PRICE=15")},
		{Action: packager.CueUpdate, Cue: buildCue("deal", "PRICE=19")},
	} {
		command.RequestID = uint64(index + 1)
		require.True(t, s.packager.WouldAddCue(command, s.now), "command %d", index)
		result, err := s.packager.AddCueCommand(command, s.now)
		require.NoError(t, err)
		require.False(t, s.packager.WouldAddCue(command, s.now), "a control node repeats command %d", index)
		repeated, err := s.packager.AddCueCommand(command, s.now)
		require.NoError(t, err)
		require.Same(t, result, repeated)
		command.RequestID += 100
		require.False(t, s.packager.WouldAddCue(command, s.now), "a client repeats command %d", index)
	}
	s.runFor(media.PartTarget)
	require.Len(t, s.lastRecord().Cues, 3)
}

func TestFullQueueRefusesNoCommandAndTakesAnEnd(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	runCueCommand(t, s, packager.CueStart, buildCue("deal"), nil)
	var err error
	for range 200 {
		_, err = s.packager.AddCueCommand(packager.CueCommand{Cue: buildCue("deal")}, s.now)
	}
	require.Error(t, err)
	require.NotErrorIs(t, err, packager.ErrTooManyCues)
	result, err := s.packager.AddCueCommand(packager.CueCommand{Action: packager.CueEnd, Cue: media.Cue{ID: "deal", EndReason: media.CueSoldOut}}, s.now)
	require.NoError(t, err)
	s.runFor(media.PartTarget)
	require.Equal(t, media.CueSoldOut, result.Cues[0].EndReason)
}
