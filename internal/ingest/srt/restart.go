package srt

import (
	"sync"
	"time"

	"github.com/datarhei/gosrt/packet"
)

// A caller whose node has restarted would send into its old connection until its own timeout of 5 s. The new process shuts that
// connection down, as a kernel resets one of TCP. See journal/bugs/promise-263-srt-host-misses-a-restart.md.

const (
	// restartWindow is the age of a listener at which every caller of its predecessor has given up.
	restartWindow = silenceTimeout
	// An unknown connection must deliver minOrphanPacketCount packets over minOrphanDuration of its own clock. A stray packet
	// of another node's connection, or a short detour of one, thus ends no show.
	minOrphanPacketCount = 10
	minOrphanDuration    = 500 * time.Millisecond
	maxOrphanCount       = 8192
)

// orphanTracker finds the connections of an earlier process. It has no I/O and no clock.
type orphanTracker struct {
	mutex   sync.Mutex
	orphans map[connID]orphan
}

type orphan struct {
	firstTimestamp uint32
	packetCount    int
}

// recordPacket takes the timestamp of a data packet that no connection has, and reports whether its caller must be shut down.
func (t *orphanTracker) recordPacket(id connID, timestamp uint32, listenerAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if listenerAge > restartWindow {
		t.orphans = nil
		return false
	}
	current, isKnown := t.orphans[id]
	if !isKnown && len(t.orphans) >= maxOrphanCount {
		return false
	} else if !isKnown {
		current.firstTimestamp = timestamp
	}
	if t.orphans == nil {
		t.orphans = map[connID]orphan{}
	}
	current.packetCount++
	if current.packetCount >= minOrphanPacketCount && time.Duration(int32(timestamp-current.firstTimestamp))*time.Microsecond >= minOrphanDuration {
		delete(t.orphans, id) // Ten more packets precede a repetition, so the answers are smaller than their cause.
		return true
	}
	t.orphans[id] = current
	return false
}

// shutDownOrphan takes a packet that no connection has.
func (l *Listener) shutDownOrphan(header *packet.PacketHeader, caller peer) {
	localID := header.DestinationSocketId
	if header.IsControlPacket || localID == 0 || localID > maxSocketID ||
		!l.orphans.recordPacket(connID{caller.address, localID}, header.Timestamp, time.Since(l.startTime)) {
		return
	}
	for id := range l.conns.Range {
		if id.(connID).socketID == localID {
			return // The caller has another address for a while.
		}
	}
	// The local ID lacks the highest bit of the caller's.
	for _, callerID := range []uint32{localID - 1, localID - 1 + maxSocketID} {
		caller.socketID, caller.startTime = callerID, time.Now()
		caller.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_SHUTDOWN}, &packet.CIFShutdown{})
	}
}
