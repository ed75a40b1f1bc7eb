package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// GHASH is computed as POLYVAL of byte-reversed blocks (RFC 8452 appendix A), which needs no bit reflection.

// productSum is a sum of unreduced 256-bit products in each lane. middle overlaps both halves by 64 bits.
type productSum struct {
	low, middle, high termSum
	isKaratsuba       bool
}

// termSum adds its terms in pairs where one instruction can.
type termSum struct {
	sum, pending VecVirtual
}

func (s *termSum) add(term VecVirtual) {
	switch {
	case s.sum == nil:
		s.sum = term
	case target == avx2:
		emitXOR(term, s.sum, s.sum)
	case s.pending == nil:
		s.pending = term
	default:
		emitThreeWayXOR(s.pending, term, s.sum)
		s.pending = nil
	}
}

func (s *termSum) finish() VecVirtual {
	if s.pending != nil {
		emitXOR(s.pending, s.sum, s.sum)
	}
	return s.sum
}

func (f *function) loadPower(index int) VecVirtual {
	return broadcastBlock(f.key.Offset(vectorPowersOffset + index*blockSize))
}

// foldHalves returns the sum of each lane's halves, in both of them.
func foldHalves(vector VecVirtual) VecVirtual {
	folded := newVector()
	VPSHUFD(Imm(swapHalves), vector, folded)
	emitXOR(vector, folded, folded)
	return folded
}

// listHashSteps returns the steps that add the vectors v0 to v7 of a batch to sums, each lane by itself. With four:
//
//	sums = sums*H^32 + (v0+hash)*H^28 + v1*H^24 + ... + v7
//
// They clear f.hash, so that only the first batch includes it.
func (f *function) listHashSteps(sums VecVirtual, ciphertext Mem) []func() {
	var total productSum
	addProduct := func(vector VecVirtual, index int) {
		total.addProduct(vector, f.loadPower(index), f.foldedPowers[index])
	}
	loadCiphertext := func(index int) VecVirtual {
		vector := loadVector(ciphertext.Offset(index * vectorSize()))
		VPSHUFB(f.byteReversal, vector, vector)
		if index == 0 {
			emitXOR(f.hash, vector, vector)
			emitXOR(f.hash, f.hash, f.hash)
		}
		return vector
	}
	const lastIndex = batchVectorCount - 1
	steps := []func(){func() { addProduct(sums, lastIndex) }}
	for index := range lastIndex {
		steps = append(steps, func() { addProduct(loadCiphertext(index), lastIndex-1-index) })
	}
	return append(steps, func() { emitXOR(loadCiphertext(lastIndex), total.reduce(f.polynomial), sums) })
}

// combineLanes sets f.hash to the sum over the lanes of blocks*powers.
func (f *function) combineLanes(blocks, powers VecVirtual) {
	var total productSum
	total.addProduct(blocks, powers, nil)
	products, upper := total.reduce(f.polynomial), YMM()
	if target == avx2 {
		VEXTRACTI128(Imm(1), products, upper.AsX())
	} else {
		VEXTRACTI64X4(Imm(1), products, upper)
		emitXOR(upper, products.AsY(), products.AsY())
		VEXTRACTI32X4(Imm(1), products.AsY(), upper.AsX())
	}
	emitXOR(upper.AsX(), products.AsX(), f.hash.AsX())
}

// addProduct uses Karatsuba's method if foldedB is not nil.
func (s *productSum) addProduct(a, b VecVirtual, foldedB Op) {
	s.low.add(multiplyHalves(0x00, a, b))
	s.high.add(multiplyHalves(0x11, a, b))
	if foldedB == nil {
		s.middle.add(multiplyHalves(0x01, a, b))
		s.middle.add(multiplyHalves(0x10, a, b))
		return
	}
	s.isKaratsuba = true
	s.middle.add(multiplyHalves(0x00, foldedB, foldHalves(a)))
}

// reduce is a Montgomery reduction: it divides by x^64 twice, modulo the field's polynomial.
func (s *productSum) reduce(polynomial Op) VecVirtual {
	low, middle, high := s.low.finish(), s.middle.finish(), s.high.finish()
	if s.isKaratsuba {
		emitThreeWayXOR(low, high, middle)
	}
	for _, pair := range [][2]VecVirtual{{low, middle}, {middle, high}} {
		lower, upper := pair[0], pair[1]
		product := multiplyHalves(0x00, polynomial, lower)
		VPSHUFD(Imm(swapHalves), lower, lower)
		emitThreeWayXOR(product, lower, upper)
	}
	return high
}

func multiplyHalves(selector uint64, a Op, b VecVirtual) VecVirtual {
	product := newVector()
	VPCLMULQDQ(Imm(selector), a, b, product)
	return product
}
