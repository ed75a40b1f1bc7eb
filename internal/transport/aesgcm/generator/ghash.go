package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// GHASH is computed as POLYVAL of byte-reversed blocks (RFC 8452 appendix A), which needs no bit reflection.

// productSum is a sum of unreduced 256-bit products in each lane, as Karatsuba's three partial products.
type productSum struct {
	low, middle, high termSum
}

// termSum adds its terms in pairs, with one instruction per pair.
type termSum struct {
	sum, pending VecVirtual
}

func (s *termSum) add(term VecVirtual) {
	switch {
	case s.sum == nil:
		s.sum = term
	case s.pending == nil:
		s.pending = term
	default:
		VPTERNLOGQ(Imm(threeWayXOR), s.pending, term, s.sum)
		s.pending = nil
	}
}

func (s *termSum) finish() VecVirtual {
	if s.pending != nil {
		VPXORQ(s.pending, s.sum, s.sum)
	}
	return s.sum
}

func (f *function) loadPower(index int) VecVirtual {
	return broadcastBlock(f.key.Offset(vectorPowersOffset + index*blockSize))
}

// foldHalves returns the sum of each lane's halves, in both of them.
func foldHalves(vector VecVirtual) VecVirtual {
	folded := ZMM()
	VPSHUFD(Imm(swapHalves), vector, folded)
	VPXORQ(vector, folded, folded)
	return folded
}

// listHashSteps returns the steps that add the vectors v0 to v7 of a batch to sums, each lane by itself:
//
//	sums = sums*H^32 + (v0+hash)*H^28 + v1*H^24 + ... + v7
//
// They clear f.hash, so that only the first batch includes it.
func (f *function) listHashSteps(sums VecVirtual, ciphertext Mem) []func() {
	var total productSum
	addProduct := func(vector VecVirtual, index int) {
		total.addProduct(vector, f.loadPower(index), f.foldedPowers[index])
	}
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
		steps = append(steps, func() { addProduct(loadVector(index), lastIndex-1-index) })
	}
	return append(steps,
		func() { addProduct(sums, lastIndex) },
		func() { VPXORQ(loadVector(lastIndex), total.reduce(f.polynomial), sums) })
}

// combineLanes sets f.hash to the sum over the lanes of blocks*powers.
func (f *function) combineLanes(blocks, powers VecVirtual) {
	var total productSum
	total.addProduct(blocks, powers, foldHalves(powers))
	products, upper := total.reduce(f.polynomial), YMM()
	VEXTRACTI64X4(Imm(1), products, upper)
	VPXORQ(upper, products.AsY(), products.AsY())
	VEXTRACTI32X4(Imm(1), products.AsY(), upper.AsX())
	VPXORQ(upper.AsX(), products.AsX(), f.hash.AsX())
}

func (s *productSum) addProduct(a, b, foldedB VecVirtual) {
	s.low.add(multiplyHalves(0x00, a, b))
	s.high.add(multiplyHalves(0x11, a, b))
	s.middle.add(multiplyHalves(0x00, foldHalves(a), foldedB))
}

// reduce is a Montgomery reduction: it divides by x^64 twice, modulo the field's polynomial.
func (s *productSum) reduce(polynomial VecVirtual) VecVirtual {
	low, middle, high := s.low.finish(), s.middle.finish(), s.high.finish()
	VPTERNLOGQ(Imm(threeWayXOR), low, high, middle)
	for _, pair := range [][2]VecVirtual{{low, middle}, {middle, high}} {
		lower, upper := pair[0], pair[1]
		product := multiplyHalves(0x00, lower, polynomial)
		VPSHUFD(Imm(swapHalves), lower, lower)
		VPTERNLOGQ(Imm(threeWayXOR), product, lower, upper)
	}
	return high
}

func multiplyHalves(selector uint64, a, b VecVirtual) VecVirtual {
	product := ZMM()
	VPCLMULQDQ(Imm(selector), a, b, product)
	return product
}
