package packager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
)

// The dates of records go back when a late host's frames follow gaps.
func TestNoRevisionExpiresBeforeOneThatItReplaced(t *testing.T) {
	startDate := time.Unix(1_800_000_000, 0)
	var cues cueList
	for _, step := range []struct {
		action CueAction
		price  string
		offset time.Duration
	}{{CueStart, "9", 0}, {CueUpdate, "8", 10 * time.Second}, {CueUpdate, "7", 3 * time.Second}, {CueEnd, "7", 4 * time.Second}} {
		command := CueCommand{Action: step.action, Cue: media.Cue{
			ID: "deal", EndReason: media.CueSoldOut, Attributes: []media.CueAttribute{{Name: "PRICE", Value: step.price}},
		}}
		var err error
		cues, err = cues.applyCommand(command, commandDates{record: startDate.Add(step.offset), effect: startDate.Add(min(step.offset, time.Second))})
		require.NoError(t, err)
	}
	for offset := time.Duration(0); offset < time.Minute; offset += time.Second {
		date := startDate.Add(offset)
		for index, cue := range cues.dropExpired(date, date) {
			require.Equal(t, 3-len(cues.dropExpired(date, date))+index+1, cue.Revision, "at %v", offset)
		}
	}
}

func TestStepOfTheDatesPostponesOnlyARecentEndAndOnlyOnce(t *testing.T) {
	endDate := time.Unix(1_800_000_000, 0)
	for _, test := range []struct{ age, step, expectedDelay time.Duration }{
		{0, 3 * time.Second, 0}, {time.Second, 19 * time.Second, 12 * time.Second}, {13 * time.Second, 19 * time.Second, 0},
	} {
		cues := cueList{{ID: "deal", EndReason: media.CueSoldOut, Tracking: media.CueTracking{EndRecordDate: endDate}}}
		date := endDate.Add(test.age)
		for range 3 {
			cues, date = cues.postponeExpiry(date, date.Add(test.step)), date.Add(test.step)
			require.Equal(t, test.expectedDelay, cues[0].Tracking.EndRecordDate.Sub(endDate), "%+v", test)
		}
	}
}
