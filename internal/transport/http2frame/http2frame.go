// Package http2frame reads and writes HTTP/2 frames in an event loop's buffers, for servers and clients.
//
// http2.Framer handles every payload that has fields. It would copy a DATA or HEADERS payload, so those frames need
// only ParseHeader and AppendHeader.
package http2frame

import (
	"bytes"
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2"
)

// HeaderSize is the size of a frame without its payload.
const HeaderSize = 9

// These are the initial values of the settings in RFC 9113 section 6.5.2.
const (
	InitialHeaderTableSize = 4096
	InitialWindowSize      = 65535
	InitialMaxFrameSize    = 16384
)

// ParseHeader returns the header of the frame that starts data, and false if data is shorter than one.
func ParseHeader(data []byte) (header http2.FrameHeader, isComplete bool) {
	if len(data) < HeaderSize {
		return header, false
	}
	return http2.FrameHeader{
		Length:   binary.BigEndian.Uint32(data) >> 8,
		Type:     http2.FrameType(data[3]),
		Flags:    http2.Flags(data[4]),
		StreamID: binary.BigEndian.Uint32(data[5:]) & (1<<31 - 1),
	}, true
}

// AppendHeader starts a frame whose payload of size bytes the caller adds.
func AppendHeader(output []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, size int) []byte {
	output = append(output, byte(size>>16), byte(size>>8), byte(size), byte(frameType), byte(flags))
	return binary.BigEndian.AppendUint32(output, streamID)
}

// HasPlainPayload reports a DATA or HEADERS frame without padding or priority fields.
func HasPlainPayload(header http2.FrameHeader) bool {
	return (header.Type == http2.FrameData || header.Type == http2.FrameHeaders) && header.StreamID != 0 &&
		header.Flags&(http2.FlagHeadersPadded|http2.FlagHeadersPriority) == 0
}

// Codec lets all connections of a loop share one http2.Framer and its buffers. Each connection must itself check the
// order of HEADERS and CONTINUATION frames, which is a framer's only state between frames.
type Codec struct {
	framer *http2.Framer
	input  bytes.Reader
	output appender
}

type appender struct{ buffer *[]byte }

func (a *appender) Write(frame []byte) (int, error) {
	*a.buffer = append(*a.buffer, frame...)
	return len(frame), nil
}

// NewCodec returns a codec that accepts payloads of up to maxFrameSize bytes.
func NewCodec(maxFrameSize uint32) *Codec {
	codec := new(Codec)
	codec.framer = http2.NewFramer(&codec.output, &codec.input)
	codec.framer.AllowIllegalReads = true
	codec.framer.SetMaxReadFrameSize(maxFrameSize)
	codec.framer.SetReuseFrames()
	return codec
}

// ReadFrame parses the frame that starts data. The size is 0 if it is incomplete. The frame is valid until the next
// call.
func (c *Codec) ReadFrame(data []byte) (frame http2.Frame, size int, err error) {
	if len(data) < HeaderSize {
		return nil, 0, nil
	}
	c.input.Reset(data)
	header, err := c.framer.ReadFrameHeader()
	size = HeaderSize + int(header.Length)
	if err != nil || size > len(data) {
		return nil, 0, err
	}
	frame, err = c.framer.ReadFrameForHeader(header)
	if err != nil && header.Type == http2.FrameHeaders {
		if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
			// A header block that is not decoded leaves the HPACK table out of step.
			err = http2.ConnectionError(streamError.Code)
		}
	}
	return frame, size, err
}

// Writer returns a framer that appends to output until the next call. Its writes of valid frames cannot fail.
func (c *Codec) Writer(output *[]byte) *http2.Framer {
	c.output.buffer = output
	return c.framer
}
