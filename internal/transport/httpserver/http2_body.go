package httpserver

import (
	"golang.org/x/net/http2"

	"vaselka/internal/transport/http2frame"
)

// requestBody counts an HTTP/2 request body, which no resource takes. The response waits for its end, because only
// then is the request known to be well-formed (RFC 9113 section 8.1.1).
type requestBody struct {
	// expectedSize is -1 without a Content-Length.
	expectedSize, receivedSize int64
	// usedWindow includes padding.
	usedWindow int64
}

// isAwaited is false without an open body, and for one that has used up its stream's window, which never grows.
func (b *requestBody) isAwaited() bool {
	return b != nil && b.usedWindow < http2frame.InitialWindowSize
}

// handleData discards a part of a request body, and returns the connection's window.
func (p *http2Protocol) handleData(frame *http2.DataFrame) error {
	if frame.Length > 0 {
		_ = p.controlFramer().WriteWindowUpdate(0, frame.Length)
	}
	return p.advanceBody(frame.StreamID, len(frame.Data()), int(frame.Length), frame.StreamEnded())
}

func (p *http2Protocol) handleTrailers(block headerBlock) error {
	if !p.allowOverhead() {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !block.endsRequest {
		return http2.StreamError{StreamID: block.streamID, Code: http2.ErrCodeProtocol}
	}
	return p.advanceBody(block.streamID, 0, 0, true)
}

func (p *http2Protocol) advanceBody(streamID uint32, size, paddedSize int, isEnd bool) error {
	index, err := p.findStream(streamID)
	switch {
	case err != nil || index < 0 && streamID <= p.lastResetID:
		// The client may have sent the frame before it received the reset (RFC 9113 section 5.1).
		return err
	case index < 0 || p.streams[index].requestBody == nil:
		return http2.StreamError{StreamID: streamID, Code: http2.ErrCodeStreamClosed}
	}
	body := p.streams[index].requestBody
	body.usedWindow += int64(paddedSize)
	if body.receivedSize += int64(size); !isEnd {
		return nil
	}
	if p.streams[index].requestBody = nil; body.expectedSize >= 0 && body.receivedSize != body.expectedSize {
		return http2.StreamError{StreamID: streamID, Code: http2.ErrCodeProtocol}
	}
	return nil
}
