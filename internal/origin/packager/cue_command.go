package packager

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"vaselka/internal/media"
	"vaselka/internal/media/hls"
)

// The refusals of a CueCommand wrap these errors.
var (
	ErrTooManyCues   = errors.New("too many cues")
	ErrCueConflict   = errors.New("cue conflict")
	ErrCueNotRunning = errors.New("cue is not running")
	ErrCueDateRange  = errors.New("cue is out of range")
	// ErrCueOrderUnknown does not recur for a new request. It also refuses an update that later ones have overtaken only in part,
	// or whose order relative to the cue's planned end is unknown.
	ErrCueOrderUnknown = errors.New("the order of two updates is unknown")
	// ErrCueOutcomeUnknown refuses an update that may repeat one which has taken effect.
	ErrCueOutcomeUnknown = errors.New("the outcome of an earlier attempt is unknown")
	// ErrCueChangeDelayed refuses an update or an end that has reached its control node before the cue's end, and the writer after the cue's last event.
	ErrCueChangeDelayed = errors.New("the cluster has delayed the update beyond the cue's expiry")
)

const (
	// maxCueLeadTime bounds how far ahead a cue starts. It refuses a date with the wrong time zone.
	maxCueLeadTime = 30 * time.Minute
	// maxRequestIDCount exceeds the updates that two consecutive writers accept while a control node repeats one.
	maxRequestIDCount = 232
	// maxRecordCueCount and maxRecordCueSize, in bytes of text, bound a record's revisions, including those that it does not list.
	maxRecordCueCount = 512
	maxRecordCueSize  = 128 << 10
)

// CueAction is the type of a CueCommand.
type CueAction uint8

const (
	// CueStart starts a cue with the command's attributes.
	CueStart CueAction = iota
	// CueUpdate sets the command's attributes on a running cue. An empty value removes its attribute.
	CueUpdate
	// CueEnd ends a running cue with the command's EndReason.
	CueEnd
)

// CueCommand is an idempotent change of the cue that has its ID. Its StartDate may be zero.
type CueCommand struct {
	Action CueAction
	media.Cue
	// The request has arrived at its control node between RequestAge and RequestAge plus AgeUncertainty ago. On its way to
	// the writer, a command has its age when it was sent, which only writers of earlier releases use.
	RequestAge     time.Duration
	AgeUncertainty time.Duration `json:"-"`
	NodeArrival    NodeArrival   `json:",omitzero"`
	// Sequence, unless it is 0, is the client's number of an update. A cue takes only rising ones.
	Sequence uint64 `json:",omitempty"`
	// RequestID, unless it is 0, is the same in each repetition of an update, which then takes effect at most once.
	RequestID uint64
	// KnownRevision, unless it is 0, is a revision that the cue had before the request.
	KnownRevision int
	// IsIDUsed reports that the broadcast has had a cue with the ID, so that a start can only be a repetition.
	IsIDUsed bool
}

// commandDates places a command in a broadcast.
type commandDates struct {
	// record is the date at which the command's record ends.
	record time.Time
	// effect is the date of the first frame that the command changes.
	effect time.Time
	// request is the earliest date at which the request can have arrived. It is zero for an encoder's cue.
	request time.Time
	// proven is a date by which the request counts as having arrived.
	proven time.Time
}

// isInTime reports whether the command can have arrived before the planned end of cue, or before the record that reaches it.
func (d commandDates) isInTime(cue *media.Cue) bool {
	return !cue.Tracking.HasExpired && (cue.IsRunningAt(d.request) || cue.IsRunningAt(d.record))
}

// mayBeLate reports whether a command that can have been in time can also have arrived after the planned end of cue.
func (d commandDates) mayBeLate(cue *media.Cue) bool {
	return d.isInTime(cue) && !cue.IsRunningAt(d.proven) && !cue.IsRunningAt(d.record)
}

// isDelayed reports whether a request that can have arrived before the planned end of cue follows the cue's last event.
func (d commandDates) isDelayed(cue *media.Cue) bool {
	return cue.Tracking.HasExpired && !d.request.IsZero() && cue.IsRunningAt(d.request)
}

func newDelayedChangeError(cue *media.Cue) error {
	return fmt.Errorf("%w: cue %q ended at %s without it", ErrCueChangeDelayed, cue.ID, cue.PlannedEndDate().Format(time.RFC3339Nano))
}

