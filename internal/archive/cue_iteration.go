package archive

import (
	"context"
	"iter"
	"slices"
	"time"

	"vaselka/internal/media"
)

// IterateCues yields the result of ListCues, and an error last. It holds the intermediate revisions of only about maxChildCount pages at a
// time, which it selects by a window of start dates.
func (r *Recording) IterateCues(ctx context.Context) iter.Seq2[media.Cue, error] {
	return func(yield func(media.Cue, error) bool) {
		var startDate time.Time
		for _, endDate := range r.listWindowEnds() {
			isInWindow := func(cue *media.Cue) bool { return !cue.StartDate.Before(startDate) && cue.StartDate.Before(endDate) }
			cues, err := r.resolveCues(ctx, r.selectCuePages(func(page pageReference) bool {
				// The margin covers the rounding of a page's dates.
				return page.startDate.Before(endDate.Add(time.Second)) && page.endDate.After(startDate.Add(-time.Second))
			}), isInWindow)
			if err != nil {
				yield(media.Cue{}, err)
				return
			}
			// A successor after the window may not be the next revision. The window is then joined with the following one.
			if slices.ContainsFunc(endReplacedRevisions(cues), func(cue *media.Cue) bool { return isInWindow(cue) && !cue.EndDate.Before(endDate) }) {
				continue
			}
			for index := range cues {
				if isInWindow(&cues[index]) && !yield(cues[index], nil) {
					return
				}
			}
			startDate = endDate
		}
	}
}

// listWindowEnds returns ascending dates, the last of which follows every cue.
func (r *Recording) listWindowEnds() (dates []time.Time) {
	for index := maxChildCount; index < len(r.revisionPages); index += maxChildCount {
		dates = append(dates, r.revisionPages[index].startDate)
	}
	slices.SortFunc(dates, time.Time.Compare)
	return append(dates, time.Date(100_000, time.January, 1, 0, 0, 0, 0, time.UTC))
}
