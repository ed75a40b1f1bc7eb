package packager_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/origin/packager"
)

// listCueEvents returns the events of all records, each as its type, its cue's end reason and its price.
func listCueEvents(s *simulator) (texts []string) {
	var previous []media.Cue
	for _, output := range s.outputs {
		for _, event := range media.ListCueEvents(previous, output.Record.Cues) {
			texts = append(texts, strings.Join(strings.Fields(fmt.Sprint(event.Type, " ", event.Cue.EndReason, " ", getPrice(event.Cue))), " "))
		}
		previous = output.Record.Cues
	}
	return texts
}

func getPrice(cue media.Cue) string {
	return cue.Attributes[slices.IndexFunc(cue.Attributes, func(attribute media.CueAttribute) bool { return attribute.Name == "PRICE" })].Value
}

func TestAuctionListsItsNewestRevisionsAndRecordsAll(t *testing.T) {
	for _, title := range []string{"Linen shirt", strings.Repeat("é", 900)} {
		s := startSimulatorWithCue(t, "DURATION=10m", "PRICE=0", "TITLE="+title)
		expectedEvents := []string{"cue.started 0"}
		for price := 1; price <= 600; {
			var results []*packager.CueResult
			for ; len(results) < 4; price++ {
				command := buildUpdate(fmt.Sprint("PRICE=", price))
				command.RequestID = uint64(price)
				result, err := s.packager.AddCueCommand(command, s.now)
				require.NoError(t, err)
				results, expectedEvents = append(results, result), append(expectedEvents, fmt.Sprint("cue.updated ", price))
			}
			s.runFor(media.PartTarget)
			for _, result := range results {
				require.True(t, result.IsDecided)
				require.NoError(t, result.Err)
			}
			listed := slices.DeleteFunc(slices.Clone(s.lastRecord().Cues), func(cue media.Cue) bool { return cue.Tracking.IsUnlisted })
			require.Equal(t, fmt.Sprint(price-1), getPrice(listed[len(listed)-1]))
			require.GreaterOrEqual(t, len(listed), 2, "the previous revision gets its end")
			require.LessOrEqual(t, hls.MeasureCues(listed), 3<<10+2*hls.MeasureCues(listed[len(listed)-1:]))
			for index, cue := range listed[1:] {
				require.Equal(t, listed[index].EndDate, cue.StartDate)
			}
			if price == 301 {
				s.takeOver()
				s.runFor(time.Second)
			}
		}
		require.Equal(t, expectedEvents, listCueEvents(s))
	}
}

func TestCueThatRunsOutHasOneEnd(t *testing.T) {
	for name, wait := range map[string]func(s *simulator){
		"live":        func(s *simulator) { s.runFor(3 * time.Second) },
		"takeover":    func(s *simulator) { s.runFor(3 * time.Second); s.takeOver() },
		"absent host": func(s *simulator) { s.pauseEncoder(30 * time.Second) },
		"late host":   func(s *simulator) { s.stallUplink(5 * time.Second) },
	} {
		s := startSimulatorWithCue(t, "DURATION=2", "PRICE=1")
		require.Equal(t, []string{"cue.started 1"}, listCueEvents(s), name)
		wait(s)
		s.runFor(time.Second)
		decideCommand(t, s, sellOut)
		require.ErrorIs(t, decideCommand(t, s, buildUpdate("PRICE=2")).Err, packager.ErrCueNotRunning, name)
		s.runFor(time.Minute)
		require.Equal(t, []string{"cue.started 1", "cue.ended expired 1"}, listCueEvents(s), name)
		require.Empty(t, s.lastRecord().Cues, name)
	}
}
