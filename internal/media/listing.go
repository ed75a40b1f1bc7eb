package media

import "time"

// ListedDuration is the least duration of the complete segments in a playlist. It is the six segments that Apple
// requires, for segments of up to 2 s, and the longest for which Retention suffices.
const ListedDuration = 12 * time.Second

const listedTicks = int64(ListedDuration/time.Second) * Timescale

// SelectListedRecords returns the suffix of records, which are sorted by position, that a playlist lists. The
// second result is false if records lacks a part of that suffix, in which case a playlist built from it would differ
// from that of other replicas.
func SelectListedRecords(records []*Record) (listed []*Record, isComplete bool) {
	start := len(records)
	var completeDuration int64
	for index := len(records) - 1; index >= 0; index-- {
		record, last := records[index], records[len(records)-1]
		if record.Timeline != last.Timeline || last.Index-record.Index != uint64(len(records)-1-index) {
			break
		}
		if record.Sequence < last.NextPosition().Sequence {
			completeDuration += record.Duration
		}
		if record.Part == 0 {
			start = index
			if completeDuration >= listedTicks || record.Index == 0 {
				return records[start:], true
			}
		}
	}
	return records[start:], false
}
