package encoder

import "math/bits"

// bitWriter appends one H.264 NAL unit to buffer, inserting emulation prevention bytes.
type bitWriter struct {
	buffer          []byte
	pendingBits     uint64
	pendingBitCount int
	zeroByteCount   int
}

// writeBits writes the low bitCount bits of value. bitCount is at most 56.
func (w *bitWriter) writeBits(value uint64, bitCount int) {
	w.pendingBits = w.pendingBits<<bitCount | value
	w.pendingBitCount += bitCount
	for w.pendingBitCount >= 8 {
		w.pendingBitCount -= 8
		next := byte(w.pendingBits >> w.pendingBitCount)
		if w.zeroByteCount == 2 && next <= 3 {
			w.buffer = append(w.buffer, 3)
			w.zeroByteCount = 0
		}
		w.buffer = append(w.buffer, next)
		if next == 0 {
			w.zeroByteCount++
		} else {
			w.zeroByteCount = 0
		}
	}
}

// writeRepeated writes count copies of a code of bitCount bits.
func (w *bitWriter) writeRepeated(code uint64, bitCount, count int) {
	const batchSize = 4
	batch := code<<bitCount | code
	batch |= batch << (2 * bitCount)
	for ; count >= batchSize; count -= batchSize {
		w.writeBits(batch, batchSize*bitCount)
	}
	w.writeBits(batch&(1<<(count*bitCount)-1), count*bitCount)
}

// writeUnsigned writes ue(v) Exp-Golomb codes.
func (w *bitWriter) writeUnsigned(values ...int) {
	for _, value := range values {
		code := uint64(value + 1)
		w.writeBits(code, 2*bits.Len64(code)-1)
	}
}

// writeSigned writes one se(v) Exp-Golomb code.
func (w *bitWriter) writeSigned(value int) {
	if value > 0 {
		w.writeUnsigned(2*value - 1)
	} else {
		w.writeUnsigned(-2 * value)
	}
}

// finish writes rbsp_trailing_bits and returns the buffer.
func (w *bitWriter) finish() []byte {
	w.writeBits(1, 1)
	w.writeBits(0, (8-w.pendingBitCount)%8)
	return w.buffer
}
