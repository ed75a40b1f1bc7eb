package httpserver

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"golang.org/x/net/http2/hpack"
)

// A player's requests differ only in their path, which browsers send as a literal that enters no HPACK table. Every
// other field is an index into a table that such a block leaves unchanged. So a connection decodes and validates
// these fields once, and a worker decodes each path once for all its viewers.

const (
	// An HPACK integer continues past its first byte if its 7-bit prefix is maxPrefixValue. The remaining bit marks an
	// indexed field, or a Huffman-coded string.
	maxPrefixValue = 0x7f
	prefixFlag     = 0x80
	// maxCachedPathSize excludes paths with a token, which no two viewers share.
	maxCachedPathSize = 100
	pathCacheSize     = 1024
	// decodedPieceSize is the part of a header block that is decoded between two checks of maxDecodedSize.
	decodedPieceSize = 2048
)

// blockShape is a header block without the value of its path, padded with zeros.
type blockShape [24]byte

// encodedPath is an HPACK string literal.
type encodedPath struct {
	data      []byte
	isHuffman bool
}

// splitBlock returns false unless block consists of one-byte indexed fields and one path that is not indexed.
func splitBlock(block []byte) (shape blockShape, path encodedPath, isSplit bool) {
	for size := 0; len(block) > 0; size++ {
		if size == len(shape) {
			return shape, path, false
		}
		shape[size], block = block[0], block[1:]
		switch first := shape[size]; {
		case first > prefixFlag && first != prefixFlag|maxPrefixValue:
		case isPathLiteral(first) && !isSplit:
			if path, block, isSplit = cutString(block); !isSplit {
				return shape, path, false
			}
		default:
			return shape, path, false
		}
	}
	return shape, path, isSplit
}

// isPathLiteral accepts a field "without indexing" or "never indexed" whose name is entry 4 or 5 of the static table.
func isPathLiteral(first byte) bool {
	return first == 0x04 || first == 0x05 || first == 0x14 || first == 0x15
}

func cutString(block []byte) (literal encodedPath, remainder []byte, isComplete bool) {
	if len(block) == 0 {
		return literal, nil, false
	}
	size, start := int(block[0]&maxPrefixValue), 1
	if size == maxPrefixValue {
		extraSize, byteCount := binary.Uvarint(block[1:min(len(block), 3)])
		if byteCount <= 0 {
			return literal, nil, false
		}
		size, start = size+int(extraSize), start+byteCount
	}
	if start+size > len(block) {
		return literal, nil, false
	}
	return encodedPath{block[start : start+size], block[0]&prefixFlag != 0}, block[start+size:], true
}

// requestTemplate is a connection's previous request, if splitBlock accepted it and it was valid.
type requestTemplate struct {
	shape blockShape
	// sizeWithoutPath is the header list size less the length of the path's value.
	sizeWithoutPath                                 int
	method, acceptEncoding, ranges, cmcd, userAgent string
	cdnSecret, origin, forwardedFor                 string
	isForwardedTLS, hasPlaybackSession              bool
}

// pathCache maps Huffman-coded paths to their text. A path replaces any other with the same index.
type pathCache [pathCacheSize]struct{ encoded, text string }

var pathSeed = maphash.MakeSeed()

func (c *pathCache) decodePath(path encodedPath) (string, error) {
	switch {
	case !path.isHuffman:
		return string(path.data), nil
	case len(path.data) > maxCachedPathSize:
		return hpack.HuffmanDecodeToString(path.data)
	}
	entry := &c[maphash.Bytes(pathSeed, path.data)%pathCacheSize]
	if entry.encoded != string(path.data) {
		text, err := hpack.HuffmanDecodeToString(path.data)
		if err != nil {
			return "", err
		}
		entry.encoded, entry.text = string(path.data), text
	}
	return entry.text, nil
}

// headerDecoder holds a connection's HPACK state.
type headerDecoder struct {
	template requestTemplate
	decoder  *hpack.Decoder
}

// decodeBlock fills fields, which is empty and receives the fields that d.decoder emits.
func (d *headerDecoder) decodeBlock(block []byte, fields *fieldCollector, paths *pathCache) error {
	shape, path, isSplit := splitBlock(block)
	template, request := &d.template, fields.request
	if isSplit && shape == template.shape {
		text, err := paths.decodePath(path)
		fields.size, fields.hasMethod, fields.hasScheme = template.sizeWithoutPath+len(text), true, true
		fields.isMalformed = !fields.addPseudoField(hpack.HeaderField{Name: ":path", Value: text})
		request.Method, request.AcceptEncoding = template.method, template.acceptEncoding
		request.Range, request.CMCD, request.UserAgent = template.ranges, template.cmcd, template.userAgent
		request.IsForwardedTLS, request.CDNSecret = template.isForwardedTLS, template.cdnSecret
		request.Origin, request.ForwardedFor, request.HasPlaybackSession = template.origin, template.forwardedFor, template.hasPlaybackSession
		return err
	}
	*template = requestTemplate{}
	for piece := range slices.Chunk(block, decodedPieceSize) {
		if _, err := d.decoder.Write(piece); err != nil {
			return err
		}
		if fields.size > maxDecodedSize {
			return errHeaderListTooLarge
		}
	}
	if isSplit && fields.isValid() && fields.size <= maxHeadSize && request.IfNoneMatch == "" && request.IfRange == "" && request.contentLengths == nil {
		*template = requestTemplate{
			shape, fields.size - fields.pathSize, request.Method, request.AcceptEncoding, request.Range, request.CMCD, request.UserAgent,
			request.CDNSecret, request.Origin, request.ForwardedFor, request.IsForwardedTLS, request.HasPlaybackSession,
		}
	}
	return d.decoder.Close()
}
