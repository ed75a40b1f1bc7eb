package httpserver

import "strconv"

// NewLongResponse returns a response for Stream.Begin whose chunks must add up to bodySize bytes.
func (h *Head) NewLongResponse(bodySize int) *Response {
	return &Response{Head: h, bodySize: streamedSize, contentLength: strconv.Itoa(bodySize)}
}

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
