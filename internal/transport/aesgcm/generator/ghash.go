package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// GHASH is computed as POLYVAL of byte-reversed blocks (RFC 8452 appendix A), which needs no bit reflection.

// productSum is a sum of unreduced 256-bit products in each lane. middle overlaps both halves by 64 bits.
type productSum struct {
	low, middle, high VecVirtual
}

// listHashSteps returns the steps that add the vectors v0 to v7 of a batch to sums, each lane by itself:
//
//	sums = sums*H^32 + (v0+hash)*H^28 + v1*H^24 + ... + v7
//
// They clear f.hash, so that only the first batch includes it.
func (f *function) listHashSteps(sums VecVirtual, ciphertext Mem) []func() {
	var total productSum
	loadPower := func(index int) VecVirtual { return broadcastBlock(f.key.Offset(vectorPowersOffset + index*blockSize)) }
	loadVector := func(index int) VecVirtual {
		vector := ZMM()
		VMOVDQU64(ciphertext.Offset(index*vectorSize), vector)
		VPSHUFB(f.byteReversal, vector, vector)
		if index == 0 {
			VPXORQ(f.hash, vector, vector)
			VPXORQ(f.hash, f.hash, f.hash)
		}
		return vector
	}
	const lastIndex = batchVectorCount - 1
	var steps []func()
	for index := range lastIndex {
		steps = append(steps, func() { total.addProduct(loadVector(index), loadPower(lastIndex-1-index)) })
	}
	return append(steps,
		func() { total.addProduct(sums, loadPower(lastIndex)) },
		func() { VPXORQ(loadVector(lastIndex), total.reduce(f.polynomial), sums) })
}

// combineLanes sets f.hash to the sum over the lanes of blocks*powers.
func (f *function) combineLanes(blocks, powers VecVirtual) {
	var total productSum
	total.addProduct(blocks, powers)
	products, upper := total.reduce(f.polynomial), YMM()
	VEXTRACTI64X4(Imm(1), products, upper)
	VPXORQ(upper, products.AsY(), products.AsY())
	VEXTRACTI32X4(Imm(1), products.AsY(), upper.AsX())
	VPXORQ(upper.AsX(), products.AsX(), f.hash.AsX())
}

func (s *productSum) addProduct(a, b VecVirtual) {
	low, high := multiplyHalves(0x00, a, b), multiplyHalves(0x11, a, b)
	firstMiddle, secondMiddle := multiplyHalves(0x01, a, b), multiplyHalves(0x10, a, b)
	if s.low == nil {
		VPXORQ(firstMiddle, secondMiddle, secondMiddle)
		*s = productSum{low, secondMiddle, high}
		return
	}
	VPXORQ(low, s.low, s.low)
	VPXORQ(high, s.high, s.high)
	VPTERNLOGQ(Imm(threeWayXOR), firstMiddle, secondMiddle, s.middle)
}

// reduce is a Montgomery reduction: it divides by x^64 twice, modulo the field's polynomial.
func (s *productSum) reduce(polynomial VecVirtual) VecVirtual {
	for _, pair := range [][2]VecVirtual{{s.low, s.middle}, {s.middle, s.high}} {
		lower, upper := pair[0], pair[1]
		product := multiplyHalves(0x00, lower, polynomial)
		VPSHUFD(Imm(swapHalves), lower, lower)
		VPTERNLOGQ(Imm(threeWayXOR), product, lower, upper)
	}
	return s.high
}

func multiplyHalves(selector uint64, a, b VecVirtual) VecVirtual {
	product := ZMM()
	VPCLMULQDQ(Imm(selector), a, b, product)
	return product
}
