package shaper

import "slices"

// byteRange is the stream offsets [start, end).
type byteRange struct{ start, end int64 }

func (r byteRange) packetCount() int {
	return int((r.end - r.start + segmentSize - 1) / segmentSize)
}

// insertRange adds item to ranges, which are sorted by start.
func insertRange(ranges []byteRange, item byteRange) []byteRange {
	index := len(ranges)
	for index > 0 && ranges[index-1].start > item.start {
		index--
	}
	return slices.Insert(ranges, index, item)
}

// receiver reassembles the byte stream. Bytes behind a hole are not readable: this is head-of-line blocking.
type receiver struct {
	nextOffset int64
	outOfOrder []byteRange
}

func (r *receiver) add(data byteRange) {
	if data.start > r.nextOffset {
		if last := len(r.outOfOrder) - 1; last >= 0 && r.outOfOrder[last].end == data.start {
			r.outOfOrder[last].end = data.end
		} else {
			r.outOfOrder = insertRange(r.outOfOrder, data)
		}
		return
	}
	r.nextOffset = max(r.nextOffset, data.end)
	count := 0
	for ; count < len(r.outOfOrder) && r.outOfOrder[count].start <= r.nextOffset; count++ {
		r.nextOffset = max(r.nextOffset, r.outOfOrder[count].end)
	}
	if count > 0 {
		r.outOfOrder = slices.Delete(r.outOfOrder, 0, count)
	}
}
