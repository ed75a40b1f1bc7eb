//go:build !purego

package aesgcm

import "golang.org/x/sys/cpu"

//go:generate go run -C generator . -out ../vaes_amd64.s -pkg aesgcm

// IsSupported reports whether the processor has the instructions: AMD from Zen 4, and Intel servers from Ice Lake.
func IsSupported() bool {
	return cpu.X86.HasAES && cpu.X86.HasBMI2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL &&
		cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512VPCLMULQDQ
}

// expandKey derives the other round keys from the first.
//
//go:noescape
func expandKey(roundKeys *[11][blockSize]byte)

// encrypt and decrypt apply the keystream to input, and hash the ciphertext. output has the size of input, and
// overlaps it exactly or not at all.
//
//go:noescape
func encrypt(key *Key, state *state, output, input []byte)

//go:noescape
func decrypt(key *Key, state *state, output, input []byte)

// authenticate hashes input, padded with zeros to whole blocks.
//
//go:noescape
func authenticate(key *Key, state *state, input []byte)
