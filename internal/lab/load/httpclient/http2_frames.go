package httpclient

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"vaselka/internal/transport/http2frame"
	"vaselka/internal/transport/prefetch"
)

const (
	// typicalOutputSize holds a playlist request and a part request.
	typicalOutputSize = 128
	// indexedStatusOK is entry 8 of HPACK's static table.
	indexedStatusOK = 0x88
	maxDeferredSize = 1024
)

var (
	encodedCMSDName = hpack.AppendHuffmanString(nil, cmsdName)
	// timingPrefixes start the values of Server-Timing that a player needs, with and without Huffman coding.
	timingPrefixes = [][]byte{encodePrefix(upstreamMetric), encodePrefix(reportMetric), []byte(upstreamMetric), []byte(reportMetric)}
	// literalCMSDName starts a field that enters no table.
	literalCMSDName = appendLiteral(nil, 0, cmsdName)
)

var codecPool = sync.Pool{New: func() any { return http2frame.NewCodec(largeFrameSize) }}

// frameReader is the state of an http2Conn's input. It passes on the payload of a DATA frame as it arrives.
type frameReader struct {
	// dataFrame is the DATA frame of which remainingSize bytes have not been read.
	dataFrame     http2.FrameHeader
	remainingSize int
	// consumedWindow is the part of the connection's receive window that has not been replenished.
	consumedWindow uint32
	frameSizeLimit uint32
	// hasLaterInput reports that the read continues after the bytes that are being delivered.
	hasLaterInput bool

	decoder *hpack.Decoder
	// deferredBlocks are header blocks that the decoder needs only for its table. An edge inserts a date every second, and
	// decoding many at once misses the processor's cache only once.
	deferredBlocks []byte
	// isCMSDIndexed means that the server has put that field into its dynamic table, so that any block may refer to it.
	isCMSDIndexed bool
	// header and endsStream describe the header block that is being decoded.
	header     Header
	endsStream bool
	// readsAllFields is set for a block whose fields are needed although its status is 200.
	readsAllFields bool
	needsTiming    bool
	// An edge repeats cmsd in every playlist while its machine is busy, which is the worst time to decode each block.
	cmsd        string
	encodedCMSD []byte
}

func (c *http2Conn) HasLaterInput() bool { return c.hasLaterInput }

// Prefetch implements eventloop.Prefetcher.
func (c *http2Conn) Prefetch() { prefetch.LoadValue(c) }

func (c *http2Conn) HandleData(data []byte) int {
	prefetch.LoadValue(c)
	prefetch.LoadSlice(c.streams)
	prefetch.LoadSlice(c.output[:min(cap(c.output), typicalOutputSize)])
	c.handler.HandleReadable()
	input := data
	for !c.conn.IsClosed() {
		var size int
		if c.remainingSize > 0 {
			size = c.readData(input)
		} else {
			size = c.readFrame(input)
		}
		if size == 0 {
			if c.target.DiscardsBodies {
				c.discardData()
			}
			if c.observer != nil && !c.conn.IsClosed() {
				c.observer.HandleReadEnd()
			}
			return len(data) - len(input)
		}
		input = input[size:]
	}
	return len(data)
}

// discardData drops what has arrived of the current DATA frame if nothing needs it, and sizes the next read.
func (c *http2Conn) discardData() {
	c.conn.SetReadLimit(headReadSize)
	if c.remainingSize == 0 {
		return
	}
	var discarder Discarder
	if index := c.findStream(c.dataFrame.StreamID); index >= 0 {
		if discarder, _ = c.streams[index].receiver.(Discarder); discarder == nil || !discarder.CanDiscard() {
			c.conn.SetReadLimit(c.remainingSize + headReadSize)
			return
		}
	}
	size := c.conn.Discard(c.remainingSize)
	if c.remainingSize -= size; discarder != nil && size > 0 {
		discarder.HandleDiscarded(size)
	}
	c.deliverData(c.dataFrame, nil, c.remainingSize == 0)
}

