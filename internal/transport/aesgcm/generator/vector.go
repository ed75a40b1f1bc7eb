package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	// threeWayXOR is the truth table of a^b^c for VPTERNLOGQ.
	threeWayXOR = 0x96
	// swapHalves makes VPSHUFD exchange the 64-bit halves of each lane.
	swapHalves = 0x4e
)

// instructionSet is named by its vectors' number of lanes. A lane holds one block.
type instructionSet int

const (
	// avx2 has only 16 registers, no masks and no three-way XOR.
	avx2   instructionSet = 2
	avx512 instructionSet = 4
)

// target is the instruction set of the function that is being emitted.
var target instructionSet

func vectorSize() int { return int(target) * blockSize }

func newVector() VecVirtual {
	if target == avx2 {
		return YMM()
	}
	return ZMM()
}

func loadVector(source Mem) VecVirtual {
	vector := newVector()
	emitMove(source, vector)
	return vector
}

// loadBlock returns a vector whose other lanes are zero. The load alone does that, but avo would keep them allocated
// from the start of the function.
func loadBlock(block Mem) VecVirtual {
	vector := newVector()
	emitXOR(vector, vector, vector)
	emitMove(block, vector.AsX())
	return vector
}

func broadcastBlock(block Mem) VecVirtual {
	vector := newVector()
	if target == avx2 {
		VBROADCASTI128(block, vector)
	} else {
		VBROADCASTI32X4(block, vector)
	}
	return vector
}

// loadConstant spends a register on the constant only if there are enough.
func loadConstant(constant Mem) Op {
	if target == avx2 {
		return constant
	}
	return loadVector(constant)
}

// keepVector returns an operand with the value of vector, which is on the stack unless there are enough registers.
func keepVector(vector VecVirtual) Op {
	if target != avx2 {
		return vector
	}
	local := AllocLocal(vectorSize())
	emitMove(vector, local)
	return local
}

func emitMove(source, destination Op) {
	if target == avx2 {
		VMOVDQU(source, destination)
	} else {
		VMOVDQU64(source, destination)
	}
}

func emitXOR(a, b, destination Op) {
	if target == avx2 {
		VPXOR(a, b, destination)
	} else {
		VPXORQ(a, b, destination)
	}
}

func emitThreeWayXOR(a, b, sum Op) {
	if target == avx2 {
		VPXOR(a, sum, sum)
		VPXOR(b, sum, sum)
	} else {
		VPTERNLOGQ(Imm(threeWayXOR), a, b, sum)
	}
}
