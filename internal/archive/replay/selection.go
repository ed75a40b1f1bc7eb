package replay

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"vaselka/internal/archive"
	"vaselka/internal/delivery/frontend"
	"vaselka/internal/media"
	"vaselka/internal/transport/httpserver"
)

const (
	// maxRecordingDelay is the longest time from a moment to its recording for which a request waits.
	maxRecordingDelay = 8 * time.Second
	// maxWaitingLoadCount bounds an edge's requests that wait for a recording. The client with the highest usage yields.
	maxWaitingLoadCount = maxLoadCount / 4
	// pollInterval is the time between a node's reads of a recording for which requests wait.
	pollInterval = 100 * time.Millisecond
	// maxKeyframeDistance is the number of segments by which a range is extended to start with a keyframe.
	maxKeyframeDistance = 30
)

// segmentRange is the segments with numbers in [firstNumber, endNumber).
type segmentRange struct {
	firstNumber, endNumber uint64
	// isFinal reports that the broadcast will add no segment to the range.
	isFinal bool
}

// resolveDates returns the dates of a selection. Those of a cue span all of its revisions.
func (s *Service) resolveDates(ctx context.Context, recording *archive.Recording, selected selection) (startDate, endDate time.Time, _ error) {
	if selected.cueID == "" {
		return selected.startDate, selected.endDate, nil
	}
	cues, err := s.listCues(ctx, recording)
	if err != nil {
		return startDate, endDate, err
	}
	for _, cue := range cues {
		if cue.ID != selected.cueID {
			continue
		}
		if startDate.IsZero() {
			startDate = cue.StartDate
		} else if cue.Revision <= 1 && cue.StartDate.After(startDate) { // An encoder has used the ID again.
			break
		}
		endDate = cue.EffectiveEndDate()
	}
	if startDate.IsZero() {
		return startDate, endDate, newRefusal(http.StatusNotFound, "cue is %.40q, expected the ID of a cue that the recording has", selected.cueID)
	}
	// A cue that ended before its first frame still has a moment.
	return startDate, startDate.Add(max(endDate.Sub(startDate), time.Millisecond)), nil
}

// findRange returns the whole segments that cover the dates, from one that starts with a keyframe. A zero date is no limit.
func findRange(ctx context.Context, recording *archive.Recording, startDate, endDate time.Time) (segmentRange, error) {
	firstNumber, endNumber, err := recording.FindNumbers(ctx, startDate, endDate)
	if err != nil {
		return segmentRange{}, err
	}
	if firstNumber == endNumber {
		return segmentRange{}, describeEmptyRange(ctx, recording)
	}
	if !endDate.IsZero() {
		if endNumber, err = findStableEnd(ctx, recording, firstNumber, endNumber, endDate); err != nil {
			return segmentRange{}, err
		}
	}
	if endNumber, err = excludeOtherFootage(ctx, recording, firstNumber, endNumber, startDate, endDate); err != nil {
		return segmentRange{}, err
	}
	firstNumber, err = findRangeStart(ctx, recording, firstNumber, endNumber, startDate)
	return segmentRange{firstNumber, endNumber, recording.IsEnded || !endDate.IsZero() && !recording.GetReachedDate().Before(endDate)}, err
}

// excludeOtherFootage returns endNumber if any media has the dates, and otherwise the end of their first run of gaps. A second run
// repeats them if the host has failed within a backlog, whose media has earlier dates.
func excludeOtherFootage(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64, startDate, endDate time.Time) (uint64, error) {
	gapEndNumber, isFirstRun := firstNumber+1, true
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return 0, err
		}
		hasDates := segment.GetEndDate().After(startDate) && (endDate.IsZero() || segment.Date.Before(endDate))
		if hasDates && hasMedia(segment) {
			return endNumber, nil
		} else if isFirstRun = isFirstRun && !hasMedia(segment); isFirstRun && hasDates {
			gapEndNumber = segment.Number + 1
		}
	}
	return gapEndNumber, nil
}

