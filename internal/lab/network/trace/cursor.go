package trace

import (
	"math"
	"time"
)

// Cursor moves forward through a trace in amortized constant time, and converts between time and the cumulative
// number of bytes that the link can carry.
type Cursor struct {
	rows     []Row
	rowIndex int
	// The current row covers [startTime, endTime) and the cumulative bytes [startBytes, endBytes).
	startTime, endTime   time.Duration
	startBytes, endBytes float64
	bytesPerNanosecond   float64
	isGoodput            bool
}

const bytesPerNanosecondPerBitrate = 1 / (8 * float64(time.Second))

// NewCursor returns a cursor on a clock that reads startTime when the trace is at offset.
func (t *Trace) NewCursor(startTime, offset time.Duration) Cursor {
	return t.newCursor(startTime, offset, false)
}

// newCursor counts only the bytes that are not lost if isGoodput is set.
func (t *Trace) newCursor(startTime, offset time.Duration, isGoodput bool) Cursor {
	offset %= t.Duration()
	rowIndex := t.findRow(offset)
	cursor := Cursor{rows: t.Rows, endTime: startTime - offset + t.startTimes[rowIndex], isGoodput: isGoodput}
	cursor.enterRow(rowIndex)
	return cursor
}

func (c *Cursor) enterRow(rowIndex int) {
	if rowIndex == len(c.rows) {
		rowIndex = 0
	}
	row := &c.rows[rowIndex]
	c.rowIndex = rowIndex
	c.bytesPerNanosecond = row.Bandwidth * bytesPerNanosecondPerBitrate
	if c.isGoodput {
		c.bytesPerNanosecond *= 1 - row.LossRate
	}
	c.startTime, c.endTime = c.endTime, c.endTime+row.Duration
	c.startBytes, c.endBytes = c.endBytes, c.endBytes+c.bytesPerNanosecond*float64(row.Duration)
}

// SeekTime moves to now and returns its row. The cursor never moves to an earlier row.
func (c *Cursor) SeekTime(now time.Duration) *Row {
	for now >= c.endTime {
		c.enterRow(c.rowIndex + 1)
	}
	return &c.rows[c.rowIndex]
}

// BytesUntil moves to now and returns the cumulative capacity at that time.
func (c *Cursor) BytesUntil(now time.Duration) float64 {
	c.SeekTime(now)
	return c.startBytes + c.bytesPerNanosecond*float64(now-c.startTime)
}

// SeekBytes moves to the time at which the cumulative capacity reaches byteCount, and returns that time and its
// row. The row is nil if that time is after limit.
func (c *Cursor) SeekBytes(byteCount float64, limit time.Duration) (time.Duration, *Row) {
	for byteCount > c.endBytes || c.bytesPerNanosecond == 0 {
		if c.endTime > limit {
			return math.MaxInt64, nil
		}
		c.enterRow(c.rowIndex + 1)
	}
	return c.startTime + time.Duration((byteCount-c.startBytes)/c.bytesPerNanosecond), &c.rows[c.rowIndex]
}
