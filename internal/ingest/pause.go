package ingest

import (
	"context"
	"sync"
	"time"

	"vaselka/internal/transport/wait"
)

// minPauseDuration is the shortest interruption of the process that counts as a pause.
const minPauseDuration = time.Second

// pauseMonitor remembers the newest period in which the process read no socket, because it was stopped or was still
// starting. It is safe for concurrent use.
type pauseMonitor struct {
	mutex sync.Mutex
	// sampleTime is when the process last ran, and endTime when the newest pause ended.
	sampleTime, endTime time.Time
}

func (m *pauseMonitor) run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, minPauseDuration/10) {
		m.addSample()
	}
}

func (m *pauseMonitor) addSample() (endTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if now.Sub(m.sampleTime) >= minPauseDuration {
		m.endTime = now
	}
	m.sampleTime = now
	return m.endTime
}

// hasPausedSince reports whether a connection that was opened at openTime has waited in a pause.
func (m *pauseMonitor) hasPausedSince(openTime time.Time) bool {
	return m.addSample().Sub(openTime) > minPauseDuration/2 // After a pause, the caller may run before the monitor does.
}
