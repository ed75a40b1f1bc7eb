package fanout

import (
	"vaselka/internal/media"
	"vaselka/internal/partlog"
)

// Source runs read barriers and reads stored records at the root of the tree. An origin implements it.
type Source interface {
	// Confirm starts a barrier for each channel, and must not block. It calls reply at most once per channel, from
	// any goroutine and possibly before it returns. A barrier without a reply times out.
	Confirm(channels []string, reply func(channel string, confirmation partlog.Confirmation))
	// ObserveViewerCounts passes the number of viewers below this origin for each channel, and must not block.
	ObserveViewerCounts(channels []string, counts []int)
	// RequestPayload asks for a Node.Backfill with the record's payload.
	RequestPayload(channel string, header *media.Header)
}
