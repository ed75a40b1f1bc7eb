package httpclient

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"vaselka/internal/transport/prefetch"
)

const (
	streamIDMask = 1<<31 - 1
	// typicalOutputSize holds a playlist request and a part request.
	typicalOutputSize = 128
)

// frameReader is the state of an http2Conn's input. http2.Framer is not used, because it would copy every DATA
// frame once more and cannot pass on a frame before its end has arrived.
type frameReader struct {
	// dataFrame is the DATA frame of which remainingSize bytes have not been read.
	dataFrame     http2.FrameHeader
	remainingSize int
	// consumedWindow is the part of the connection's receive window that has not been replenished.
	consumedWindow uint32
	frameSizeLimit uint32

	decoder *hpack.Decoder
	// header and endsStream describe the header block that is being decoded.
	header     Header
	endsStream bool
	// readsAllFields is set for a block whose fields are needed although its status is 200.
	readsAllFields bool
}

func (c *http2Conn) HandleData(data []byte) int {
	prefetch.LoadValue(c)
	prefetch.LoadSlice(c.streams)
	prefetch.LoadSlice(c.output[:min(cap(c.output), typicalOutputSize)])
	prefetch.LoadValue(c.decoder)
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
		c.writeUint32Frame(http2.FrameWindowUpdate, 0, c.consumedWindow)
		c.consumedWindow = 0
	}
	if frame.Flags.Has(http2.FlagDataEndStream) {
		c.endStream(frame.StreamID, nil)
	}
}

// readFrame consumes the header of an unpadded DATA frame, or the whole of any other frame, or nothing.
func (c *http2Conn) readFrame(input []byte) int {
	if len(input) < frameHeaderSize {
		return 0
	}
	frame := http2.FrameHeader{
		Length:   binary.BigEndian.Uint32(input) >> 8,
		Type:     http2.FrameType(input[3]),
		Flags:    http2.Flags(input[4]),
		StreamID: binary.BigEndian.Uint32(input[5:]) & streamIDMask,
	}
	end := frameHeaderSize + int(frame.Length)
	switch {
	case frame.Length > c.frameSizeLimit:
		c.fail(fmt.Errorf("a frame has %d bytes, expected at most %d; is the server speaking HTTP/2?",
			frame.Length, c.frameSizeLimit))
		return len(input)
	case frame.Type == http2.FrameData && frame.Length > 0 && !frame.Flags.Has(http2.FlagDataPadded):
		c.dataFrame, c.remainingSize = frame, int(frame.Length)
		return frameHeaderSize
	case len(input) < end:
		return 0
	}
	if payload, isValid := trimPayload(frame, input[frameHeaderSize:end]); isValid {
		c.handleFrame(frame, payload)
	} else {
		c.fail(fmt.Errorf("a %v frame of %d bytes is too short", frame.Type, frame.Length))
	}
	return end
}

// trimPayload removes padding and priority fields, and checks that the fields that are read later are present.
func trimPayload(frame http2.FrameHeader, payload []byte) ([]byte, bool) {
	const prioritySize = 5
	start, end := 0, len(payload)
	switch frame.Type {
	case http2.FrameRSTStream, http2.FrameGoAway:
		return payload, len(payload) >= 4
	case http2.FrameSettings:
		return payload, len(payload)%6 == 0
	case http2.FrameData, http2.FrameHeaders:
		if frame.Flags.Has(http2.FlagDataPadded) && len(payload) > 0 {
			start, end = 1, end-int(payload[0])
		}
		if frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersPriority) {
			start += prioritySize
		}
	}
	if start > end {
		return nil, false
	}
	return payload[start:end], true
}

func (c *http2Conn) handleFrame(frame http2.FrameHeader, payload []byte) {
	switch frame.Type {
	case http2.FrameData:
		c.deliverData(frame, payload, true)
	case http2.FrameHeaders:
		c.header, c.endsStream = Header{}, frame.Flags.Has(http2.FlagHeadersEndStream)
		c.decoder.SetEmitEnabled(true)
		c.decodeHeaderFragment(frame, payload)
	case http2.FrameContinuation:
		c.decodeHeaderFragment(frame, payload)
	case http2.FrameRSTStream:
		code := http2.ErrCode(binary.BigEndian.Uint32(payload))
		c.endStream(frame.StreamID, fmt.Errorf("the server reset the stream with %v", code))
	case http2.FrameSettings:
		if !frame.Flags.Has(http2.FlagSettingsAck) {
			c.applySettings(payload)
		}
	case http2.FramePing:
		if !frame.Flags.Has(http2.FlagPingAck) {
			c.writeFrame(http2.FramePing, http2.FlagPingAck, 0, payload)
		}
	case http2.FrameGoAway:
		c.hasGoneAway = true
		lastStreamID := binary.BigEndian.Uint32(payload) & streamIDMask
		if len(c.streams) == 0 || c.streams[len(c.streams)-1].id > lastStreamID {
			c.fail(ErrGoAway)
		}
	}
}

func (c *http2Conn) applySettings(payload []byte) {
	for setting := range slices.Chunk(payload, 6) {
		if http2.SettingID(binary.BigEndian.Uint16(setting)) == http2.SettingHeaderTableSize {
			c.encoder.limitTable(binary.BigEndian.Uint32(setting[2:]))
		}
	}
	c.writeFrame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
}

var encodedCMSDName = hpack.AppendHuffmanString(nil, cmsdName)

func (c *http2Conn) decodeHeaderFragment(frame http2.FrameHeader, fragment []byte) {
	c.readsAllFields = c.target.ReadsAllHeaders || bytes.Contains(fragment, encodedCMSDName)
	_, err := c.decoder.Write(fragment)
	endsBlock := frame.Flags.Has(http2.FlagHeadersEndHeaders)
	if err == nil && endsBlock {
		err = c.decoder.Close()
	}
	if err != nil {
		c.fail(fmt.Errorf("decode the headers of stream %d: %w", frame.StreamID, err))
		return
	}
	if !endsBlock {
		return
	}
	// Trailers have no status, and an informational response precedes the final one.
	if index := c.findStream(frame.StreamID); index >= 0 && c.header.Status >= http.StatusOK {
		c.streams[index].receiver.HandleHeader(c.header)
	}
	if c.endsStream {
		c.endStream(frame.StreamID, nil)
	}
}

func (c *http2Conn) handleField(field hpack.HeaderField) {
	if field.Name != ":status" {
		c.header.setField(field.Name, field.Value)
		return
	}
	c.header.Status, _ = strconv.Atoi(field.Value) // An invalid status is 0, which no caller accepts.
	c.decoder.SetEmitEnabled(c.header.Status != http.StatusOK || c.readsAllFields)
}
