package packager

import (
	"slices"
	"time"

	"vaselka/internal/media/hls"
)

// Every revision is in at least one record, which gives it an event and an entry in the history. Playlists list the newest
// one of each cue, and as many superseded ones as fit. See journal/auctions.md.

// maxOlderRevisionSize is what the revisions before each cue's last superseded one may add to a playlist. At one listed
// revision per part, that covers most of the 3 s by which a viewer's picture can trail.
const maxOlderRevisionSize = 3 << 10

func (l cueList) measureText() (size int) {
	for index := range l {
		size += l[index].MeasureText()
	}
	return size
}

// measureNewest returns the bytes that a playlist needs for the revisions that are not superseded.
func (l cueList) measureNewest() (size int) {
	for index := range l {
		if !l[index].IsSuperseded() {
			size += hls.MeasureCues(l[index : index+1])
		}
	}
	return size
}

// selectListed returns the list with IsUnlisted set in the superseded revisions that previous, the last record's list, lacks or
// that do not fit. What remains of a cue has no holes, so a player can extend its oldest revision back to the cue's start.
func (l cueList) selectListed(previous cueList) cueList {
	l = slices.Clone(l)
	room, olderRoom := hls.MaxCueListSize-l.measureNewest(), maxOlderRevisionSize
	hasSuperseded, isTruncated := map[string]bool{}, map[string]bool{}
	for index := range slices.Backward(l) {
		cue := &l[index]
		if !cue.IsSuperseded() {
			continue
		}
		if !slices.ContainsFunc(previous, cue.IsSameRevision) {
			cue.Tracking.IsUnlisted = !cue.EndDate.After(cue.StartDate)
		}
		if cue.Tracking.IsUnlisted {
			continue
		}
		size, isOlder := hls.MeasureCues(l[index:index+1]), hasSuperseded[cue.ID]
		if isTruncated[cue.ID] || size > room || isOlder && size > olderRoom {
			isTruncated[cue.ID], cue.Tracking.IsUnlisted = true, true
			continue
		}
		if room, hasSuperseded[cue.ID] = room-size, true; isOlder {
			olderRoom -= size
		}
	}
	return l
}

// markExpired returns the list with HasExpired set in the revisions that have reached their planned end by recordDate. It
// also drops the request IDs that no control node repeats any more.
func (l cueList) markExpired(recordDate time.Time) cueList {
	for index, cue := range l {
		hasExpired := cue.EndReason == "" && !cue.Tracking.HasExpired && !cue.IsRunningAt(recordDate)
		hasOldIDs := len(cue.Tracking.RequestIDs) > maxRequestIDCount/4 && recordDate.Sub(cue.StartDate) > maxRequestAge+DefaultIdleTimeout
		if hasExpired || hasOldIDs {
			l = slices.Clone(l)
			l[index].Tracking.HasExpired = cue.Tracking.HasExpired || hasExpired
		}
		if hasOldIDs {
			l[index].Tracking = l[index].Tracking.RetainRequests(maxRequestIDCount / 4)
		}
	}
	return l
}
