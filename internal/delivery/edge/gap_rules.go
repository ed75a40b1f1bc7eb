package edge

import (
	"slices"

	"vaselka/internal/media"
	"vaselka/internal/media/fmp4"
	"vaselka/internal/media/hls"
)

// cachedPlaceholder is the placeholder of one rung's init section.
type cachedPlaceholder struct {
	initID uint64
	// Placeholder is nil if the format has none.
	*fmp4.Placeholder
}

// evaluateGap answers the name of a gap with a gray picture and silence. VLC, GStreamer and video.js request gaps in
// spite of their mark, and exit or stall after a 404 or an empty body (journal/stock-players.md).
func (w *waiter) evaluateGap(current *snapshot) outcome {
	index, isFound := current.findRecord(w.resource.Timeline, media.Position{Sequence: w.resource.Position.Sequence})
	if !isFound {
		return w.evaluateMissingRecord(current, index)
	}
	first := current.Window[index]
	rungIndex := first.Ladder.FindRung(w.resource.Rung)
	if rungIndex < 0 || rungIndex >= len(first.InitSections) {
		return w.fail(missingMediaResponse)
	}
	placeholder := current.channel.usePlaceholder(first, rungIndex)
	records, isComplete := takeSegment(current.Window[index:], rungIndex)
	parts := listGapParts(records, w.resource.Rung)
	if w.resource.Kind == hls.ResourcePart {
		parts = slices.DeleteFunc(parts, func(part gapPart) bool { return part.Position != w.resource.Position })
		isComplete = isComplete || len(parts) > 0
	}
	switch {
	case !isComplete:
		return outcomeHeld
	case len(parts) == 0 || placeholder == nil:
		return w.fail(missingMediaResponse)
	}
	var body [][]byte
	for _, part := range parts {
		body = placeholder.AppendPart(body, part.Position, part.startTime, part.endTime)
	}
	return w.serveMedia(mediaHead.NewResponse(body...))
}

// gapPart is a part that playlists list as a gap. Its times are in ticks.
type gapPart struct {
	media.Position
	startTime, endTime int64
}

func listGapParts(records []*media.Record, rung string) (parts []gapPart) {
	partTicks := media.DurationToTicks(media.PartTarget)
	for _, record := range records {
		if findPresentRung(record, rung) >= 0 {
			continue
		}
		position, endTime := record.Position, record.MediaTime+record.Duration
		for startTime := record.MediaTime; startTime < endTime; startTime += partTicks {
			parts = append(parts, gapPart{position, startTime, min(startTime+partTicks, endTime)})
			position.Part++
		}
	}
	return parts
}

// usePlaceholder returns the placeholder for a rung of the segment that starts with first, or nil.
func (c *channel) usePlaceholder(first *media.Record, rungIndex int) *fmp4.Placeholder {
	cached := c.placeholders[rungIndex].Load()
	if cached == nil || cached.initID != first.InitID {
		cached = &cachedPlaceholder{initID: first.InitID}
		cached.Placeholder, _ = fmp4.NewPlaceholder(first.InitSections[rungIndex]) // After an error, gaps get a 404.
		c.placeholders[rungIndex].Store(cached)
	}
	return cached.Placeholder
}
