package edge

import (
	"time"

	"vaselka/internal/delivery/fanout"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/transport/httpserver"
)

// Media is immutable, so it is served whether or not the snapshot is fresh, as long as its channel is known to exist.
// Only a 404 needs further evidence.

func (w *waiter) evaluatePart(current *snapshot, now time.Time) outcome {
	if w.resource.Rung == hls.CaptionsName {
		return w.evaluateCaptions(current)
	}
	index, isFound := current.findRecord(w.resource.Timeline, w.resource.Position)
	if !isFound {
		return w.evaluateMissingRecord(current, index)
	}
	record := current.Window[index]
	rungIndex := findPresentRung(record, w.resource.Rung)
	switch {
	case rungIndex < 0:
		return w.fail(missingMediaResponse)
	case record.MissingRungs().Contains(rungIndex) && w.isHead:
		return w.describeMedia(current.Window[index:index+1], true)
	case record.MissingRungs().Contains(rungIndex):
		w.requestPayload(rungIndex, record.Position, now)
		return outcomeHeld
	}
	cached := &current.responses[index].parts[rungIndex]
	if cached.Load() == nil {
		cached.Store(mediaHead.NewSharedResponse([]*httpserver.SharedBuffer{current.responses[index].payload}, record.PartPayload(rungIndex)))
	}
	return w.serveMedia(cached.Load())
}

func (w *waiter) evaluateInitSection(current *snapshot) outcome {
	for index := len(current.Window) - 1; index >= 0; index-- {
		record := current.Window[index]
		if record.Timeline != w.resource.Timeline || record.InitID != w.resource.InitID || len(record.InitSections) == 0 {
			continue
		}
		rungIndex := record.Ladder.FindRung(w.resource.Rung)
		if rungIndex < 0 || rungIndex >= len(record.InitSections) {
			return w.fail(unknownRungResponse)
		}
		cached := &current.responses[index].initSections[rungIndex]
		if cached.Load() == nil {
			cached.Store(mediaHead.NewResponse(record.InitSections[rungIndex]))
		}
		return w.serveMedia(cached.Load())
	}
	return w.evaluateMissingHistory(current)
}

func (w *waiter) evaluateSegment(current *snapshot, now time.Time) outcome {
	if w.resource.Rung == hls.CaptionsName {
		return w.evaluateCaptions(current)
	}
	index, isFound := current.findRecord(w.resource.Timeline, w.resource.Position)
	if !isFound {
		return w.evaluateMissingRecord(current, index)
	}
	rungIndex := current.Window[index].Ladder.FindRung(w.resource.Rung)
	if rungIndex < 0 {
		return w.fail(unknownRungResponse)
	}
	records, isComplete := takeSegment(current.Window[index:], rungIndex, w.nextPart)
	if !isComplete && w.isHead {
		return w.describeMedia(takeSegmentHeaders(current.Window[index:]))
	}
	if !isComplete || w.isStreaming {
		if next := index + len(records); next < len(current.Window) && current.Window[next].MissingRungs().Contains(rungIndex) {
			w.requestPayload(rungIndex, current.Window[next].Position, now)
		}
		if w.needsLength {
			return w.holdSegment(len(records), now)
		}
		return w.streamSegment(records, current.responses[index:], isComplete, now)
	}
	cached := &current.responses[index].segments[rungIndex]
	// A later part's record is replaced when another rung of it is fetched.
	if response := cached.Load(); response == nil || response.HasReleasedBuffer() {
		body, buffers := make([][]byte, len(records)), make([]*httpserver.SharedBuffer, len(records))
		for offset, record := range records {
			body[offset], buffers[offset] = getRungPart(record, w.resource.Rung), current.responses[index+offset].payload
		}
		cached.Store(mediaHead.NewSharedResponse(buffers, body...))
	}
	if len(cached.Load().Body()) == 0 {
		return w.fail(missingMediaResponse)
	}
	return w.serveMedia(cached.Load())
}

func (w *waiter) holdSegment(readyPartCount int, now time.Time) outcome {
	if readyPartCount > w.readyPartCount {
		w.readyPartCount, w.deadline = readyPartCount, now.Add(mediaHold)
	}
	return outcomeHeld
}

// streamSegment sends the parts that the client does not have yet. The head waits for the first of them, so that a
// segment without media can still be a 404.
func (w *waiter) streamSegment(records []*media.Record, responses []*recordResponses, isComplete bool, now time.Time) outcome {
	for ; w.nextPart < len(records); w.nextPart++ {
		w.deadline = now.Add(mediaHold)
		part := getRungPart(records[w.nextPart], w.resource.Rung)
		if len(part) == 0 {
			continue
		}
		if !w.isStreaming {
			if !w.startMedia(true) {
				return w.fail(w.refusal)
			}
			w.guardMedia()
			w.stream.Begin(streamedSegmentResponse)
			w.isStreaming = true
		}
		w.stream.Append(part, responses[w.nextPart].payload)
		w.list.shard.responseCount++
	}
	if !isComplete {
		return outcomeHeld
	}
	w.stream.End()
	return outcomeServed
}

// describeMedia answers a HEAD request from the headers of records, so that it costs no traffic from the parent.
func (w *waiter) describeMedia(records []*media.Record, isComplete bool) outcome {
	size := 0
	for _, record := range records {
		if rungIndex := findPresentRung(record, w.resource.Rung); rungIndex >= 0 {
			size += record.Parts[rungIndex].Size
		}
	}
	switch {
	case size == 0 && isComplete:
		return w.fail(missingMediaResponse)
	case size == 0:
		return outcomeHeld
	case isComplete:
		w.stream.Respond(mediaHead.NewBodilessResponse(size), httpserver.PriorityNormal)
	default:
		w.stream.Begin(streamedSegmentResponse)
		w.stream.End()
	}
	return outcomeServed
}

