package avc

import (
	"math/bits"

	bitstream "github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// BitWriter appends one H.264 NAL unit to Buffer, inserting emulation prevention bytes.
type BitWriter struct {
	Buffer          []byte
	pendingBits     uint64
	pendingBitCount int
	zeroByteCount   int
}

// WriteBits writes the low bitCount bits of value. bitCount is at most 56.
func (w *BitWriter) WriteBits(value uint64, bitCount int) {
	w.pendingBits = w.pendingBits<<bitCount | value
	w.pendingBitCount += bitCount
	for w.pendingBitCount >= 8 {
		w.pendingBitCount -= 8
		next := byte(w.pendingBits >> w.pendingBitCount)
		if w.zeroByteCount == 2 && next <= 3 {
			w.Buffer = append(w.Buffer, 3)
			w.zeroByteCount = 0
		}
		w.Buffer = append(w.Buffer, next)
		if next == 0 {
			w.zeroByteCount++
		} else {
			w.zeroByteCount = 0
		}
	}
}

// WriteRepeated writes count copies of a code of bitCount bits.
func (w *BitWriter) WriteRepeated(code uint64, bitCount, count int) {
	const batchSize = 4
	batch := code<<bitCount | code
	batch |= batch << (2 * bitCount)
	for ; count >= batchSize; count -= batchSize {
		w.WriteBits(batch, batchSize*bitCount)
	}
	w.WriteBits(batch&(1<<(count*bitCount)-1), count*bitCount)
}

// WriteUnsigned writes ue(v) Exp-Golomb codes.
func (w *BitWriter) WriteUnsigned(values ...int) {
	for _, value := range values {
		code := uint64(value + 1)
		w.WriteBits(code, 2*bits.Len64(code)-1)
	}
}

// WriteSigned writes one se(v) Exp-Golomb code.
func (w *BitWriter) WriteSigned(value int) {
	if value > 0 {
		w.WriteUnsigned(2*value - 1)
	} else {
		w.WriteUnsigned(-2 * value)
	}
}

// Finish writes rbsp_trailing_bits and returns Buffer.
func (w *BitWriter) Finish() []byte {
	w.WriteBits(1, 1)
	w.WriteBits(0, (8-w.pendingBitCount)%8)
	return w.Buffer
}

// maxHeaderSize exceeds the size of the leading fields that this package reads from a PPS or a slice.
const maxHeaderSize = 256

// bitReader reads the leading fields of a NAL unit, and records whether any was malformed.
type bitReader struct {
	data      []byte
	position  int
	hasFailed bool
}

func newBitReader(unit []byte) bitReader {
	return bitReader{data: h264.EmulationPreventionRemove(unit[1:min(len(unit), maxHeaderSize)])}
}

func (r *bitReader) readBits(bitCount int) int {
	value, err := bitstream.ReadBits(r.data, &r.position, bitCount)
	r.hasFailed = r.hasFailed || err != nil
	return int(value)
}

func (r *bitReader) readFlag() bool { return r.readBits(1) == 1 }

func (r *bitReader) readUnsigned() int {
	value, err := bitstream.ReadGolombUnsigned(r.data, &r.position)
	r.hasFailed = r.hasFailed || err != nil
	return int(value)
}
