package aesgcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// keyPair is one key in this package and in crypto/cipher.
type keyPair struct {
	Key
	reference cipher.AEAD
	nonce     [NonceSize]byte
	random    *rand.ChaCha8
}

func newKeyPair(t testing.TB, seed []byte) *keyPair {
	if !IsSupported() {
		t.Skip("the processor lacks VAES")
	}
	var paddedSeed [32]byte
	copy(paddedSeed[:], seed)
	pair := &keyPair{random: rand.NewChaCha8(paddedSeed)}
	key := pair.drawBytes(KeySize)
	pair.Expand([KeySize]byte(key))
	pair.nonce = [NonceSize]byte(pair.drawBytes(NonceSize))
	block, err := aes.NewCipher(key)
	require.NoError(t, err)
	pair.reference, err = cipher.NewGCM(block)
	require.NoError(t, err)
	return pair
}

func (p *keyPair) drawBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = p.random.Read(data)
	return data
}

func (p *keyPair) checkAgainstReference(t *testing.T, buffers [][]byte, additionalData []byte) {
	const prefix = "prefix"
	plaintext := bytes.Join(buffers, nil)
	expected := p.reference.Seal([]byte(prefix), p.nonce[:], plaintext, additionalData)
	require.Equal(t, expected, p.Seal([]byte(prefix), p.nonce, buffers, additionalData))

	sealed := expected[len(prefix):]
	opened, isAuthentic := p.Open([]byte(prefix), p.nonce, sealed, additionalData)
	require.True(t, isAuthentic)
	require.Equal(t, append([]byte(prefix), plaintext...), opened)

	bitIndex := rand.New(p.random).IntN(8 * len(sealed))
	sealed[bitIndex/8] ^= 1 << (bitIndex % 8)
	rejected, isAuthentic := p.Open(opened[:len(prefix)], p.nonce, sealed, additionalData)
	require.False(t, isAuthentic)
	require.Equal(t, prefix, string(rejected))
	require.Equal(t, make([]byte, len(plaintext)), opened[len(prefix):], "unauthenticated plaintext remains")
}

// forEachLaneCount runs test with each implementation that the processor supports.
func forEachLaneCount(test func()) {
	test()
	if laneCount == maxLaneCount {
		laneCount = 2
		defer func() { laneCount = maxLaneCount }()
		test()
	}
}

func TestEverySizeMatchesCryptoCipher(t *testing.T) {
	forEachLaneCount(func() {
		for size := range 4 * batchSize {
			pair := newKeyPair(t, fmt.Append(nil, size))
			pair.checkAgainstReference(t, [][]byte{pair.drawBytes(size)}, pair.drawBytes(size%150))
		}
	})
}

func TestNoAccessPastTheEndOfABuffer(t *testing.T) {
	pageSize := os.Getpagesize()
	mapGuardedPage := func() []byte {
		pages, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(pages)) })
		require.NoError(t, unix.Mprotect(pages[pageSize:], unix.PROT_NONE))
		return pages[:pageSize:pageSize]
	}
	first, second := mapGuardedPage(), mapGuardedPage()
	forEachLaneCount(func() {
		pair := newKeyPair(t, nil)
		for size := range 3 * batchSize {
			plaintext := first[pageSize-size:]
			sealed := pair.Seal(second[pageSize-size-TagSize:][:0], pair.nonce, [][]byte{plaintext}, plaintext)
			_, isAuthentic := pair.Open(plaintext[:0], pair.nonce, sealed, make([]byte, size))
			require.True(t, isAuthentic)
		}
	})
}

func FuzzSealMatchesCryptoCipher(f *testing.F) {
	f.Add([]byte("frame"), []byte("12345"), uint16(9), uint16(16375), uint16(1), []byte{})
	f.Add([]byte("two frames"), []byte{}, uint16(5000), uint16(9), uint16(11375), []byte{23})
	f.Add([]byte("batches"), make([]byte, 65), uint16(batchSize), uint16(0), uint16(65535), bytes.Repeat([]byte{0xff}, 1100))
	f.Fuzz(func(t *testing.T, seed, additionalData []byte, firstSize, secondSize, thirdSize uint16, last []byte) {
		forEachLaneCount(func() {
			pair := newKeyPair(t, seed)
			buffers := [][]byte{pair.drawBytes(int(firstSize)), pair.drawBytes(int(secondSize)), pair.drawBytes(int(thirdSize)), last}
			pair.checkAgainstReference(t, buffers, additionalData)
		})
	})
}

func BenchmarkRecord(b *testing.B) {
	pair := newKeyPair(b, nil)
	for _, size := range []int{64, 1000, 16385} {
		header, plaintext, output := pair.drawBytes(5), pair.drawBytes(size), make([]byte, 5, 5+size+TagSize)
		sealed := pair.Seal(nil, pair.nonce, [][]byte{plaintext}, header)
		measure := func(name string, function func()) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.SetBytes(int64(size))
				for b.Loop() {
					function()
				}
			})
		}
		measure("seal", func() { pair.Seal(output, pair.nonce, [][]byte{plaintext[:9], plaintext[9:]}, header) })
		measure("open", func() { pair.Open(output, pair.nonce, sealed, header) })
		measure("standard-seal", func() { pair.reference.Seal(output, pair.nonce[:], plaintext, header) })
	}
}
