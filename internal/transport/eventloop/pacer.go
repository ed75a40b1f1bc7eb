package eventloop

import (
	"sync/atomic"
	"time"
)

// pacerBurstDuration is the unused link time that a pacer keeps, so that a loop which wakes late loses none.
const pacerBurstDuration = 10 * time.Millisecond

// Pacer limits the rate of the scheduled writes of any number of loops. The queue for a full link then forms in the
// loops, where answers overtake media, and not in a router that drops packets. The zero value limits nothing. It is
// safe for concurrent use.
type Pacer struct {
	picosecondsPerByte atomic.Int64
	// busyUntil is the time since epoch at which the link has sent all output so far.
	busyUntil     atomic.Int64
	standingQueue standingQueue
}

// SetBitrate sets the rate in bit/s. An infinite one removes the limit.
func (p *Pacer) SetBitrate(bitrate float64) { p.picosecondsPerByte.Store(int64(8e12 / bitrate)) }

func (p *Pacer) isEnabled() bool { return p != nil && p.picosecondsPerByte.Load() > 0 }

func (p *Pacer) addOutput(size int, now time.Time) {
	for p.isEnabled() {
		previous := p.busyUntil.Load()
		start := max(previous, int64(now.Sub(epoch)-pacerBurstDuration))
		if p.busyUntil.CompareAndSwap(previous, start+int64(size)*p.picosecondsPerByte.Load()/1000) {
			return
		}
	}
}

// calculateDelay returns the time until the next write may start.
func (p *Pacer) calculateDelay(now time.Time) time.Duration {
	if !p.isEnabled() {
		return 0
	}
	return max(time.Duration(p.busyUntil.Load())-now.Sub(epoch), 0)
}

// SetPacer must be called before Run.
func (l *Loop) SetPacer(pacer *Pacer) { l.pacer = pacer }

// EnableInterfaceWindow makes scheduled writes wait for the machine's network interface. It must be called between
// SetPacer and Run.
func (l *Loop) EnableInterfaceWindow() { l.window.standingQueue = &l.pacer.standingQueue }

// calculateWriteDelay returns the time until the next scheduled write may start.
func (l *Loop) calculateWriteDelay(now time.Time) time.Duration {
	if l.window.isFull {
		return interfacePollInterval
	}
	return l.pacer.calculateDelay(now)
}

// isLinkBusy reports that a write outside the queue of scheduled writes would exceed the rate or overtake others.
func (l *Loop) isLinkBusy() bool {
	isInterfaceBusy := l.now.Sub(l.window.fullAt) < maxInterfaceWait
	return (l.pacer.isEnabled() || isInterfaceBusy) && (l.scheduledWrites.len() > 0 || l.calculateWriteDelay(l.now) > 0)
}
