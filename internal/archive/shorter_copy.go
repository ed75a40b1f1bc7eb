package archive

import (
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// shorterCopy describes a segment that was cut short, and that a longer one has replaced. Playlists may have listed it. It has the
// first records of the longer one, so each of its rungs is a prefix.
type shorterCopy struct {
	duration int64
	// extents is parallel to Format.Ladder, and has only Size and Checksum.
	extents []Extent
}

func (c *shorterCopy) visitFields(f *codec.Fields) {
	codec.Int(f, 1, &c.duration)
	codec.List(f, 2, &c.extents, (*Extent).visitFields)
}

// listCopies returns the shorterCopies of a segment that replaces s.
func (s *Segment) listCopies() []shorterCopy {
	if len(s.Extents) == 0 {
		return s.shorterCopies
	}
	described := shorterCopy{duration: s.Duration}
	for _, extent := range s.Extents {
		described.extents = append(described.extents, Extent{Size: extent.Size, Checksum: extent.Checksum})
	}
	return append(slices.Clip(s.shorterCopies), described)
}

// FindShorterCopy returns the segment of the given duration, in ticks, that s has replaced, or nil. It lacks the rungs that s lacks.
func (s *Segment) FindShorterCopy(duration int64) *Segment {
	index := slices.IndexFunc(s.shorterCopies, func(shorter shorterCopy) bool { return shorter.duration == duration })
	if index < 0 {
		return nil
	}
	shorter, prefixes := new(*s), s.shorterCopies[index].extents
	shorter.Duration, shorter.Extents = duration, slices.Clone(s.Extents[:min(len(s.Extents), len(prefixes))])
	for index := range shorter.Extents {
		if extent, prefix := &shorter.Extents[index], prefixes[index]; prefix.Size <= extent.Size {
			extent.Size, extent.Checksum = prefix.Size, prefix.Checksum
		} else {
			*extent = Extent{}
		}
	}
	shorter.Captions = slices.DeleteFunc(slices.Clone(s.Captions), func(caption media.Caption) bool { return caption.MediaTime >= s.MediaTime+duration })
	return shorter
}
