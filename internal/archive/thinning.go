package archive

import (
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/media"
)

// maxThinnedObjectSize bounds the memory of a step of the thinning.
const maxThinnedObjectSize = 16 << 20

// selectKeptRung returns the index of the rung that outlasts the thinning, or -1 if the segment has no media.
func (s *Segment) selectKeptRung(rungName string) int {
	var stored media.Ladder
	for index, extent := range s.Extents {
		if extent.Size > 0 {
			stored = append(stored, s.Format.Ladder[index])
		}
	}
	if len(stored) == 0 {
		return -1
	}
	return s.Format.Ladder.FindRung(stored[stored.FindRungToKeep(rungName)].Name)
}

// keepRung returns a copy of the segment with only the extent that outlasts the thinning.
func (s *Segment) keepRung(rungName string) (thinned *Segment, kept *Extent) {
	thinned, index := new(*s), s.selectKeptRung(rungName)
	if index < 0 {
		return thinned, new(Extent)
	}
	thinned.Extents = make([]Extent, index+1)
	thinned.Extents[index] = s.Extents[index]
	return thinned, &thinned.Extents[index]
}

// advanceThinning takes one step. The first reduces the Ladder, so that no playlist lists a rung that is being removed. Each later one
// copies the kept rung of some segments to a new object.
func (r *Recording) advanceThinning(ctx context.Context, rungName string) (isChanged bool, err error) {
	if r.IsThinned {
		return r.thinNextSegments(ctx)
	}
	if len(r.Ladder) <= 1 {
		r.thinnedEndNumber = r.GetEndNumber()
	}
	previous := r.Ladder
	r.IsThinned, r.thinnedRung, r.Ladder, r.isStartOpen = true, rungName, nil, false
	for segment, err := range r.Segments(ctx, 0, math.MaxUint64) {
		if err != nil {
			return false, err
		}
		thinned, _ := segment.keepRung(rungName)
		r.addRungs(thinned)
	}
	r.Ladder.InheritCaptions(previous)
	return true, nil
}

func (r *Recording) thinNextSegments(ctx context.Context) (isChanged bool, err error) {
	var originals, replacements []*Segment
	object, size, firstNumber := newObjectID(), 0, max(r.thinnedEndNumber, r.FirstNumber)
	content := make([][]byte, maxSegmentCount)
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReadCount)
	for segment, err := range r.Segments(ctx, firstNumber, firstNumber+maxSegmentCount) {
		if err != nil {
			_ = reads.Wait() // The first error is reported.
			return false, err
		}
		thinned, kept := segment.keepRung(r.thinnedRung)
		if source, index := *kept, len(originals); source.Size > 0 {
			reads.Go(func() (err error) {
				content[index], err = r.archive.ReadMedia(readContext, r.ID, source)
				return err
			})
			kept.Object, kept.Offset, size = object, size, size+source.Size
		}
		if originals, replacements = append(originals, segment), append(replacements, thinned); size >= maxThinnedObjectSize {
			break
		}
	}
	if err := reads.Wait(); err != nil || len(originals) == 0 {
		return false, err
	}
	if size > 0 {
		if err := r.archive.store.Put(ctx, r.ID.getObjectKey(object), content...); err != nil {
			return false, err
		}
	}
	r.thinnedEndNumber = firstNumber + uint64(len(originals))
	isThinned := func(s span) bool { return s.endNumber > firstNumber && s.firstNumber < r.thinnedEndNumber }
	if err := r.rewriteSegments(ctx, &r.root, isThinned, func(segments []*Segment) {
		copy(segments, replacements[segments[0].Number-firstNumber:])
	}); err != nil {
		return false, err
	}
	return true, r.discardObjects(ctx, originals)
}
