package trace

import "time"

// Deadline is the longest latency at which a frame counts towards deal reach.
const Deadline = 3 * time.Second

const partDuration = 200 * time.Millisecond

// Stream is what a ceiling depends on besides the trace.
type Stream struct {
	// LowestBitrate and HighestBitrate are those of the ladder, in bit/s.
	LowestBitrate, HighestBitrate float64
	// SourceDelay is the time from the end of a part's capture until an edge has it.
	SourceDelay time.Duration
	// Uplink, unless it is nil, is the host's link, which is at UplinkOffset when the session starts. An ideal host
	// sends the lowest rung over it, and that time adds to SourceDelay.
	Uplink       *Trace
	UplinkOffset time.Duration
}

// ReferenceStream is the synthetic encoder's ladder with the reference source delay.
var ReferenceStream = Stream{LowestBitrate: 300e3, HighestBitrate: 5e6, SourceDelay: 300 * time.Millisecond}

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
func (t *Trace) ComputeCeiling(stream Stream, offset, duration time.Duration) Ceiling {
	return Ceiling{
		DealReach: stream.computeReach(duration, t.newIdealLink(offset)), CappedBitrate: t.computeCappedBitrate(stream, offset, duration),
	}
}

// ComputeReach returns the Ceiling.DealReach of a viewer whose own link is perfect.
func (s Stream) ComputeReach(duration time.Duration) float64 { return s.computeReach(duration) }

func (s Stream) computeReach(duration time.Duration, links ...idealLink) float64 {
	segmentCount := int((duration - Deadline - time.Second) / time.Second)
	if segmentCount <= 0 {
		return 1
	}
	if s.Uplink != nil {
		links = append([]idealLink{s.Uplink.newIdealLink(s.UplinkOffset)}, links...)
	}
	deliveredCount := 0
	for segmentIndex := range segmentCount {
		for partIndex, share := range partShares {
			captureTime := time.Duration(segmentIndex)*time.Second + time.Duration(partIndex)*partDuration
			availableTime, isInTime := captureTime+partDuration+s.SourceDelay, true
			for index := 0; index < len(links) && isInTime; index++ {
				availableTime, isInTime = links[index].sendPart(share*s.LowestBitrate/8, availableTime, captureTime+Deadline)
			}
			if !isInTime {
				break
			}
			deliveredCount++
		}
	}
	return float64(deliveredCount) / float64(segmentCount*len(partShares))
}

// idealLink carries parts in order, without overhead.
type idealLink struct {
	availableCursor, deadlineCursor Cursor
	consumedBytes                   float64
}

func (t *Trace) newIdealLink(offset time.Duration) idealLink {
	cursor := t.newCursor(0, offset, true)
	return idealLink{availableCursor: cursor, deadlineCursor: cursor}
}

// sendPart spends no capacity on a part that would miss its deadline.
func (l *idealLink) sendPart(size float64, availableTime, deadline time.Duration) (arrivalTime time.Duration, isInTime bool) {
	endBytes := max(l.consumedBytes, l.availableCursor.BytesUntil(availableTime)) + size
	// Send deadlines do not increase when the RTT jumps, so each is looked up from a copy.
	sendCursor, sendDeadline := l.availableCursor, deadline-l.deadlineCursor.SeekTime(deadline).RTT/2
	sendTime, row := sendCursor.SeekBytes(endBytes, sendDeadline)
	if sendTime > sendDeadline {
		return 0, false
	}
	l.consumedBytes = endBytes
	return sendTime + row.RTT/2, true
}

func (t *Trace) computeCappedBitrate(stream Stream, offset, duration time.Duration) float64 {
	if duration <= 0 {
		return 0
	}
	cursor := t.NewCursor(0, offset)
	bitCount := 0.0
	for now := time.Duration(0); now < duration; now = cursor.endTime {
		row := cursor.SeekTime(now)
		bitCount += min(row.Bandwidth*(1-row.LossRate), stream.HighestBitrate) * (min(cursor.endTime, duration) - now).Seconds()
	}
	return bitCount / duration.Seconds()
}
