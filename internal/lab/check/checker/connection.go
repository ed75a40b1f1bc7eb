package checker

import (
	"cmp"
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
)

// minRetransmissionTimeout is Linux's. The timeout doubles, so a connection resumes no later after a partition than
// the partition's duration plus this.
const minRetransmissionTimeout = 200 * time.Millisecond

// connectionState tells a delay in TCP's retransmission backoff, which no server can shorten, from the server's own.
type connectionState struct {
	// answeredAt is the end of the last complete response or, before it, the first request.
	answeredAt history.Time
	// backoffEnd is the latest time until which a partition can have blocked the connection.
	backoffEnd history.Time
}

// trackConnection sets e.backoffEnd. A connection is in backoff only from a partition until its next complete response.
func (c *checker) trackConnection(e *exchange) {
	if e.Connection == 0 {
		return
	}
	state := e.viewer.connections[e.Connection]
	state.answeredAt = cmp.Or(state.answeredAt, e.SendTime)
	for _, fault := range c.faults.partitions {
		if fault.end < e.EndTime && state.answeredAt < fault.end && slices.Contains(fault.UnreachableServers, e.Server) {
			state.backoffEnd = min(e.EndTime, fault.end.Add(fault.end.Sub(fault.start)+minRetransmissionTimeout))
		}
	}
	if e.Status != 0 {
		state.answeredAt = e.EndTime
	}
	e.backoffEnd, e.viewer.connections[e.Connection] = state.backoffEnd, state
}
