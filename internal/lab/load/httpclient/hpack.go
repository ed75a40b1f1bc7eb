package httpclient

import (
	"encoding/binary"
	"unsafe"

	"vaselka/internal/transport/http2frame"

	"golang.org/x/net/http2/hpack"
)

// The first bytes of HPACK representations (RFC 7541 section 6), with indexes into the static table.
const (
	indexedMethodGet      = 0x80 | 2
	indexedSchemeHTTP     = 0x80 | 6
	indexedSchemeHTTPS    = 0x80 | 7
	indexedAcceptEncoding = 0x80 | 16
	indexedNewestEntry    = 0x80 | 62
	indexedOlderEntry     = 0x80 | 63
	insertedAuthority     = 0x40 | 1
	insertedUserAgent     = 0x40 | 58
	literalPath           = 4
	emptyTableUpdate      = 0x20

	huffmanFlag     = 0x80
	maxPrefixLength = 0x7f
)

// requestEncoder writes the header blocks of one connection as a browser does: constant fields are indexed, and the
// path is a Huffman-coded literal. hpack.Encoder would keep two maps per connection, which miss the processor's cache.
type requestEncoder struct {
	hasEntries bool
	// isTableOff is set if the server's table is smaller than the initial one. Every field is then a literal.
	isTableOff, needsTableUpdate bool
}

func (e *requestEncoder) limitTable(size uint32) {
	if size < http2frame.InitialHeaderTableSize && !e.isTableOff {
		*e = requestEncoder{isTableOff: true, needsTableUpdate: true}
	}
}

func (e *requestEncoder) appendRequest(block []byte, target *Target, path []byte) []byte {
	if e.needsTableUpdate {
		block, e.needsTableUpdate = append(block, emptyTableUpdate), false
	}
	scheme := byte(indexedSchemeHTTP)
	if target.TLSConfig != nil {
		scheme = indexedSchemeHTTPS
	}
	block = appendLiteral(append(block, indexedMethodGet, scheme), literalPath, unsafe.String(unsafe.SliceData(path), len(path)))
	if e.hasEntries {
		block = append(block, indexedOlderEntry, indexedNewestEntry)
	} else {
		block = appendLiteral(appendLiteral(block, insertedAuthority, target.Authority), insertedUserAgent, userAgent)
		e.hasEntries = !e.isTableOff
	}
	if target.AcceptsGzip {
		block = append(block, indexedAcceptEncoding)
	}
	return block
}

func appendLiteral(block []byte, representation byte, value string) []byte {
	length := hpack.HuffmanEncodeLength(value)
	block = append(block, representation, huffmanFlag|byte(min(length, maxPrefixLength)))
	if length >= maxPrefixLength {
		block = binary.AppendUvarint(block, length-maxPrefixLength)
	}
	return hpack.AppendHuffmanString(block, value)
}

// changesTable reports whether a header block may change the dynamic table. Any other block need not be decoded.
func changesTable(block []byte) bool {
	const indexedFlag, literalMask, maxLiteralPrefix = 0x80, 0xe0, 0x0f
	for len(block) > 0 {
		first := block[0]
		if block = block[1:]; first >= indexedFlag && first != indexedFlag|maxPrefixLength {
			continue
		}
		if first&literalMask != 0 {
			return true
		}
		stringCount := 1
		switch first & maxLiteralPrefix {
		case 0:
			stringCount++
		case maxLiteralPrefix:
			_, size := binary.Uvarint(block)
			block = block[max(size, 0):]
		}
		for range stringCount {
			if len(block) == 0 || block[0]&maxPrefixLength == maxPrefixLength || int(block[0]&maxPrefixLength) >= len(block) {
				return true
			}
			block = block[1+block[0]&maxPrefixLength:]
		}
	}
	return false
}
