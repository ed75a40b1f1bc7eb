package httpserver

import (
	"net/http"
	"time"

	"golang.org/x/net/http2"

	"vaselka/internal/transport/http2frame"
)

const (
	// A client may acknowledge each DATA frame on its stream and on the connection, and also in pieces of this size.
	minWindowUpdateSize   = 512
	maxWindowUpdateCredit = 1 << 14
)

// These start literal HPACK fields without indexing. Content-Length is entry 28 of the static table.
const (
	contentLengthName = "\x0f\x0d"
	http2TimingName   = "\x00\x0dserver-timing"
)

// appendShortString appends an HPACK string literal of fewer than 127 bytes.
func appendShortString(block []byte, text string) []byte {
	return append(append(block, byte(len(text))), text...)
}

// fillBatch adds control frames, then high-priority responses, then the others in request order. Interleaving
// equal streams would delay the part that a player needs first for the sake of one that it needs later.
func (p *http2Protocol) fillBatch(output *batch) {
	p.addControlFrames(output)
	for _, isHighPriority := range [...]bool{true, false} {
		for index := 0; index < len(p.streams) && !output.isFull(); {
			s, previousSize := p.streams[index], output.size
			if s.hasPriority() == isHighPriority && output.acceptsStream(s) && p.addStreamFrames(output, s) {
				p.removeStream(index)
			} else {
				index++
			}
			if output.size > previousSize {
				output.endRecord()
			}
		}
	}
	p.addControlFrames(output)
}

func (p *http2Protocol) addControlFrames(output *batch) {
	if len(p.control) > 0 {
		output.addCopy(p.control)
		p.control = nil
	}
}

// addStreamFrames adds what the stream has ready and flow control allows. It reports whether the stream is finished.
func (p *http2Protocol) addStreamFrames(output *batch, s *stream) bool {
	if s.isAborted || !s.expiry.IsZero() && time.Now().After(s.expiry) {
		p.resetStream(s.id, http2.ErrCodeInternal)
		return true
	}
	if s.isPaused || s.requestBody.isAwaited() {
		return false
	}
	isFinished := false
	if s.source != nil && !p.awaitWindow(s) {
		isFinished = p.addHeadersFrame(output, s)
	}
	for s.isHeadSent && !isFinished {
		size := max(min(s.unsentSize, s.sendWindow, p.sendWindow, p.maxFrameSize, output.remainingSize(s)), 0)
		isFinished = s.isEnded && size == s.unsentSize
		if size == 0 && !isFinished {
			return false
		}
		addFrameHeader(output, http2.FrameData, selectEndStreamFlag(isFinished), s.id, size)
		s.moveBody(output, size)
		s.sendWindow -= size
		p.sendWindow -= size
		p.windowUpdateCredit = min(p.windowUpdateCredit+2+size/minWindowUpdateSize, maxWindowUpdateCredit)
	}
	if isFinished && s.requestBody != nil {
		p.resetStream(s.id, http2.ErrCodeNo)
	}
	return isFinished
}

// addHeadersFrame needs no CONTINUATION, because the application's own fields are far smaller than a frame.
func (p *http2Protocol) addHeadersFrame(output *batch, s *stream) (isFinished bool) {
	source, isExpiring := s.source.(ExpiringSource)
	response, block := s.takeResponse(), p.worker.headerBlock[:0]
	if isExpiring && response.status == http.StatusOK && s.unsentSize > min(s.sendWindow, p.sendWindow) {
		s.expiry = source.GetExpiry()
	}
	var timing *timingField
	if s.isBounded {
		timing = p.worker.timing.update()
	}
	block = p.table.appendHead(block, response.Head, &p.worker.date, timing)
	if digits := response.contentLength; digits != "" {
		block = appendShortString(append(block, contentLengthName...), digits)
	}
	p.worker.headerBlock = block
	flags := http2.FlagHeadersEndHeaders | selectEndStreamFlag(s.isSent())
	addFrameHeader(output, http2.FrameHeaders, flags, s.id, len(block))
	output.addCopy(block)
	if response.hasEarlyField {
		output.endRecord()
	}
	return s.isSent()
}

func addFrameHeader(output *batch, frameType http2.FrameType, flags http2.Flags, streamID uint32, size int) {
	output.addCopy(http2frame.AppendHeader(make([]byte, 0, http2frame.HeaderSize), frameType, flags, streamID, size))
}

// selectEndStreamFlag serves HEADERS and DATA frames, whose END_STREAM flags are equal.
func selectEndStreamFlag(isEnd bool) http2.Flags {
	if isEnd {
		return http2.FlagDataEndStream
	}
	return 0
}
