package media

// minListedDuration is the least duration of the complete segments in a playlist. It is three target durations,
// as HLS requires, for segments of up to 2 s.
const minListedDuration = 6 * Timescale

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
			if completeDuration >= minListedDuration || record.Index == 0 {
				return records[start:], true
			}
		}
	}
	return records[start:], false
}
