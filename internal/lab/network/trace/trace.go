// Package trace reads, imports and generates recordings of a mobile downlink's bandwidth, round-trip time and loss.
package trace

import (
	"sort"
	"time"
)

// Row is one interval in which the link does not change.
type Row struct {
	Duration time.Duration
	// Bandwidth is the downlink rate in bit/s. At 0, nothing is delivered.
	Bandwidth float64
	// RTT is the round-trip time of the idle link.
	RTT time.Duration
	// LossRate is the probability that a round trip fails.
	LossRate float64
}

// Trace is an immutable sequence of rows, which repeats after its end.
type Trace struct {
	// Set names the group that the trace is reported with.
	Set  string
	Name string
	Rows []Row
	// startTimes has one entry per row, and then the total duration.
	startTimes []time.Duration
}

// New returns a trace of rows. There must be at least one, and each must have a positive duration.
func New(set, name string, rows []Row) *Trace {
	startTimes := make([]time.Duration, len(rows)+1)
	for index, row := range rows {
		startTimes[index+1] = startTimes[index] + row.Duration
	}
	return &Trace{Set: set, Name: name, Rows: rows, startTimes: startTimes}
}

// NewConstant returns a lossless trace with a constant bandwidth in bit/s.
func NewConstant(set string, bandwidth float64, rtt time.Duration) *Trace {
	return New(set, set, []Row{{Duration: time.Hour, Bandwidth: bandwidth, RTT: rtt}})
}

// Duration returns the length of one repetition.
func (t *Trace) Duration() time.Duration { return t.startTimes[len(t.Rows)] }

// Row returns the row that applies at offset, which must not be negative.
func (t *Trace) Row(offset time.Duration) Row { return t.Rows[t.findRow(offset%t.Duration())] }

func (t *Trace) findRow(offset time.Duration) int {
	return sort.Search(len(t.Rows), func(index int) bool { return t.startTimes[index+1] > offset })
}
