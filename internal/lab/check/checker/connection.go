package checker

import (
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
	// hasLostPackets reports that a request was in progress during a partition. An idle connection retransmits nothing.
	hasLostPackets bool
}

// trackConnection sets e.backoffEnd. A connection is in backoff only from a partition until its next complete response.
func (c *checker) trackConnection(e *exchange) {
	if e.Connection == 0 {
		return
	}
	state := e.viewer.connections[e.Connection]
	if state == nil {
		state = &connectionState{answeredAt: e.SendTime}
		e.viewer.connections[e.Connection] = state
	}
	for _, fault := range c.faults.partitions {
		if !slices.Contains(fault.UnreachableServers, e.Server) {
			continue
		}
		// A response's last acknowledgement may be delayed.
		state.hasLostPackets = state.hasLostPackets || e.SendTime <= fault.end && fault.start <= e.EndTime.Add(minRetransmissionTimeout)
		if fault.end < e.EndTime && state.answeredAt < fault.end {
			state.backoffEnd = min(e.EndTime, fault.end.Add(fault.end.Sub(fault.start)+minRetransmissionTimeout))
		}
	}
	if e.Status != 0 {
		state.answeredAt = e.EndTime
	}
	e.backoffEnd, e.connection = state.backoffEnd, state
}

// isDelayedByBackoff must be called after the requests that shared e's connection have ended.
func (e *exchange) isDelayedByBackoff() bool {
	return e.connection != nil && e.connection.hasLostPackets && e.arrivalTime().Sub(e.backoffEnd) <= answerDeadline
}
