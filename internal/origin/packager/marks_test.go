package packager_test

import (
	"fmt"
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
	for index := range 32 {
		require.NoError(t, addWaitingMark(s, fmt.Sprint(index)))
	}
	s.runFor(49 * time.Second)
	s.takeOver()
	require.ErrorIs(t, addWaitingMark(s, "excess"), packager.ErrTooManyCues)
	require.Zero(t, s.packager.RetryMarks(buildAdmission(false)))
	s.runFor(2 * time.Second)
	require.Equal(t, 32, s.packager.RetryMarks(buildAdmission(true)))
}
