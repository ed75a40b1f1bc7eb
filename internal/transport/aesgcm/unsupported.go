//go:build !amd64 || purego

package aesgcm

const unsupportedMessage = "aesgcm: a key is used although IsSupported is false"

// IsSupported reports whether the processor has the instructions.
func IsSupported() bool { return false }

func expandKey(*[11][blockSize]byte)       { panic(unsupportedMessage) }
func encrypt(*Key, *state, []byte, []byte) { panic(unsupportedMessage) }
func decrypt(*Key, *state, []byte, []byte) { panic(unsupportedMessage) }
func authenticate(*Key, *state, []byte)    { panic(unsupportedMessage) }
