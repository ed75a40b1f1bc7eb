package packager_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/origin/packager"
)

func newCaption(id uint64, text string, duration time.Duration) packager.CaptionCommand {
	return packager.CaptionCommand{Caption: media.Caption{ID: id, Text: text, Duration: duration}}
}

// runCaption returns once a record has decided the command.
func (s *simulator) runCaption(command packager.CaptionCommand) *packager.CaptionResult {
	result, err := s.packager.AddCaption(command)
	require.NoError(s.t, err)
	for !result.IsDecided {
		s.step()
	}
	return result
}

func startCaptionedShow(t *testing.T) *simulator {
	s := newSimulator(t, getDefaultSettings())
	s.runFor(2500 * time.Millisecond)
	return s
}

func TestCaptionRunsOnceThroughTakeoversAndRepetitions(t *testing.T) {
	s := startCaptionedShow(t)
	firstIndex, command := len(s.outputs), newCaption(1, "Linen", 2*time.Second)
	accepted := s.runCaption(command).Accepted
	first := s.lastRecord()
	require.Equal(t, first.CaptureDate.Truncate(time.Millisecond), accepted.StartDate)
	for range 15 {
		s.takeOver()
		require.Equal(t, accepted, s.runCaption(command).Accepted)
		s.runFor(time.Second)
	}
	require.Empty(t, s.lastRecord().Captions, "a caption that ended over %v ago", media.Retention)
	expected := command.Caption
	expected.MediaTime = first.MediaTime
	box := fmp4.AppendCaption(nil, &expected)
	for index, output := range s.outputs[firstIndex:] {
		record := output.Record
		isRunning := record.MediaTime < expected.GetEndTime()
		require.Equal(t, isRunning, len(media.ListDisplayedCaptions(record)) == 1, "record %v", record.Position)
		require.Equal(t, media.UnknownLanguage, record.Ladder.GetCaptionLanguage())
		require.NoError(t, record.VerifyPayload())
		for rungIndex := range record.Ladder {
			require.Equal(t, isRunning && (index == 0 || record.Part == 0), bytes.HasPrefix(record.PartPayload(rungIndex), box), "record %v", record.Position)
			video, _ := s.readPart(firstIndex+index, rungIndex)
			require.NotEmpty(t, video)
		}
	}
}

func TestCaptionThatIsAcceptedInABacklogRunsOnce(t *testing.T) {
	for _, pauseDuration := range []time.Duration{10 * time.Second, 35 * time.Second, 90 * time.Second} {
		s, command := startCaptionedShow(t), newCaption(1, "Linen", media.MinCaptionDuration)
		s.now = s.now.Add(pauseDuration) // The writer is paused, and the host is not.
		accepted := s.runCaption(command).Accepted
		require.Less(t, accepted.StartDate.Sub(epoch), 3*time.Second, "the caption must start in the backlog")
		s.runFor(time.Second)
		s.takeOver()
		s.runFor(media.Retention - 2*time.Second)
		require.Equal(t, accepted, s.runCaption(command).Accepted, "pause of %v", pauseDuration)
		s.runFor(3 * time.Second)
		require.Empty(t, s.lastRecord().Captions, "pause of %v", pauseDuration)
	}
}

// deliverBacklog ends a stall of the uplink, which then carries about three times the stream's rate until it has caught up.
func (s *simulator) deliverBacklog() {
	for s.isStalled = true; s.sentCount < len(s.unacknowledged); {
		s.step()
		for count := 0; count < 3*(s.rungCount+2) && s.sentCount < len(s.unacknowledged); count++ {
			s.deliverEntry()
		}
	}
	s.isStalled = false
}

func TestCaptionOfAStalledUplinkRunsOnce(t *testing.T) {
	s, command := startCaptionedShow(t), newCaption(1, "Linen", 3*time.Second)
	s.stallUplink(15 * time.Second)
	s.isStalled = true
	accepted := s.runCaption(command).Accepted
	s.deliverBacklog()
	s.runFor(accepted.StartDate.Add(accepted.Duration + media.Retention - time.Second).Sub(s.now))
	require.Equal(t, accepted, s.runCaption(command).Accepted)
	s.runFor(2 * time.Second)
	require.Empty(t, s.lastRecord().Captions)
}

func TestKnownIssueScheduledCaptionIsOnGapsInsteadOfItsLateFrames(t *testing.T) {
	s, command := startCaptionedShow(t), newCaption(1, "Linen", time.Second)
	command.StartDate = s.now.Add(6 * time.Second).Truncate(time.Millisecond)
	require.NoError(t, s.runCaption(command).Err)
	s.stallUplink(15 * time.Second)
	s.deliverBacklog()
	require.True(t, slices.ContainsFunc(s.outputs, func(output packager.Output) bool {
		return output.Record.Kind == media.KindPart && output.Record.CaptureDate.Sub(command.StartDate).Abs() < media.PartTarget
	}), "the caption's frames must be published")
	for _, output := range s.outputs {
		if len(media.ListDisplayedCaptions(output.Record)) > 0 {
			require.Equal(t, media.KindGap, output.Record.Kind, "if the caption is on its frames, make this test assert that")
		}
	}
	t.Skip("expected failure of MEDIA-603: no part has the caption")
}

