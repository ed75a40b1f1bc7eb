package fanout

import (
	"slices"
	"time"

	"vaselka/internal/transport/wire"
)

// Heartbeats are most of the traffic of a link whose channels are suspended, and a link that times out only for lack of CPU time costs
// a handshake and its windows. Both ends therefore slow down while the results on a near link report an overload. Each end announces its
// interval in its barrier messages. An earlier release announces none, and gets the default.

const (
	// slowHeartbeatInterval exceeds suspendedBarrierInterval.
	slowHeartbeatInterval = 2500 * time.Millisecond
	slowSilenceTimeout    = 6 * time.Second
)

// selectHeartbeatInterval returns the interval that a parent announces with results.
func selectHeartbeatInterval(results []barrierResult) time.Duration {
	if slices.ContainsFunc(results, func(result barrierResult) bool { return isOverloaded(result.Confirmation) }) {
		return slowHeartbeatInterval
	}
	return linkOptions.HeartbeatInterval
}

// applyPeerHeartbeatInterval must be called by the goroutine that receives from conn.
func applyPeerHeartbeatInterval(conn *wire.Conn, announced time.Duration) {
	switch {
	case announced > linkOptions.HeartbeatInterval:
		conn.SetSilenceTimeout(slowSilenceTimeout)
	case announced > 0:
		conn.SetSilenceTimeout(linkOptions.SilenceTimeout)
	}
}
