package player

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// Only the first playlist is timely, as for a viewer whose round trip to a cache exceeds a part's duration.
func TestEdgesWithUnequalUpstreamDelaysDoNotMoveTheClock(t *testing.T) {
	const partDuration, farDelay, cacheLag = 200 * time.Millisecond, 80 * time.Millisecond, 400 * time.Millisecond
	const maxDrift = 2 * time.Minute / driftDivisor
	for _, partsPerEdge := range []int{1, 3, 20, 75} {
		for firstEdge := range 2 {
			var clock liveClock
			for index := range int(2 * time.Minute / partDuration) {
				part := Part{Date: time.Duration(index) * partDuration, Duration: partDuration, Position: Position{Sequence: uint64(index / 5), Part: index % 5}}
				reportedDelay := time.Duration((firstEdge+index/partsPerEdge)%2) * farDelay
				arrivalTime := part.Date + part.Duration + reportedDelay + time.Duration(min(index, 1))*cacheLag
				clock.addSample(arrivalTime, &Playlist{Parts: []Part{part}, partTarget: partDuration}, reportedDelay)
			}
			assert.LessOrEqual(t, clock.offset, farDelay+maxDrift, "offset with %d parts per edge", partsPerEdge)
			if time.Duration(partsPerEdge)*partDuration < clockWindow {
				assert.LessOrEqual(t, clock.offset-clock.upstreamDelay, maxDrift, "understated latency with %d parts per edge", partsPerEdge)
			}
		}
	}
}
