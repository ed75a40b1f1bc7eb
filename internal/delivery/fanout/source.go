package fanout

import "vaselka/internal/partlog"

// Source runs read barriers at the root of the tree. An origin implements it.
type Source interface {
	// Confirm starts a barrier for each channel, and must not block. It calls reply at most once per channel, from
	// any goroutine and possibly before it returns. A barrier without a reply times out.
	Confirm(channels []string, reply func(channel string, confirmation partlog.Confirmation))
}
