// Package report accumulates viewers' measurements in a form that merges across goroutines, processes and machines,
// and turns them into a JSON report, a text summary and an HTML page.
package report

import (
	"fmt"
	"slices"
	"time"

	"vaselka/internal/lab/network/shaper"
)

// NeverSeconds is the latency and the startup time of a viewer that displays no frame.
const NeverSeconds = 1000.0

// Totals holds the measurements that add up over viewers. Times are in seconds.
type Totals struct {
	ViewerCount       float64 `json:"viewer_count"`
	NeverStartedCount float64 `json:"never_started_count"`
	// ScheduledTime is the time from join to leave.
	ScheduledTime float64 `json:"scheduled_seconds"`
	// AnnouncementTime is the capture time in which an announcement counts, ReachedTime the part of it that was
	// displayed on time, and CeilingTime the part that the trace allows.
	AnnouncementTime float64 `json:"announcement_seconds"`
	ReachedTime      float64 `json:"reached_seconds"`
	CeilingTime      float64 `json:"ceiling_seconds"`
	SkippedTime      float64 `json:"skipped_seconds"`
	// OffRateTime is playback at a rate other than 1.
	OffRateTime   float64 `json:"off_rate_seconds"`
	StallRatioSum float64 `json:"stall_ratio_sum"`
	// DisplayedKilobits integrates the nominal bitrate, and CapacityKilobits the trace's capped bandwidth.
	DisplayedKilobits float64 `json:"displayed_kilobits"`
	CapacityKilobits  float64 `json:"capacity_kilobits"`
	SwitchCount       float64 `json:"switch_count"`
	// ViolationCount counts intervals that a player displayed out of order or without having received them.
	ViolationCount float64 `json:"violation_count"`
}

// add multiplies what is counted per viewer by viewerScale, and what grows with time by scale.
func (t *Totals) add(other *Totals, scale, viewerScale float64) {
	t.ViewerCount += viewerScale * other.ViewerCount
	t.NeverStartedCount += viewerScale * other.NeverStartedCount
	t.ScheduledTime += scale * other.ScheduledTime
	t.AnnouncementTime += scale * other.AnnouncementTime
	t.ReachedTime += scale * other.ReachedTime
	t.CeilingTime += scale * other.CeilingTime
	t.SkippedTime += scale * other.SkippedTime
	t.OffRateTime += scale * other.OffRateTime
	t.StallRatioSum += viewerScale * other.StallRatioSum
	t.DisplayedKilobits += scale * other.DisplayedKilobits
	t.CapacityKilobits += scale * other.CapacityKilobits
	t.SwitchCount += scale * other.SwitchCount
	t.ViolationCount += scale * other.ViolationCount
}

// ViewerResult holds the measurements of one session.
type ViewerResult struct {
	GroupKey
	Trace string `json:"trace"`
	Totals
	// Latency is the median over time. It and StartupTime are in seconds.
	Latency     float64 `json:"latency_seconds"`
	StartupTime float64 `json:"startup_seconds"`
}

// DealReach returns the share of announcements that were displayed on time.
func (t *Totals) DealReach() float64 { return divide(t.ReachedTime, t.AnnouncementTime) }

// Ceiling returns the deal reach that the traces allow.
func (t *Totals) Ceiling() float64 { return divide(t.CeilingTime, t.AnnouncementTime) }

// MeanBitrate returns kbit/s over the scheduled time.
func (t *Totals) MeanBitrate() float64 { return divide(t.DisplayedKilobits, t.ScheduledTime) }

// divide returns 0 for an empty denominator, because JSON has no NaN.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// StallSampleInterval is the time between counts of the viewers that are stalled at once.
const StallSampleInterval = 100 * time.Millisecond

