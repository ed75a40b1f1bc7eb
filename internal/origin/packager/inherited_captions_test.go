package packager_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/media"
	"vaselka/internal/origin/packager"
)

func TestNewTimelineTakesTheCaptionsOfALostRecordOnlyIfItIsNewerThanEtcds(t *testing.T) {
	previous := startCaptionedShow(t)
	scheduled := newCaption(1, "scheduled", time.Second)
	scheduled.StartDate = previous.lastRecord().CaptureDate.Add(20 * time.Second)
	previous.runCaption(scheduled)
	previous.runCaption(newCaption(2, "shown", time.Second))
	record := &previous.lastRecord().Header
	known := []media.Caption{{ID: 2, Text: "shown", StartDate: epoch.Add(15 * time.Second), Duration: time.Second}}

	type displayedCaption struct {
		text      string
		startDate time.Time
		isResumed bool
	}
	for position, expected := range map[media.Position][]displayedCaption{
		{}:              {{"shown", record.Captions[0].StartDate, true}, {"scheduled", scheduled.StartDate, false}},
		record.Position: {{"shown", known[0].StartDate, false}},
	} {
		for _, loadingDelay := range []time.Duration{0, 3 * time.Second} {
			now := epoch
			p, err := packager.New(packager.Config{
				FirstSequence: 9000, InheritedLadder: record.Ladder, InheritedCaptions: known, InheritedCaptionPosition: position,
				FindLostRecord: func() *media.Header {
					if now.Sub(epoch) < loadingDelay {
						return nil
					}
					return record
				},
			}, now)
			require.NoError(t, err)
			var records []*media.Record
			for ; now.Sub(epoch) < 40*time.Second; now = now.Add(time.Second) {
				p.Tick(now)
				for _, output := range p.TakeOutputs() {
					records = append(records, output.Record)
				}
			}
			var displayed []displayedCaption
			for _, caption := range media.ListDisplayedCaptions(records...) {
				displayed = append(displayed, displayedCaption{caption.Text, caption.StartDate, caption.IsResumed})
			}
			require.Equal(t, expected, displayed)
		}
	}
}
