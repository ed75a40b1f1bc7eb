package origin

import (
	"sync"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
)

// healthWindow is the period over which the ingest bitrate and the longest frame interval are measured.
const healthWindow = 2 * time.Second

// health holds the measurements that tell a fault of the host (late or few frames) from one of the cluster (slow
// commits). The broadcast's goroutine writes them, and the status report reads them.
type health struct {
	mutex                 sync.Mutex
	hasEncoder, hasFrames bool
	lastFrameTime         time.Time
	current               ingestWindow
	previous              ingestWindow
	intervals             status.IntervalMeter
	lastCommitDelay       time.Duration
	oldestUncommittedTime time.Time
	hostSession           media.HostSession
	standby               standbySession
	gapCount              int
	sourceDelay           time.Duration
}

type ingestWindow struct {
	duration  time.Duration
	byteCount int
}

func (h *health) setHasEncoder(hasEncoder bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasEncoder = hasEncoder
}

func (h *health) setHostSession(session media.HostSession) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hostSession = session
}

func (h *health) setStandby(standby standbySession) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.standby = standby
}

// restartIntervals omits the time without an encoder, whose cause is recorded separately.
func (h *health) restartIntervals(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasFrames, h.lastFrameTime, h.intervals = false, now, status.IntervalMeter{}
}

func (h *health) recordFrames(byteCount int, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasFrames && now.Before(h.lastFrameTime) {
		now = h.lastFrameTime
	}
	h.intervals.RecordEvent(now, healthWindow)
	if !h.hasFrames { // The cluster may have refused the encoder until now.
		h.hasFrames, h.lastFrameTime = true, now
		return
	}
	interval := now.Sub(h.lastFrameTime)
	h.lastFrameTime = now
	h.current.duration += interval
	h.current.byteCount += byteCount
	if h.current.duration >= healthWindow {
		h.previous, h.current = h.current, ingestWindow{}
	}
}

func (h *health) setOldestUncommittedTime(readyTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.oldestUncommittedTime = readyTime
}

func (h *health) recordCommit(header *media.Header, delay time.Duration, oldestUncommittedTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastCommitDelay, h.oldestUncommittedTime = delay, oldestUncommittedTime
	h.sourceDelay = header.SourceDelay
	if header.Kind == media.KindGap {
		h.gapCount, h.sourceDelay = h.gapCount+1, 0
	}
}

func (h *health) buildReport(now time.Time) *status.Writer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	frameAge, commitDelay := now.Sub(h.lastFrameTime), h.lastCommitDelay
	if !h.oldestUncommittedTime.IsZero() {
		commitDelay = max(commitDelay, now.Sub(h.oldestUncommittedTime))
	}
	report := &status.Writer{
		Session:                     h.hostSession,
		Standby:                     h.standby.buildReport(now),
		HasEncoder:                  h.hasEncoder,
		FrameAgeSeconds:             frameAge.Seconds(),
		LongestFrameIntervalSeconds: max(h.intervals.MeasureLongest(now), frameAge).Seconds(),
		CommitDelaySeconds:          commitDelay.Seconds(),
		SourceDelaySeconds:          h.sourceDelay.Seconds(),
		GapCount:                    h.gapCount,
	}
	if duration := h.previous.duration + h.current.duration; duration > 0 && frameAge < healthWindow {
		report.IngestBitrate = int(float64(8*(h.previous.byteCount+h.current.byteCount)) / duration.Seconds())
	}
	return report
}
