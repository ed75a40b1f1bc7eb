//go:build linux

package edgebench

import (
	"cmp"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"vaselka/internal/media"
)

// maxRecordedDelay is the upper end of the histograms, and the delay of a part that never arrived.
const maxRecordedDelay = 10 * time.Second

// measurement is what the viewers of one loop observe. It is reset at the start of the window.
type measurement struct {
	// Parts count if their ingest time is in [start, end), so that late parts are not left out.
	start, end time.Time

	deliveryDelay, timerDelay    *hdrhistogram.Histogram
	maxBlockingTime, maxJoinTime time.Duration
	maxRefusalTime               time.Duration
	partCount, partBytes         int
	errorCount                   int
	firstError                   error
	refusalCount, retryCount     int
	admittedCount                int
}

func newMeasurement(start, end time.Time) measurement {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxRecordedDelay.Microseconds(), 3) }
	return measurement{start: start, end: end, deliveryDelay: newHistogram(), timerDelay: newHistogram()}
}

func recordDelay(histogram *hdrhistogram.Histogram, delay time.Duration, count int) {
	// The value is within the histogram's range.
	_ = histogram.RecordValues(min(max(delay, 0), maxRecordedDelay).Microseconds(), int64(count))
}

func (m *measurement) addPart(ingestTime time.Time, size int) {
	if !ingestTime.Before(m.start) && ingestTime.Before(m.end) {
		recordDelay(m.deliveryDelay, time.Since(ingestTime), 1)
		m.partCount++
		m.partBytes += size
	}
}

// addMissingParts charges for the window's parts after the last one that a viewer received.
func (m *measurement) addMissingParts(lastIngestTime time.Time) {
	if lastIngestTime.Before(m.start) {
		lastIngestTime = m.start
	}
	if missingCount := int((m.end.Sub(lastIngestTime) - time.Millisecond) / media.PartTarget); missingCount > 0 {
		recordDelay(m.deliveryDelay, maxRecordedDelay, missingCount)
	}
}

func (m *measurement) addBlockingTime(duration time.Duration) {
	m.maxBlockingTime = max(m.maxBlockingTime, duration)
}

// addRefusal takes the time from dialing to a 503 or a reset handshake.
func (m *measurement) addRefusal(duration time.Duration) {
	m.refusalCount++
	m.maxRefusalTime = max(m.maxRefusalTime, duration)
}

// addJoinTime takes the time from the arrival of an inherited viewer to its first part.
func (m *measurement) addJoinTime(duration time.Duration) {
	m.maxJoinTime = max(m.maxJoinTime, duration)
}

func (m *measurement) addError(err error) {
	m.errorCount++
	m.firstError = cmp.Or(m.firstError, err)
}

// merge keeps the timer delays of the worst loop, which punctual loops would otherwise hide.
func (m *measurement) merge(other *measurement) {
	m.deliveryDelay.Merge(other.deliveryDelay)
	if other.timerDelay.ValueAtQuantile(99) > m.timerDelay.ValueAtQuantile(99) {
		m.timerDelay.Reset()
		m.timerDelay.Merge(other.timerDelay)
	}
	m.addBlockingTime(other.maxBlockingTime)
	m.addJoinTime(other.maxJoinTime)
	m.maxRefusalTime = max(m.maxRefusalTime, other.maxRefusalTime)
	m.partCount += other.partCount
	m.partBytes += other.partBytes
	m.errorCount += other.errorCount
	m.firstError = cmp.Or(m.firstError, other.firstError)
	m.refusalCount += other.refusalCount
	m.retryCount += other.retryCount
	m.admittedCount += other.admittedCount
}
