package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// A recording learns of cues from records, which a new timeline can lose or undo, and from ConfirmedChanges. Both arrive in any order,
// so each state of a revision is stored with its position in the log, and readers leave out those in an undone PositionRange.

// storedCue is the newest known state of one revision. Its positions are zero if an earlier release has stored it.
type storedCue struct {
	media.Cue
	// firstPosition is the lowest position at which the revision is known to have existed.
	firstPosition media.Position
	// statePosition is the lowest position with the revision's early end or, if it has none, the highest at which it ran.
	statePosition media.Position
}

func newStoredCue(cue media.Cue, position media.Position) storedCue {
	cue.Tracking = media.CueTracking{}
	return storedCue{cue, position, position}
}

func (c *storedCue) visitFields(f *codec.Fields) {
	c.VisitFields(f)
	f.Message(30, c.firstPosition.VisitFields)
	f.Message(31, c.statePosition.VisitFields)
}

// mergeState returns the revision after another observation of it. Within a timeline it changes only once, when it ends early.
func (c storedCue) mergeState(other storedCue) storedCue {
	isOtherLater := c.statePosition.IsBefore(other.statePosition)
	var takesOther bool
	switch {
	case c.EndReason != "" && c.EndReason == other.EndReason && c.EndDate.Equal(other.EndDate):
		takesOther = !isOtherLater
	case c.EndReason == "" && other.EndReason != "":
		takesOther = !other.statePosition.IsBefore(c.statePosition)
	case c.EndReason != "" && other.EndReason == "" && c.statePosition == (media.Position{}):
	default:
		takesOther = isOtherLater
	}
	firstPosition := slices.MinFunc([]media.Position{c.firstPosition, other.firstPosition}, media.Position.Compare)
	if takesOther {
		c = other
	}
	c.firstPosition = firstPosition
	return c
}

// cueSet merges the states of each revision.
type cueSet struct {
	cues    []storedCue
	indexes map[cueKey]int
}

type cueKey struct {
	id       string
	revision int
	// startMicroseconds separates the cues of an encoder that uses an ID again.
	startMicroseconds int64
}

func (s *cueSet) add(cues ...storedCue) {
	if s.indexes == nil {
		s.indexes = make(map[cueKey]int, len(cues))
	}
	for _, cue := range cues {
		key := cueKey{cue.ID, cue.Revision, cue.StartDate.UnixMicro()}
		if index, isKnown := s.indexes[key]; isKnown {
			s.cues[index] = s.cues[index].mergeState(cue)
		} else {
			s.indexes[key], s.cues = len(s.cues), append(s.cues, cue)
		}
	}
}

// addCues merges the cues of records into the root.
func (r *Recording) addCues(records []*media.Record) {
	if !slices.ContainsFunc(records, func(record *media.Record) bool { return len(record.Cues) > 0 }) {
		return
	}
	var set cueSet
	set.add(r.root.cues...)
	for _, record := range records {
		for _, cue := range record.Cues {
			set.add(newStoredCue(cue, record.Position))
		}
	}
	r.root.cues = set.cues
}

func (r *Recording) isUndone(position media.Position) bool {
	return slices.ContainsFunc(r.undoneRanges, func(undone media.PositionRange) bool { return undone.Contains(position) })
}

// resolveCue returns the revision without an end that a new timeline has undone, and false if it has undone the revision's start.
func (r *Recording) resolveCue(stored storedCue) (cue media.Cue, exists bool) {
	if !r.isUndone(stored.statePosition) {
		return stored.Cue, true
	}
	// A repeated start can restore a revision with its date. It then has outlasted the range of its first position.
	return stored.WithoutEnd(), !slices.ContainsFunc(r.undoneRanges, func(undone media.PositionRange) bool {
		return undone.Contains(stored.firstPosition) && undone.Contains(stored.statePosition)
	})
}

// ListCues returns every revision of every cue in its newest state, in the order of their start dates.
func (r *Recording) ListCues(ctx context.Context) ([]media.Cue, error) {
	return r.readCues(ctx, r.cuePages, func(*media.Cue) bool { return true })
}

