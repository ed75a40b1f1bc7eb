package httpserver

import (
	"bytes"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"vaselka/internal/transport/http2frame"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// frameClient writes frames to a buffer, and sends them together before it reads. Its writes cannot fail.
type frameClient struct {
	*http2.Framer
	t      testing.TB
	conn   net.Conn
	output bytes.Buffer
}

func (s *testServer) dialFrames(settings ...http2.Setting) *frameClient {
	return newFrameClient(s.t, s.dial(), settings...)
}

func newFrameClient(t testing.TB, conn net.Conn, settings ...http2.Setting) *frameClient {
	c := &frameClient{t: t, conn: conn}
	c.Framer = http2.NewFramer(&c.output, c.conn)
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(http2frame.InitialHeaderTableSize, nil)
	c.output.WriteString(http2.ClientPreface)
	_ = c.WriteSettings(settings...)
	return c
}

func encodeRequest(target string, fields ...Field) []byte {
	return encodeHTTP2Fields(append([]Field{{":method", "GET"}, {":scheme", "http"}, {":path", target}}, fields...)...)
}

func (c *frameClient) writeBlock(id uint32, block []byte) {
	size := min(len(block), http2frame.InitialMaxFrameSize)
	_ = c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: id, BlockFragment: block[:size], EndStream: true, EndHeaders: size == len(block),
	})
	for block = block[size:]; len(block) > 0; block = block[size:] {
		size = min(len(block), http2frame.InitialMaxFrameSize)
		_ = c.WriteContinuation(id, size == len(block), block[:size])
	}
}

func (c *frameClient) writeRequest(id uint32, target string) { c.writeBlock(id, encodeRequest(target)) }

func (c *frameClient) readFrame() http2.Frame {
	_, err := c.output.WriteTo(c.conn)
	require.NoError(c.t, err)
	frame, err := c.ReadFrame()
	require.NoError(c.t, err)
	return frame
}

func readUntil[T http2.Frame](c *frameClient) T {
	for {
		if frame, isExpected := c.readFrame().(T); isExpected {
			return frame
		}
	}
}

// readDataUntilPing returns the body sizes, by stream, that precede the answer to a new ping.
func (c *frameClient) readDataUntilPing() map[uint32]int {
	sizes := map[uint32]int{}
	// A ping overtakes the responses to frames that were sent with it, so a second one follows.
	for range 2 {
		_ = c.WritePing(false, [8]byte{})
		for frame := c.readFrame(); frame.Header().Type != http2.FramePing; frame = c.readFrame() {
			if frame.Header().Type == http2.FrameData {
				sizes[frame.Header().StreamID] += int(frame.Header().Length)
			}
		}
	}
	return sizes
}

func TestFlowControlLimitsStreamsAndConnection(t *testing.T) {
	client := startServer(t, true, Options{}).dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
	client.writeRequest(1, "/data?100000")
	client.writeRequest(3, "/data?100000")
	require.Equal(t, map[uint32]int{1: 10, 3: 10}, client.readDataUntilPing())

	// A smaller initial size makes both windows negative.
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	_ = client.WriteWindowUpdate(1, 5)
	_ = client.WriteWindowUpdate(3, 15)
	require.Equal(t, map[uint32]int{3: 5}, client.readDataUntilPing())

	_ = client.WriteWindowUpdate(1, 1<<20)
	require.Equal(t, map[uint32]int{1: http2frame.InitialWindowSize - 25}, client.readDataUntilPing())
}

func TestPlaylistsPrecedeMediaAndMediaKeepsRequestOrder(t *testing.T) {
	client := startServer(t, true, Options{}).dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	_ = client.WriteWindowUpdate(0, 1<<30)
	client.writeRequest(1, "/hold")
	client.writeRequest(3, "/data?900000")
	client.writeRequest(5, "/data?10")
	client.writeRequest(7, "/playlist?10")
	var order []uint32
	for len(order) < 3 {
		if frame := readUntil[*http2.DataFrame](client); len(order) == 0 || order[len(order)-1] != frame.StreamID {
			order = append(order, frame.StreamID)
		}
	}
	require.Equal(t, []uint32{7, 3, 5}, order)
}

