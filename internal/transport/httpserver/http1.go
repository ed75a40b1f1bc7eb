package httpserver

import (
	"bytes"
	"strconv"
)

// http1Protocol serves HTTP/1.0 and HTTP/1.1. Pipelined requests are handled concurrently and answered in order.
type http1Protocol struct {
	*connection
}

func (p http1Protocol) parse(data []byte) (consumedSize int, isIncomplete bool) {
	for remainder := data; !p.isClosing; {
		remainder = bytes.TrimLeft(remainder, "\r\n")
		headSize := findHeadSize(remainder[:min(len(remainder), maxHeadSize)], p.searchedSize)
		switch p.searchedSize = 0; {
		case headSize > 0:
			p.startRequest(string(remainder[:headSize]))
			remainder = remainder[headSize:]
		case len(remainder) >= maxHeadSize:
			p.reject(headTooLargeResponse)
		default:
			p.searchedSize = len(remainder)
			return len(data) - len(remainder), len(remainder) > 0
		}
	}
	return len(data), false
}

func (p http1Protocol) startRequest(text string) {
	request := p.worker.resetRequest()
	head, errorResponse := parseHTTP1Head(text, request)
	if errorResponse != nil {
		p.reject(errorResponse)
		return
	}
	s := p.openStream(request)
	s.isHTTP10, s.headSize = head.isHTTP10, len(text)
	if head.isLast || len(p.streams)+p.abandonedCount >= p.worker.streamLimit() {
		p.stopRequests()
	}
	p.serveRequest(s, request)
}

func (p http1Protocol) reject(response *Response) {
	p.worker.metrics.countClose(closeProtocolError)
	p.stopRequests()
	p.openStream(p.worker.resetRequest()).Respond(response, PriorityNormal)
}

// announceClose has nothing to send: the last response says "Connection: close".
func (p http1Protocol) announceClose() {}

func (p http1Protocol) fillBatch(output *batch) {
	for len(p.streams) > 0 && !output.isFull() && output.acceptsStream(p.streams[0]) {
		s := p.streams[0]
		if s.isAborted {
			p.abort(s)
			return
		}
		if s.isPaused {
			return
		}
		if s.source != nil {
			p.addHead(output, s)
		}
		addHTTP1Body(output, s)
		if !s.isSent() {
			return
		}
		if s.isChunked && !s.isHead {
			output.addText("0\r\n\r\n")
		}
		output.endRecord()
		p.removeStream(0)
	}
}

// abort ends the connection, which is the only way to fail an HTTP/1.1 response.
func (p http1Protocol) abort(s *stream) {
	if s.isHTTP10 {
		// An orderly close would mark the end of the body.
		p.conn.Reset()
	}
	p.stopRequests()
	p.removeAllStreams()
}

func (p http1Protocol) addHead(output *batch, s *stream) {
	response := s.takeResponse()
	output.addCopy(response.http1Head)
	output.addCopy(p.worker.date.http1Field)
	if s.isBounded {
		output.addCopy(p.worker.timing.update().http1Field)
	}
	if response.contentLength != "" {
		output.addText("Content-Length: ")
		output.addText(response.contentLength)
		output.addText("\r\n")
	}
	if s.isChunked = response.bodySize == streamedSize && response.contentLength == "" && !s.isHTTP10; s.isChunked {
		output.addText("Transfer-Encoding: chunked\r\n")
	}
	if p.isClosing && len(p.streams) == 1 {
		output.addText("Connection: close\r\n")
	}
	output.addText("\r\n")
}

func addHTTP1Body(output *batch, s *stream) {
	size := min(s.unsentSize, output.remainingSize(s))
	switch {
	case size == 0:
	case s.isChunked:
		var digits [16]byte
		output.addCopy(strconv.AppendInt(digits[:0], int64(size), 16))
		output.addText("\r\n")
		s.moveBody(output, size)
		output.addText("\r\n")
	default:
		s.moveBody(output, size)
	}
}
