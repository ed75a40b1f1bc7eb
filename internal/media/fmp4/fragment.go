package fmp4

import (
	"encoding/binary"

	"vaselka/internal/media"
)

// Flags of the tfhd and trun boxes, and of a sample.
const (
	headerHasBaseOffset       = 0x000001
	headerHasDescriptionIndex = 0x000002
	headerHasDuration         = 0x000008
	headerHasSize             = 0x000010
	headerHasFlags            = 0x000020
	headerBaseIsFragment      = 0x020000

	runHasDataOffset        = 0x000001
	runHasFirstSampleFlags  = 0x000004
	runHasDuration          = 0x000100
	runHasSize              = 0x000200
	runHasFlags             = 0x000400
	runHasCompositionOffset = 0x000800

	boxVersion1 = 1 << 24

	sampleIsIndependent = 0x02000000
	sampleIsDependent   = 0x01000000
	sampleIsNotSync     = 0x00010000
)

// Sizes of the boxes that AppendSlices writes.
const (
	boxHeaderSize      = 8
	fragmentHeaderSize = 16 // mfhd
	trackHeaderSize    = 16 // tfhd
	decodeTimeSize     = 20 // tfdt
	runHeaderSize      = 20 // trun
	runEntrySize       = 16
)

// Fragment is one part of one rung: a moof box and an mdat box.
type Fragment struct {
	SequenceNumber uint32
	// TimeOffset is added to every decode time. No sum may be negative.
	TimeOffset int64
	// Video and Audio are in increasing order of decode time. Either may be empty.
	Video []media.Frame
	Audio []media.Frame
}

// AppendSlices appends the byte slices whose concatenation is the fragment, and returns their total size. All but
// the first alias the frames' data, so that the caller copies each frame once, to wherever the fragment belongs.
func (f *Fragment) AppendSlices(slices [][]byte) (_ [][]byte, size int) {
	moofSize := boxHeaderSize + fragmentHeaderSize + getTrackBoxSize(f.Video) + getTrackBoxSize(f.Audio)
	videoSize, audioSize := sumDataSizes(f.Video), sumDataSizes(f.Audio)
	dataOffset := moofSize + boxHeaderSize

	boxes := appendBox(make([]byte, 0, dataOffset), moofSize, "moof")
	boxes = appendBox(boxes, fragmentHeaderSize, "mfhd", 0, f.SequenceNumber)
	boxes = f.appendTrackBox(boxes, videoTrackID, f.Video, dataOffset)
	boxes = f.appendTrackBox(boxes, audioTrackID, f.Audio, dataOffset+videoSize)
	slices = append(slices, appendBox(boxes, boxHeaderSize+videoSize+audioSize, "mdat"))
	for _, frames := range [][]media.Frame{f.Video, f.Audio} {
		for index := range frames {
			slices = append(slices, frames[index].Data)
		}
	}
	return slices, dataOffset + videoSize + audioSize
}

// DataSize returns the total size of the frames.
func (f *Fragment) DataSize() int { return sumDataSizes(f.Video) + sumDataSizes(f.Audio) }

func (f *Fragment) appendTrackBox(boxes []byte, trackID uint32, frames []media.Frame, dataOffset int) []byte {
	if len(frames) == 0 {
		return boxes
	}
	const runFlags = runHasDataOffset | runHasDuration | runHasSize | runHasFlags | runHasCompositionOffset
	decodeTime := uint64(frames[0].DecodeTime + f.TimeOffset)
	boxes = appendBox(boxes, getTrackBoxSize(frames), "traf")
	boxes = appendBox(boxes, trackHeaderSize, "tfhd", headerBaseIsFragment, trackID)
	boxes = appendBox(boxes, decodeTimeSize, "tfdt", boxVersion1, uint32(decodeTime>>32), uint32(decodeTime))
	boxes = appendBox(boxes, runHeaderSize+runEntrySize*len(frames), "trun",
		boxVersion1|runFlags, uint32(len(frames)), uint32(dataOffset))
	for index := range frames {
		frame := &frames[index]
		// A run has only durations, so they absorb any jitter to keep every decode time exact.
		duration := frame.Duration
		if index+1 < len(frames) {
			duration = uint32(frames[index+1].DecodeTime - frame.DecodeTime)
		}
		flags := uint32(sampleIsDependent | sampleIsNotSync)
		if frame.IsKeyframe || trackID == audioTrackID {
			flags = sampleIsIndependent
		}
		boxes = appendFields(boxes, duration, uint32(len(frame.Data)), flags, uint32(frame.CompositionOffset))
	}
	return boxes
}

func getTrackBoxSize(frames []media.Frame) int {
	if len(frames) == 0 {
		return 0
	}
	return boxHeaderSize + trackHeaderSize + decodeTimeSize + runHeaderSize + runEntrySize*len(frames)
}

func sumDataSizes(frames []media.Frame) int {
	size := 0
	for index := range frames {
		size += len(frames[index].Data)
	}
	return size
}

// appendBox appends the header and the leading fields of a box whose total size is known.
func appendBox(boxes []byte, size int, boxType string, fields ...uint32) []byte {
	return appendFields(append(appendFields(boxes, uint32(size)), boxType...), fields...)
}

func appendFields(boxes []byte, fields ...uint32) []byte {
	for _, field := range fields {
		boxes = binary.BigEndian.AppendUint32(boxes, field)
	}
	return boxes
}
