package archive

import (
	"slices"
	"time"

	"vaselka/internal/media"
)

// Summary describes a broadcast. It outlasts the broadcast's media.
type Summary struct {
	// Revision counts the changes of the recording.
	Revision    uint64
	ChannelName string
	// StartDate and EndDate are capture dates. EndDate advances until IsEnded.
	StartDate, EndDate time.Time
	IsEnded            bool
	EndReason          string
	// Ladder has each rung of which the recording has media, in ascending order of bitrate.
	Ladder media.Ladder
	// TargetDuration is the highest EXT-X-TARGETDURATION of the broadcast, in seconds.
	TargetDuration int
	// MissingSegmentCount is the number of segments that are, or were until they expired, Segment.IsMissing.
	MissingSegmentCount int
	// HourlyUsage has an element for each hour in which a segment starts, in ascending order.
	HourlyUsage []HourUsage
}

// Usage is what a stretch of a broadcast has consumed and delivered.
type Usage struct {
	Duration, ViewerTime, TranscodedTime time.Duration
	PeakViewerCount                      int
	// OnTimeViewerTime is the part of ReportedViewerTime in which players displayed frames within 3 s of their capture.
	ReportedViewerTime, OnTimeViewerTime time.Duration
}

// HourUsage is the usage of the segments that start in one hour.
type HourUsage struct {
	StartDate time.Time
	Usage
}

// Add includes other in u.
func (u *Usage) Add(other Usage) {
	u.Duration += other.Duration
	u.ViewerTime += other.ViewerTime
	u.TranscodedTime += other.TranscodedTime
	u.PeakViewerCount = max(u.PeakViewerCount, other.PeakViewerCount)
	u.ReportedViewerTime += other.ReportedViewerTime
	u.OnTimeViewerTime += other.OnTimeViewerTime
}

// SumUsage returns the usage of the hours that start in [startDate, endDate). A zero date is no limit.
func (s *Summary) SumUsage(startDate, endDate time.Time) (total Usage) {
	for _, hour := range s.HourlyUsage {
		if !hour.StartDate.Before(startDate) && (endDate.IsZero() || hour.StartDate.Before(endDate)) {
			total.Add(hour.Usage)
		}
	}
	return total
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
	slices.SortStableFunc(s.Ladder, func(a, b media.Rung) int { return a.Bitrate - b.Bitrate })
}
