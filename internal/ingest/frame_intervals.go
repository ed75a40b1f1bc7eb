package ingest

import (
	"slices"
	"sync"
	"time"

	"vaselka/internal/cluster/status"
	"vaselka/internal/media"
)

// intervalWindow exceeds the time for which a writer reports a frame interval, so that its cause is still reported too.
const intervalWindow = 5 * time.Second

// frameIntervals measures a host's stream where it enters and leaves the node. It is safe for concurrent use.
type frameIntervals struct {
	mutex         sync.Mutex
	input, output status.IntervalMeter
}

// recordInput takes the classified frames of one read.
func (f *frameIntervals) recordInput(frames []media.Frame) {
	if slices.ContainsFunc(frames, func(frame media.Frame) bool { return frame.Track != media.AudioTrack && !frame.IsPause }) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.input.RecordEvent(time.Now(), intervalWindow)
	}
}

func (f *frameIntervals) recordOutput() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.output.RecordEvent(time.Now(), intervalWindow)
}

// fillReport accepts nil for pauses.
func (f *frameIntervals) fillReport(report *status.Ingest, pauses *pauseMonitor) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	longestInput := f.input.MeasureLongest(now)
	report.PictureAgeSeconds = f.input.MeasureAge(now).Seconds()
	report.LongestInputIntervalSeconds, report.LongestOutputIntervalSeconds = longestInput.Seconds(), f.output.MeasureLongest(now).Seconds()
	if pauses != nil && longestInput >= minPauseDuration {
		report.WasSuspended = pauses.hasPausedSince(now.Add(-intervalWindow))
	}
}
