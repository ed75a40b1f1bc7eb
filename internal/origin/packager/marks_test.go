package packager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func buildAdmission(isAdmitted bool) packager.MarkAdmission {
	return packager.MarkAdmission{IsReady: func() bool { return true }, Admit: func() bool { return isAdmitted }}
}

func addWaitingMark(s *simulator, id string) error {
	s.nextEntry++
	return s.packager.AddMark(s.nextEntry-1, buildCue(id, "DURATION=2m"), media.Timescale, buildAdmission(false))
}

func TestWaitingMarkKeepsItsFrameThroughTakeovers(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	require.NoError(t, addWaitingMark(s, "host"))
	for range 2 {
		s.runFor(5 * time.Second)
		s.takeOver()
	}
	require.Empty(t, s.lastRecord().Cues)
	require.Zero(t, s.packager.RetryMarks(buildAdmission(true)))
	s.runFor(time.Second)
	s.takeOver()
	require.False(t, s.packager.HasWaitingMarks())
	require.Len(t, s.lastRecord().Cues, 1)
	require.Equal(t, epoch.Add(time.Second), s.lastRecord().Cues[0].StartDate)
	require.Equal(t, 2*time.Minute, s.lastRecord().Cues[0].Duration)
}

func TestTakeoverExtendsNoBoundOfWaitingMarks(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	for index := range 256 {
		s.nextEntry++
		require.NoError(t, s.packager.AddMark(s.nextEntry-1, buildCue(fmt.Sprint(index), "DURATION=20"), media.Timescale, buildAdmission(false)))
	}
	s.runFor(49 * time.Second)
	s.takeOver()
	require.ErrorIs(t, addWaitingMark(s, "excess"), packager.ErrTooManyCues)
	require.Zero(t, s.packager.RetryMarks(buildAdmission(false)))
	s.runFor(2 * time.Second)
	require.Equal(t, 256, s.packager.RetryMarks(buildAdmission(true)))
}

func TestWaitingMarkKeepsItsFrameForAsLongAsItRuns(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	require.NoError(t, addWaitingMark(s, "host"))
	s.runFor(time.Second)
	s.startSession(getDefaultSettings())
	s.runFor(100 * time.Second)
	s.takeOver()
	require.Zero(t, s.packager.RetryMarks(buildAdmission(true)))
	s.runFor(time.Second)
	require.Len(t, s.lastRecord().Cues, 1)
	require.Equal(t, epoch.Add(time.Second), s.lastRecord().Cues[0].StartDate)
}

func TestKnownIssueFloodOfMarksIsDropped(t *testing.T) {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(time.Second)
	acceptedCount := 0
	for index := range 40 {
		s.nextEntry++
		if s.packager.AddMark(s.nextEntry-1, buildCue(fmt.Sprint(index), "TITLE="+strings.Repeat("a", 2000)), media.Timescale, buildAdmission(false)) == nil {
			acceptedCount++
		}
	}
	require.Equal(t, 32, acceptedCount, "64 KiB of text may wait")
	t.Skip("expected failure of LOSS-613: an encoder's cue is dropped while the queue is full")
}

func TestNewTimelineTakesOnlyItsOwnBroadcastsWaitingMarks(t *testing.T) {
	previous := startCaptionedShow(t)
	require.NoError(t, addWaitingMark(previous, "host"))
	previous.runFor(time.Second)
	lost := &previous.lastRecord().Header
	for endSequence, expectedCount := range map[uint64]int{0: 1, lost.Sequence + 1: 0} {
		var loaded *media.Header
		now := previous.now
		p, err := packager.New(packager.Config{
			FirstSequence: 9000, InheritedLadder: lost.Ladder, PreviousEndSequence: endSequence, FindLostRecord: func() *media.Header { return loaded },
		}, now)
		require.NoError(t, err)
		for second := range 8 {
			if now = now.Add(time.Second); second == 3 {
				loaded = lost
			}
			p.Tick(now)
			require.Zero(t, p.RetryMarks(buildAdmission(true)))
		}
		outputs := p.TakeOutputs()
		cues := outputs[len(outputs)-1].Record.Cues
		require.Len(t, cues, expectedCount)
		for _, cue := range cues {
			require.Equal(t, epoch.Add(time.Second), cue.StartDate)
		}
	}
}
