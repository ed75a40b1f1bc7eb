package httpserver

import (
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"vaselka/internal/transport/http2frame"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxOverheadRate bounds, per second, the frames that cost work and request nothing: resets, pings, settings,
	// priorities, continuations, request bodies, refused streams, and window updates that no data explains.
	maxOverheadRate = 1000
	// maxAbandonedCount bounds the requests that a client has reset while the handler still holds them.
	maxAbandonedCount = 2 * maxStreamCount
	// maxControlSize bounds the control frames that wait for a client that does not read.
	maxControlSize = 16 << 10
)

// http2Protocol serves HTTP/2. This file handles the frames that it receives.
type http2Protocol struct {
	*connection
	headers headerDecoder
	// control holds encoded control frames, which precede all other output.
	control []byte

	sendWindow        int
	initialSendWindow int
	maxFrameSize      int
	// lastStreamID is the highest that the client has used, and lastAcceptedID the highest that was served.
	lastStreamID, lastAcceptedID uint32
	// lastResetID is the highest that the server has reset.
	lastResetID uint32

	hasPreface, hasSettings, hasFailed bool
	table                              headerTable

	// partialHeaders is a HEADERS frame that awaits CONTINUATION frames, or nil.
	partialHeaders *headerBlock
	overheadStart  time.Time
	overheadCount  int
	// windowUpdateCredit is the number of WINDOW_UPDATE frames that the data sent so far can explain.
	windowUpdateCredit int
	// decodedSize is the total size of the header lists that the present turn has decoded.
	decodedSize int
}

func (p *http2Protocol) initialize(c *connection) {
	*p = http2Protocol{
		connection:        c,
		headers:           headerDecoder{decoder: hpack.NewDecoder(http2frame.InitialHeaderTableSize, c.worker.fields.addField)},
		sendWindow:        http2frame.InitialWindowSize,
		initialSendWindow: http2frame.InitialWindowSize,
		maxFrameSize:      http2frame.InitialMaxFrameSize,
	}
	_ = p.controlFramer().WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeadSize})
	if c.isTLS && isProhibitedSuite(c.conn.CipherSuite()) {
		p.fail(http2.ErrCodeInadequateSecurity)
	}
}

// isProhibitedSuite reports the lack of an ephemeral key exchange or of an AEAD (RFC 9113 section 9.2.2).
func isProhibitedSuite(suite uint16) bool {
	name := tls.CipherSuiteName(suite)
	return strings.HasPrefix(name, "TLS_RSA_") || !strings.Contains(name, "_GCM_") && !strings.Contains(name, "_POLY1305_")
}

func (p *http2Protocol) parse(data []byte) (consumedSize int, isIncomplete bool) {
	if !p.hasPreface {
		consumedSize, p.hasPreface = len(http2.ClientPreface), true
		if string(data[:consumedSize]) != http2.ClientPreface {
			p.fail(http2.ErrCodeProtocol)
		}
	}
	for p.decodedSize = 0; !p.hasFailed; {
		if p.decodedSize >= turnInputSize && consumedSize < len(data) {
			p.conn.YieldInput()
			return consumedSize, false
		}
		frameSize, err := p.parseFrame(data[consumedSize:])
		if frameSize == 0 && err == nil {
			return consumedSize, consumedSize < len(data) || p.partialHeaders != nil
		}
		consumedSize += frameSize
		if err != nil {
			p.handleError(err)
		}
		if len(p.control) > maxControlSize {
			p.fail(http2.ErrCodeEnhanceYourCalm)
		}
	}
	return len(data), false
}