func (c *http2Conn) readData(input []byte) int {
	size := min(len(input), c.remainingSize)
	c.remainingSize -= size
	c.hasLaterInput = size < len(input)
	c.deliverData(c.dataFrame, input[:size], c.remainingSize == 0)
	return size
}

func (c *http2Conn) deliverData(frame http2.FrameHeader, data []byte, endsFrame bool) {
	if index := c.findStream(frame.StreamID); index >= 0 && len(data) > 0 {
		c.streams[index].receiver.HandleBody(data)
	}
	if !endsFrame {
		return
	}
	if c.consumedWindow += frame.Length; c.consumedWindow >= receiveWindow/2 {
		c.growWindow(c.consumedWindow)
		c.consumedWindow = 0
	}
	if frame.Flags.Has(http2.FlagDataEndStream) {
		c.endStream(frame.StreamID, nil)
	}
}

// readFrame consumes the header of an unpadded DATA frame, or the whole of any other frame, or nothing.
func (c *http2Conn) readFrame(input []byte) int {
	header, isComplete := http2frame.ParseHeader(input)
	end, isPlain := http2frame.HeaderSize+int(header.Length), http2frame.HasPlainPayload(header)
	switch c.hasLaterInput = end < len(input); {
	case !isComplete:
		return 0
	case header.Length > c.frameSizeLimit:
		c.fail(fmt.Errorf("a frame has %d bytes, expected at most %d; is the server speaking HTTP/2?",
			header.Length, c.frameSizeLimit))
		return len(input)
	case header.Type == http2.FrameData && header.Length > 0 && isPlain:
		c.dataFrame, c.remainingSize = header, int(header.Length)
		return http2frame.HeaderSize
	case len(input) < end:
		return 0
	case header.Type == http2.FrameHeaders && isPlain:
		c.startHeaderBlock(header, input[http2frame.HeaderSize:end])
		return end
	}
	codec := codecPool.Get().(*http2frame.Codec)
	defer codecPool.Put(codec)
	if frame, _, err := codec.ReadFrame(input); err == nil {
		c.handleFrame(frame)
	} else {
		c.fail(fmt.Errorf("parse a %v frame of %d bytes: %w", header.Type, header.Length, err))
	}
	return end
}

func (c *http2Conn) handleFrame(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		c.deliverData(frame.FrameHeader, frame.Data(), true)
	case *http2.HeadersFrame:
		c.startHeaderBlock(frame.FrameHeader, frame.HeaderBlockFragment())
	case *http2.ContinuationFrame:
		c.decodeHeaderFragment(frame.FrameHeader, frame.HeaderBlockFragment())
	case *http2.RSTStreamFrame:
		c.endStream(frame.StreamID, fmt.Errorf("the server reset the stream with %v", frame.ErrCode))
	case *http2.SettingsFrame:
		if size, isSet := frame.Value(http2.SettingHeaderTableSize); isSet {
			c.encoder.limitTable(size)
		}
		if !frame.IsAck() {
			c.writeFrame((*http2.Framer).WriteSettingsAck)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.writeFrame(func(framer *http2.Framer) error { return framer.WritePing(true, frame.Data) })
		}
	case *http2.GoAwayFrame:
		c.hasGoneAway = true
		if len(c.streams) == 0 || c.streams[len(c.streams)-1].id > frame.LastStreamID {
			c.fail(ErrGoAway)
		}
	}
}

