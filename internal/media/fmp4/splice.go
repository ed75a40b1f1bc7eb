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
	// TimeOffset is added to every decode time. A negative sum becomes 0.
	TimeOffset int64
	// FirstSequenceNumber is that of the first fragment.
	FirstSequenceNumber uint32
	// ParameterSets is a result of ReadParameterSets or nil, and precedes the data of the first picture.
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

// AppendSegment appends the spliced segment, which is longer than the original by the size of ParameterSets.
func (s Splice) AppendSegment(output, initSection, segment []byte) ([]byte, error) {
	fragments, err := ReadFragments(initSection, segment)
	if err != nil {
		return nil, err
	}
	output = slices.Grow(output, len(segment)+len(s.ParameterSets))
	var chunks [][]byte
	for index, fragment := range fragments {
		fragment.SequenceNumber = s.FirstSequenceNumber + uint32(index)
		if len(fragment.Video) > 0 && s.ParameterSets != nil {
			fragment.Video[0].Data, s.ParameterSets = slices.Concat(s.ParameterSets, fragment.Video[0].Data), nil
		}
		for _, frames := range [][]media.Frame{fragment.Video, fragment.Audio} {
			for index := range frames {
				frames[index].DecodeTime = max(frames[index].DecodeTime+s.TimeOffset, 0)
			}
		}
		chunks, _ = fragment.AppendSlices(chunks[:0])
		for _, chunk := range chunks {
			output = append(output, chunk...)
		}
	}
	return output, nil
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