func newUnknownArrivalError(cue *media.Cue) error {
	return fmt.Errorf("%w: the request may have arrived after cue %q ended at %s", ErrCueOrderUnknown, cue.ID, cue.PlannedEndDate().Format(time.RFC3339Nano))
}

// limitEffect returns the dates with an effect on or before the last millisecond of a cue that ends at endDate.
func (d commandDates) limitEffect(endDate time.Time) commandDates {
	if !d.effect.Before(endDate) {
		d.effect = endDate.Add(-time.Millisecond)
	}
	return d
}

// Validate checks what does not depend on the broadcast's cues.
func (c *CueCommand) Validate() error {
	if findAttribute(c.Attributes, hls.CueEndReasonName) >= 0 {
		return fmt.Errorf("cue attribute name %q is reserved", hls.CueEndReasonName)
	}
	if c.Action == CueEnd && c.EndReason != media.CueSoldOut && c.EndReason != media.CueWithdrawn {
		return fmt.Errorf("reason is %.40q, expected %q or %q", c.EndReason, media.CueSoldOut, media.CueWithdrawn)
	}
	if c.Action == CueUpdate && slices.Contains(c.Attributes, media.CueAttribute{Name: media.CueDurationName}) {
		return c.Cue.Validate()
	}
	_, err := c.ParseTotalDuration()
	return cmp.Or(c.Cue.Validate(), err)
}

// CheckRepetition reports whether the update has taken effect on the cue with the newest revision, which is nil if the records have
// dropped that cue. The error wraps ErrCueOutcomeUnknown.
func (c *CueCommand) CheckRepetition(newest *media.Cue) (isApplied bool, _ error) {
	switch {
	case newest == nil:
		return false, fmt.Errorf("%w: cue %q has left the playlists, and its updates are no longer known; a repetition has no effect", ErrCueOutcomeUnknown, c.ID)
	case slices.Contains(newest.Tracking.RequestIDs, c.RequestID):
		return true, nil
	case c.Sequence != 0 && c.Sequence <= newest.Tracking.FindForgottenSequence():
		return false, fmt.Errorf("%w: sequence is %d, and cue %q, which has reached %d, remembers only the updates above %d; a repetition has no effect",
			ErrCueOutcomeUnknown, c.Sequence, c.ID, newest.Tracking.Sequence, newest.Tracking.FindForgottenSequence())
	}
	return false, nil
}

// cueList holds the revisions that playlists may list, in the order of their commits. It is immutable.
type cueList []media.Cue

// findNewest returns the index of the newest revision with the given ID, or -1.
func (l cueList) findNewest(id string) int {
	for index, cue := range slices.Backward(l) {
		if cue.ID == id {
			return index
		}
	}
	return -1
}

// applyCommand returns the list after a valid command has taken effect, or nil if it changes nothing.
func (l cueList) applyCommand(command CueCommand, dates commandDates) (cueList, error) {
	index := l.findNewest(command.ID)
	switch {
	case command.Action == CueStart && index >= 0:
		return nil, l.checkRepeatedStart(index, command.Cue)
	case command.Action == CueStart && command.IsIDUsed:
		return nil, fmt.Errorf("%w: cue %q has already ended in this broadcast; use another ID", ErrCueConflict, command.ID)
	case command.Action == CueStart:
		return l.startCue(command.Cue, dates)
	case index < 0 && command.IsIDUsed && command.Sequence != 0:
		_, err := command.CheckRepetition(nil)
		return nil, err
	case index < 0:
		return nil, fmt.Errorf("%w: no cue has the ID %q", ErrCueNotRunning, command.ID)
	case command.Action == CueUpdate:
		return l.updateCue(index, command, dates)
	case dates.isDelayed(&l[index]):
		return nil, newDelayedChangeError(&l[index])
	case dates.mayBeLate(&l[index]):
		return nil, newUnknownArrivalError(&l[index])
	case dates.isInTime(&l[index]):
		return l.endCue(index, command.EndReason, dates.limitEffect(l[index].PlannedEndDate())), nil
	case l[index].EndReason == "" && !l[index].Tracking.HasExpired: // No delayed update may extend the cue after a confirmed end.
		expired := slices.Clone(l)
		expired[index].Tracking.HasExpired = true
		return expired, nil
	}
	return nil, nil
}

