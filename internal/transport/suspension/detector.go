// Package suspension detects that the machine was suspended. The monotonic clock of package time stands still meanwhile,
// but leases and confirmations expire.
package suspension

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSuspension is the least difference between the two system clocks that counts as a suspension.
	minSuspension = 10 * time.Millisecond
	// comparisonInterval limits the system calls. The kernel runs for longer than this to suspend and resume a machine.
	comparisonInterval = 200 * time.Microsecond
)

// History describes the suspensions since a Detector was created.
type History struct {
	TotalDuration time.Duration
	// ResumedAt is after the last suspension, or zero.
	ResumedAt time.Time
}

// Detector is safe for concurrent use. Most of its calls take no lock.
type Detector struct {
	readBootTime  func() time.Duration
	startedAt     time.Time
	startBootTime time.Duration

	// mutex serializes the comparisons. comparedAt is a duration since startedAt, and is stored after history.
	mutex      sync.Mutex
	comparedAt atomic.Int64
	history    atomic.Pointer[History]
}

// NewDetector takes ReadBootTime, or a model of it.
func NewDetector(readBootTime func() time.Duration) *Detector {
	detector := &Detector{readBootTime: readBootTime, startedAt: time.Now(), startBootTime: readBootTime()}
	detector.history.Store(new(History))
	return detector
}

// ReadHistory includes every suspension that ended before now, which is a reading of time.Now.
func (d *Detector) ReadHistory(now time.Time) History {
	if now.Sub(d.startedAt)-time.Duration(d.comparedAt.Load()) >= comparisonInterval {
		d.compareClocks()
	}
	return *d.history.Load()
}

func (d *Detector) compareClocks() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// In this order, a delay between the readings is not taken for a suspension, and hides none.
	comparedAt, total, now := time.Since(d.startedAt), d.readBootTime()-d.startBootTime, time.Now()
	if suspended := total - now.Sub(d.startedAt); suspended > d.history.Load().TotalDuration+minSuspension {
		d.history.Store(&History{suspended, now})
	}
	d.comparedAt.Store(int64(comparedAt))
}
