package httpserver

import (
	"bytes"
	"errors"

	"golang.org/x/net/http2"
)

const frameHeaderSize = 9

// frameCodec lets all connections of a worker share one http2.Framer and its buffers.
type frameCodec struct {
	framer *http2.Framer
	input  bytes.Reader
	output *[]byte
}

func newFrameCodec() *frameCodec {
	codec := &frameCodec{}
	codec.framer = http2.NewFramer(codec, &codec.input)
	// The framer's only state between frames is the order of HEADERS and CONTINUATION, which each connection checks.
	codec.framer.AllowIllegalReads = true
	codec.framer.SetMaxReadFrameSize(initialMaxFrameSize)
	codec.framer.SetReuseFrames()
	return codec
}

// readFrame parses the frame that starts data. The size is 0 if it is incomplete. The frame is valid until the next
// call.
func (c *frameCodec) readFrame(data []byte) (frame http2.Frame, size int, err error) {
	if len(data) < frameHeaderSize {
		return nil, 0, nil
	}
	c.input.Reset(data)
	header, err := c.framer.ReadFrameHeader()
	size = frameHeaderSize + int(header.Length)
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

// writer returns a framer that appends to output until the next call.
func (c *frameCodec) writer(output *[]byte) *http2.Framer {
	c.output = output
	return c.framer
}

func (c *frameCodec) Write(frame []byte) (int, error) {
	*c.output = append(*c.output, frame...)
	return len(frame), nil
}

// addFrameHeader starts a frame whose payload follows by reference, which http2.Framer would copy.
func addFrameHeader(output *batch, frameType http2.FrameType, flags http2.Flags, streamID uint32, size int) {
	output.addCopy([]byte{
		byte(size >> 16), byte(size >> 8), byte(size), byte(frameType), byte(flags),
		byte(streamID >> 24), byte(streamID >> 16), byte(streamID >> 8), byte(streamID),
	})
}
