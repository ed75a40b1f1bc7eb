package archivetest

import (
	"fmt"
	"time"

	"vaselka/internal/media"
)

// AddAuction gives each record four revisions of one cue, and returns the last state of all.
func AddAuction(records []*media.Record) (revisions []media.Cue) {
	for _, record := range records {
		firstIndex := max(len(revisions)-1, 0)
		for range 4 {
			if len(revisions) > 0 {
				previous := &revisions[len(revisions)-1]
				previous.EndDate, previous.EndReason = record.CaptureDate, media.CueUpdated
			}
			revisions = append(revisions, media.Cue{
				ID: "lot", Revision: len(revisions) + 1, StartDate: record.CaptureDate, Duration: 24*time.Hour - record.CaptureDate.Sub(records[0].CaptureDate),
				Attributes: []media.CueAttribute{{Name: media.CueDurationName, Value: "24h"}, {Name: "PRICE", Value: fmt.Sprint(len(revisions))}},
			})
		}
		record.Cues = append([]media.Cue(nil), revisions[firstIndex:]...)
	}
	return revisions
}