func (c *http2Conn) startHeaderBlock(frame http2.FrameHeader, fragment []byte) {
	c.header, c.endsStream = Header{}, frame.Flags.Has(http2.FlagHeadersEndStream)
	_, afterName, hasCMSD := bytes.Cut(fragment, encodedCMSDName)
	if hasCMSD && len(c.encodedCMSD) > 0 && bytes.HasPrefix(afterName, c.encodedCMSD) {
		c.header.CMSDDynamic = c.cmsd
	}
	c.readsAllFields = c.target.ReadsAllHeaders || hasCMSD && c.header.CMSDDynamic == "" || c.needsTiming || hasTimingPrefix(fragment)
	isWhole := frame.Flags.Has(http2.FlagHeadersEndHeaders) && len(fragment) > 1
	isLiteral := hasCMSD && bytes.Contains(fragment, literalCMSDName)
	if isWhole && fragment[0] == indexedStatusOK && !c.readsAllFields && !c.isCMSDIndexed && hasCMSD == isLiteral {
		if !changesTable(fragment) || c.deferBlock(fragment) {
			c.header.Status = http.StatusOK
			c.deliverHeader(frame.StreamID)
		}
		return
	}
	if !c.decodeDeferredBlocks() {
		return
	}
	c.decoder.SetEmitEnabled(true)
	c.decodeHeaderFragment(frame, fragment)
	c.isCMSDIndexed = c.isCMSDIndexed || c.header.CMSDDynamic != "" && !isLiteral
}

func hasTimingPrefix(block []byte) bool {
	return slices.ContainsFunc(timingPrefixes, func(prefix []byte) bool { return bytes.Contains(block, prefix) })
}

// encodePrefix returns the bytes that start the Huffman code of every text that starts with prefix.
func encodePrefix(prefix string) []byte {
	return hpack.AppendHuffmanString(nil, prefix)[:hpack.HuffmanEncodeLength(prefix)-1]
}

func (c *http2Conn) deferBlock(block []byte) (isValid bool) {
	if c.deferredBlocks == nil {
		c.deferredBlocks = make([]byte, 0, maxDeferredSize)
	}
	isValid = len(c.deferredBlocks)+len(block) <= maxDeferredSize || c.decodeDeferredBlocks()
	c.deferredBlocks = append(c.deferredBlocks, block...)
	return isValid
}

func (c *http2Conn) decodeDeferredBlocks() (isValid bool) {
	c.decoder.SetEmitEnabled(false)
	_, err := c.decoder.Write(c.deferredBlocks)
	if c.deferredBlocks, err = c.deferredBlocks[:0], cmp.Or(err, c.decoder.Close()); err != nil {
		c.fail(fmt.Errorf("decode the headers of earlier streams: %w", err))
	}
	return err == nil
}

func (c *http2Conn) decodeHeaderFragment(frame http2.FrameHeader, fragment []byte) {
	_, err := c.decoder.Write(fragment)
	endsBlock := frame.Flags.Has(http2.FlagHeadersEndHeaders)
	if err == nil && endsBlock {
		err = c.decoder.Close()
	}
	if err != nil {
		c.fail(fmt.Errorf("decode the headers of stream %d: %w", frame.StreamID, err))
		return
	}
	if endsBlock {
		c.deliverHeader(frame.StreamID)
	}
}

func (c *http2Conn) deliverHeader(streamID uint32) {
	// Trailers have no status, and an informational response precedes the final one.
	if index := c.findStream(streamID); index >= 0 && c.header.Status >= http.StatusOK {
		c.streams[index].receiver.HandleHeader(c.header)
	}
	if c.endsStream {
		c.endStream(streamID, nil)
	}
}

func (c *http2Conn) handleField(field hpack.HeaderField) {
	switch {
	case field.Name == ":status":
		c.header.Status, _ = strconv.Atoi(field.Value) // An invalid status is 0, which no caller accepts.
		// Once cmsd is in the dynamic table, a block can name it by an index.
		c.decoder.SetEmitEnabled(c.header.Status != http.StatusOK || c.readsAllFields || c.cmsd != "")
	case field.Name == cmsdName:
		c.header.CMSDDynamic, c.cmsd, c.encodedCMSD = field.Value, field.Value, appendLiteral(nil, 0, field.Value)[1:]
	case field.Name == serverTimingName && (c.needsTiming || strings.Contains(field.Value, upstreamMetric) || strings.Contains(field.Value, reportMetric)):
		c.needsTiming = true
		c.header.setField(field.Name, field.Value)
	case c.header.Status != http.StatusOK || c.target.ReadsAllHeaders:
		c.header.setField(field.Name, field.Value)
	}
}