// checkRepeatedStart returns nil if cue describes the first or the newest revision of the cue at index.
func (l cueList) checkRepeatedStart(index int, cue media.Cue) error {
	newest := &l[index]
	hasSameAttributes := slices.Equal(newest.Attributes, cue.Attributes) || newest.Tracking.FirstAttributesHash == hashAttributes(cue.Attributes)
	if hasSameAttributes && (cue.StartDate.IsZero() || newest.FirstStartDate().Equal(cue.StartDate)) {
		return nil
	}
	return fmt.Errorf("%w: cue %q exists with other attributes or another start_date; update it, or use another ID", ErrCueConflict, cue.ID)
}

func (l cueList) startCue(cue media.Cue, dates commandDates) (cueList, error) {
	startDate := dates.effect
	if !cue.StartDate.IsZero() {
		startDate = cue.StartDate
	}
	started, err := l.addRevision(media.Cue{ID: cue.ID, Revision: 1, StartDate: startDate, Attributes: cue.Attributes}, startDate)
	if err != nil {
		return nil, err
	}
	// The record precedes the request if the host is late, and follows it if the command was delayed.
	hasRunOut := !started[len(l)].IsRunningAt(dates.record) && !started[len(l)].IsRunningAt(dates.effect)
	if hasRunOut || startDate.Sub(selectLaterTime(dates.record, dates.effect)) > maxCueLeadTime {
		return nil, fmt.Errorf("%w: start_date is %s, expected a cue that ends after %s and starts within %v of it",
			ErrCueDateRange, startDate.Format(time.RFC3339Nano), dates.record.Format(time.RFC3339Nano), maxCueLeadTime)
	}
	return started, nil
}

func (l cueList) updateCue(index int, command CueCommand, dates commandDates) (cueList, error) {
	current, tracking := &l[index], l[index].Tracking
	next := media.Cue{ID: current.ID, Revision: current.Revision + 1, Attributes: mergeAttributes(current.Attributes, command.Attributes)}
	switch isApplied, err := command.CheckRepetition(current); {
	case isApplied || err != nil:
		return nil, err
	case command.Sequence != 0 && command.Sequence <= tracking.Sequence:
		return nil, fmt.Errorf("%w: sequence is %d, expected above %d, which an update of cue %q has had", ErrCueConflict, command.Sequence, tracking.Sequence, current.ID)
	case command.Sequence == 0 && slices.Equal(next.Attributes, current.Attributes): // Only a revision takes a sequence to etcd.
		return nil, nil
	case dates.isDelayed(current):
		return nil, newDelayedChangeError(current)
	case !dates.isInTime(current):
		return nil, fmt.Errorf("%w: cue %q ended at %s", ErrCueNotRunning, current.ID, current.EffectiveEndDate().Format(time.RFC3339Nano))
	case dates.mayBeLate(current):
		return nil, newUnknownArrivalError(current)
	}
	if totalDuration, err := next.ParseTotalDuration(); err == nil {
		endDate, date := current.FirstStartDate().Add(totalDuration), selectLaterTime(dates.record, dates.effect)
		if endDate.Before(current.PlannedEndDate()) && !endDate.After(selectLaterTime(date, current.StartDate)) {
			return nil, fmt.Errorf("%w: duration is %v, but cue %q has already run for %v", ErrCueConflict, totalDuration, next.ID, date.Sub(current.FirstStartDate()))
		}
		dates = dates.limitEffect(endDate)
	}
	if current.Revision == 1 {
		tracking.FirstAttributesHash = hashAttributes(current.Attributes)
	}
	if command.RequestID != 0 {
		tracking = tracking.RetainRequests(maxRequestIDCount - 1)
		tracking.RequestIDs = append(tracking.RequestIDs, command.RequestID)
		if sequence := max(tracking.Sequence, command.Sequence); sequence != 0 {
			tracking.SequenceSteps = append(tracking.SequenceSteps, sequence-tracking.Sequence)
		}
	}
	tracking.Sequence = max(tracking.Sequence, command.Sequence)
	ended := l.endCue(index, media.CueUpdated, dates)
	ended[index].Tracking = media.CueTracking{EndRecordDate: ended[index].Tracking.EndRecordDate}
	next.StartDate, next.Tracking = ended[index].EndDate, tracking
	next.Revision, next.Tracking.SkippedRevisionCount = next.Revision+tracking.SkippedRevisionCount, 0
	return ended.addRevision(next, current.FirstStartDate())
}

