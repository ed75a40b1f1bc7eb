package admission

import (
	"time"

	"vaselka/internal/transport/httpserver"
)

const (
	// sampledSocketCount is the number of sockets that a worker reads per update while the link is not suspect.
	sampledSocketCount = 64
	// slowStartSize is the output after which a small congestion window is no longer due to the connection's age.
	slowStartSize = 128 << 10
	// A player that fills its own link gets more than before. One on a shared bottleneck gets less than slowedShare.
	slowedShare = 0.7
	// maxUnimpairedQueueDelay allows for a client that delays its acknowledgments.
	maxUnimpairedQueueDelay = 45 * time.Millisecond
	// congestionWindow is the time for which a sign of congestion counts. It spans one keyframe's burst.
	congestionWindow = time.Second
)

// socketHistory is the last reading of one socket.
type socketHistory struct {
	state httpserver.SocketState
	// impairedUntil is one congestionWindow after the last loss, queue or lack of progress.
	readAt, impairedUntil time.Duration
}

// socketSummary describes the sockets that delivered data between two readings.
type socketSummary struct {
	count, congestedCount int
	// slowedCount is the number of congested sockets that delivered less than slowedShare of their usual rate.
	slowedCount int
	// unimpairedCount is the number of sockets without any sign of congestion in the last congestionWindow.
	unimpairedCount int
	// deliveredBitrate is the rate of acknowledged output in bit/s. It covers all viewers unless isSample.
	deliveredBitrate float64
	isSample         bool
}

func (s *socketSummary) add(other socketSummary) {
	s.count += other.count
	s.congestedCount += other.congestedCount
	s.slowedCount += other.slowedCount
	s.unimpairedCount += other.unimpairedCount
	s.deliveredBitrate += other.deliveredBitrate
	s.isSample = s.isSample || other.isSample
}

func (s *socketSummary) calculateCongestedShare() float64 {
	return float64(s.congestedCount) / float64(max(s.count, 1))
}

// readSockets compares each socket's state with that of the previous update. It relies on counters, because the state
// at one instant depends on the time since the last part.
func readSockets(viewers []*Viewer, isLinkSuspect bool, previousTime, now time.Duration) (summary socketSummary) {
	selected, comparedCount := viewers, 0
	if !isLinkSuspect {
		selected = viewers[:min(len(viewers), sampledSocketCount)]
	}
	for _, viewer := range selected {
		history, previous := &viewer.socket, viewer.socket
		history.state, history.readAt = viewer.connection.ReadSocketState(), now
		if previous.readAt != previousTime {
			continue
		}
		comparedCount++
		state := history.state
		deliveredSize := state.AcknowledgedSize - previous.state.AcknowledgedSize
		bitrate := 8 * float64(deliveredSize) / (now - previousTime).Seconds()
		summary.deliveredBitrate += bitrate
		hasBacklog := state.AcknowledgedSize < previous.state.WrittenSize
		isCongested := state.RetransmissionCount != previous.state.RetransmissionCount || state.IsCongested && hasBacklog
		if isCongested || state.QueueDelay > maxUnimpairedQueueDelay || hasBacklog && deliveredSize == 0 {
			history.impairedUntil = now + congestionWindow
		}
		// A path that delivers nothing is down, and no lower bitrate helps it.
		if deliveredSize > 0 && state.AcknowledgedSize >= slowStartSize {
			summary.count++
			if isCongested {
				summary.congestedCount++
				if bitrate < slowedShare*max(viewer.sentBitrate, viewer.ladder[0]) {
					summary.slowedCount++
				}
			} else if now > history.impairedUntil {
				summary.unimpairedCount++
			}
		}
	}
	summary.isSample = comparedCount < len(viewers)*9/10
	return summary
}