// ListCueOutline is ListCues for only the first and the last revision of each cue. Its cost does not grow with their updates.
func (r *Recording) ListCueOutline(ctx context.Context) ([]media.Cue, error) {
	return r.readCues(ctx, r.selectCuePages(func(pageReference) bool { return false }), func(cue *media.Cue) bool { return !isIntermediate(cue) })
}

// SelectCues is ListCues for the revisions that overlap the dates, and for which isSelected is true.
func (r *Recording) SelectCues(ctx context.Context, startDate, endDate time.Time, isSelected func(*media.Cue) bool) ([]media.Cue, error) {
	objects := r.selectCuePages(func(page pageReference) bool {
		return page.startDate.Before(endDate) && !page.endDate.Before(startDate)
	})
	return r.readCues(ctx, objects, func(cue *media.Cue) bool {
		return cue.StartDate.Before(endDate) && !cue.EffectiveEndDate().Before(startDate) && isSelected(cue)
	})
}

// isIntermediate reports whether a revision is neither the first nor the last of its cue.
func isIntermediate(cue *media.Cue) bool { return cue.Revision > 1 && cue.IsSuperseded() }

// selectCuePages returns cuePages without the revisionPages for which isNeeded is false.
func (r *Recording) selectCuePages(isNeeded func(pageReference) bool) []uint64 {
	isSkipped := make(map[uint64]bool, len(r.revisionPages))
	for _, page := range r.revisionPages {
		isSkipped[uint64(page.object)] = !isNeeded(page)
	}
	return slices.DeleteFunc(slices.Clone(r.cuePages), func(object uint64) bool { return isSkipped[object] })
}

// readCues applies isSelected to the newest state of each revision.
func (r *Recording) readCues(ctx context.Context, objects []uint64, isSelected func(*media.Cue) bool) ([]media.Cue, error) {
	cues, err := r.resolveCues(ctx, objects, isSelected)
	endReplacedRevisions(cues)
	return slices.DeleteFunc(cues, func(cue media.Cue) bool { return !isSelected(&cue) }), err
}

// resolveCues returns the sorted revisions of objects and of the root, without most of the intermediate ones that isSelected rejects.
func (r *Recording) resolveCues(ctx context.Context, objects []uint64, isSelected func(*media.Cue) bool) (cues []media.Cue, _ error) {
	var set cueSet
	for cuePage, err := range r.readPages(ctx, objects) {
		if err != nil {
			return nil, err
		}
		for _, cue := range cuePage.cues {
			// An intermediate revision has its last state, so leaving it out at once keeps the set small.
			if !isIntermediate(&cue.Cue) || isSelected(&cue.Cue) || r.isUndone(cue.statePosition) {
				set.add(cue)
			}
		}
	}
	set.add(r.root.cues...)
	for _, stored := range set.cues {
		if cue, exists := r.resolveCue(stored); exists {
			cues = append(cues, cue)
		}
	}
	slices.SortStableFunc(cues, func(a, b media.Cue) int {
		return cmp.Or(a.StartDate.Compare(b.StartDate), cmp.Compare(a.Revision, b.Revision))
	})
	return cues, nil
}

// endReplacedRevisions ends each running revision where the next one of the sorted cues starts. The record that ended it may
// be in a gap, or on a page that was not read. The next one can have a lower number if an earlier release has started a new timeline.
func endReplacedRevisions(cues []media.Cue) (ended []*media.Cue) {
	successors := map[string]*media.Cue{}
	for index := range slices.Backward(cues) {
		cue := &cues[index]
		if next := successors[cue.ID]; cue.EndReason == "" && next != nil && next.FirstStartDate().Equal(cue.FirstStartDate()) {
			cue.EndDate, cue.EndReason = next.StartDate, media.CueUpdated
			ended = append(ended, cue)
		}
		successors[cue.ID] = cue
	}
	return ended
}
