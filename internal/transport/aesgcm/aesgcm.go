// Package aesgcm implements AES-128-GCM (NIST SP 800-38D) with the vector instructions VAES and VPCLMULQDQ, which
// crypto/cipher does not use. It also seals a plaintext that is scattered over several buffers without joining them.
//
// No branch or address depends on a key or on the data. journal/record-layer.md compares the alternatives.
package aesgcm

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// These sizes are in bytes.
const (
	KeySize   = 16
	NonceSize = 12
	TagSize   = 16

	blockSize    = 16
	maxLaneCount = 4
	// batchSize is a multiple of the input of the assembly's main loop. A remainder takes a slower loop.
	batchSize = 512
)

// laneCount is the number of blocks in one of the processor's vectors, or 0 if it lacks the instructions.
var laneCount = detectLaneCount()

// IsSupported reports whether the processor has the instructions: AMD from Zen 3, and Intel from Ice Lake.
func IsSupported() bool { return laneCount > 0 }

// fieldElement is an element of POLYVAL's field (RFC 8452), with its low half first.
type fieldElement [2]uint64

// Key is an expanded key. It holds no pointer, so it can share the cache lines of its owner. The assembly depends on
// its layout.
type Key struct {
	roundKeys [11][blockSize]byte
	// lanePowers is H^4, H^3, H^2 and H. vectorPowers is the first powers of H^laneCount.
	lanePowers   [maxLaneCount]fieldElement
	vectorPowers [8]fieldElement
}

// state is the progress of one message. The assembly depends on its layout, and updates only hash.
type state struct {
	// counter is the next counter block as a little-endian integer.
	counter [2]uint64
	hash    fieldElement
}

// Expand initializes k from key. It panics unless IsSupported.
func (k *Key) Expand(key [KeySize]byte) {
	*k = Key{roundKeys: [11][blockSize]byte{key}}
	expandKey(&k.roundKeys)
	var zeros [maxLaneCount * blockSize]byte
	var hashKey [blockSize]byte
	encrypt(k, new(state), hashKey[:], zeros[:blockSize])
	// POLYVAL's key is GHASH's, reversed and multiplied by x.
	high, low := binary.BigEndian.Uint64(hashKey[:]), binary.BigEndian.Uint64(hashKey[8:])
	carryMask := -(high >> 63)
	power := state{hash: fieldElement{low<<1 ^ carryMask&1, (high<<1 | low>>63) ^ carryMask&(0xc2<<56)}}
	// Hashing n blocks of zeros multiplies by H^n.
	k.lanePowers[maxLaneCount-1] = power.hash
	for index := maxLaneCount - 2; index >= 0; index-- {
		authenticate(k, &power, zeros[:blockSize])
		k.lanePowers[index] = power.hash
	}
	power.hash = k.lanePowers[maxLaneCount-laneCount]
	for index := range k.vectorPowers {
		k.vectorPowers[index] = power.hash
		authenticate(k, &power, zeros[:laneCount*blockSize])
	}
}

// Seal appends the ciphertext and the tag of the concatenation of plaintext to output, whose spare capacity must not
// overlap it. The plaintext must be shorter than 64 GiB.
func (k *Key) Seal(output []byte, nonce [NonceSize]byte, plaintext [][]byte, additionalData []byte) []byte {
	size := 0
	for _, buffer := range plaintext {
		size += len(buffer)
	}
	output = slices.Grow(output, size+TagSize)
	message := k.startMessage(nonce, additionalData)
	// Small buffers and the ends of large ones are copied to output[start:], and encrypted there in whole batches.
	start := len(output)
	for _, buffer := range plaintext {
		if missingSize := (start - len(output)) & (batchSize - 1); len(buffer) >= missingSize+batchSize {
			output, buffer = append(output, buffer[:missingSize]...), buffer[missingSize:]
			k.encryptBlocks(&message, output[start:], output[start:])
			directSize := len(buffer) &^ (batchSize - 1)
			start = len(output) + directSize
			k.encryptBlocks(&message, output[len(output):start], buffer[:directSize])
			output, buffer = output[:start], buffer[directSize:]
		}
		output = append(output, buffer...)
	}
	k.encryptBlocks(&message, output[start:], output[start:])
	tag := k.computeTag(&message, len(additionalData), size)
	return append(output, tag[:]...)
}

// Open appends the plaintext of sealed to output, whose spare capacity must not overlap it. If the tag is wrong, it
// returns output unchanged and false.
func (k *Key) Open(output []byte, nonce [NonceSize]byte, sealed, additionalData []byte) (extended []byte, isAuthentic bool) {
	size := len(sealed) - TagSize
	if size < 0 {
		return output, false
	}
	extended = slices.Grow(output, size)[:len(output)+size]
	message := k.startMessage(nonce, additionalData)
	decrypt(k, &message, extended[len(output):], sealed[:size])
	if tag := k.computeTag(&message, len(additionalData), size); subtle.ConstantTimeCompare(tag[:], sealed[size:]) != 1 {
		clear(extended[len(output):])
		return output, false
	}
	return extended, true
}

func (k *Key) startMessage(nonce [NonceSize]byte, additionalData []byte) state {
	const firstDataCounter = 2
	message := state{counter: [2]uint64{
		uint64(binary.BigEndian.Uint32(nonce[8:]))<<32 | firstDataCounter, binary.BigEndian.Uint64(nonce[:]),
	}}
	authenticate(k, &message, additionalData)
	return message
}

// encryptBlocks accepts a partial block only at the end of a message.
func (k *Key) encryptBlocks(message *state, output, input []byte) {
	encrypt(k, message, output[:len(input)], input)
	message.counter[0] += uint64(len(input) / blockSize)
}

func (k *Key) computeTag(message *state, additionalSize, plaintextSize int) (tag [TagSize]byte) {
	const tagCounter = 1
	var block [blockSize]byte
	binary.BigEndian.PutUint64(block[:], 8*uint64(additionalSize))
	binary.BigEndian.PutUint64(block[8:], 8*uint64(plaintextSize))
	authenticate(k, message, block[:])
	binary.BigEndian.PutUint64(block[:], message.hash[1])
	binary.BigEndian.PutUint64(block[8:], message.hash[0])
	message.counter[0] = message.counter[0]>>32<<32 | tagCounter
	encrypt(k, message, tag[:], block[:])
	return tag
}
