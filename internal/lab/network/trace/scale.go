package trace

import (
	"slices"
	"time"
)

// Unlimited is a link that is faster than any stream, for longer than any run.
var Unlimited = New("unlimited", "unlimited", []Row{{Duration: 24 * time.Hour, Bandwidth: 1e9}})

// Scale returns a copy of the trace whose mean bandwidth is meanBandwidth, in bit/s. That turns the recording of a
// downlink into a plausible uplink: it keeps the outages, the losses and the round trips.
func (t *Trace) Scale(meanBandwidth float64) *Trace {
	bitCount := 0.0
	for _, row := range t.Rows {
		bitCount += row.Bandwidth * row.Duration.Seconds()
	}
	rows := slices.Clone(t.Rows)
	for index := range rows {
		rows[index].Bandwidth *= meanBandwidth * t.Duration().Seconds() / max(bitCount, 1)
	}
	return New(t.Set, t.Name, rows)
}
