package archive

import (
	"context"
	"slices"

	"vaselka/internal/media"
)

// AddConfirmedChanges adds what the recording lacks of changes, which are in order. It is idempotent, and writes nothing if the recording
// has their records.
func (r *Recording) AddConfirmedChanges(ctx context.Context, changes []media.ConfirmedChanges) (*Recording, error) {
	return r.update(ctx, func(next *Recording) error {
		if next.IsDeleted {
			return errUnchanged
		} else if next.version == "" {
			return ErrNotFound
		}
		rangeCount, captionCount, previousCues := len(next.undoneRanges), len(next.recoveredCaptions), next.root.cues
		var set cueSet
		set.add(previousCues...)
		for _, change := range changes {
			if err := next.addChanges(ctx, change, &set); err != nil {
				return err
			}
		}
		// The highest position of a running revision is of no use without a change of its state, unless that has restored it.
		isEqual := func(a, b storedCue) bool {
			return a.firstPosition == b.firstPosition && a.EndReason == b.EndReason && (a.EndReason == "" && !next.isUndone(a.firstPosition) || a.statePosition == b.statePosition)
		}
		if len(next.undoneRanges) == rangeCount && len(next.recoveredCaptions) == captionCount && slices.EqualFunc(previousCues, set.cues, isEqual) {
			return errUnchanged
		}
		next.root.cues = set.cues
		return nil
	})
}

func (r *Recording) addChanges(ctx context.Context, changes media.ConfirmedChanges, set *cueSet) error {
	for _, change := range changes.Cues {
		r.endPreviousRevision(set, change)
		if isStored, err := r.hasRecord(ctx, change.Position); err != nil {
			return err
		} else if !isStored {
			set.add(newStoredCue(change.Cue, change.Position))
		}
	}
	for _, start := range changes.Captions {
		isStored, err := r.hasRecord(ctx, start.Position)
		if err == nil && !isStored {
			err = r.recoverCaption(ctx, start.Caption)
		}
		if err != nil {
			return err
		}
	}
	if changes.Undone != (media.PositionRange{}) && !slices.Contains(r.undoneRanges, changes.Undone) {
		r.undoneRanges = append(slices.Clip(r.undoneRanges), changes.Undone)
	}
	return nil
}

// endPreviousRevision ends the revision that an update replaces. Only an intermediate revision with its end can leave the root.
func (r *Recording) endPreviousRevision(set *cueSet, change media.CueChange) {
	if change.Cue.EndReason != "" {
		return
	}
	for _, stored := range set.cues {
		// New timelines skip whole multiples of the reserve.
		if stored.ID != change.Cue.ID || (change.Cue.Revision-stored.Revision)%media.RevisionReserve != 1 {
			continue
		}
		// An end that is known already gets its exact position.
		previous, exists := r.resolveCue(stored)
		if isReplaced := previous.EndReason == "" || previous.EndDate.Equal(change.Cue.StartDate); exists && isReplaced && previous.FirstStartDate().Equal(change.Cue.FirstStartDate()) {
			previous.EndDate, previous.EndReason = change.Cue.StartDate, media.CueUpdated
			set.add(newStoredCue(previous, change.Position))
		}
	}
}

// hasRecord reports whether an archiver has stored the record at position, and so its cues and captions.
func (r *Recording) hasRecord(ctx context.Context, position media.Position) (bool, error) {
	for segment, err := range r.selectSegments(ctx, matchSequence(position.Sequence)) {
		return err == nil && !segment.IsMissing && segment.recordCount > uint64(position.Part), err
	}
	return false, nil
}