// Second sums one second of the run over viewers. Times are in seconds.
type Second struct {
	ScheduledTime float64 `json:"scheduled"`
	// AnnouncementTime and ReachedTime belong to the frames that were captured in this second.
	AnnouncementTime float64 `json:"announcement"`
	ReachedTime      float64 `json:"reached"`
	// BitrateSum and BitrateSquareSum are over the viewers' mean kbit/s in this second.
	BitrateSum       float64 `json:"bitrate"`
	BitrateSquareSum float64 `json:"bitrate_square"`
	SwitchCount      float64 `json:"switches"`
	StepUpCount      float64 `json:"step_ups"`
	// StalledCounts has one entry per StallSampleInterval.
	StalledCounts [time.Second / StallSampleInterval]float64 `json:"stalled"`
}

func (s *Second) add(other *Second, scale float64) {
	s.ScheduledTime += scale * other.ScheduledTime
	s.AnnouncementTime += scale * other.AnnouncementTime
	s.ReachedTime += scale * other.ReachedTime
	s.BitrateSum += scale * other.BitrateSum
	s.BitrateSquareSum += scale * other.BitrateSquareSum
	s.SwitchCount += scale * other.SwitchCount
	s.StepUpCount += scale * other.StepUpCount
	for index, count := range other.StalledCounts {
		s.StalledCounts[index] += scale * count
	}
}

// GroupKey names the viewers that have the same trace set, audience, player, shared link and regions.
type GroupKey struct {
	Set       string `json:"set"`
	Audience  string `json:"audience,omitempty"`
	Algorithm string `json:"abr"`
	Link      string `json:"link,omitempty"`
	// Regions is empty in a cluster of one region. See FormatRegionPair.
	Regions string `json:"regions,omitempty"`
}

// FormatRegionPair names the viewers in one region of the hosts in one region, by the regions' numbers.
func FormatRegionPair(hostRegion, viewerRegion int) string {
	return fmt.Sprintf("region-%d to region-%d", hostRegion, viewerRegion)
}

// Group accumulates the viewers of one GroupKey.
type Group struct {
	GroupKey
	Totals  Totals   `json:"totals"`
	Seconds []Second `json:"seconds"`
	// Each histogram has one value per viewer.
	Latencies    Histogram `json:"latencies"`
	StartupTimes Histogram `json:"startup_times"`
	StallRatios  Histogram `json:"stall_ratios"`
	MissRatios   Histogram `json:"miss_ratios"`
	Bitrates     Histogram `json:"bitrates"`
	// Violations describes the first maxViolationCount of Totals.ViolationCount.
	Violations []string `json:"violations,omitempty"`
}

const maxViolationCount = 100

// AddViolations keeps descriptions, up to maxViolationCount in all.
func (g *Group) AddViolations(descriptions ...string) {
	g.Violations = append(g.Violations, descriptions[:min(len(descriptions), maxViolationCount-len(g.Violations))]...)
}

func newGroup(key GroupKey) *Group {
	return &Group{
		GroupKey: key, Latencies: Histogram{}, StartupTimes: Histogram{}, StallRatios: Histogram{},
		MissRatios: Histogram{}, Bitrates: Histogram{},
	}
}

// Second returns the entry of the second with the given index. The pointer is valid until the next call.
func (g *Group) Second(index int) *Second {
	if index >= len(g.Seconds) {
		g.Seconds = append(g.Seconds, make([]Second, index+1-len(g.Seconds))...)
	}
	return &g.Seconds[index]
}

// AddViewer records a finished session.
func (g *Group) AddViewer(viewer *ViewerResult) {
	g.Totals.add(&viewer.Totals, 1, 1)
	g.Latencies.Add(viewer.Latency)
	g.StartupTimes.Add(viewer.StartupTime)
	g.StallRatios.Add(viewer.StallRatioSum)
	g.Bitrates.Add(viewer.MeanBitrate())
	if viewer.AnnouncementTime > 0 {
		g.MissRatios.Add(1 - viewer.DealReach())
	}
}

