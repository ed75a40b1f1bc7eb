package httpclient

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

type parserState uint8

const (
	stateHeader parserState = iota
	stateBody
	stateChunkSize
	stateChunkData
	stateChunkEnd
	stateTrailer
	stateComplete
)

var (
	lineEnd   = []byte("\r\n")
	headerEnd = []byte("\r\n\r\n")
)

// responseParser parses one HTTP/1.1 response incrementally.
type responseParser struct {
	state parserState
	// remainingSize counts the unread bytes of the body or of the current chunk.
	remainingSize    uint64
	closesConnection bool
	readsAllHeaders  bool
}

// parse consumes one element of the response, with at most one call of receiver. It returns 0 if it needs more input.
func (p *responseParser) parse(input []byte, receiver Receiver) (consumedSize int, err error) {
	if p.state == stateBody || p.state == stateChunkData {
		size := min(uint64(len(input)), p.remainingSize)
		if p.remainingSize -= size; p.remainingSize == 0 && p.state == stateBody {
			p.state = stateComplete
		} else if p.remainingSize == 0 {
			p.state = stateChunkEnd
		}
		receiver.HandleBody(input[:size])
		return int(size), nil
	}
	terminator := lineEnd
	if p.state == stateHeader {
		terminator = headerEnd
	}
	text, _, isComplete := bytes.Cut(input, terminator)
	switch {
	case len(text) > maxHeaderSize:
		return 0, fmt.Errorf("the response has a header section or chunk line of over %d bytes", maxHeaderSize)
	case !isComplete:
		return 0, nil
	case p.state == stateHeader:
		err = p.parseHeader(text, receiver)
	default:
		err = p.parseChunkLine(text)
	}
	return len(text) + len(terminator), err
}

func (p *responseParser) parseHeader(text []byte, receiver Receiver) error {
	statusLine, fields, _ := bytes.Cut(text, lineEnd)
	statusText, isHTTP1 := bytes.CutPrefix(statusLine, []byte("HTTP/1.1 "))
	status, err := strconv.Atoi(string(statusText[:min(3, len(statusText))]))
	if !isHTTP1 || err != nil {
		return fmt.Errorf("the status line is %.80q, expected HTTP/1.1 and a status code", statusLine)
	}
	header := Header{Status: status}
	for len(fields) > 0 {
		var line []byte
		line, fields, _ = bytes.Cut(fields, lineEnd)
		name, value, _ := bytes.Cut(line, []byte(":"))
		if err := p.parseField(name, bytes.TrimSpace(value), &header); err != nil {
			return err
		}
	}
	if p.state == stateHeader {
		return errors.New("the response has neither Content-Length nor chunked Transfer-Encoding")
	}
	receiver.HandleHeader(header)
	return nil
}

func (p *responseParser) parseField(name, value []byte, header *Header) (err error) {
	switch {
	case isEqualFold(name, "content-length"):
		if p.remainingSize, err = strconv.ParseUint(string(value), 10, 63); err != nil {
			return fmt.Errorf("parse Content-Length: %w", err)
		}
		if p.state = stateBody; p.remainingSize == 0 {
			p.state = stateComplete
		}
	case isEqualFold(name, "transfer-encoding") && isEqualFold(value, "chunked"):
		p.state = stateChunkSize
	case isEqualFold(name, "connection"):
		p.closesConnection = isEqualFold(value, "close")
	case header.Status != http.StatusOK || p.readsAllHeaders || isEqualFold(name, cmsdName) ||
		isEqualFold(name, serverTimingName) && (header.ServerTiming != "" || bytes.Contains(value, []byte(upstreamMetric)) || bytes.Contains(value, []byte(reportMetric))):
		header.setField(string(name), string(value))
	}
	return nil
}

func (p *responseParser) parseChunkLine(line []byte) (err error) {
	switch {
	case p.state == stateChunkSize:
		sizeText, _, _ := bytes.Cut(line, []byte(";"))
		if p.remainingSize, err = strconv.ParseUint(string(sizeText), 16, 63); err != nil {
			return fmt.Errorf("parse chunk size: %w", err)
		}
		if p.state = stateChunkData; p.remainingSize == 0 {
			p.state = stateTrailer
		}
	case p.state == stateChunkEnd && len(line) > 0:
		return fmt.Errorf("a chunk is %d bytes longer than its size", len(line))
	case p.state == stateChunkEnd:
		p.state = stateChunkSize
	case len(line) == 0:
		p.state = stateComplete
	}
	return nil
}

func isEqualFold(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}
