package native

import (
	"errors"
	"fmt"

	"vaselka/internal/media/codec"
)

// Reason classifies a Refusal. Its values are part of the protocol, and are metric labels.
type Reason string

// The reasons for which an origin refuses or stops a session. A Publisher tries again after ReasonUnavailable, and
// for a short time after ReasonBusy. ReasonPending means that the origin's takeover is slow but continues, so a
// Publisher asks the same origin again, as it does after ReasonSuspended. The others are final.
const (
	ReasonUnavailable    Reason = "unavailable"
	ReasonPending        Reason = "pending"
	ReasonSuspended      Reason = "suspended"
	ReasonBusy           Reason = "busy"
	ReasonUnknownChannel Reason = "unknown_channel"
	ReasonUnauthorized   Reason = "unauthorized"
	ReasonInvalidInput   Reason = "invalid_input"
	ReasonAtCapacity     Reason = "at_capacity"
	ReasonEnded          Reason = "ended"
	// ReasonTimedOut means that the broadcast ended only because the session was absent. An encoder that is still
	// capturing may start a new session.
	ReasonTimedOut Reason = "timed_out"
	// ReasonChannelSuspended means that a moderator has taken the channel down.
	ReasonChannelSuspended Reason = "channel_suspended"
	// ReasonIsolated means that the origin's region is cut off from the others. A Publisher tries again in another region.
	ReasonIsolated Reason = "isolated"
)

// ErrRegionIsolated ends an adapter's session once several origins have answered with ReasonIsolated.
var ErrRegionIsolated = NewRefusal(ReasonIsolated, "the node's region is cut off from the others")

// Refusal is the error with which an origin refuses or stops a session.
type Refusal struct {
	Reason  Reason
	Message string
	// SuccessorAddress is the ingest address of the writer that has replaced the sender, or empty.
	SuccessorAddress string
}

// NewRefusal returns a Refusal with a formatted message.
func NewRefusal(reason Reason, format string, arguments ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s: %s", r.Reason, r.Message) }

// GetRefusal returns the Refusal that err wraps. Any other error becomes one with ReasonUnavailable.
func GetRefusal(err error) *Refusal {
	if refusal, isRefusal := errors.AsType[*Refusal](err); isRefusal {
		return refusal
	}
	return &Refusal{Reason: ReasonUnavailable, Message: err.Error()}
}

func (r *Refusal) marshal() []byte {
	var encoder codec.Encoder
	encoder.Text(string(r.Reason))
	encoder.Text(r.Message)
	if r.SuccessorAddress != "" {
		encoder.Text(r.SuccessorAddress)
	}
	return encoder.Buffer
}

// unmarshalRefusal returns a *Refusal, or the error that decoding it caused.
func unmarshalRefusal(body []byte) error {
	decoder := codec.NewDecoder(body)
	refusal := &Refusal{Reason: Reason(decoder.Text()), Message: decoder.Text()}
	if decoder.HasMore() {
		refusal.SuccessorAddress = decoder.Text()
	}
	if err := decoder.Err(); err != nil {
		return err
	}
	return refusal
}
