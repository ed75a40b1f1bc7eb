package httpserver

// Fields returns the header fields, which the caller must not modify.
func (h *Head) Fields() []Field { return h.fields }

// WithHead returns a copy of the response with another status and other fields.
func (r *Response) WithHead(head *Head) *Response {
	replaced := *r
	replaced.Head = head
	return &replaced
}
