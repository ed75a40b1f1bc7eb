package fanout

import (
	"bytes"
	"slices"

	"vaselka/internal/media"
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

// expand reverses abbreviate, and reports whether the window allows that.
func (w Window) expand(header *media.Header) bool {
	previous, segmentStart := w.findAbbreviationBase(header)
	if previous == nil || len(previous.Ladder) != len(header.Ladder) {
		return false
	}
	if header.Ladder = previous.Ladder; segmentStart != nil {
		header.InitSections = segmentStart.InitSections
	}
	return true
}
