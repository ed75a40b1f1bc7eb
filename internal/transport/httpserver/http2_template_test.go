package httpserver

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"vaselka/internal/transport/http2frame"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

// encodeBrowserBlock returns a GET whose path is a literal, followed by suffix.
func encodeBrowserBlock(path string, suffix ...byte) []byte {
	var literal bytes.Buffer
	_ = hpack.NewEncoder(&literal).WriteField(hpack.HeaderField{Name: ":path", Value: path, Sensitive: true})
	return slices.Concat([]byte{0x82, 0x86}, literal.Bytes(), suffix)
}

type blockDecoder struct {
	headerDecoder
	fields fieldCollector
	paths  pathCache
}

func newBlockDecoder() *blockDecoder {
	d := &blockDecoder{}
	d.decoder = hpack.NewDecoder(http2frame.InitialHeaderTableSize, d.fields.addField)
	return d
}

func (d *blockDecoder) decode(block []byte, request *Request) error {
	d.fields = fieldCollector{request: request}
	return d.decodeBlock(block, &d.fields, &d.paths)
}

func TestRepeatedRequestIsDecodedWithoutAllocation(t *testing.T) {
	decoder, block, request := newBlockDecoder(), encodeBrowserBlock("/live/shoes/480p.m3u8?_HLS_msn=7", 0x90), new(Request)
	require.NoError(t, decoder.decode(block, request))
	require.Zero(t, testing.AllocsPerRun(10, func() { _ = decoder.decode(block, request) }))
	require.Equal(t, Request{Method: "GET", Path: "/live/shoes/480p.m3u8", Query: "_HLS_msn=7", AcceptEncoding: "gzip, deflate"}, *request)
}

// FuzzRequestTemplate compares a decoder with one that forgets its template before each block.
func FuzzRequestTemplate(f *testing.F) {
	const newestEntry = 0xbe
	insertRange := func(value string) []byte {
		return encodeBrowserBlock("/", append([]byte{0x40 | 50, byte(len(value))}, value...)...)
	}
	for _, path := range []string{"/a?b", "/" + strings.Repeat("token", 60), "/" + strings.Repeat("a", maxHeadSize), "/a b", "\xff", ""} {
		f.Add(insertRange("bytes=1-"), encodeBrowserBlock("/first", newestEntry), encodeBrowserBlock(path, newestEntry), insertRange("bytes=2-"))
	}
	f.Fuzz(func(t *testing.T, first, second, third, fourth []byte) {
		actual, reference := newBlockDecoder(), newBlockDecoder()
		for _, block := range [][]byte{first, second, third, third, fourth, third, second} {
			var actualRequest, expectedRequest Request
			reference.template = requestTemplate{}
			if reference.decode(block, &expectedRequest) != nil {
				require.Error(t, actual.decode(block, &actualRequest))
				return
			}
			require.NoError(t, actual.decode(block, &actualRequest))
			require.Equal(t, reference.fields.size > maxHeadSize, actual.fields.size > maxHeadSize)
			if reference.fields.size <= maxHeadSize {
				require.Equal(t, reference.fields.isValid(), actual.fields.isValid())
				if reference.fields.isValid() {
					require.Equal(t, expectedRequest, actualRequest)
				}
			}
		}
	})
}
