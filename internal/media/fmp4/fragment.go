package fmp4

import (
	"encoding/binary"
	"math/bits"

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
	trackHeaderSize    = 20 // tfhd
	decodeTimeSize     = 20 // tfdt
	runHeaderSize      = 20 // trun
	fieldSize          = 4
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
	video, audio := newRun(videoTrackID, f.Video), newRun(audioTrackID, f.Audio)
	moofSize := boxHeaderSize + fragmentHeaderSize + video.getTrackBoxSize() + audio.getTrackBoxSize()
	videoSize, audioSize := sumDataSizes(f.Video), sumDataSizes(f.Audio)
	dataOffset := moofSize + boxHeaderSize

	boxes := appendBox(make([]byte, 0, dataOffset), moofSize, "moof")
	boxes = appendBox(boxes, fragmentHeaderSize, "mfhd", 0, f.SequenceNumber)
	boxes = video.appendTrackBox(boxes, f.TimeOffset, dataOffset)
	boxes = audio.appendTrackBox(boxes, f.TimeOffset, dataOffset+videoSize)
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

// run is the frames of one track. Its flags omit the fields that all samples share, which are a twentieth of the lowest rung.
type run struct {
	trackID, flags, defaultSampleFlags uint32
	frames                             []media.Frame
}

func newRun(trackID uint32, frames []media.Frame) run {
	r := run{trackID, runHasDataOffset | runHasDuration | runHasSize, sampleIsIndependent, frames}
	if trackID == audioTrackID {
		return r
	}
	r.defaultSampleFlags = sampleIsDependent | sampleIsNotSync
	for index := range frames {
		// The parser of gohlslib ignores runHasFirstSampleFlags.
		if frames[index].IsKeyframe {
			r.flags |= runHasFlags
		}
		if frames[index].CompositionOffset != 0 {
			r.flags |= runHasCompositionOffset
		}
	}
	return r
}

func (r *run) getRunBoxSize() int {
	const entryFields = runHasDuration | runHasSize | runHasFlags | runHasCompositionOffset
	return runHeaderSize + fieldSize*len(r.frames)*bits.OnesCount32(r.flags&entryFields)
}

func (r *run) getTrackBoxSize() int {
	if len(r.frames) == 0 {
		return 0
	}
	return boxHeaderSize + trackHeaderSize + decodeTimeSize + r.getRunBoxSize()
}

func (r *run) appendTrackBox(boxes []byte, timeOffset int64, dataOffset int) []byte {
	if len(r.frames) == 0 {
		return boxes
	}
	decodeTime := uint64(r.frames[0].DecodeTime + timeOffset)
	boxes = appendBox(boxes, r.getTrackBoxSize(), "traf")
	boxes = appendBox(boxes, trackHeaderSize, "tfhd", headerBaseIsFragment|headerHasFlags, r.trackID, r.defaultSampleFlags)
	boxes = appendBox(boxes, decodeTimeSize, "tfdt", boxVersion1, uint32(decodeTime>>32), uint32(decodeTime))
	boxes = appendBox(boxes, r.getRunBoxSize(), "trun", boxVersion1|r.flags, uint32(len(r.frames)), uint32(dataOffset))
	for index := range r.frames {
		frame := &r.frames[index]
		// A run has only durations, so they absorb any jitter to keep every decode time exact.
		duration := frame.Duration
		if index+1 < len(r.frames) {
			duration = uint32(r.frames[index+1].DecodeTime - frame.DecodeTime)
		}
		if boxes = appendFields(boxes, duration, uint32(len(frame.Data))); r.flags&runHasFlags != 0 && frame.IsKeyframe {
			boxes = appendFields(boxes, sampleIsIndependent)
		} else if r.flags&runHasFlags != 0 {
			boxes = appendFields(boxes, r.defaultSampleFlags)
		}
		if r.flags&runHasCompositionOffset != 0 {
			boxes = appendFields(boxes, uint32(frame.CompositionOffset))
		}
	}
	return boxes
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
