package media

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// CueDurationName is the attribute that gives a cue's duration.
	CueDurationName = "DURATION"
	// DefaultCueDuration applies to a cue without that attribute.
	DefaultCueDuration = 20 * time.Second
	maxCueDuration     = 24 * time.Hour
	// CueHistoryLength is the number of a broadcast's newest cues whose IDs each record carries.
	CueHistoryLength = 32
	// RevisionReserve exceeds the revisions of a cue that a writer can add before etcd has the first of them, which it limits to 64 KiB
	// of events and the updates of its uncommitted records.
	RevisionReserve = 10_000
)

// The values of Cue.EndReason.
const (
	CueSoldOut        = "sold-out"
	CueWithdrawn      = "withdrawn"
	CueUpdated        = "updated"
	CueBroadcastEnded = "broadcast-ended"
	// CueExpired is only in the event of a cue that has reached its planned end.
	CueExpired = "expired"
)

// Cue is one revision of an application event, such as a deal, that playlists list as EXT-X-DATERANGE. HLS forbids
// changing a listed attribute, so an update ends one revision and starts the next at the same date.
type Cue struct {
	ID string `json:"id"`
	// Revision counts from 1. It is 0 in a header of version 1, which holds only the cues that its record added.
	Revision  int       `json:"revision"`
	StartDate time.Time `json:"start_date"`
	// Duration runs from StartDate to the planned end.
	Duration time.Duration `json:"duration_nanoseconds"`
	// EndDate and EndReason are set if the revision ended before its planned end.
	EndDate   time.Time `json:"end_date,omitzero"`
	EndReason string    `json:"end_reason,omitempty"`
	// Attributes are listed in this order, each as X-<Name>.
	Attributes []CueAttribute `json:"attributes,omitempty"`
	// Tracking is zero in a cue from a playlist.
	Tracking CueTracking `json:"tracking,omitzero"`
}

// CueTracking is what a channel log keeps about a revision besides what playlists list.
type CueTracking struct {
	// EndRecordDate is the date of the record that ended the revision early, or later if a stall followed. EndDate is earlier if that record is a gap,
	// and later if the revision was still to start.
	EndRecordDate time.Time `json:"end_record_date,omitzero"`
	// FirstAttributesHash identifies the attributes of revision 1, and RequestIDs the newest updates, oldest first.
	// Only the newest revision of an updated cue has them.
	FirstAttributesHash uint64   `json:"first_attributes_hash,omitempty"`
	RequestIDs          []uint64 `json:"request_ids,omitempty"`
	// Sequence is the highest that a client has given an update of the cue. Only the newest revision has it.
	Sequence uint64 `json:"sequence,string,omitempty"`
	// SequenceSteps has the amount by which each of the newest RequestIDs has raised Sequence, oldest first.
	SequenceSteps []uint64 `json:"sequence_steps,omitempty"`
	// IsUnlisted reports a superseded revision that this one record carries for events and the history, and no playlist lists.
	IsUnlisted bool `json:"unlisted,omitempty"`
	// HasExpired reports that the cue has run out, and takes no further change. It then has had its last event.
	HasExpired bool `json:"expired,omitempty"`
	// SkippedRevisionCount is that of the numbers after this revision's which lost timelines may have used.
	SkippedRevisionCount int `json:"skipped_revision_count,omitempty"`
}

// RetainRequests returns the tracking of only the newest requestCount updates.
func (t CueTracking) RetainRequests(requestCount int) CueTracking {
	t.RequestIDs = slices.Clip(t.RequestIDs[max(len(t.RequestIDs)-requestCount, 0):])
	t.SequenceSteps = slices.Clip(t.SequenceSteps[max(len(t.SequenceSteps)-requestCount, 0):])
	return t
}

// FindForgottenSequence returns an upper bound on the sequence of each applied update that RequestIDs lacks.
func (t CueTracking) FindForgottenSequence() uint64 {
	sequence := t.Sequence
	for _, step := range t.SequenceSteps {
		sequence -= min(step, sequence)
	}
	return sequence
}

// CueAttribute is one text attribute of a Cue. Name consists of A-Z, 0-9 and "-".
type CueAttribute struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// PlannedEndDate returns the date at which a countdown reaches zero.
func (c *Cue) PlannedEndDate() time.Time { return c.StartDate.Add(c.Duration) }

// EffectiveEndDate returns EndDate if it is set, and the planned end otherwise.
func (c *Cue) EffectiveEndDate() time.Time {
	if c.EndDate.IsZero() {
		return c.PlannedEndDate()
	}
	return c.EndDate
}

// MeasureText returns the bytes of the ID, and of the attributes' names and values.
func (c *Cue) MeasureText() int {
	size := len(c.ID)
	for _, attribute := range c.Attributes {
		size += len(attribute.Name) + len(attribute.Value)
	}
	return size
}

