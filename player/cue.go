package player

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// CueUnlisted is the EndReason of a revision that left the playlist before the player had read why it ended, as during
// a long outage.
const CueUnlisted = "unlisted"

// cueEvent is the start of a revision, or its early end if it has an EndReason.
type cueEvent struct {
	Cue
	// dueTime is when the event is reported although playback has not reached it.
	dueTime time.Duration
}

// getDate returns the date of the frame that the event belongs to.
func (e *cueEvent) getDate() time.Time {
	if e.EndReason != "" {
		return e.EndDate
	}
	return e.StartDate
}

// isPlaylistCurrent reports whether the playlist has every change of a cue that is due by now. It counts from the
// request, because the response may have waited on the link for any time.
func (s *session) isPlaylistCurrent(now time.Duration) bool {
	return s.playlist.HasEnded || now < s.playlistRequestTime+convertSeconds(deadlineSeconds)
}

// estimateLiveDate returns the date of the frame that the camera takes at now.
func (s *session) estimateLiveDate(now time.Duration) time.Time {
	return time.Unix(0, int64(s.clock.liveDate(now)+s.pathDelay()+s.deadlineExtension))
}

// retainRevisions returns listed, preceded by the revisions of known that the playlist has dropped and that a picture within the deadline
// can still need. Each lasts until the next retained one, so it stands for those that no playlist has brought. knownAge is the media time
// between the two playlists, and bounds how long a missed revision goes unnoticed. It modifies neither list.
func retainRevisions(known, listed []Cue, knownAge time.Duration) []Cue {
	if knownAge > convertSeconds(deadlineSeconds) {
		return listed
	}
	for _, cue := range slices.Backward(known) {
		oldestIndex := slices.IndexFunc(listed, func(other Cue) bool { return other.ID == cue.ID })
		if oldestIndex < 0 || !cue.StartDate.Before(listed[oldestIndex].StartDate) || !cue.FirstStartDate().Equal(listed[oldestIndex].FirstStartDate()) {
			continue
		}
		cue.EndDate, cue.EndReason = listed[oldestIndex].StartDate, media.CueUpdated
		isBeyondDeadline := func(later Cue) bool {
			return later.ID == cue.ID && later.StartDate.Sub(cue.EndDate) > convertSeconds(deadlineSeconds)
		}
		if !slices.ContainsFunc(listed, isBeyondDeadline) {
			listed = slices.Concat([]Cue{cue}, listed)
		}
	}
	return listed
}

// extendOldestRevisions returns listed with the oldest revision of each cue starting where the cue does, if cueDate precedes
// it. A playlist has only the newest revisions of a cue that changes often, so the earlier values of the attributes that change are unknown,
// and are omitted. It does not modify listed.
func extendOldestRevisions(listed []Cue, cueDate time.Time) []Cue {
	for index, cue := range listed {
		if cue.Revision > 1 && cueDate.Before(cue.StartDate) && !slices.ContainsFunc(listed[:index], func(earlier Cue) bool { return earlier.ID == cue.ID }) {
			listed = slices.Clone(listed)
			listed[index].StartDate, listed[index].Duration = cue.FirstStartDate(), cue.PlannedEndDate().Sub(cue.FirstStartDate())
			listed[index].Attributes = slices.DeleteFunc(slices.Clone(cue.Attributes), func(attribute media.CueAttribute) bool {
				isChangedBy := func(later Cue) bool { return later.ID == cue.ID && !slices.Contains(later.Attributes, attribute) }
				return attribute.Name != media.CueDurationName && slices.ContainsFunc(listed[index+1:], isChangedBy)
			})
		}
	}
	return listed
}

// omitExpiredCues returns listed without the revisions that are active at captureDate and have ended by cueDate. It does
// not modify listed.
func omitExpiredCues(listed []Cue, captureDate, cueDate time.Time) []Cue {
	isExpired := func(cue Cue) bool { return cue.IsActiveAt(captureDate) && !cue.IsActiveAt(cueDate) }
	if !slices.ContainsFunc(listed, isExpired) {
		return listed
	}
	return slices.DeleteFunc(slices.Clone(listed), isExpired)
}

// collectCues keeps the starts and early ends by which listed differs from the previous list. Playback can trail a
// playlist's window, so they are copied.
func (s *session) collectCues(now time.Duration, listed []Cue) {
	for _, known := range s.listedCues {
		isListed := slices.ContainsFunc(listed, func(cue Cue) bool { return known.HasSameState(cue.WithoutEnd()) })
		if isListed || !known.IsRunningAt(s.estimateLiveDate(now)) {
			continue
		}
		known.EndDate, known.EndReason = s.estimateLiveDate(now), CueUnlisted
		if slices.ContainsFunc(listed, func(cue Cue) bool { return cue.ID == known.ID && cue.Revision > known.Revision }) {
			known.EndReason = media.CueUpdated
		}
		s.pendingCues = append(s.pendingCues, cueEvent{known, now})
	}
	for _, cue := range listed {
		if slices.ContainsFunc(s.listedCues, cue.HasSameState) {
			continue
		}
		if started := cue.WithoutEnd(); !slices.ContainsFunc(s.listedCues, started.HasSameState) {
			s.addCueEvent(now, started)
		}
		if cue.EndReason != "" {
			s.addCueEvent(now, cue)
		}
	}
	s.listedCues = listed
}

func (s *session) addCueEvent(now time.Duration, cue Cue) {
	event, liveDate := cueEvent{Cue: cue}, s.estimateLiveDate(now)
	timeUntilStart := max(0, cue.StartDate.Sub(liveDate))
	event.dueTime = now + timeUntilStart + convertSeconds(deadlineSeconds) - max(0, liveDate.Sub(event.getDate()))
	s.pendingCues = append(s.pendingCues, event)
}

// reportCues reports the events that playback has reached or that are due, and sets the timer for the next one. It
// omits the start of a revision that is over by then.
func (s *session) reportCues(now time.Duration) {
	if len(s.pendingCues) == 0 {
		return
	}
	date := s.estimateLiveDate(now - convertSeconds(deadlineSeconds))
	if s.playhead.rate > 0 {
		date = time.Unix(0, int64(s.playhead.part.Date+s.playheadOffset(now)))
	}
	remaining := s.pendingCues[:0]
	for index, event := range s.pendingCues {
		isReachedEnd := func(later cueEvent) bool {
			return later.EndReason != "" && event.HasSameState(later.WithoutEnd()) && s.findReportTime(now, date, &later) <= now
		}
		switch reportTime := s.findReportTime(now, date, &event); {
		case slices.ContainsFunc(s.pendingCues[index+1:], isReachedEnd):
		case reportTime > now:
			s.wakeAt(reportTime)
			remaining = append(remaining, event)
		case event.EndReason != "" || event.IsRunningAt(date):
			s.driver.ReportCue(event.Cue)
		}
	}
	s.pendingCues = remaining
}

// findReportTime returns when to report event, if playback continues from playheadDate at its present rate.
func (s *session) findReportTime(now time.Duration, playheadDate time.Time, event *cueEvent) time.Duration {
	switch distance := event.getDate().Sub(playheadDate); {
	case s.playhead.rate == 0:
		return event.dueTime
	case distance > 0:
		return min(event.dueTime, now+time.Duration(float64(distance)/s.playhead.rate)+time.Microsecond)
	}
	return now
}

// reportRemainingEnds reports the early ends that a stopped session will never reach.
func (s *session) reportRemainingEnds() {
	for _, event := range s.pendingCues {
		if event.EndReason != "" {
			s.driver.ReportCue(event.Cue)
		}
	}
	s.pendingCues = nil
}
