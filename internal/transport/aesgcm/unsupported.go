//go:build !amd64 || purego

package aesgcm

const unsupportedMessage = "aesgcm: a key is used although IsSupported is false"

func detectLaneCount() int { return 0 }

func expandKey(*[11][blockSize]byte)       { panic(unsupportedMessage) }
func encrypt(*Key, *state, []byte, []byte) { panic(unsupportedMessage) }
func decrypt(*Key, *state, []byte, []byte) { panic(unsupportedMessage) }
func authenticate(*Key, *state, []byte)    { panic(unsupportedMessage) }
