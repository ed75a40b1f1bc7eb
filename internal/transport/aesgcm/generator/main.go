// Command generator writes the assembly of package aesgcm. It is a module of its own, so that the product does not
// depend on avo.
package main

import (
	"fmt"
	"slices"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	blockSize = 16
	// A batch is the input of one iteration of the main loop.
	batchVectorCount = 8
	roundCount       = 10

	// These are the offsets of the members of aesgcm.Key and aesgcm.state.
	lanePowersOffset   = (roundCount + 1) * blockSize
	vectorPowersOffset = lanePowersOffset + int(avx512)*blockSize
	hashOffset         = blockSize
)

func batchSize() int { return batchVectorCount * vectorSize() }

type operation string

const (
	encrypt      operation = "encrypt"
	decrypt      operation = "decrypt"
	authenticate operation = "authenticate"
)

var byteReversalData, polynomialData, laneIndexData, laneCountData, oneData Mem

func main() {
	ConstraintExpr("!purego")
	byteReversalData = declareLanes("byteReversal", 0x08090a0b0c0d0e0f, 0x0001020304050607)
	polynomialData = declareLanes("polynomial", 0xc200000000000000, 0)
	laneIndexData = declareConstant("laneIndex", 0, 0, 1, 0, 2, 0, 3, 0)
	oneData = declareLanes("one", 1, 0)
	emitFeatureQuery()
	emitKeyExpansion()
	for _, target = range []instructionSet{avx2, avx512} {
		laneCountData = declareLanes(formatName("laneCount"), uint64(target), 0)
		for _, emitted := range []operation{encrypt, decrypt, authenticate} {
			emitFunction(emitted)
		}
	}
	Generate()
}

func formatName(prefix string) string { return fmt.Sprint(prefix, 8*vectorSize()) }

func declareLanes(name string, low, high uint64) Mem {
	return declareConstant(name, slices.Repeat([]uint64{low, high}, int(avx512))...)
}

func declareConstant(name string, words ...uint64) Mem {
	address := GLOBL(name, RODATA|NOPTR)
	for index, word := range words {
		DATA(8*index, U64(word))
	}
	return address
}

func emitFeatureQuery() {
	const extendedFeaturesLeaf = 7
	TEXT("readExtendedFeatures", NOSPLIT, "func() uint32")
	MOVL(U32(extendedFeaturesLeaf), EAX)
	XORL(ECX, ECX)
	CPUID()
	Store(ECX, ReturnIndex(0))
	RET()
}

// emitKeyExpansion implements FIPS 197 section 5.2.
func emitKeyExpansion() {
	TEXT("expandKey", NOSPLIT, "func(roundKeys *byte)")
	roundKeys := Mem{Base: Load(Param("roundKeys"), GP64())}
	key, substituted, shifted := XMM(), XMM(), XMM()
	VMOVDQU(roundKeys, key)
	for round, constant := range []uint64{0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36} {
		VAESKEYGENASSIST(Imm(constant), key, substituted)
		VPSHUFD(Imm(0xff), substituted, substituted)
		for _, byteCount := range []uint64{4, 8} {
			VPSLLDQ(Imm(byteCount), key, shifted)
			VPXOR(shifted, key, key)
		}
		VPXOR(substituted, key, key)
		VMOVDQU(key, roundKeys.Offset((round+1)*blockSize))
	}
	RET()
}

// function holds the registers that are live throughout one operation.
type function struct {
	operation                 operation
	key, state, output, input Mem
	size                      Register
	byteReversal, polynomial  Op
	// counters advance by counterStep.
	counters    VecVirtual
	counterStep Op
	// hash has the GHASH value in its first lane, and zero in the others.
	hash         VecVirtual
	foldedPowers [batchVectorCount]Op
}

func emitFunction(emitted operation) {
	f := &function{operation: emitted}
	if emitted == authenticate {
		TEXT(formatName(string(emitted)), NOSPLIT, "func(key, state *byte, input []byte)")
	} else {
		TEXT(formatName(string(emitted)), NOSPLIT, "func(key, state *byte, output, input []byte)")
		f.output = Mem{Base: Load(Param("output").Base(), GP64())}
	}
	f.key, f.state = Mem{Base: Load(Param("key"), GP64())}, Mem{Base: Load(Param("state"), GP64())}
	f.input, f.size = Mem{Base: Load(Param("input").Base(), GP64())}, Load(Param("input").Len(), GP64())
	f.byteReversal, f.polynomial = loadConstant(byteReversalData), loadConstant(polynomialData)
	f.hash = loadBlock(f.state.Offset(hashOffset))
	if emitted != authenticate {
		f.counters, f.counterStep = broadcastBlock(f.state), loadConstant(laneCountData)
		VPADDD(laneIndexData, f.counters, f.counters)
		f.emitBatchLoop()
	}
	Label("remainder")
	TESTQ(f.size, f.size)
	JLE(LabelRef("done"))
	if target == avx2 {
		f.emitSingleBlock()
	} else {
		f.emitMaskedVector()
	}
	JMP(LabelRef("remainder"))
	Label("done")
	emitMove(f.hash.AsX(), f.state.Offset(hashOffset))
	VZEROUPPER()
	RET()
}

