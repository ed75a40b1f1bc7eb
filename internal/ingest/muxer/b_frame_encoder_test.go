package muxer_test

import (
	"fmt"
	"slices"

	"vaselka/internal/media/avc"
)

// bFrameEncoder gives pictures the order, the timestamps and the order counts that x264 does.
type bFrameEncoder struct {
	// bFrameCounts has the number of consecutive B-frames of each track.
	bFrameCounts []int
	// With hasPyramid, the middle one of several B-frames is a reference, and is decoded first.
	hasPyramid bool
	// A live encoder outputs a picture when it captures one, and a recording at its decode time.
	isLive bool
	// lookaheadCount is the number of pictures that a live encoder keeps besides its B-frames.
	lookaheadCount int
}

// listDecodeOrder returns the indexes of pictures in decode order, and those of the B-frames that are references.
func (e bFrameEncoder) listDecodeOrder(pictures []message, bFrameCount int) (indexes, referenceIndexes []int) {
	for start := 0; start < len(pictures); start = len(indexes) {
		end, middle := start, -1
		for !pictures[start].IsKeyframe && end-start < bFrameCount && end+1 < len(pictures) && !pictures[end+1].IsKeyframe {
			end++
		}
		if indexes = append(indexes, end); e.hasPyramid && end-start > 1 {
			middle = (start + end - 1) / 2
			indexes, referenceIndexes = append(indexes, middle), append(referenceIndexes, middle)
		}
		for index := start; index < end; index++ {
			if index != middle {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes, referenceIndexes
}

// encodeMessages takes edited results of buildMessages. The captureTime of each result remains that of its picture.
func (e bFrameEncoder) encodeMessages(messages []message) (encoded []message) {
	const orderBitCount, reorderCount = 8, 2
	sps := avc.BitWriter{Buffer: []byte{0x67, 77, 0, 30}}
	sps.WriteUnsigned(0, 0, 0, orderBitCount-4, 2) // ID, frame_num size, pic_order_cnt_type, its size, references
	sps.WriteBits(0b0_1_1_1100, 7)                 // one progressive macroblock, and no VUI
	format, unit := buildFormat(0, len(e.bFrameCounts)), sps.Finish()
	for track, bFrameCount := range e.bFrameCounts {
		format.Video[track].SPS = unit
		pictures := slices.DeleteFunc(slices.Clone(messages), func(m message) bool { return m.Track != track })
		decodeOrder, referenceIndexes := e.listDecodeOrder(pictures, bFrameCount)
		keyframeIndex, maxIndex := 0, 0
		for decodeIndex, index := range decodeOrder {
			m, slice, sliceType := pictures[index], avc.BitWriter{Buffer: []byte{0x41}}, 5
			switch maxIndex = max(maxIndex, index); {
			case m.IsKeyframe:
				slice.Buffer[0], sliceType, keyframeIndex = 0x65, 7, index
			case slices.Contains(referenceIndexes, index):
				sliceType = 6
			case index < maxIndex:
				slice.Buffer[0], sliceType = 0x01, 6
			}
			slice.WriteUnsigned(0, sliceType, 0)
			if slice.WriteBits(0, 4); m.IsKeyframe {
				slice.WriteUnsigned(0)
			}
			slice.WriteBits(uint64(2*(index-keyframeIndex)), orderBitCount)
			m.Data = avc.AppendUnits(nil, fmt.Append(slice.Finish(), identityMarker, readIdentity(m.Data)))
			m.DecodeTime = pictures[max(decodeIndex-reorderCount, 0)].DecodeTime + int64(min(decodeIndex-reorderCount, 0))*pictures[1].DecodeTime
			m.CompositionOffset, m.arrivalTime = int32(m.captureTime-m.DecodeTime), m.DecodeTime+reorderCount*pictures[1].DecodeTime
			if e.isLive {
				m.arrivalTime = pictures[min(decodeIndex+slices.Max(e.bFrameCounts)+e.lookaheadCount, len(pictures)-1)].arrivalTime
			}
			encoded = append(encoded, m)
		}
	}
	return editMessages(append(encoded, editMessages(messages, applyToVideo(removeMessage))...), setFormat(format))
}
