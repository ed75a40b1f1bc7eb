package fmp4

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/avc"
)

// Splice describes how a segment joins a stream that has another origin of time, or another init section.
type Splice struct {
	// TimeOffset is added to every decode time. A track of a fragment that would start before 0 starts there.
	TimeOffset int64
	// FirstSequenceNumber is that of the first fragment.
	FirstSequenceNumber uint32
	// ParameterSets is a result of ReadParameterSets or nil, and precedes the data of the first picture, which must be in the first fragment.
	ParameterSets []byte
}

// ReadFormat returns the tracks of a result of BuildInitSection.
func ReadFormat(initSection []byte) (media.Format, error) {
	reader, err := NewReader(bytes.NewReader(initSection))
	if err != nil {
		return media.Format{}, err
	}
	if len(reader.Format().Video) == 0 {
		return media.Format{}, errors.New("the init section has no video track")
	}
	return reader.Format(), nil
}

// ReadParameterSets returns the SPS and the PPS of a format's first video track, as they are sent in band.
func ReadParameterSets(format media.Format) []byte {
	return avc.AppendUnits(nil, format.Video[0].SPS, format.Video[0].PPS)
}

// ReadFragments returns the fragments of a segment, which is a concatenation of results of Fragment.AppendSlices.
func ReadFragments(initSection, segment []byte) (fragments []Fragment, _ error) {
	reader, err := NewReader(io.MultiReader(bytes.NewReader(initSection), bytes.NewReader(segment)))
	if err != nil {
		return nil, err
	}
	for {
		frames, err := reader.ReadFrames()
		if errors.Is(err, io.EOF) {
			return fragments, nil
		} else if err != nil {
			return nil, err
		}
		audioIndex := slices.IndexFunc(frames, func(frame media.Frame) bool { return frame.Track == media.AudioTrack })
		if audioIndex < 0 {
			audioIndex = len(frames)
		}
		fragments = append(fragments, Fragment{Video: frames[:audioIndex], Audio: frames[audioIndex:]})
	}
}

// RewriteSegment returns a spliced copy of segment, which is longer by the size of ParameterSets. It changes fields in place, so
// the size does not depend on the release that wrote the segment.
func (s Splice) RewriteSegment(segment []byte) ([]byte, error) {
	root := newParser("segment", append(make([]byte, 0, len(segment)+len(s.ParameterSets)), segment...))
	sequenceNumber, offset, growth, insertionOffset := s.FirstSequenceNumber, 0, len(s.ParameterSets), 0
	for box := range root.listChildren() {
		boxSize := boxHeaderSize + len(box.remaining)
		switch box.boxType {
		case "moof":
			header := box.requireChild("mfhd")
			header.readVersion()
			header.rewriteField(4, func(int64) int64 { return int64(sequenceNumber) })
			for track := range box.listChildren() {
				if track.boxType == "traf" {
					s.rewriteTrack(track, growth)
				}
			}
			sequenceNumber++
		case "mdat":
			if binary.BigEndian.PutUint32(root.remaining[offset:], uint32(boxSize+growth)); growth > 0 {
				insertionOffset, growth = offset+boxHeaderSize, 0
			}
		}
		offset += boxSize
	}
	if growth > 0 {
		root.fail("there is no mdat box for the parameter sets")
	}
	if *root.err != nil {
		return nil, *root.err
	}
	return slices.Insert(root.remaining, insertionOffset, s.ParameterSets...), nil
}

// rewriteTrack takes a traf box, whose fragment's media data gains growth bytes before the first picture.
func (s Splice) rewriteTrack(track *parser, growth int) {
	header, timing, run := track.requireChild("tfhd"), track.requireChild("tfdt"), track.requireChild("trun")
	timeSize, _ := timing.readVersion()
	timing.rewriteField(timeSize, func(time int64) int64 { return max(time+s.TimeOffset, 0) })
	if growth == 0 {
		return
	}
	addGrowth := func(size int64) int64 { return size + int64(growth) }
	header.readVersion()
	_, flags := run.readVersion()
	if flags&runHasDataOffset == 0 || flags&runHasSize == 0 {
		run.fail("flags are %#x, expected a data offset and the size of each sample", flags)
	}
	run.readUint(4) // sample_count
	if header.readUint(4) != videoTrackID {
		run.rewriteField(4, addGrowth)
		return
	}
	run.readUint(4) // data_offset
	run.readOptional(flags, runHasFirstSampleFlags, 0)
	run.readOptional(flags, runHasDuration, 0)
	run.rewriteField(4, addGrowth)
}

// rewriteField replaces the next big-endian integer of size bytes.
func (p *parser) rewriteField(size int, convert func(int64) int64) {
	var padded [8]byte
	field := p.readBytes(size)
	copy(padded[8-size:], field)
	binary.BigEndian.PutUint64(padded[:], uint64(convert(int64(binary.BigEndian.Uint64(padded[:])))))
	copy(field, padded[8-size:])
}

// Subsegment is a run of fragments at which a player can start.
type Subsegment struct {
	Size int
	// Duration is in ticks.
	Duration int64
}

// AppendSegmentIndex appends a sidx box (ISO/IEC 14496-12 section 8.16.3) for subsegments, which directly follow it and start at time 0.
// With it, a player knows a file's duration and can seek in it without reading every fragment.
func AppendSegmentIndex(boxes []byte, subsegments []Subsegment) []byte {
	const fixedSize, referenceSize, startsWithAccessPoint = 32, 12, 1 << 31
	boxes = appendBox(boxes, fixedSize+referenceSize*len(subsegments), "sidx", 0, videoTrackID, media.Timescale, 0, 0)
	boxes = binary.BigEndian.AppendUint32(boxes, uint32(len(subsegments)))
	for _, subsegment := range subsegments {
		boxes = appendFields(boxes, uint32(subsegment.Size), uint32(subsegment.Duration), startsWithAccessPoint)
	}
	return boxes
}
