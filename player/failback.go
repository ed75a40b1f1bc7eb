package player

import "time"

const (
	// failbackDelay is how long after a move to the backup the player tries its primary again. A single viewer
	// keeps the backup subscribed to all rungs of the channel.
	failbackDelay = 2 * time.Second
	// failbackTimeout ends an attempt. Unless the primary refused it, another follows after twice the delay.
	failbackTimeout         = 2 * time.Second
	maxFailbackAttemptCount = 3
)

// failback is the state of the return from the backup to the primary.
type failback struct {
	// primaryIndex is the edge to return to. It is the router's first, until that refuses a connection or the
	// attempts are used up. The router has then moved the channel to the backup.
	primaryIndex int
	// startTime is 0 unless an attempt is scheduled.
	startTime    time.Duration
	connection   ConnectionID
	attemptCount int
}

// scheduleFailback is called when a connection becomes the active one.
func (p *Player) scheduleFailback(now time.Duration, active *connection) {
	if active.id == p.failback.connection {
		p.failback.primaryIndex = active.edgeIndex
	}
	p.failback = failback{primaryIndex: p.failback.primaryIndex}
	if active.edgeIndex != p.failback.primaryIndex {
		p.failback.startTime = now + p.addJitter(failbackDelay)
	}
}

// abandonPrimary schedules no further attempt, and makes the current edge the primary.
func (p *Player) abandonPrimary() {
	p.failback.primaryIndex, p.failback.startTime = p.failover.firstEdgeIndex, 0
}

// maintainFailback runs while the active connection works. It closes every attempt but that on the primary, which
// becomes active if it delivers a current playlist.
func (p *Player) maintainFailback(now time.Duration) {
	for index := range p.connections {
		switch slot := &p.connections[index]; {
		case slot.id == 0 || slot.id == p.failover.active:
		case slot.id == p.failback.connection && now < slot.openTime+failbackTimeout:
			p.wakeAt(slot.openTime + failbackTimeout)
		default:
			p.closeConnection(slot)
		}
	}
	switch {
	case p.failback.startTime == 0:
	case now < p.failback.startTime:
		p.wakeAt(p.failback.startTime)
	default:
		p.connect(now, p.failback.primaryIndex)
		p.failback.connection = p.lastConnectionID
		p.failback.attemptCount++
		p.failback.startTime = now + p.addJitter(failbackDelay<<p.failback.attemptCount)
		if p.failback.attemptCount == maxFailbackAttemptCount {
			p.abandonPrimary()
		}
	}
}