func (g *Group) add(other *Group, scale, viewerScale float64) {
	g.Totals.add(&other.Totals, scale, viewerScale)
	g.AddViolations(other.Violations...)
	for index := range other.Seconds {
		g.Second(index).add(&other.Seconds[index], scale)
	}
	g.Latencies.Merge(other.Latencies, viewerScale)
	g.StartupTimes.Merge(other.StartupTimes, viewerScale)
	g.StallRatios.Merge(other.StallRatios, viewerScale)
	g.MissRatios.Merge(other.MissRatios, viewerScale)
	g.Bitrates.Merge(other.Bitrates, viewerScale)
}

// Link holds the counters of a shared link.
type Link struct {
	Name string `json:"name"`
	// ChangeTimes lists, in seconds, when the capacity, the cross traffic or the size of the audience changed.
	ChangeTimes []float64           `json:"change_times"`
	Seconds     []shaper.LinkSecond `json:"seconds"`
}

// Timeline follows one viewer through its session.
type Timeline struct {
	GroupKey
	Trace   string   `json:"trace"`
	Samples []Sample `json:"samples"`
}

// Sample is one instant of a Timeline. Rates are in kbit/s and times in seconds.
type Sample struct {
	Time      float64 `json:"time"`
	Bandwidth float64 `json:"bandwidth"`
	// Estimate is the player's estimate of the bandwidth.
	Estimate float64 `json:"estimate"`
	// Bitrate is 0 during a stall.
	Bitrate float64 `json:"bitrate"`
	Buffer  float64 `json:"buffer"`
	Latency float64 `json:"latency"`
}

// maxTimelineCount bounds the size of a merged result. Later timelines are dropped.
const maxTimelineCount = 24

// Result accumulates a run, or one goroutine's or shard's part of it. The zero value is empty, and it survives
// encoding as JSON. It is not safe for concurrent use.
type Result struct {
	Groups    []*Group   `json:"groups"`
	Links     []Link     `json:"links,omitempty"`
	Timelines []Timeline `json:"timelines,omitempty"`
}

// Group returns the group of key, which it creates if necessary.
func (r *Result) Group(key GroupKey) *Group {
	index := slices.IndexFunc(r.Groups, func(group *Group) bool { return group.GroupKey == key })
	if index < 0 {
		index, r.Groups = len(r.Groups), append(r.Groups, newGroup(key))
	}
	return r.Groups[index]
}

// AddTimeline keeps timeline unless the result has enough of them.
func (r *Result) AddTimeline(timeline Timeline) {
	if len(r.Timelines) < maxTimelineCount {
		r.Timelines = append(r.Timelines, timeline)
	}
}

// AddLink adds the counters of link to those of the link with the same name, which each shard has its own copy of.
func (r *Result) AddLink(link Link) {
	index := slices.IndexFunc(r.Links, func(other Link) bool { return other.Name == link.Name })
	if index < 0 {
		index, r.Links = len(r.Links), append(r.Links, Link{Name: link.Name, ChangeTimes: link.ChangeTimes})
	}
	sum := &r.Links[index]
	sum.Seconds = append(sum.Seconds, make([]shaper.LinkSecond, max(0, len(link.Seconds)-len(sum.Seconds)))...)
	for index, second := range link.Seconds {
		sum.Seconds[index].CapacityBytes += second.CapacityBytes
		sum.Seconds[index].CarriedBytes += second.CarriedBytes
		sum.Seconds[index].DroppedBytes += second.DroppedBytes
		sum.Seconds[index].MaxQueueDelay = max(sum.Seconds[index].MaxQueueDelay, second.MaxQueueDelay)
	}
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	for _, group := range other.Groups {
		r.Group(group.GroupKey).add(group, 1, 1)
	}
	for _, link := range other.Links {
		r.AddLink(link)
	}
	for _, timeline := range other.Timelines {
		r.AddTimeline(timeline)
	}
}