func TestEachResponseEndsItsTLSRecord(t *testing.T) {
	server := startServer(t, true, Options{})
	server.address = server.tlsAddress
	client := server.dialFrames()
	_, config := getTLSConfigs()
	config = config.Clone()
	config.ServerName, config.NextProtos = "example.com", []string{http2.NextProtoTLS}
	conn := tls.Client(client.conn, config)
	client.writeRequest(1, "/data?3000")
	client.writeRequest(3, "/data?30000")
	client.writeRequest(5, "/playlist?500")
	_, err := client.output.WriteTo(conn)
	require.NoError(t, err)

	// A read returns at most one record.
	record := make([]byte, 1<<16)
	for _, body := range [][]byte{testData[:500], testData[:3000]} {
		size, err := conn.Read(record)
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(record[:size], body), "record has %d bytes, body has %d", size, len(body))
	}
}

func TestResetDiscardsUnsentBytes(t *testing.T) {
	server := startServer(t, true, Options{Socket: SocketOptions{UnsentLimit: 16 << 10}})
	client := server.dialFrames(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	require.NoError(t, client.conn.(*net.TCPConn).SetReadBuffer(64<<10))
	_ = client.WriteWindowUpdate(0, 1<<30)
	client.writeRequest(1, "/data?16000000")
	readUntil[*http2.DataFrame](client)
	_ = client.WriteRSTStream(1, http2.ErrCodeCancel)
	client.writeRequest(3, "/data?10")
	sizes := client.readDataUntilPing()
	require.Equal(t, 10, sizes[3])
	require.Less(t, sizes[1], 1_000_000)
}

func TestStreamErrorsKeepConnection(t *testing.T) {
	for name, block := range map[string][]byte{
		"missing path":      encodeHTTP2Fields(Field{":method", "GET"}, Field{":scheme", "http"}),
		"repeated path":     encodeRequest("/", Field{":path", "/"}),
		"relative path":     encodeRequest("a"),
		"late pseudo field": encodeRequest("/", Field{"a", "b"}, Field{":authority", "a"}),
		"connection field":  encodeRequest("/", Field{"connection", "close"}),
		"line feed":         encodeRequest("/", Field{"range", "a\nb"}),
	} {
		client := startServer(t, true, Options{}).dialFrames()
		client.writeBlock(1, block)
		require.Equal(t, http2.ErrCodeProtocol, readUntil[*http2.RSTStreamFrame](client).ErrCode, name)
		client.writeBlock(3, encodeRequest("/", Field{"cookie", strings.Repeat("~", 20000)}))
		require.Equal(t, "431", readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"), name)
		client.writeRequest(5, "/")
		require.Equal(t, "200", readUntil[*http2.MetaHeadersFrame](client).PseudoValue("status"), name)
	}
}

func TestStreamLimitRefusesExcess(t *testing.T) {
	client := startServer(t, true, Options{}).dialFrames()
	for index := range uint32(maxStreamCount + 1) {
		client.writeRequest(2*index+1, "/hold")
	}
	reset := readUntil[*http2.RSTStreamFrame](client)
	require.Equal(t, uint32(2*maxStreamCount+1), reset.StreamID)
	require.Equal(t, http2.ErrCodeRefusedStream, reset.ErrCode)
}

func TestConnectionErrorsEndWithGoAway(t *testing.T) {
	repeat := func(write func(c *frameClient, id uint32)) func(*frameClient) {
		return func(c *frameClient) {
			for index := range uint32(3 * maxOverheadRate) {
				write(c, 2*index+1)
			}
		}
	}
	startBlock := func(c *frameClient) {
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}})
	}
	const calm, protocol = http2.ErrCodeEnhanceYourCalm, http2.ErrCodeProtocol
	for name, test := range map[string]struct {
		write    func(*frameClient)
		expected http2.ErrCode
	}{
		"reset flood": {repeat(func(c *frameClient, id uint32) {
			c.writeRequest(id, "/hold")
			_ = c.WriteRSTStream(id, http2.ErrCodeCancel)
		}), calm},
		"malformed request flood": {repeat(func(c *frameClient, id uint32) { c.writeRequest(id, "") }), calm},
		"ping flood":              {repeat(func(c *frameClient, _ uint32) { _ = c.WritePing(false, [8]byte{}) }), calm},
		"window update flood":     {repeat(func(c *frameClient, _ uint32) { _ = c.WriteWindowUpdate(0, 1) }), calm},
		"continuation flood": {func(c *frameClient) {
			startBlock(c)
			repeat(func(c *frameClient, _ uint32) { _ = c.WriteContinuation(1, false, nil) })(c)
		}, calm},
		"endless block":      {func(c *frameClient) { c.writeBlock(1, make([]byte, 2*maxHeaderBlockSize)) }, calm},
		"interrupted block":  {func(c *frameClient) { startBlock(c); _ = c.WritePing(false, [8]byte{}) }, protocol},
		"stray continuation": {func(c *frameClient) { _ = c.WriteContinuation(1, true, nil) }, protocol},
		"even stream":        {func(c *frameClient) { c.writeRequest(2, "/") }, protocol},
		"decreasing stream":  {func(c *frameClient) { c.writeRequest(3, "/hold"); c.writeRequest(1, "/") }, protocol},
		"idle stream":        {func(c *frameClient) { _ = c.WriteRSTStream(1, http2.ErrCodeCancel) }, protocol},
		"small frame size":   {func(c *frameClient) { _ = c.WriteSettings(http2.Setting{ID: http2.SettingMaxFrameSize}) }, protocol},
		"large frame":        {func(c *frameClient) { _ = c.WriteData(1, false, make([]byte, 20000)) }, http2.ErrCodeFrameSize},
		"window overflow":    {func(c *frameClient) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }, http2.ErrCodeFlowControl},
		"bad table index":    {func(c *frameClient) { c.writeBlock(1, []byte{0xf0}) }, http2.ErrCodeCompression},
	} {
		t.Run(name, func(t *testing.T) {
			client := startServer(t, true, Options{}).dialFrames()
			test.write(client)
			require.Equal(t, test.expected, readUntil[*http2.GoAwayFrame](client).ErrCode)
			_, err := client.ReadFrame()
			require.ErrorIs(t, err, io.EOF)
		})
	}
}

