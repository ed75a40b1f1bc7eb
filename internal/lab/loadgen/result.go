package loadgen

import (
	"time"

	"vaselka/internal/lab/report"
	"vaselka/internal/lab/shaper/tun"
)

// Result holds the measurements of a loop, a shard or a whole run. It survives encoding as JSON.
type Result struct {
	// Viewers excludes the probes.
	Viewers *report.Result `json:"viewers"`
	Traffic Traffic        `json:"traffic"`
	// Packets is zero without the packet-level shaper.
	Packets tun.Statistics `json:"packets,omitzero"`
	// TimerDelays has one value per timer of the players and the shaper. DeliveryDelays has one per part at an
	// unshaped viewer, and is indexed by the second of the part's ingest. Both are in seconds.
	TimerDelays    report.Histogram   `json:"timer_delays"`
	DeliveryDelays []report.Histogram `json:"delivery_delays"`
}

// NewResult returns an empty result.
func NewResult() *Result {
	return &Result{Viewers: new(report.Result), TimerDelays: report.Histogram{}}
}

// addDelay rounds up to milliseconds, which keeps the histogram small.
func addDelay(histogram report.Histogram, delay time.Duration) {
	histogram.Add((max(0, delay) + time.Millisecond - 1).Truncate(time.Millisecond).Seconds())
}

func (r *Result) getDeliveryDelays(secondIndex int) report.Histogram {
	for len(r.DeliveryDelays) <= secondIndex {
		r.DeliveryDelays = append(r.DeliveryDelays, report.Histogram{})
	}
	return r.DeliveryDelays[secondIndex]
}

func (r *Result) addDeliveryDelay(ingestTime, delay time.Duration) {
	addDelay(r.getDeliveryDelays(int(ingestTime/time.Second)), delay)
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	r.Viewers.Merge(other.Viewers)
	r.Traffic.merge(&other.Traffic)
	r.Packets.Add(other.Packets)
	r.TimerDelays.Merge(other.TimerDelays, 1)
	for secondIndex, delays := range other.DeliveryDelays {
		r.getDeliveryDelays(secondIndex).Merge(delays, 1)
	}
}