// IsActiveAt reports whether the revision is displayed with the frame that has the given capture date.
func (c *Cue) IsActiveAt(date time.Time) bool {
	return !date.Before(c.StartDate) && date.Before(c.EffectiveEndDate())
}

// IsRunningAt reports whether the revision can still be updated or ended at the given date.
func (c *Cue) IsRunningAt(date time.Time) bool {
	return c.EndDate.IsZero() && date.Before(c.PlannedEndDate())
}

// HasSameState reports whether both values are one revision, and either both or neither have ended early.
func (c *Cue) HasSameState(other Cue) bool {
	return c.IsSameRevision(other) && c.EndReason == other.EndReason
}

// IsSameRevision reports whether both values are one revision, in any state.
func (c *Cue) IsSameRevision(other Cue) bool {
	return c.Revision == other.Revision && c.ID == other.ID && c.StartDate.Equal(other.StartDate)
}

// IsSuperseded reports whether a later revision has replaced this one.
func (c *Cue) IsSuperseded() bool { return c.EndReason == CueUpdated }

// WithoutEnd returns the revision as it was before any early end.
func (c *Cue) WithoutEnd() Cue {
	started := *c
	started.EndDate, started.EndReason = time.Time{}, ""
	return started
}

// FirstStartDate returns the start date of revision 1 of a committed cue.
func (c *Cue) FirstStartDate() time.Time {
	totalDuration, _ := c.ParseTotalDuration() // A cue with an invalid duration is never committed.
	return c.PlannedEndDate().Add(-totalDuration)
}

// ParseTotalDuration returns the duration that the attributes give, which counts from the start of revision 1.
func (c *Cue) ParseTotalDuration() (time.Duration, error) {
	for _, attribute := range c.Attributes {
		if attribute.Name == CueDurationName {
			return ParseCueDuration(attribute.Value)
		}
	}
	return DefaultCueDuration, nil
}

// ParseCueDuration accepts a number of seconds, or a duration with units such as "1m30s".
func ParseCueDuration(text string) (time.Duration, error) {
	withUnit := strings.ToLower(strings.TrimSpace(text))
	if _, err := strconv.ParseFloat(withUnit, 64); err == nil {
		withUnit += "s"
	}
	duration, err := time.ParseDuration(withUnit)
	if err != nil || duration < time.Millisecond || duration > maxCueDuration {
		return 0, fmt.Errorf(`cue attribute duration is %.40q, expected seconds or a value such as "90s" or "2m", from 1ms to 24h`, text)
	}
	return duration.Truncate(time.Millisecond), nil
}

// AppendToCueHistory returns the history of a broadcast's cue IDs, or of their hashes, with id in it. It does not
// modify history.
func AppendToCueHistory[ID comparable](history []ID, id ID) []ID {
	if slices.Contains(history, id) {
		return history
	}
	return append(slices.Clip(history[max(len(history)+1-CueHistoryLength, 0):]), id)
}

// AbridgeCues returns what a new timeline needs of a record's cues: the newest two revisions of each, and its newest request IDs.
// etcd stores the result with every change, so its size must not depend on the rate of updates.
func AbridgeCues(cues []Cue) (abridged []Cue) {
	// A client repeats an update with a sequence after an answer that can take 5 s, in which a channel takes up to 125 updates.
	const minRequestIDCount, maxRequestIDCount, sharedRequestIDCount = 16, 128, 256
	sequencedCueCount := 0
	for _, cue := range cues {
		if cue.Tracking.Sequence != 0 {
			sequencedCueCount++
		}
	}
	for index, cue := range cues {
		isReplacement := func(later Cue) bool { return later.ID == cue.ID && later.IsSuperseded() && !later.Tracking.IsUnlisted }
		if cue.IsSuperseded() && (cue.Tracking.IsUnlisted || slices.ContainsFunc(cues[index+1:], isReplacement)) {
			continue
		}
		requestIDCount := minRequestIDCount
		if cue.Tracking.Sequence != 0 {
			requestIDCount = min(max(sharedRequestIDCount/sequencedCueCount, minRequestIDCount), maxRequestIDCount)
		}
		cue.Tracking = cue.Tracking.RetainRequests(requestIDCount)
		abridged = append(abridged, cue)
	}
	return abridged
}

// ReserveRevisions returns the cues that a new timeline inherits. Their next revisions skip the numbers that the lost one may have used.
func ReserveRevisions(cues []Cue) []Cue {
	cues = slices.Clone(cues)
	for index := range cues {
		if cues[index].EndReason == "" {
			cues[index].Tracking.SkippedRevisionCount += RevisionReserve
		}
	}
	return cues
}