func (l cueList) endCue(index int, reason string, dates commandDates) cueList {
	ended := slices.Clone(l)
	cue := &ended[index]
	cue.EndDate, cue.EndReason, cue.Tracking.EndRecordDate = selectLaterTime(dates.effect, cue.StartDate), reason, dates.record
	for _, earlier := range l[:index] { // Record dates go back after gaps, and revisions must still expire in order.
		if earlier.ID == cue.ID {
			cue.Tracking.EndRecordDate = selectLaterTime(cue.Tracking.EndRecordDate, earlier.Tracking.EndRecordDate)
		}
	}
	return ended
}

// addRevision sets the duration of cue, whose first revision started at firstStartDate, and appends it.
func (l cueList) addRevision(cue media.Cue, firstStartDate time.Time) (cueList, error) {
	totalDuration, err := cue.ParseTotalDuration()
	if err = cmp.Or(err, cue.Validate()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCueConflict, err)
	}
	cue.Duration = totalDuration - cue.StartDate.Sub(firstStartDate)
	extended := append(slices.Clip(l), cue)
	if size := extended.measureText(); size > maxRecordCueSize || len(extended) > maxRecordCueCount {
		return nil, fmt.Errorf("%w: %d revisions with %d bytes of text await the next record, limits %d and %d",
			ErrTooManyCues, len(extended), size, maxRecordCueCount, maxRecordCueSize)
	}
	if size := extended.measureNewest(); size > hls.MaxCueListSize {
		return nil, fmt.Errorf("%w: with cue %q, those that run or ended within %v would add %d bytes to each playlist, limit %d",
			ErrTooManyCues, cue.ID, media.Retention, size, hls.MaxCueListSize)
	}
	return extended, nil
}

// postponeExpiry returns the list after the records' dates have stepped from previousDate to date. A cue that had just ended early
// keeps half of its retention, because no viewer may have seen that end. It is then too old to be postponed again.
func (l cueList) postponeExpiry(previousDate, date time.Time) cueList {
	earliestDate := date.Add(-media.Retention / 2).Truncate(time.Millisecond)
	for index, cue := range l {
		endDate := cmp.Or(cue.Tracking.EndRecordDate, cue.EndDate)
		if previousDate.Sub(endDate) < media.Retention/4 && endDate.Before(earliestDate) && l[l.findNewest(cue.ID)].EndReason != "" {
			l = slices.Clone(l)
			l[index].Tracking.EndRecordDate = earliestDate
		}
	}
	return l
}

// dropExpired returns the list without the revisions that no playlist lists from recordDate on, if the host's frames
// continue at nextFrameDate.
func (l cueList) dropExpired(recordDate, nextFrameDate time.Time) cueList {
	isEndedRetained := func(cue media.Cue) bool {
		return cue.EndReason != "" && !cue.Tracking.IsUnlisted && recordDate.Sub(cmp.Or(cue.Tracking.EndRecordDate, cue.EndDate)) <= media.Retention
	}
	isExpired := func(cue media.Cue) bool {
		if cue.EndReason != "" {
			return !isEndedRetained(cue)
		}
		// A delayed update ends the previous revision in a record after the planned end. The newest revision must not leave first.
		return cue.Revision == 0 || nextFrameDate.Sub(cue.PlannedEndDate()) > media.Retention && cue.Tracking.HasExpired &&
			!slices.ContainsFunc(l, func(other media.Cue) bool { return other.ID == cue.ID && isEndedRetained(other) })
	}
	if !slices.ContainsFunc(l, isExpired) {
		return l
	}
	return append(cueList(nil), slices.DeleteFunc(slices.Clone(l), isExpired)...)
}

func findAttribute(attributes []media.CueAttribute, name string) int {
	return slices.IndexFunc(attributes, func(attribute media.CueAttribute) bool { return attribute.Name == name })
}

func mergeAttributes(attributes, changes []media.CueAttribute) []media.CueAttribute {
	merged := slices.Clone(attributes)
	for _, change := range changes {
		switch index := findAttribute(merged, change.Name); {
		case index >= 0 && change.Value == "":
			merged = slices.Delete(merged, index, index+1)
		case index >= 0:
			merged[index] = change
		case change.Value != "":
			merged = append(merged, change)
			slices.SortFunc(merged, func(a, b media.CueAttribute) int { return cmp.Compare(a.Name, b.Name) })
		}
	}
	return merged
}
