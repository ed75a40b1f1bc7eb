package packager_test

import (
	"slices"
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

	for expectedText, position := range map[string]media.Position{"scheduled": {}, "shown": record.Position} {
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
			displayed := slices.DeleteFunc(media.ListDisplayedCaptions(records...), func(caption media.Caption) bool { return caption.IsResumed })
			require.Len(t, displayed, 1)
			require.Equal(t, expectedText, displayed[0].Text)
		}
	}
}