func TestKnownIssueCaptionWhoseRepetitionAwaitsTheWriterRunsTwice(t *testing.T) {
	s, command := startCaptionedShow(t), newCaption(1, "Linen", time.Second)
	accepted := s.runCaption(command).Accepted
	s.runFor(accepted.StartDate.Add(accepted.Duration + media.Retention - time.Second).Sub(s.now))
	require.True(t, s.packager.HasCaption(command.ID), "the repetition must arrive at its control node in time")
	s.runFor(3 * time.Second) // The control node cannot reach the writer.
	require.NotEqual(t, accepted, s.runCaption(command).Accepted, "if the repetition is recognized, make this test assert that")
	t.Skip("expected failure of STATE-602: the repetition is a second caption")
}

func TestCaptionStartsAtItsDateOrWithTheNextRecord(t *testing.T) {
	s := startCaptionedShow(t)
	reference := s.lastRecord()
	future, past := newCaption(1, "future", 5*time.Second), newCaption(2, "past", 5*time.Second)
	future.StartDate, past.StartDate = reference.CaptureDate.Add(2100*time.Millisecond).Truncate(time.Millisecond), reference.CaptureDate.Add(-10*time.Second)
	require.Equal(t, future.StartDate, s.runCaption(future).Accepted.StartDate)
	require.Empty(t, media.ListDisplayedCaptions(s.lastRecord()))
	require.True(t, s.runCaption(past).Accepted.StartDate.After(reference.CaptureDate))
	s.takeOver()
	s.runFor(3 * time.Second)
	displayed := media.ListDisplayedCaptions(s.lastRecord())
	require.Equal(t, []string{"past", "future"}, []string{displayed[0].Text, displayed[1].Text})
	require.InDelta(t, 2.1*media.Timescale, displayed[1].MediaTime-reference.MediaTime, media.Timescale/1000)
}

func TestCaptionLanguageOutlastsASessionThatStartsWhileItIsPending(t *testing.T) {
	s := startCaptionedShow(t)
	s.step()
	command := newCaption(1, "Linho", time.Second)
	command.Language = "pt-BR"
	result, err := s.packager.AddCaption(command)
	require.NoError(t, err)
	s.startSession(getDefaultSettings())
	require.True(t, result.IsDecided, "the previous session's last part")
	s.runFor(2 * time.Second)
	for _, rung := range s.lastRecord().Ladder {
		require.Equal(t, "pt-BR", rung.CaptionLanguage)
	}
	require.Equal(t, "pt-BR", s.runCaption(newCaption(2, "Seda", time.Second)).Accepted.Language)
	command.ID, command.Language = 3, "en"
	require.ErrorIs(t, s.runCaption(command).Err, packager.ErrCaptionConflict)
}

func TestCaptionLimits(t *testing.T) {
	for text, limit := range map[string]uint64{"a": 32, strings.Repeat("a", media.MaxCaptionTextSize): 8} {
		s := startCaptionedShow(t)
		for id := range limit {
			require.NoError(t, s.runCaption(newCaption(id, text, 10*time.Second)).Err)
		}
		require.ErrorIs(t, s.runCaption(newCaption(limit, text, time.Second)).Err, packager.ErrTooManyCaptions)
		require.NoError(t, s.runCaption(newCaption(0, text, 10*time.Second)).Err, "a repetition")
		s.runFor(10 * time.Second)
		require.NoError(t, s.runCaption(newCaption(limit, text, time.Second)).Err)
	}
	s, command := startCaptionedShow(t), newCaption(1, "a", time.Second)
	for _, offset := range []time.Duration{-time.Hour, 2 * time.Minute} {
		command.StartDate = s.now.Add(offset)
		require.ErrorIs(t, s.runCaption(command).Err, packager.ErrCaptionDateRange)
	}
	require.Empty(t, s.lastRecord().Ladder.GetCaptionLanguage(), "refused captions declare nothing")
}

func TestCaptionIsDecidedByAGapAndRefusedByTheEnd(t *testing.T) {
	s := startCaptionedShow(t)
	s.pauseEncoder(3 * time.Second)
	inGap, err := s.packager.AddCaption(newCaption(1, "Back soon", 5*time.Second))
	require.NoError(t, err)
	s.pauseEncoder(2 * time.Second)
	require.True(t, inGap.IsDecided)
	require.Equal(t, media.KindGap, s.lastRecord().Kind)
	require.Len(t, media.ListDisplayedCaptions(s.lastRecord()), 1)
	atEnd, err := s.packager.AddCaption(newCaption(2, "Bye", time.Second))
	require.NoError(t, err)
	s.packager.End(s.now)
	require.ErrorIs(t, atEnd.Err, packager.ErrCaptionConflict)
}
