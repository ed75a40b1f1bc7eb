package trace

import "time"

// Deadline is the longest latency at which a frame counts towards deal reach.
const Deadline = 3 * time.Second

// The ideal player receives the lowest rung of the synthetic ladder, 300 ms after each part's last frame.
const (
	lowestRungBytesPerSegment = 300_000 / 8
	highestRungBitrate        = 5_000_000
	partDuration              = 200 * time.Millisecond
	ingestDelay               = 300 * time.Millisecond
)

// partShares divides a segment whose keyframe is six times as large as a delta frame.
var partShares = [...]float64{11.0 / 35, 6.0 / 35, 6.0 / 35, 6.0 / 35, 6.0 / 35}

// Ceiling estimates the best result that a trace allows.
type Ceiling struct {
	// DealReach belongs to an ideal player of the lowest rung. It plays exactly Deadline behind capture, pays
	// nothing for TCP, headers or playlists, and spends nothing on a part that would be late. A missed part also
	// loses the rest of its segment. The schedule is greedy, so this is an estimate and not a proof.
	DealReach float64
	// CappedBitrate is the mean of the loss-free bandwidth in bit/s, capped at the highest rung.
	CappedBitrate float64
}

// ComputeCeiling returns the ceiling of a session that starts at offset and lasts for duration.
func (t *Trace) ComputeCeiling(offset, duration time.Duration) Ceiling {
	return Ceiling{DealReach: t.computeIdealReach(offset, duration), CappedBitrate: t.computeCappedBitrate(offset, duration)}
}

func (t *Trace) computeIdealReach(offset, duration time.Duration) float64 {
	segmentCount := int((duration - Deadline - time.Second) / time.Second)
	if segmentCount <= 0 {
		return 1
	}
	availableCursor := t.newCursor(0, offset, true)
	deadlineCursor := availableCursor
	consumedBytes, deliveredCount := 0.0, 0
	for segmentIndex := range segmentCount {
		for partIndex, share := range partShares {
			captureTime := time.Duration(segmentIndex)*time.Second + time.Duration(partIndex)*partDuration
			availableTime, deadline := captureTime+partDuration+ingestDelay, captureTime+Deadline
			endBytes := max(consumedBytes, availableCursor.BytesUntil(availableTime)) + share*lowestRungBytesPerSegment
			// Send deadlines do not increase when the RTT jumps, so each is looked up from a copy.
			sendCursor := availableCursor
			if endBytes > sendCursor.BytesUntil(max(availableTime, deadline-deadlineCursor.SeekTime(deadline).RTT/2)) {
				break
			}
			consumedBytes = endBytes
			deliveredCount++
		}
	}
	return float64(deliveredCount) / float64(segmentCount*len(partShares))
}

func (t *Trace) computeCappedBitrate(offset, duration time.Duration) float64 {
	if duration <= 0 {
		return 0
	}
	cursor := t.NewCursor(0, offset)
	bitCount := 0.0
	for now := time.Duration(0); now < duration; now = cursor.endTime {
		row := cursor.SeekTime(now)
		bitCount += min(row.Bandwidth*(1-row.LossRate), highestRungBitrate) * (min(cursor.endTime, duration) - now).Seconds()
	}
	return bitCount / duration.Seconds()
}
