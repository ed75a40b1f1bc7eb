//go:build !purego

package aesgcm

import "golang.org/x/sys/cpu"

//go:generate go run -C generator . -out ../vaes_amd64.s -pkg aesgcm

func detectLaneCount() int {
	// Package cpu reports these two only together with AVX-512.
	const vaesAndVPCLMULQDQ = 1<<9 | 1<<10
	switch {
	case !cpu.X86.HasAES || !cpu.X86.HasAVX2 || readExtendedFeatures()&vaesAndVPCLMULQDQ != vaesAndVPCLMULQDQ:
		return 0
	case cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2:
		return maxLaneCount
	}
	return 2
}

// encrypt and decrypt apply the keystream to input, and hash the ciphertext. output has the size of input. For
// encrypt, it may also be input itself.
func encrypt(key *Key, message *state, output, input []byte) {
	if laneCount == maxLaneCount {
		encrypt512(key, message, output, input)
		return
	}
	size := len(input) &^ (blockSize - 1)
	if encrypt256(key, message, output, input[:size]); size < len(input) {
		applyLastKeystream(key, *message, output, input)
		authenticate(key, message, output[size:])
	}
}

func decrypt(key *Key, message *state, output, input []byte) {
	if laneCount == maxLaneCount {
		decrypt512(key, message, output, input)
		return
	}
	size := len(input) &^ (blockSize - 1)
	if decrypt256(key, message, output, input[:size]); size < len(input) {
		applyLastKeystream(key, *message, output, input)
		authenticate(key, message, input[size:])
	}
}

// applyLastKeystream handles the partial block that ends input. The 256-bit functions take only whole blocks.
func applyLastKeystream(key *Key, message state, output, input []byte) {
	var block [blockSize]byte
	blockCount := len(input) / blockSize
	message.counter[0] += uint64(blockCount)
	copy(block[:], input[blockCount*blockSize:])
	encrypt256(key, &message, block[:], block[:])
	copy(output[blockCount*blockSize:], block[:])
}

// authenticate hashes input, padded with zeros to whole blocks.
func authenticate(key *Key, message *state, input []byte) {
	if laneCount == maxLaneCount {
		authenticate512(key, message, input)
		return
	}
	for len(input) > 0 {
		var block [blockSize]byte
		input = input[copy(block[:], input):]
		authenticate256(key, message, block[:])
	}
}

// readExtendedFeatures returns ECX of CPUID leaf 7.
func readExtendedFeatures() uint32

// expandKey derives the other round keys from the first.
//
//go:noescape
func expandKey(roundKeys *[11][blockSize]byte)

//go:noescape
func encrypt256(key *Key, state *state, output, input []byte)

//go:noescape
func decrypt256(key *Key, state *state, output, input []byte)

//go:noescape
func authenticate256(key *Key, state *state, input []byte)

//go:noescape
func encrypt512(key *Key, state *state, output, input []byte)

//go:noescape
func decrypt512(key *Key, state *state, output, input []byte)

//go:noescape
func authenticate512(key *Key, state *state, input []byte)
