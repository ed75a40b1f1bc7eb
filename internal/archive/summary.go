package archive

import (
	"slices"
	"time"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/media"
)

// The values of Summary.EndReason, besides those of media.Header.EndReason.
const (
	// EndRequested is an end by the host or an operator.
	EndRequested = "requested"
	// EndInterrupted means that no archiver has seen the broadcast's end. The recording continues if one has more of it after all.
	EndInterrupted = "interrupted"
)

// Summary describes a broadcast. It outlasts the broadcast's media.
type Summary struct {
	// Revision counts the changes of the recording.
	Revision    uint64
	ChannelName string
	// Labels are the first that the channel had during the broadcast. They must not be modified.
	Labels metadata.Labels
	// StartDate and EndDate are capture dates. EndDate advances until IsEnded.
	StartDate, EndDate time.Time
	IsEnded            bool
	EndReason          string
	// Ladder has each rung of which the recording has media, in ascending order of bitrate.
	Ladder media.Ladder
	// TargetDuration is the highest EXT-X-TARGETDURATION of the broadcast, in seconds.
	TargetDuration int
	// MissingSegmentCount is the number of segments that are, or were until they expired, Segment.IsMissing. A run of
	// segments that had no free number counts as one.
	MissingSegmentCount int
	// HourlyUsage has an element for each hour in which a segment starts, in ascending order.
	HourlyUsage []HourUsage
	// IsHeld prevents thinning, expiry and deletion.
	IsHeld bool
	// IsThinned reports that each segment keeps one rung.
	IsThinned bool
	// IsExpired reports that the media is gone. IsDeleted implies it, and leaves nothing but the usage.
	IsExpired, IsDeleted bool
	// IsUsageLost reports that the recording replaces a damaged root, whose usage HourlyUsage lacks.
	IsUsageLost bool
}

// Usage is what a stretch of a broadcast has consumed and delivered. The viewers' time can exceed the 292 years of a time.Duration.
type Usage struct {
	Duration, TranscodedTime time.Duration
	ViewerSeconds            float64
	PeakViewerCount          int
	// OnTimeViewerSeconds is the part of ReportedViewerSeconds in which players displayed frames within 3 s of their capture.
	ReportedViewerSeconds, OnTimeViewerSeconds float64
}

// HourUsage is the usage of the segments that start in one hour.
type HourUsage struct {
	StartDate time.Time
	Usage
}

// Add includes other in u.
func (u *Usage) Add(other Usage) {
	u.Duration += other.Duration
	u.ViewerSeconds += other.ViewerSeconds
	u.TranscodedTime += other.TranscodedTime
	u.PeakViewerCount = max(u.PeakViewerCount, other.PeakViewerCount)
	u.ReportedViewerSeconds += other.ReportedViewerSeconds
	u.OnTimeViewerSeconds += other.OnTimeViewerSeconds
}

// SumUsage returns the usage of the whole broadcast.
func (s *Summary) SumUsage() (total Usage) {
	for _, hour := range s.HourlyUsage {
		total.Add(hour.Usage)
	}
	return total
}

// SelectUsage returns the share of an element of HourlyUsage that is in [startDate, endDate), where a zero date is no limit. If a limit
// divides the hour, it counts in proportion, so the results for adjacent ranges add up.
func (s *Summary) SelectUsage(hour HourUsage, startDate, endDate time.Time) Usage {
	hourStart := selectLater(hour.StartDate, s.StartDate)
	hourDuration := max(min(hour.StartDate.Add(time.Hour).Sub(hourStart), s.EndDate.Sub(hourStart)), 1)
	getShareBefore := func(date time.Time) float64 {
		return min(max(float64(date.Sub(hourStart))/float64(hourDuration), 0), 1)
	}
	share := 1 - getShareBefore(startDate)
	if !endDate.IsZero() {
		share = getShareBefore(endDate) - getShareBefore(startDate)
	}
	if share <= 0 {
		return Usage{}
	}
	return Usage{
		Duration: time.Duration(share * float64(hour.Duration)), TranscodedTime: time.Duration(share * float64(hour.TranscodedTime)),
		ViewerSeconds: share * hour.ViewerSeconds, PeakViewerCount: hour.PeakViewerCount,
		ReportedViewerSeconds: share * hour.ReportedViewerSeconds, OnTimeViewerSeconds: share * hour.OnTimeViewerSeconds,
	}
}

func selectLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (s *Summary) addUsage(date time.Time, usage Usage) {
	hour := date.Truncate(time.Hour)
	index, isFound := slices.BinarySearchFunc(s.HourlyUsage, hour, func(known HourUsage, hour time.Time) int { return known.StartDate.Compare(hour) })
	if !isFound {
		s.HourlyUsage = slices.Insert(s.HourlyUsage, index, HourUsage{StartDate: hour})
	}
	s.HourlyUsage[index].Add(usage)
}

// addRungs adds the rungs that segment has media of. A rung keeps the description with its highest bitrate.
func (s *Summary) addRungs(segment *Segment) {
	previous := slices.Clone(s.Ladder)
	for index, extent := range segment.Extents {
		if extent.Size == 0 {
			continue
		}
		rung := segment.Format.Ladder[index]
		if known := s.Ladder.FindRung(rung.Name); known < 0 {
			s.Ladder = append(s.Ladder, rung)
		} else if rung.Bitrate >= s.Ladder[known].Bitrate {
			s.Ladder[known] = rung
		}
	}
	s.Ladder.InheritCaptions(previous)
	slices.SortStableFunc(s.Ladder, func(a, b media.Rung) int { return a.Bitrate - b.Bitrate })
}