// findRangeStart returns the keyframe segment at which the range from startDate starts. It skips the gaps of a host's stall if the
// backlog that follows them has their dates too, or ends before startDate.
func findRangeStart(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64, startDate time.Time) (uint64, error) {
	// minRepeatedTime exceeds the overlap of a gap with a host that was absent, not late.
	const minRepeatedTime = time.Second
	var gapEndDate time.Time
	followsOtherFootage := false
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return 0, err
		} else if segment.IsMissing || startDate.IsZero() {
			break
		}
		endDate := segment.GetEndDate()
		if !endDate.After(startDate) {
			followsOtherFootage = followsOtherFootage || hasMedia(segment)
		} else if followsOtherFootage {
			firstNumber, followsOtherFootage = segment.Number, false
		}
		if !hasMedia(segment) {
			gapEndDate = slices.MaxFunc([]time.Time{gapEndDate, endDate}, time.Time.Compare)
		} else if endDate.After(startDate) {
			if !segment.Date.After(startDate) || gapEndDate.Sub(segment.Date) > minRepeatedTime {
				firstNumber = segment.Number
			}
			break
		}
	}
	return findKeyframeSegment(ctx, recording, firstNumber)
}

// findStableEnd ends a range with its first segment that has media up to endDate. Dates have jitter, so a segment that is recorded
// later can start before endDate too, and would extend a range that has been served.
func findStableEnd(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64, endDate time.Time) (uint64, error) {
	candidateNumber, candidateEndNumber, err := recording.FindNumbers(ctx, endDate.Add(-time.Nanosecond), endDate)
	if err != nil {
		return 0, err
	}
	for segment, err := range recording.Segments(ctx, max(candidateNumber, firstNumber), min(candidateEndNumber, endNumber)) {
		if err != nil {
			return 0, err
		}
		if hasMedia(segment) && !segment.GetEndDate().Before(endDate) {
			return segment.Number + 1, nil
		}
	}
	return endNumber, nil
}

func describeEmptyRange(ctx context.Context, recording *archive.Recording) error {
	first, err := recording.FindSegment(ctx, recording.FirstNumber)
	if err != nil {
		return err
	}
	return newRefusal(http.StatusNotFound, "the recording has no media at the requested dates: it spans %s to %s", formatDate(first.Date), formatDate(recording.EndDate))
}

// findKeyframeSegment returns the last segment up to number at which every rung can be decoded, or number if none is near.
func findKeyframeSegment(ctx context.Context, recording *archive.Recording, number uint64) (uint64, error) {
	for candidate := number; candidate+maxKeyframeDistance >= number; candidate-- {
		segment, err := recording.FindSegment(ctx, candidate)
		if err != nil || isAccessPoint(segment) {
			return candidate, err
		}
		if candidate == recording.FirstNumber {
			break
		}
	}
	return number, nil
}

// trimFinalGaps returns the end of a range without the host's last absence, unless it has nothing else. Players never
// report the end of a playlist that ends in gaps. The mark of media that the recording lacks stays.
func trimFinalGaps(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64) (uint64, error) {
	for segment, err := range recording.SegmentsBackward(ctx, firstNumber, endNumber) {
		if err != nil {
			return 0, err
		} else if segment.IsMissing || hasMedia(segment) {
			return segment.Number + 1, nil
		}
	}
	return endNumber, nil
}

// trimLeadingGaps returns the start of a range without the host's absence there, unless it has nothing else. hls.js never starts a final
// playlist at a marked gap. The mark of media that the recording lacks stays.
func trimLeadingGaps(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64) (uint64, error) {
	for segment, err := range recording.Segments(ctx, firstNumber, endNumber) {
		if err != nil {
			return 0, err
		} else if segment.IsMissing || hasMedia(segment) {
			return segment.Number, nil
		}
	}
	return firstNumber, nil
}

// findMediaEnd returns the date at which a range ends after trimFinalGaps.
func findMediaEnd(ctx context.Context, recording *archive.Recording, firstNumber, endNumber uint64) (time.Time, error) {
	endNumber, err := trimFinalGaps(ctx, recording, firstNumber, endNumber)
	if err != nil {
		return time.Time{}, err
	}
	last, err := recording.FindSegment(ctx, endNumber-1)
	if err != nil {
		return time.Time{}, err
	}
	return last.GetEndDate(), nil
}

func isAccessPoint(segment *archive.Segment) bool {
	for _, extent := range segment.Extents {
		if extent.Size > 0 && !extent.IsIndependent {
			return false
		}
	}
	return true
}