// parseFrame handles the frame that starts data, and returns its size, or 0 if it is incomplete.
func (p *http2Protocol) parseFrame(data []byte) (int, error) {
	// A player's usual frame is a whole request, which the codec would copy and allocate for.
	header, _ := http2frame.ParseHeader(data)
	if size := http2frame.HeaderSize + int(header.Length); header.Type == http2.FrameHeaders && http2frame.HasPlainPayload(header) &&
		header.Flags.Has(http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream) &&
		size <= min(len(data), http2frame.InitialMaxFrameSize) && p.hasSettings && p.partialHeaders == nil {
		return size, p.handleHeaderBlock(headerBlock{streamID: header.StreamID, endsRequest: true, data: data[http2frame.HeaderSize:size]})
	}
	frame, size, err := p.worker.frames.ReadFrame(data)
	switch {
	case err == nil && size > 0:
		return size, p.handleFrame(frame)
	case err != nil && p.partialHeaders != nil:
		return size, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return size, err
}

func (p *http2Protocol) handleFrame(frame http2.Frame) error {
	frameType := frame.Header().Type
	if (p.partialHeaders != nil) != (frameType == http2.FrameContinuation) ||
		!p.hasSettings && frameType != http2.FrameSettings {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if frameType == http2.FrameWindowUpdate && p.windowUpdateCredit > 0 {
		p.windowUpdateCredit--
	} else if frameType != http2.FrameHeaders && !p.allowOverhead() {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return p.handleHeaders(frame)
	case *http2.ContinuationFrame:
		return p.handleContinuation(frame)
	case *http2.WindowUpdateFrame:
		return p.handleWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		index, err := p.findStream(frame.StreamID)
		if index >= 0 {
			p.removeStream(index)
		}
		return err
	case *http2.DataFrame:
		return p.handleData(frame)
	case *http2.SettingsFrame:
		return p.handleSettings(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			return p.controlFramer().WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		p.stopRequests()
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	// Priority signals are ignored: the handler knows better which response a player needs first.
	return nil
}

func (p *http2Protocol) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if !growWindow(&p.sendWindow, int64(frame.Increment)) {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		return nil
	}
	index, err := p.findStream(frame.StreamID)
	if index >= 0 && !growWindow(&p.streams[index].sendWindow, int64(frame.Increment)) {
		return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeFlowControl}
	}
	return err
}

func growWindow(window *int, increment int64) bool {
	size := int64(*window) + increment
	*window = int(min(size, math.MaxInt32))
	return size <= math.MaxInt32
}

func (p *http2Protocol) handleSettings(frame *http2.SettingsFrame) error {
	const maxSettingCount = 100
	if frame.IsAck() {
		return nil
	}
	if frame.NumSettings() > maxSettingCount {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if err := frame.ForeachSetting(p.applySetting); err != nil {
		return err
	}
	p.hasSettings = true
	return p.controlFramer().WriteSettingsAck()
}

func (p *http2Protocol) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		p.table.isDisabled = p.table.isDisabled || setting.Val < http2frame.InitialHeaderTableSize
	case http2.SettingMaxFrameSize:
		p.maxFrameSize = int(setting.Val)
	case http2.SettingInitialWindowSize:
		for _, s := range p.streams {
			if !growWindow(&s.sendWindow, int64(setting.Val)-int64(p.initialSendWindow)) {
				return http2.ConnectionError(http2.ErrCodeFlowControl)
			}
		}
		p.initialSendWindow = int(setting.Val)
	}
	return nil
}

// findStream returns -1 for a stream that has closed, and also an error for one that was never opened.
func (p *http2Protocol) findStream(id uint32) (index int, err error) {
	if id > p.lastStreamID || id%2 == 0 {
		return -1, http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return slices.IndexFunc(p.streams, func(s *stream) bool { return s.id == id }), nil
}

func (p *http2Protocol) allowOverhead() bool {
	if now := p.worker.loop.Now(); now.Sub(p.overheadStart) >= time.Second {
		p.overheadStart, p.overheadCount = now, 0
	}
	p.overheadCount++
	return p.overheadCount <= maxOverheadRate
}

func (p *http2Protocol) handleError(err error) {
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		index, idleError := p.findStream(streamError.StreamID)
		switch {
		case idleError != nil:
			p.fail(http2.ErrCodeProtocol)
		case !p.allowOverhead():
			p.fail(http2.ErrCodeEnhanceYourCalm)
		default:
			p.resetStream(streamError.StreamID, streamError.Code)
			if index >= 0 {
				p.removeStream(index)
			}
		}
	} else if code, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
		p.fail(http2.ErrCode(code))
	} else {
		// The framer reports a frame that is too short for its own fields as an I/O error.
		p.fail(http2.ErrCodeFrameSize)
	}
}

func (p *http2Protocol) resetStream(id uint32, code http2.ErrCode) {
	p.lastResetID = max(p.lastResetID, id)
	_ = p.controlFramer().WriteRSTStream(id, code)
}

// fail ends the connection with GOAWAY, and abandons its streams.
func (p *http2Protocol) fail(code http2.ErrCode) {
	if p.hasFailed {
		return
	}
	reason := closeProtocolError
	if code == http2.ErrCodeEnhanceYourCalm {
		reason = closeFlood
	}
	p.worker.metrics.countClose(reason)
	_ = p.controlFramer().WriteGoAway(p.lastAcceptedID, code, nil)
	p.hasFailed, p.isClosing = true, true
	p.removeAllStreams()
}

func (p *http2Protocol) announceClose() {
	_ = p.controlFramer().WriteGoAway(p.lastAcceptedID, http2.ErrCodeNo, nil)
}

// controlFramer returns a framer that appends to p.control. Its writes of valid frames cannot fail.
func (p *http2Protocol) controlFramer() *http2.Framer {
	return p.worker.frames.Writer(&p.control)
}
