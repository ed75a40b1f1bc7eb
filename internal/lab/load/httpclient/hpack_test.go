package httpclient

import (
	"strings"
	"testing"

	"vaselka/internal/transport/http2frame"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2/hpack"
)

func TestRequestsDecodeBeforeAndAfterTheTableShrinks(t *testing.T) {
	var encoder requestEncoder
	decoder := hpack.NewDecoder(http2frame.InitialHeaderTableSize, nil)
	target := &Target{Authority: "edge.example:8080", AcceptsGzip: true}
	for length := range 600 {
		if length == 300 {
			encoder.limitTable(50)
			decoder.SetAllowedMaxDynamicTableSize(50)
		}
		path := "/" + strings.Repeat("x", length)
		fields, err := decoder.DecodeFull(encoder.appendRequest(nil, target, []byte(path)))
		require.NoError(t, err)
		require.Equal(t, []hpack.HeaderField{
			{Name: ":method", Value: "GET"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path},
			{Name: ":authority", Value: target.Authority}, {Name: "user-agent", Value: userAgent},
			{Name: "accept-encoding", Value: "gzip, deflate"},
		}, fields)
	}
}

func FuzzBlockThatChangesNoTableInsertsNothing(f *testing.F) {
	f.Add([]byte("\x88\x0f\x0d\x0212\x00\x01a\x01b"))
	f.Add([]byte("\x88\x0f\x0d\x0212\x40\x01a\x01b"))
	f.Fuzz(func(t *testing.T, block []byte) {
		decoder := hpack.NewDecoder(http2frame.InitialHeaderTableSize, nil)
		if _, err := decoder.DecodeFull(block); !changesTable(block) && err == nil {
			_, err = decoder.DecodeFull([]byte{indexedNewestEntry})
			require.Error(t, err)
		}
	})
}