// waitForSelection returns the dates of a request's selection, and a state of the recording that has its first frame, or with needsEnd its last.
func (s *Service) waitForSelection(ctx context.Context, recording *archive.Recording, request *request, needsEnd bool) (
	_ *archive.Recording, startDate, endDate time.Time, err error,
) {
	arrivalDate := time.Now()
	recording, err = s.waitForRecording(ctx, recording, request, (*archive.Recording).GetReachedDate, func(recording *archive.Recording) (date time.Time, err error) {
		startDate, endDate, err = s.resolveDates(ctx, recording, request.selection)
		if date = startDate.Add(time.Microsecond); needsEnd && !endDate.IsZero() {
			date = endDate
		}
		// The cue may have started or ended in the seconds that the recording still lacks.
		_, isUnknown := errors.AsType[refusal](err)
		delay := arrivalDate.Sub(recording.EndDate)
		if request.cueID != "" && (isUnknown || date.After(arrivalDate)) && !recording.IsEnded && delay > 0 && delay <= maxRecordingDelay {
			return arrivalDate, nil
		}
		return date, err
	})
	return recording, startDate, endDate, err
}

// waitForDate returns a state of the recording that has ended or reaches date, which a client may have seen live a moment ago.
func (s *Service) waitForDate(ctx context.Context, recording *archive.Recording, request *request, date time.Time) (*archive.Recording, error) {
	getEndDate := func(recording *archive.Recording) time.Time { return recording.EndDate }
	return s.waitForRecording(ctx, recording, request, getEndDate, func(*archive.Recording) (time.Time, error) { return date, nil })
}

// waitForRecording returns the first state of the recording that has ended, or whose getEndDate reaches its findDate.
func (s *Service) waitForRecording(
	ctx context.Context, recording *archive.Recording, request *request,
	getEndDate func(*archive.Recording) time.Time, findDate func(*archive.Recording) (time.Time, error),
) (*archive.Recording, error) {
	date, err := findDate(recording)
	if err != nil || recording.IsEnded || !getEndDate(recording).Before(date) {
		return recording, err
	}
	// At an edge, a request that waits takes one of its worker's loads. Clients that come from a router have waited there.
	slot := context.Background()
	if !request.isAtRouter {
		var release func()
		slot, release = s.waitingSlots.Admit(request.Client)
		defer release()
	}
	for deadline := time.Now().Add(maxRecordingDelay); err == nil && !recording.IsEnded && getEndDate(recording).Before(date); {
		if remaining := date.Sub(getEndDate(recording)); slot.Err() != nil || remaining > maxRecordingDelay || time.Now().After(deadline) {
			message := "the recording does not reach " + formatDate(date) + " yet: it ends at " + formatDate(getEndDate(recording))
			retrySeconds := int(min(remaining, maxClipDuration).Seconds()) + 1
			return nil, refusal{frontend.NewError(http.StatusConflict, message, httpserver.Field{Name: "Retry-After", Value: strconv.Itoa(retrySeconds)})}
		}
		select {
		case <-time.After(pollInterval):
		case <-slot.Done():
			continue
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		s.states.expireEntry(recording.ID, pollInterval)
		if recording, err = s.readRecording(ctx, recording.ID); err == nil {
			date, err = findDate(recording)
		}
	}
	return recording, err
}

// findRung returns the recorded rung of the given name.
func findRung(recording *archive.Recording, name string) (media.Rung, error) {
	if index := recording.Ladder.FindRung(name); index >= 0 {
		return recording.Ladder[index], nil
	}
	var names []string
	for _, rung := range recording.Ladder {
		names = append(names, rung.Name)
	}
	return media.Rung{}, newRefusal(http.StatusNotFound, "rung is %.40q, expected one of %q", name, names)
}

// source is the rung of a segment that stands for a requested rung.
type source struct {
	rung        string
	initSection []byte
	// extent has the Size 0 in a gap.
	extent archive.Extent
}

// selectSource returns the requested rung if the segment has its media. Otherwise it returns the highest rung below it
// that has media, or else the lowest one, so that each rung plays through a change of the ladder. In a gap, every rung qualifies.
func selectSource(segment *archive.Segment, requested media.Rung) (selected source) {
	isGap := !hasMedia(segment)
	for _, rung := range segment.Format.Ladder {
		extent := segment.FindExtent(rung.Name)
		if (isGap || extent.Size > 0) && (selected.rung == "" || rung.Name == requested.Name || rung.Bitrate <= requested.Bitrate) {
			if selected = (source{rung.Name, segment.FindInitSection(rung.Name), extent}); rung.Name == requested.Name {
				break
			}
		}
	}
	return selected
}

func hasMedia(segment *archive.Segment) bool {
	for _, extent := range segment.Extents {
		if extent.Size > 0 {
			return true
		}
	}
	return false
}
