package edge

import (
	"math/bits"
	"slices"

	"vaselka/internal/delivery/edge/admission"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
)

const (
	// measuredSegmentCount is the number of segments over which a rung's bitrate is averaged.
	measuredSegmentCount = 4
	// minRungBitrate stands for a rung without media.
	minRungBitrate = 16e3
)

// measureLadder returns the bitrates that the rungs of the window's last record have carried lately. What the host
// declares for them may be wrong by any factor.
func measureLadder(window fanout.Window) admission.Ladder {
	last := window.Last()
	var sizes [media.MaxRungCount]int
	var duration int64
	segmentCount := 0
	for _, record := range slices.Backward(window) {
		if segmentCount == measuredSegmentCount || record.InitID != last.InitID {
			break
		}
		if record.Kind == media.KindPart {
			for index, part := range record.Parts {
				sizes[index] += part.Size
			}
			if duration += record.Duration; record.Part == 0 {
				segmentCount++
			}
		}
	}
	ladder, bitrate := make(admission.Ladder, len(last.Ladder)), minRungBitrate
	for index := range ladder {
		bitrate = max(bitrate, 8*float64(sizes[index])*media.Timescale/float64(max(duration, 1)))
		ladder[index] = bitrate
	}
	return ladder
}

// selectCeilingKbps returns a declared bitrate between a viewer's highest rung and the next, or 0 if it may play all.
// That suits players that compare it with BANDWIDTH, and those that use AVERAGE-BANDWIDTH.
func (s *snapshot) selectCeilingKbps(fairBitrate float64, viewer admission.Entitlement) int {
	index := s.ladder.SelectCeiling(fairBitrate, viewer)
	if s.ShedRungs != 0 {
		index = min(index, max(bits.TrailingZeros8(uint8(s.ShedRungs)), 1)-1)
	}
	if index < len(s.ladder)-1 {
		declared := s.Window.Last().Ladder
		return (declared[index].Bitrate + declared[index+1].Bitrate) / 2000
	}
	return 0
}
