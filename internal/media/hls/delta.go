package hls

import (
	"time"

	"vaselka/internal/media"
)

// minSkipBoundarySpan is the least skip boundary that HLS allows, in target durations.
const minSkipBoundarySpan = 6

// calculateSkipBoundary returns 0 if a delta update could skip nothing.
func calculateSkipBoundary(targetDuration int) time.Duration {
	if boundary := time.Duration(minSkipBoundarySpan*targetDuration) * time.Second; boundary < media.ListedDuration {
		return boundary
	}
	return 0
}

// RenderDelta returns the text of the playlist's delta update, which answers _HLS_skip. The skipped segments end
// before the first discontinuity, so the rest can be read without an earlier playlist.
func (p *MediaPlaylist) RenderDelta() []byte {
	var remainingDuration time.Duration
	for index := range p.Segments {
		if p.Segments[index].IsComplete() {
			remainingDuration += p.Segments[index].Duration
		}
	}
	delta := *p
	for p.SkipBoundary > 0 && !p.IsEnded && len(delta.Segments) > 1 {
		first, second := &delta.Segments[0], &delta.Segments[1]
		isMarked := first.FollowsLostTimeline || first.DiscontinuityCount != second.DiscontinuityCount
		if remainingDuration -= first.Duration; remainingDuration < p.SkipBoundary || isMarked {
			break
		}
		delta.Segments, delta.SkippedCount = delta.Segments[1:], delta.SkippedCount+1
	}
	return delta.Render()
}
