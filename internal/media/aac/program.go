package aac

import (
	"math/big"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// channelElement is one syntactic element of each frame.
type channelElement struct{ id, tag int64 }

// programConfig is the program_config_element of an AudioSpecificConfig, which replaces a standard channel configuration
// (ISO/IEC 14496-3, table 4.2).
type programConfig struct {
	elements []channelElement
	// encoded is the element as a frame can start with it.
	encoded []byte
}

type bitWriter struct {
	bits     big.Int
	bitCount int
}

func (w *bitWriter) writeBits(value int64, count int) {
	w.bits.Or(w.bits.Lsh(&w.bits, uint(count)), big.NewInt(value))
	w.bitCount += count
}

// finish pads the last byte with zeros.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, -w.bitCount&7)
	return w.bits.FillBytes(make([]byte, w.bitCount/8))
}

// parseProgramConfig takes a configuration without a standard layout, and its leading fields. The result is empty if it has no element.
func parseProgramConfig(encoded []byte, config *mpeg4audio.AudioSpecificConfig) (program programConfig) {
	const explicitRateIndex = 15
	position, isTruncated, writer := 5, false, new(bitWriter)
	copyBits := func(count int) int64 {
		value, err := bits.ReadBits(encoded, &position, count)
		isTruncated = isTruncated || err != nil
		writer.writeBits(int64(value), count)
		return int64(value)
	}
	skipSampleRate := func(followingBitCount int) {
		if copyBits(4) == explicitRateIndex {
			position += 24
		}
		position += followingBitCount
	}
	if skipSampleRate(4); config.ExtensionType != 0 {
		skipSampleRate(5)
	}
	if position += 3; config.DependsOnCoreCoder {
		position += 14
	}

	writer = new(bitWriter)
	writer.writeBits(elementProgramConfig, idBitCount)
	copyBits(tagBitCount + 2 + 4) // The object type and the sample rate follow the tag.
	mainCount, lowFrequencyCount, dataCount, couplingCount := copyBits(4)+copyBits(4)+copyBits(4), copyBits(2), copyBits(3), copyBits(4)
	for _, mixdownBitCount := range []int{4, 4, 3} {
		if copyBits(1) == 1 {
			copyBits(mixdownBitCount)
		}
	}
	for range mainCount {
		program.elements = append(program.elements, channelElement{copyBits(1), copyBits(tagBitCount)}) // The flag is_cpe equals the ID.
	}
	for range lowFrequencyCount {
		program.elements = append(program.elements, channelElement{elementLowFrequency, copyBits(tagBitCount)})
	}
	for range tagBitCount*dataCount + (1+tagBitCount)*couplingCount {
		copyBits(1)
	}
	if isTruncated || len(program.elements) == 0 {
		return programConfig{}
	}
	program.encoded = append(writer.finish(), 0) // An empty comment follows the alignment.
	return program
}

// BuildADTSPayload returns frame as ADTS must carry it. That header has no room for a custom layout, which therefore precedes each frame.
func (f *Format) BuildADTSPayload(frame []byte) []byte {
	if f.program.encoded == nil || len(frame) > 0 && frame[0]>>(8-idBitCount) == elementProgramConfig {
		return frame
	}
	return slices.Concat(f.program.encoded, frame)
}