// emitBatchLoop interleaves AES and GHASH. Encryption hashes the previous batch, so that neither waits for the other.
func (f *function) emitBatchLoop() {
	CMPQ(f.size, U32(batchSize()))
	JB(LabelRef("remainder"))
	for index := range f.foldedPowers {
		f.foldedPowers[index] = keepVector(foldHalves(f.loadPower(index)))
	}
	sums := newVector()
	emitXOR(sums, sums, sums)
	ciphertext := f.input
	if f.operation == encrypt {
		ciphertext = f.output.Offset(-batchSize())
		f.emitBatch(nil)
		JB(LabelRef("last_batch"))
	}
	Label("batches")
	f.emitBatch(f.listHashSteps(sums, ciphertext))
	JAE(LabelRef("batches"))
	if f.operation == encrypt {
		Label("last_batch")
		for _, emitStep := range f.listHashSteps(sums, ciphertext) {
			emitStep()
		}
	}
	f.combineLanes(sums, loadVector(f.key.Offset(vectorPowersOffset-vectorSize())))
}

// emitBatch ends by comparing the remaining size with that of a batch.
func (f *function) emitBatch(hashSteps []func()) {
	for index, vector := range f.computeKeystream(batchVectorCount, hashSteps) {
		emitXOR(f.input.Offset(index*vectorSize()), vector, vector)
		emitMove(vector, f.output.Offset(index*vectorSize()))
	}
	f.advance(batchSize())
	CMPQ(f.size, U32(batchSize()))
}

// emitMaskedVector handles any size, with masks that keep it from accessing memory past the end.
func (f *function) emitMaskedVector() {
	size, data := GP64(), newVector()
	MOVQ(U32(vectorSize()), size)
	CMPQ(f.size, size)
	CMOVQLT(f.size, size)
	bits, mask := GP64(), K()
	MOVQ(I32(-1), bits)
	BZHIQ(size, bits, bits)
	KMOVQ(bits, mask)
	VMOVDQU8_Z(f.input, mask, data)
	if f.operation != authenticate {
		result := f.computeKeystream(1, nil)[0]
		emitXOR(data, result, result)
		VMOVDQU8(result, mask, f.output)
		if f.operation == encrypt {
			VMOVDQU8_Z(result, mask, data)
		}
	}
	VPSHUFB(f.byteReversal, data, data)
	emitXOR(f.hash, data, data)
	Comment("n blocks take H^n to H^1. The other lanes of the data are zero, so their factors do not matter.")
	NEGQ(size)
	ANDQ(I8(-blockSize), size)
	f.combineLanes(data, loadVector(f.key.Offset(vectorPowersOffset).Idx(size, 1)))
	f.advance(vectorSize())
}

// emitSingleBlock uses only the first lane, and needs a whole block.
func (f *function) emitSingleBlock() {
	data := loadBlock(f.input)
	if f.operation != authenticate {
		f.counterStep = oneData
		result := f.computeKeystream(1, nil)[0]
		VPXOR(data.AsX(), result.AsX(), result.AsX())
		VMOVDQU(result.AsX(), f.output)
		if f.operation == encrypt {
			data = result
		}
	}
	VPSHUFB(f.byteReversal, data, data)
	VPXOR(f.hash, data, data)
	f.combineLanes(data, broadcastBlock(f.key.Offset(vectorPowersOffset-blockSize)))
	f.advance(blockSize)
}

func (f *function) advance(size int) {
	if f.operation != authenticate {
		ADDQ(U32(size), f.output.Base)
	}
	ADDQ(U32(size), f.input.Base)
	SUBQ(U32(size), f.size)
}

// computeKeystream encrypts the next counters, and emits one of hashSteps after each round.
func (f *function) computeKeystream(vectorCount int, hashSteps []func()) []VecVirtual {
	vectors := make([]VecVirtual, vectorCount)
	roundKey := broadcastBlock(f.key)
	for index := range vectors {
		vectors[index] = newVector()
		VPSHUFB(f.byteReversal, f.counters, vectors[index])
		VPADDD(f.counterStep, f.counters, f.counters)
		emitXOR(roundKey, vectors[index], vectors[index])
	}
	for round := 1; round <= roundCount; round++ {
		roundKey, emitRound := broadcastBlock(f.key.Offset(round*blockSize)), VAESENC
		if round == roundCount {
			emitRound = VAESENCLAST
		}
		for _, vector := range vectors {
			emitRound(roundKey, vector, vector)
		}
		if round <= len(hashSteps) {
			hashSteps[round-1]()
		}
	}
	return vectors
}
