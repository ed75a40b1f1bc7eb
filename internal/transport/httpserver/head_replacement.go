package httpserver

import "time"

// Fields returns the header fields, which the caller must not modify.
func (h *Head) Fields() []Field { return h.fields }

// WithHead returns a copy of the response with another status and other fields.
func (r *Response) WithHead(head *Head) *Response {
	replaced := *r
	replaced.Head = head
	return &replaced
}

// ResponseConverter changes a response on its stream's worker.
type ResponseConverter interface {
	ConvertResponse(response *Response) *Response
}

// ConvertSource returns a source of the same kind, whose responses have passed through converter.
func ConvertSource(source ResponseSource, converter ResponseConverter) ResponseSource {
	switch source := source.(type) {
	case *Response:
		return converter.ConvertResponse(source)
	case ExpiringSource:
		return &convertedExpiringSource{convertedSource{source, converter}}
	}
	return &convertedSource{source, converter}
}

type convertedSource struct {
	source    ResponseSource
	converter ResponseConverter
}

func (s *convertedSource) Response() *Response {
	return s.converter.ConvertResponse(s.source.Response())
}

type convertedExpiringSource struct{ convertedSource }

func (s *convertedExpiringSource) GetExpiry() time.Time { return s.source.(ExpiringSource).GetExpiry() }

func (s *convertedExpiringSource) GetRefusal() *Response {
	return s.converter.ConvertResponse(s.source.(ExpiringSource).GetRefusal())
}
