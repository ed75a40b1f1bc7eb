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
	// TimerDelays has one value, in seconds, for each time that a viewer was due to run.
	TimerDelays report.Histogram `json:"timer_delays"`
	// DeliveryDelays has one value per part at an unshaped viewer. SocketDelays has one per part that any viewer had
	// requested in advance, measured before the stream-level shaper. It includes the wait for a busy worker.
	DeliveryDelays DelaySeries `json:"delivery_delays"`
	SocketDelays   DelaySeries `json:"socket_delays"`
}

// NewResult returns an empty result.
func NewResult() *Result {
	return &Result{Viewers: new(report.Result), TimerDelays: report.Histogram{}}
}

// Delays are rounded up, which keeps the histograms small.
const (
	delayResolution       = time.Millisecond
	socketDelayResolution = 10 * time.Millisecond
)

func addDelay(histogram report.Histogram, delay, resolution time.Duration) {
	histogram.Add((max(0, delay) + resolution - 1).Truncate(resolution).Seconds())
}

// DelaySeries holds delays of parts in seconds, indexed by the second of the part's ingest.
type DelaySeries []report.Histogram

func (s *DelaySeries) second(index int) report.Histogram {
	for len(*s) <= index {
		*s = append(*s, report.Histogram{})
	}
	return (*s)[index]
}

func (s *DelaySeries) add(ingestTime, arrivalTime, resolution time.Duration) {
	addDelay(s.second(int(ingestTime/time.Second)), arrivalTime-ingestTime, resolution)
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
	r.TimerDelays.Merge(other.TimerDelays, 1)
	r.DeliveryDelays.merge(other.DeliveryDelays)
	r.SocketDelays.merge(other.SocketDelays)
}
