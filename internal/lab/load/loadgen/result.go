package loadgen

import (
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/shaper/tun"
)

// Result holds the measurements of a loop, a shard or a whole run. It survives encoding as JSON.
type Result struct {
	// Viewers excludes the probes.
	Viewers *report.Result `json:"viewers"`
	Traffic Traffic        `json:"traffic"`
	// Packets is zero without the packet-level shaper.
	Packets tun.Statistics `json:"packets,omitzero"`
	// SessionStarts counts the joins and swipes by the second in which they really started.
	SessionStarts []int `json:"session_starts"`
	// TimerDelays has one value for each time that a viewer was due to run: the time until it had run.
	TimerDelays DelaySeries `json:"timer_delays"`
	// LateLoops has an entry for each loop that was late in any window.
	LateLoops []LateLoop `json:"late_loops,omitempty"`
	// DeliveryDelays has one value per part at an unshaped viewer. SocketDelays has one per part that any viewer had
	// requested in advance, measured before the stream-level shaper. It includes the wait for a busy worker.
	DeliveryDelays DelaySeries `json:"delivery_delays"`
	SocketDelays   DelaySeries `json:"socket_delays"`
}

// NewResult returns an empty result.
func NewResult() *Result {
	return &Result{Viewers: new(report.Result)}
}

// Delays are rounded up, which keeps the histograms small.
const (
	delayResolution       = time.Millisecond
	socketDelayResolution = 10 * time.Millisecond
)

// DelaySeries holds delays in seconds, indexed by the second in which the timer was due or the part was ingested.
type DelaySeries []report.Histogram

func (s *DelaySeries) second(index int) report.Histogram {
	for len(*s) <= index {
		*s = append(*s, report.Histogram{})
	}
	return (*s)[index]
}

func (s *DelaySeries) add(startTime, endTime, resolution time.Duration) {
	s.second(int(startTime / time.Second)).Add((max(0, endTime-startTime) + resolution - 1).Truncate(resolution).Seconds())
}

// Sum returns the delays of all seconds.
func (s DelaySeries) Sum() report.Histogram {
	sum := report.Histogram{}
	for _, delays := range s {
		sum.Merge(delays, 1)
	}
	return sum
}

func (s *DelaySeries) merge(other DelaySeries) {
	for index, delays := range other {
		s.second(index).Merge(delays, 1)
	}
}

func (r *Result) addSessionStarts(second, count int) {
	r.SessionStarts = append(r.SessionStarts, make([]int, max(0, second+1-len(r.SessionStarts)))...)
	r.SessionStarts[second] += count
}

// CountSessions returns the number of sessions that have started.
func (r *Result) CountSessions() (sessionCount int) {
	for _, count := range r.SessionStarts {
		sessionCount += count
	}
	return sessionCount
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	r.Viewers.Merge(other.Viewers)
	r.Traffic.merge(&other.Traffic)
	r.Packets.Add(other.Packets)
	for second, count := range other.SessionStarts {
		r.addSessionStarts(second, count)
	}
	r.LateLoops = append(r.LateLoops, other.LateLoops...)
	r.TimerDelays.merge(other.TimerDelays)
	r.DeliveryDelays.merge(other.DeliveryDelays)
	r.SocketDelays.merge(other.SocketDelays)
}
