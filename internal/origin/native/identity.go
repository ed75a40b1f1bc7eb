package native

import (
	"vaselka/internal/media"
	"vaselka/internal/media/codec"
)

// Identity locates an encoder in its channel's history. An ingest node passes it from each session of a host's
// connection to the next. Each field's zero value means that it is unknown.
type Identity struct {
	// EncoderID is the ID of the encoder's first session.
	EncoderID uint64
	// ContinuesBroadcast reports that the encoder has joined a broadcast, and BroadcastID names it. Once that has ended,
	// the encoder gets ReasonEnded, and neither starts nor joins another.
	ContinuesBroadcast bool
	BroadcastID        media.TimelineID
	// CommittedSequence is the media sequence number of the encoder's newest acknowledged part.
	CommittedSequence uint64
	// NextEndSequence is one more than the channel's partlog.State.EndSequence when the host connected. The encoder starts
	// no broadcast after an end from that number on.
	NextEndSequence uint64
	// HostSession is set by the node to which the host has connected, and is ignored on a public port.
	HostSession media.HostSession
}

// encode omits ContinuesBroadcast, which has an earlier position in a hello.
func (i *Identity) encode(encoder *codec.Encoder) {
	encoder.Uint(i.EncoderID)
	encoder.Uint(uint64(i.BroadcastID))
	encoder.Uint(i.CommittedSequence)
	encoder.Uint(i.NextEndSequence)
}

func (i *Identity) decode(decoder *codec.Decoder) {
	i.EncoderID, i.BroadcastID = decoder.Uint(), media.TimelineID(decoder.Uint())
	i.CommittedSequence, i.NextEndSequence = decoder.Uint(), decoder.Uint()
}
