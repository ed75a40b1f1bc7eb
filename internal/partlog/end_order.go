package partlog

import (
	"slices"
	"time"
)

// A connection belongs to an ended broadcast if it has joined that broadcast, or was opened before its end. Such a
// connection starts no broadcast. The first is decided by the broadcast's ID. The second is decided by the EndSequence that
// the host's node read when it accepted the connection, and only without that by the ages of the connection and of the end.
// See journal/end-order.md.

// precedesEndOf reports whether the host connected before the newest end that state has.
func (r AcquireRequest) precedesEndOf(state State) bool {
	isSameChannel := state.ChannelID == r.ChannelID || state.ChannelID == 0
	isRevoked := state.StreamKeyID != "" && !slices.Contains(r.StreamKeyIDs, state.StreamKeyID)
	isExempt := isRevoked || r.MayFollowTimeout && state.EndReason == EndTimedOut
	return isSameChannel && !isExempt && r.NextEndSequence != 0 && r.NextEndSequence <= state.EndSequence
}

// isTimedOutIn reports whether the idle timeout has ended the broadcast that the request names. A session of any other
// broadcast, or one that names none, may have been ended by an operator.
func (r AcquireRequest) isTimedOutIn(state State) bool {
	return state.EndReason == EndTimedOut && r.BroadcastID != 0 && r.BroadcastID == state.BroadcastID()
}

// findEndBefore returns State.EndSequence if that end is known to precede openedAt, and otherwise 0.
func (c *channel) findEndBefore(openedAt time.Duration) uint64 {
	endedAt := c.endObservedAt
	if offset, isMeasured := c.node.listClockOffsets()[c.state.EndClockName]; isMeasured && !c.state.EndTime.IsZero() {
		// An offset has an error of up to half of delayLimit, and counts as none up to delayLimit.
		minAge := c.node.environment.WallTime().Add(offset).Sub(c.state.EndTime) - delayLimit*3/2
		endedAt = min(endedAt, c.node.readClock()-minAge)
	}
	if endedAt < openedAt {
		return c.state.EndSequence
	}
	return 0
}

// endOrderTimeout is the age until which a connection of unknown order tries other origins. None may have the clock of the end,
// and a refusal then lets the host open a connection whose order is known.
const endOrderTimeout = 10 * time.Second

// awaitsEndClock reports whether this node, if it has just started, or another origin may still have the clock that would admit the request.
func (c *channel) awaitsEndClock(request acquisition) bool {
	mayAskOthers := !request.hasReadEnd && request.ConnectionAge < endOrderTimeout
	if request.ConnectionAge == 0 || request.ContinuesBroadcast || c.state.EndTime.IsZero() || c.node.environment.Uptime() > HoldDownPeriod && !mayAskOthers {
		return false
	}
	_, isMeasured := c.node.listClockOffsets()[c.state.EndClockName]
	return !isMeasured
}

// EndUnknownBroadcast returns the state after an operator has ended a channel of which etcd knows no broadcast, and whether
// that changes it. A broadcast from before a restore then does not resume.
func (s State) EndUnknownBroadcast() (State, bool) {
	if s.Phase != PhaseNone {
		return s, false
	}
	return s.changeBroadcast(unknownBroadcastEnded{max(s.SequenceLimit, 1)}), true
}