func (w *waiter) requestPayload(rungIndex int, start media.Position, now time.Time) {
	w.hasRequestedPayload = true
	w.list.requestRung(w.viewer, rungIndex, start, now)
}

// evaluateMissingRecord decides on a position that the window lacks. index is where it would be inserted.
func (w *waiter) evaluateMissingRecord(current *snapshot, index int) outcome {
	window, timeline := current.Window, w.resource.Timeline
	switch {
	case w.hasRequestedPayload && len(window) > 0:
		// The media existed when it was requested, and expired while this edge could not reach its parent.
		return w.fail(unconfirmedResponse)
	case isExcluded(window, index, timeline, w.resource.Position):
		return w.fail(missingMediaResponse)
	case index < len(window):
		return w.evaluateMissingHistory(current)
	case index > 0 && window[index-1].Timeline != timeline && current.isConfirmedAfter(w.arrival):
		// A client can only know a timeline that had begun, and this one is not current, so it will never grow.
		return w.fail(missingMediaResponse)
	case w.viewer.IsCache() && current.isConfirmedAfter(w.arrival) && current.playlists != nil &&
		!current.playlists.listsPosition(w.resource.Position) && current.playlists.isTooFarAhead(w.resource.Position):
		// The hold could end just before the media exists, and some CDNs keep every 503 for a second.
		return w.fail(notReadyResponse)
	}
	return outcomeHeld
}

// evaluateMissingHistory decides on media that is not ahead of the window, and that backfill may still deliver.
func (w *waiter) evaluateMissingHistory(current *snapshot) outcome {
	if current.isConfirmedAfter(w.arrival) && current.isFull() {
		return w.fail(missingMediaResponse)
	}
	return outcomeHeld
}

// isExcluded reports whether the committed records next to index prove that timeline has no such position.
func isExcluded(window fanout.Window, index int, timeline media.TimelineID, position media.Position) bool {
	if index < len(window) {
		next := window[index]
		if next.Position == position || next.Timeline == timeline && next.Index == 0 {
			return true
		}
		if index > 0 && isSuccessor(window[index-1], next) {
			return true
		}
	}
	if index == 0 || window[index-1].Timeline != timeline {
		return false
	}
	previous := window[index-1]
	return previous.Kind == media.KindEnd || position.IsBefore(previous.NextPosition())
}

func (w *waiter) serveMedia(response *httpserver.Response) outcome {
	size := response.BodySize()
	if w.rangeValue != "" {
		response = response.SelectRange(w.rangeValue)
	}
	if !w.startMedia(response.BodySize() == size) {
		return w.fail(w.refusal)
	}
	w.guardMedia()
	w.stream.Respond(response, httpserver.PriorityNormal)
	return classifyResponse(response)
}

// minPlayerWindow is a quarter of HTTP/2's default flow control window.
const minPlayerWindow = 16 << 10

// startMedia reports whether the edge has capacity for the connection. A request that is held, fails, or takes only a
// few bytes costs its client nothing, and so must not take a viewer's capacity.
func (w *waiter) startMedia(isWhole bool) bool {
	if w.refusal == nil {
		return true
	}
	isPlayable := isWhole && w.resource.Kind != hls.ResourceInit && !w.resource.IsGap && w.resource.Rung != hls.CaptionsName && w.stream.HasWindow(minPlayerWindow)
	return w.stream.IsCanceled() || w.viewer.StartMedia(isPlayable, time.Since(w.list.shard.edge.startTime))
}

// findRecord returns the index of the first record at or after position, and whether it is the requested one.
func (s *snapshot) findRecord(timeline media.TimelineID, position media.Position) (index int, isFound bool) {
	// Nearly every request is for the newest part or a later one.
	switch last := s.Window.Last(); {
	case last == nil || last.IsBefore(position):
		return len(s.Window), false
	case last.Position == position:
		return len(s.Window) - 1, last.Timeline == timeline
	}
	index, isFound = s.Window.Search(position)
	return index, isFound && s.Window[index].Timeline == timeline
}

// takeSegment is like takeSegmentHeaders, but stops before a record whose payload lacks the rung. The first
// sentCount records have been streamed, and so may have been evicted.
func takeSegment(window fanout.Window, rungIndex, sentCount int) (records []*media.Record, isComplete bool) {
	records, isComplete = takeSegmentHeaders(window)
	for index, record := range records {
		if index >= sentCount && record.MissingRungs().Contains(rungIndex) {
			return records[:index], false
		}
	}
	return records, isComplete
}

// takeSegmentHeaders returns the consecutive records that start window and share a segment, and whether they are all
// of it. A segment that a new timeline interrupted is never complete: another edge may hold more of it.
func takeSegmentHeaders(window fanout.Window) (records []*media.Record, isComplete bool) {
	for index, record := range window {
		switch {
		case index > 0 && !isSuccessor(window[index-1], record):
			return window[:index], false
		case record.Sequence != window[0].Sequence:
			return window[:index], true
		case record.NextPosition().Sequence != record.Sequence:
			return window[:index+1], true
		}
	}
	return window, false
}

// findPresentRung returns the index of a rung for which record has media, or -1.
func findPresentRung(record *media.Record, rung string) int {
	index := record.Ladder.FindRung(rung)
	if index < 0 || record.Kind != media.KindPart || record.Parts[index].Size == 0 {
		return -1
	}
	return index
}

func getRungPart(record *media.Record, rung string) []byte {
	if index := findPresentRung(record, rung); index >= 0 {
		return record.PartPayload(index)
	}
	return nil
}
