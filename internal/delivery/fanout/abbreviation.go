package fanout

import (
	"bytes"
	"math"
	"reflect"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// Ladders and init sections are over nine tenths of the headers' bytes, and seldom change. A child has every header of its parent's
// window, so a pushed header leaves out what the records before it have.

// blankLadder stands for a ladder of the same length, which a header needs to be valid.
var blankLadder = make(media.Ladder, media.MaxRungCount)

// findAbbreviationBase returns the predecessor of header, and the start of its segment if header starts the next. It returns nil
// if the window lacks either.
func (w Window) findAbbreviationBase(header *media.Header) (previous, segmentStart *media.Record) {
	index := len(w)
	for index > 0 && !w[index-1].IsBefore(header.Position) {
		index--
	}
	if index == 0 || w[index-1].Timeline != header.Timeline || w[index-1].Index+1 != header.Index {
		return nil, nil
	}
	if previous = w[index-1]; header.Part > 0 {
		return previous, nil
	}
	segmentStart = w[:index].FindRecord(media.Position{Sequence: previous.Sequence})
	if segmentStart == nil || segmentStart.InitID != header.InitID {
		return nil, nil
	}
	return previous, segmentStart
}

// abbreviate returns a header without what expand can restore, or nil.
func (w Window) abbreviate(header *media.Header) *media.Header {
	previous, segmentStart := w.findAbbreviationBase(header)
	if previous == nil || len(header.Ladder) > len(blankLadder) || !slices.Equal(previous.Ladder, header.Ladder) ||
		segmentStart != nil && !slices.EqualFunc(segmentStart.InitSections, header.InitSections, bytes.Equal) {
		return nil
	}
	abbreviated := *header
	if abbreviated.Ladder = blankLadder[:len(header.Ladder)]; segmentStart != nil {
		abbreviated.InitSections = nil
	}
	return &abbreviated
}

// expand reverses abbreviate and omitKnownCues, and reports whether the window allows that.
func (w Window) expand(header *media.Header, cueRuns []cueRun) (isExpanded bool) {
	previous, segmentStart := w.findAbbreviationBase(header)
	if previous == nil || len(previous.Ladder) != len(header.Ladder) {
		return false
	}
	if header.Ladder = previous.Ladder; segmentStart != nil {
		header.InitSections = segmentStart.InitSections
	}
	header.Cues, isExpanded = expandCues(previous.Cues, header.Cues, cueRuns)
	return isExpanded
}

// omitKnownCues returns pushed, which has an abbreviated header, without the cues of that header's predecessor. It also omits the
// ResumeState, which only a writer reads, from the stores.
func (w Window) omitKnownCues(pushed message) message {
	record := *pushed.records[0]
	previous, _ := w.findAbbreviationBase(&record.Header)
	record.Cues, pushed.cueRuns = abbreviateCues(previous.Cues, record.Cues)
	record.ResumeState, pushed.records = nil, []*media.Record{&record}
	return pushed
}

// cueRun stands for consecutive cues that a pushed header shares with its predecessor. Each header lists every running cue.
type cueRun struct {
	// index is that of the first cue in the full header, and previousIndex that in the predecessor.
	index, previousIndex, count int
}

func (r *cueRun) visitFields(f *codec.Fields) {
	codec.Bounded(f, 1, &r.index, math.MaxInt32)
	codec.Bounded(f, 2, &r.previousIndex, math.MaxInt32)
	codec.Bounded(f, 3, &r.count, math.MaxInt32)
}

// abbreviateCues returns the cues that previous lacks, and the runs of the others. It finds those that have kept their order.
func abbreviateCues(previous, cues []media.Cue) (changed []media.Cue, runs []cueRun) {
	nextIndex := 0
	for index := range cues {
		cue := &cues[index]
		offset := slices.IndexFunc(previous[nextIndex:], func(other media.Cue) bool { return other.Revision == cue.Revision && other.ID == cue.ID })
		if offset < 0 || !reflect.DeepEqual(&previous[nextIndex+offset], cue) {
			changed = append(changed, *cue)
			continue
		}
		if last := len(runs) - 1; last >= 0 && offset == 0 && runs[last].index+runs[last].count == index {
			runs[last].count++
		} else {
			runs = append(runs, cueRun{index, nextIndex + offset, 1})
		}
		nextIndex += offset + 1
	}
	return changed, runs
}

// expandCues reverses abbreviateCues, and reports whether runs fit the other arguments.
func expandCues(previous, changed []media.Cue, runs []cueRun) (cues []media.Cue, isValid bool) {
	if len(runs) == 0 {
		return changed, true
	}
	nextIndex := 0
	for _, run := range runs {
		changedCount := run.index - len(cues)
		if changedCount < 0 || changedCount > len(changed) || run.previousIndex < nextIndex || run.count > len(previous)-run.previousIndex {
			return nil, false
		}
		nextIndex = run.previousIndex + run.count
		cues, changed = append(append(cues, changed[:changedCount]...), previous[run.previousIndex:nextIndex]...), changed[changedCount:]
	}
	return append(cues, changed...), true
}
