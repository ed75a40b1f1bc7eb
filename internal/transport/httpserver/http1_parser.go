package httpserver

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

var (
	malformedRequestResponse = newProtocolError(http.StatusBadRequest, "malformed request line or header field")
	missingHostResponse      = newProtocolError(http.StatusBadRequest, "expected exactly one Host header field")
	invalidLengthResponse    = newProtocolError(http.StatusBadRequest, "invalid Content-Length, expected one decimal number")
	headTooLargeResponse     = newProtocolError(http.StatusRequestHeaderFieldsTooLarge,
		"request head exceeds "+strconv.Itoa(maxHeadSize)+" bytes")
	unknownVersionResponse = newProtocolError(http.StatusHTTPVersionNotSupported,
		"expected HTTP/1.0, HTTP/1.1 or the HTTP/2 preface")
)

func newProtocolError(status int, message string) *Response {
	fields := []Field{{"Content-Type", "text/plain; charset=utf-8"}, {"Cache-Control", "no-store"}}
	return NewResponse(status, fields, []byte(message+"\n"))
}

// http1Head is what the connection needs to know of a request.
type http1Head struct {
	isHTTP10 bool
	// isLast is set by "Connection: close", and by any sign of a body. No resource takes one, and a server that
	// never looks for the end of a body cannot disagree with a proxy about where the next request starts.
	isLast    bool
	hostCount int
}

// findHeadSize returns the size of the request head that starts data, including its empty line, or 0.
// The first searchedSize bytes are known to hold no whole head.
func findHeadSize(data []byte, searchedSize int) int {
	for size := searchedSize; ; {
		lineSize := bytes.IndexByte(data[size:], '\n') + 1
		size += lineSize
		switch {
		case lineSize == 0:
			return 0
		case bytes.HasSuffix(data[:size], []byte("\n\r\n")) || bytes.HasSuffix(data[:size], []byte("\n\n")):
			return size
		}
	}
}

// parseHTTP1Head fills request from text, which findHeadSize has delimited. It returns an error response or nil.
func parseHTTP1Head(text string, request *Request) (http1Head, *Response) {
	line, text := cutLine(text)
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	_, _, isVersion := http.ParseHTTPVersion(version)
	if !httpguts.ValidHeaderFieldName(method) || !isVersion || !request.setTarget(target) {
		return http1Head{}, malformedRequestResponse
	}
	if !strings.HasPrefix(version, "HTTP/1.") {
		return http1Head{}, unknownVersionResponse
	}
	request.Method = method
	head := http1Head{isHTTP10: version == "HTTP/1.0", isLast: version == "HTTP/1.0"}
	for line, text = cutLine(text); line != ""; line, text = cutLine(text) {
		// A name with white space is invalid, which also rejects line folding.
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return http1Head{}, malformedRequestResponse
		}
		head.addField(name, strings.Trim(value, " \t"), request)
	}
	if head.hostCount > 1 || head.hostCount == 0 && !head.isHTTP10 {
		return http1Head{}, missingHostResponse
	}
	bodySize, isLengthValid := request.parseContentLength()
	if !isLengthValid {
		return http1Head{}, invalidLengthResponse
	}
	head.isLast = head.isLast || bodySize > 0
	return head, nil
}

func (h *http1Head) addField(name, value string, request *Request) {
	var buffer [32]byte // No name that is read is longer.
	if len(name) > len(buffer) {
		return
	}
	for index := range len(name) {
		// This maps upper-case letters to lower case, and no other token character to a letter or a hyphen.
		buffer[index] = name[index] | 0x20
	}
	switch lowerName := string(buffer[:len(name)]); lowerName {
	case "host":
		h.hostCount++
	case "connection":
		h.isLast = h.isLast || httpguts.HeaderValuesContainsToken([]string{value}, "close")
	case "transfer-encoding":
		h.isLast = true
	default:
		request.addField(lowerName, value)
	}
}

func cutLine(text string) (line, remainder string) {
	line, remainder, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), remainder
}
