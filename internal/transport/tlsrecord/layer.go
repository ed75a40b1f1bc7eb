// Package tlsrecord is the TLS 1.3 record protocol (RFC 8446 section 5) for TLS_AES_128_GCM_SHA256, on package aesgcm.
// It seals records straight from the caller's buffers and opens them straight into one, for servers and clients.
//
// crypto/tls performs every handshake, and keeps the connection if the version, the suite or the processor is another.
package tlsrecord

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"

	"vaselka/internal/transport/aesgcm"
)

const (
	headerSize       = 5
	maxPlaintextSize = 1 << 14
	// MaxRecordSize is that of the largest valid record, with its header, content type and tag.
	MaxRecordSize = headerSize + maxPlaintextSize + 1 + aesgcm.TagSize
	// maxRecordsPerKey is below the 2^24.5 of RFC 8446 section 5.5.
	maxRecordsPerKey = 1 << 24
	// recordVersion is what every TLS 1.3 record carries in its header.
	recordVersion = 0x0303
)

// Content types.
const (
	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23
)

// The messages that may follow a handshake.
const (
	messageNewSessionTicket = 4
	messageKeyUpdate        = 24
)

// Layer is the record state of one connection. It has no I/O, and buffers no data. One goroutine may seal while
// another opens.
type Layer struct {
	outbound trafficKey
	// isUpdateRequested means that the peer has asked for a key update, which must precede further data.
	isUpdateRequested atomic.Bool
	isServer          bool
	// emptyRecordCount is the number of records since the last one with application data.
	emptyRecordCount int
	// partialMessage is the start of a handshake message that continues in the next record.
	partialMessage []byte
	// openError is permanent.
	openError error
	// ticketReceiver is set on a client with a session cache, until the first application data or key update.
	ticketReceiver *Handshake
	inbound        trafficKey
}

// trafficKey protects one direction.
type trafficKey struct {
	sequence uint64
	iv       [aesgcm.NonceSize]byte
	cipher   aesgcm.Key
	secret   [sha256.Size]byte
}

// setSecret implements RFC 8446 section 7.3.
func (k *trafficKey) setSecret(secret []byte) {
	k.secret, k.sequence = [sha256.Size]byte(secret), 0
	k.iv = [aesgcm.NonceSize]byte(k.expandLabel("iv", aesgcm.NonceSize))
	k.cipher.Expand([aesgcm.KeySize]byte(k.expandLabel("key", aesgcm.KeySize)))
}

// update implements RFC 8446 section 7.2.
func (k *trafficKey) update() { k.setSecret(k.expandLabel("traffic upd", sha256.Size)) }

// expandLabel is HKDF-Expand-Label with an empty context.
func (k *trafficKey) expandLabel(label string, size byte) []byte {
	label = "tls13 " + label
	info := string([]byte{0, size, byte(len(label))}) + label + "\x00"
	expanded, err := hkdf.Expand(sha256.New, k.secret[:], info, int(size))
	if err != nil {
		panic(err) // It fails only for a size above 255 hashes.
	}
	return expanded
}

func (k *trafficKey) nonce() [aesgcm.NonceSize]byte {
	nonce := k.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	return nonce
}

// sealRecord appends a record. plaintext has size bytes, and ends with the content type.
func (k *trafficKey) sealRecord(output []byte, plaintext [][]byte, size int) []byte {
	size += aesgcm.TagSize
	header := [headerSize]byte{typeApplicationData, recordVersion >> 8, recordVersion & 0xff, byte(size >> 8), byte(size)}
	output = k.cipher.Seal(append(output, header[:]...), k.nonce(), plaintext, header[:])
	k.sequence++
	return output
}

// openRecord appends the plaintext of a whole record, with its content type and padding.
func (k *trafficKey) openRecord(output, record []byte) (extended []byte, isAuthentic bool) {
	if extended, isAuthentic = k.cipher.Open(output, k.nonce(), record[headerSize:], record[:headerSize]); isAuthentic {
		k.sequence++
	}
	return extended, isAuthentic
}

// readRecordSize returns the size, with the header, of the record that starts data. Without a whole header, it
// returns the size of one.
func readRecordSize(data []byte) int {
	if len(data) < headerSize {
		return headerSize
	}
	return headerSize + int(binary.BigEndian.Uint16(data[3:]))
}
