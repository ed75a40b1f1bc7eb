package loadgen

import (
	"fmt"
	"math"
	"time"
)

const (
	// TimerDelayLimit is the p99 delay of a loop's timers above which it distorts what it measures.
	TimerDelayLimit = 20 * time.Millisecond
	// latenessWindowSeconds is the length of the windows in which each loop is judged. One starts at every second.
	latenessWindowSeconds = 5
)

// LateLoop describes the worst window of a loop whose p99 delay exceeded a limit.
type LateLoop struct {
	// Kind is "timer" or "input".
	Kind        string        `json:"kind"`
	StartSecond int           `json:"start_second"`
	P99         time.Duration `json:"p99_ns"`
	Limit       time.Duration `json:"limit_ns"`
}

func (l LateLoop) String() string {
	return fmt.Sprintf("a p99 %s delay of %v from %d to %d s, above %v", l.Kind, l.P99, l.StartSecond, l.StartSecond+latenessWindowSeconds, l.Limit)
}

// findWorstWindow returns the start and the p99 of the window with the highest p99.
func (s DelaySeries) findWorstWindow() (startSecond int, p99 time.Duration) {
	for start := range max(1, len(s)-latenessWindowSeconds+1) {
		window := s[start:min(start+latenessWindowSeconds, len(s))].Sum()
		if delay := time.Duration(math.Round(1000*window.Quantile(0.99))) * time.Millisecond; delay > p99 {
			startSecond, p99 = start, delay
		}
	}
	return startSecond, p99
}

// findLateness judges the timers of the worker, and then its input. The viewers of a channel receive each part at once, and
// have already requested the next, so input may wait in such a burst for up to maxInputWait.
func (w *worker) findLateness() (_ LateLoop, isLate bool) {
	late := LateLoop{Kind: "timer", Limit: TimerDelayLimit}
	if late.StartSecond, late.P99 = w.result.TimerDelays.findWorstWindow(); late.P99 <= late.Limit {
		late = LateLoop{Kind: "input", Limit: maxInputWait}
		late.StartSecond, late.P99 = w.inputDelays.findWorstWindow()
	}
	return late, late.P99 > late.Limit
}
