package fanout

import "vaselka/internal/media"

// Status is the outcome of a read barrier.
type Status uint8

const (
	// StatusUnavailable means that the barrier proved nothing.
	StatusUnavailable Status = iota
	// StatusConfirmed means that no record after Confirmation.Position was committed before the barrier started.
	StatusConfirmed
	// StatusMoved means that the origin is not the channel's writer, and believes that Confirmation.Writer is.
	StatusMoved
	// StatusAbsent means that the channel did not exist or had no timeline, at some time after the barrier started.
	StatusAbsent
)

// Confirmation is the result of a read barrier for one channel.
type Confirmation struct {
	Status Status
	// Position is that of the last committed record, if Status is StatusConfirmed.
	Position media.Position
	// Writer is a node name, if Status is StatusMoved. The tree also sets it with StatusConfirmed, to tell an edge
	// that the writer has room for a direct subscription.
	Writer string
}

// Source runs read barriers at the root of the tree. An origin implements it.
type Source interface {
	// Confirm starts a barrier for each channel, and must not block. It calls reply at most once per channel, from
	// any goroutine and possibly before it returns. A barrier without a reply times out.
	Confirm(channels []string, reply func(channel string, confirmation Confirmation))
}
