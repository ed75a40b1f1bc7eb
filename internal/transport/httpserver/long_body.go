package httpserver

import "strconv"

// NewLongResponse returns a response for Stream.Begin whose chunks must add up to bodySize bytes. Otherwise the server aborts it.
func (h *Head) NewLongResponse(bodySize int) *Response {
	return &Response{Head: h, bodySize: streamedSize, contentLength: strconv.Itoa(bodySize)}
}

// isLong reports a response of NewLongResponse.
func (r *Response) isLong() bool { return r.bodySize == streamedSize && r.contentLength != "" }

// declaredLength compares the chunks that follow Stream.Begin with the head's Content-Length. On HTTP/1.1, a client would take an
// excess for the start of the next response, and that response for the rest of a short body.
type declaredLength struct {
	isDeclared bool
	// missingSize is negative after an excess.
	missingSize int
}

func newDeclaredLength(response *Response) declaredLength {
	if !response.isLong() {
		return declaredLength{isDeclared: response.bodySize != streamedSize}
	}
	size, _ := strconv.Atoi(response.contentLength) // NewLongResponse has formatted it.
	return declaredLength{true, size}
}

// addChunk reports whether the body still fits.
func (l *declaredLength) addChunk(chunk []byte) bool {
	l.missingSize -= len(chunk)
	return !l.isDeclared || l.missingSize >= 0
}

func (l *declaredLength) isComplete() bool { return !l.isDeclared || l.missingSize == 0 }

// ParseRange returns the half-open interval that a Range header value selects from size bytes, as Response.SelectRange does.
func ParseRange(value string, size int) (start, end int, isValid bool) {
	return parseRange(value, size)
}

func (s *stream) GetUnsentSize() int { return s.unsentSize }

// GetUnsentSize omits the chunks that the request's goroutine is writing.
func (s *standardStream) GetUnsentSize() (size int) {
	for _, chunk := range s.output.chunks {
		size += len(chunk)
	}
	return size
}
