package fmp4

import (
	"bytes"

	"vaselka/internal/media"
	"vaselka/internal/media/aac"
	"vaselka/internal/media/avc"
)

// Placeholder builds fragments of a gray picture and silence that decode with one init section. It is immutable.
type Placeholder struct {
	// pictures differ in their ID, and alternate.
	pictures    [2][]byte
	silentFrame media.Frame
}

// NewPlaceholder takes a result of BuildInitSection.
func NewPlaceholder(initSection []byte) (*Placeholder, error) {
	reader, err := NewReader(bytes.NewReader(initSection))
	if err != nil {
		return nil, err
	}
	format := reader.Format()
	placeholder := &Placeholder{silentFrame: aac.BuildSilentFrame(format.AudioConfig)}
	for index := range placeholder.pictures {
		if placeholder.pictures[index], err = avc.BuildGrayPicture(format.Video[0].SPS, index); err != nil {
			return nil, err
		}
	}
	return placeholder, nil
}

// AppendPart appends the byte slices of the part at position, which lasts from startTime to endTime, in ticks.
// It has two pictures. If the first ones that ffmpeg reads last over 100 ms, it stretches all later frames to that duration.
func (p *Placeholder) AppendPart(slices [][]byte, position media.Position, startTime, endTime int64) [][]byte {
	middleTime := (startTime + endTime) / 2
	fragment := Fragment{
		SequenceNumber: CalculateSequenceNumber(position),
		Video: []media.Frame{
			{DecodeTime: startTime, Duration: uint32(middleTime - startTime), IsKeyframe: true, Data: p.pictures[0]},
			{DecodeTime: middleTime, Duration: uint32(endTime - middleTime), IsKeyframe: true, Data: p.pictures[1]},
		},
		Audio: ListSilentFrames(p.silentFrame, startTime, endTime),
	}
	slices, _ = fragment.AppendSlices(slices)
	return slices
}

// CalculateSequenceNumber returns a part's Fragment.SequenceNumber, which increases with the position until it wraps.
func CalculateSequenceNumber(position media.Position) uint32 {
	const partBitCount = 4
	return uint32(position.Sequence<<partBitCount) + uint32(position.Part)
}