func TestDrainNamesLastServedStream(t *testing.T) {
	server := startServer(t, true, Options{})
	client := server.dialFrames()
	client.writeRequest(1, "/hold")
	readUntil[*http2.SettingsFrame](client)
	stream := <-server.held
	go func() { _ = server.Drain(t.Context()) }()
	require.Equal(t, uint32(1), readUntil[*http2.GoAwayFrame](client).LastStreamID)
	client.writeRequest(3, "/")
	require.Equal(t, http2.ErrCodeRefusedStream, readUntil[*http2.RSTStreamFrame](client).ErrCode)
	server.run(func() { stream.Respond(NewResponse(http.StatusOK, nil), PriorityNormal) })
	require.True(t, readUntil[*http2.MetaHeadersFrame](client).StreamEnded())
}

// FuzzHTTP2Frames checks that any input leaves the server running, and that its output is valid HTTP/2.
func FuzzHTTP2Frames(f *testing.F) {
	var seed frameClient
	seed.Framer = http2.NewFramer(&seed.output, nil)
	seed.writeRequest(1, "/streamed?70000")
	_ = seed.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: encodeRequest("/hold")})
	_ = seed.WriteContinuation(3, true, encodeHTTP2Fields(Field{"range", "bytes=1-"}))
	_ = seed.WriteData(3, false, []byte("body"))
	_ = seed.WriteWindowUpdate(1, 100)
	_ = seed.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 5})
	_ = seed.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.output.Bytes())
	server := startServer(f, true, Options{})
	f.Fuzz(func(t *testing.T, input []byte) {
		server.t = t
		defer func() { server.t = f }()
		client := server.dialFrames()
		client.output.Write(input)
		_, _ = client.output.WriteTo(client.conn)
		_ = client.conn.(*net.TCPConn).CloseWrite()
		var err error
		for err == nil {
			_, err = client.ReadFrame()
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NotContains(t, err.Error(), "connection error")
		require.NotContains(t, err.Error(), "stream error")
	})
}
