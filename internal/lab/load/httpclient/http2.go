package httpclient

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"vaselka/internal/transport/eventloop"
)

const (
	// receiveWindow applies to each stream and to the connection. It exceeds any body, so only the connection's
	// window is ever replenished.
	receiveWindow = 1 << 30
	// These are the initial values of RFC 9113.
	initialWindow          = 65535
	initialHeaderTableSize = 4096
	maxFrameSize           = 16384
	frameHeaderSize        = 9
	// With Target.DiscardsBodies, a part fits in one frame, and a read that starts between bodies takes in a playlist
	// and the first bytes of a part.
	largeFrameSize = 1 << 20
	headReadSize   = 2048
)

// ErrGoAway reports a request on a connection that the server is shutting down.
var ErrGoAway = errors.New("the server sent GOAWAY")

type stream struct {
	id       uint32
	receiver Receiver
}

// http2Conn writes requests; http2_frames.go reads what the server sends.
type http2Conn struct {
	socket
	// target is a copy, which shares the connection's cache lines.
	target Target
	// handler is nil after Close.
	handler ConnHandler
	// observer is the handler, or nil.
	observer ReadObserver
	// failure is the reason for which this side reset the connection.
	failure error

	// streams has a few entries, so it is searched linearly.
	streams      []stream
	nextStreamID uint32
	hasGoneAway  bool

	output  []byte
	encoder requestEncoder

	frameReader
}

func dialHTTP2(loop *eventloop.Loop, target *Target, handler ConnHandler) *http2Conn {
	c := &http2Conn{target: *target, handler: handler, nextStreamID: 1}
	c.observer, _ = handler.(ReadObserver)
	c.decoder = hpack.NewDecoder(initialHeaderTableSize, c.handleField)
	c.decoder.SetMaxStringLength(maxHeaderSize)
	c.dial(loop, target, c)
	return c
}

func (c *http2Conn) HandleOpen(conn *eventloop.Conn) {
	if protocol := conn.NegotiatedProtocol(); c.target.TLSConfig != nil && protocol != http2.NextProtoTLS {
		c.fail(fmt.Errorf("the server negotiated ALPN protocol %q, expected %q", protocol, http2.NextProtoTLS))
		return
	}
	c.output = append(c.output, http2.ClientPreface...)
	settings := appendSetting(appendSetting(nil, http2.SettingEnablePush, 0), http2.SettingInitialWindowSize, receiveWindow)
	if c.frameSizeLimit = maxFrameSize; c.target.DiscardsBodies {
		c.frameSizeLimit = largeFrameSize
		settings = appendSetting(settings, http2.SettingMaxFrameSize, largeFrameSize)
	}
	c.writeFrame(http2.FrameSettings, 0, 0, settings)
	c.writeUint32Frame(http2.FrameWindowUpdate, 0, receiveWindow-initialWindow)
	c.handler.HandleConnected()
}

func appendSetting(buffer []byte, id http2.SettingID, value uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(id)), value)
}

func (c *http2Conn) Send(path []byte, receiver Receiver) {
	c.SendLater(path, receiver)
	c.conn.ScheduleUrgentWrite()
}

func (c *http2Conn) Flush() {
	if !c.conn.IsBlocked() {
		c.HandleWritable()
	}
}

func (c *http2Conn) SendLater(path []byte, receiver Receiver) {
	if c.hasGoneAway {
		c.fail(ErrGoAway)
		return
	}
	c.streams = append(c.streams, stream{id: c.nextStreamID, receiver: receiver})
	start := len(c.output)
	c.appendFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, c.nextStreamID, nil)
	c.nextStreamID += 2
	c.output = c.encoder.appendRequest(c.output, &c.target, path)
	frame := c.output[start:]
	if len(frame) > maxFrameSize {
		c.fail(fmt.Errorf("a path of %d bytes does not fit in one frame", len(path)))
		return
	}
	binary.BigEndian.PutUint16(frame[1:], uint16(len(frame)-frameHeaderSize))
}

func (c *http2Conn) Cancel(receiver Receiver) {
	c.CancelLater(receiver)
	c.conn.ScheduleUrgentWrite()
}

func (c *http2Conn) CancelLater(receiver Receiver) {
	index := slices.IndexFunc(c.streams, func(s stream) bool { return s.receiver == receiver })
	if index >= 0 {
		c.appendUint32Frame(http2.FrameRSTStream, c.streams[index].id, uint32(http2.ErrCodeCancel))
		c.streams = slices.Delete(c.streams, index, index+1)
	}
}

func (c *http2Conn) PauseReading() { c.pauseReading() }

func (c *http2Conn) Close() {
	c.handler = nil
	c.fail(nil)
}

func (c *http2Conn) fail(err error) {
	c.failure = cmp.Or(c.failure, err)
	c.streams = nil
	c.reset()
}

func (c *http2Conn) HandleClose(err error) {
	c.streams = nil
	if c.handler != nil {
		c.handler.HandleDisconnected(cmp.Or(c.failure, err))
	}
}

func (c *http2Conn) HandleWritable() {
	if len(c.output) > 0 {
		c.conn.Write(c.output)
		c.output = c.output[:0]
	}
}

func (c *http2Conn) writeFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	c.appendFrame(frameType, flags, streamID, payload)
	c.conn.ScheduleUrgentWrite()
}

func (c *http2Conn) appendFrame(frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) {
	header := [frameHeaderSize]byte{3: byte(frameType), 4: byte(flags)}
	binary.BigEndian.PutUint16(header[1:], uint16(len(payload)))
	binary.BigEndian.PutUint32(header[5:], streamID)
	c.output = append(append(c.output, header[:]...), payload...)
}

func (c *http2Conn) writeUint32Frame(frameType http2.FrameType, streamID, value uint32) {
	c.appendUint32Frame(frameType, streamID, value)
	c.conn.ScheduleUrgentWrite()
}

func (c *http2Conn) appendUint32Frame(frameType http2.FrameType, streamID, value uint32) {
	var payload [4]byte
	binary.BigEndian.PutUint32(payload[:], value)
	c.appendFrame(frameType, 0, streamID, payload[:])
}

func (c *http2Conn) findStream(id uint32) int {
	return slices.IndexFunc(c.streams, func(s stream) bool { return s.id == id })
}

func (c *http2Conn) endStream(id uint32, err error) {
	if index := c.findStream(id); index >= 0 {
		receiver := c.streams[index].receiver
		c.streams = slices.Delete(c.streams, index, index+1)
		receiver.HandleEnd(err)
	}
}
