package httpclient

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestSkippedHeaderBlocksLoseNoFieldAndNoTableEntry(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	c := dialTarget(t, &Target{Address: netip.MustParseAddrPort(listener.Addr().String()), UsesHTTP2: true})
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	receive(t, c.connected)
	_, err = io.CopyN(io.Discard, socket, int64(len(http2.ClientPreface)))
	require.NoError(t, err)

	var block bytes.Buffer
	framer, encoder := http2.NewFramer(socket, socket), hpack.NewEncoder(&block)
	exchange := func(status, name, value string) Header {
		result := c.send("/")
		var frame http2.Frame
		for frame == nil || frame.Header().Type != http2.FrameHeaders {
			frame, err = framer.ReadFrame()
			require.NoError(t, err)
		}
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: ":status", Value: status}))
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
			StreamID: frame.Header().StreamID, BlockFragment: block.Next(block.Len()), EndStream: true, EndHeaders: true,
		}))
		receive(t, result.done)
		return result.header
	}
	for _, tableSize := range []uint32{0, 4096} {
		encoder.SetMaxDynamicTableSize(tableSize)
		require.Equal(t, Header{Status: 200}, exchange("200", "date", "today"))
		require.Equal(t, Header{Status: 200}, exchange("200", "retry-after", "1"))
		require.Equal(t, Header{Status: 503, RetryAfter: "1"}, exchange("503", "retry-after", "1"))
		for second := range 2 * maxDeferredSize / 10 {
			require.Equal(t, Header{Status: 200}, exchange("200", "date", fmt.Sprint("second ", second)))
		}
		require.Equal(t, Header{Status: 200}, exchange("200", "retry-after", "2"))
		require.Equal(t, Header{Status: 503, RetryAfter: "2"}, exchange("503", "retry-after", "2"))
		for _, value := range []string{`"edge-1";mb=700`, `"edge-1";mb=700`, `"edge-1";mb=7000`, `"a";mb=700`} {
			require.Equal(t, Header{Status: 200, CMSDDynamic: value}, exchange("200", cmsdName, value))
		}
		require.Equal(t, Header{Status: 200, ServerTiming: "upstream;dur=170"}, exchange("200", serverTimingName, "upstream;dur=170"))
	}
}
