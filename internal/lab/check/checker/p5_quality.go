package checker

import (
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/report"
)

// P5: the median viewer is within 3 s of live, with a stall ratio under 1%.
var (
	ruleHighLatency = rule{P5, "median latency too high"}
	ruleManyStalls  = rule{P5, "median stall ratio too high"}
)

const (
	maxMedianLatency    = 3 * time.Second
	maxMedianStallRatio = 0.01
	// minPlaybackRate is the rate below which playback counts as a stall.
	minPlaybackRate = 0.95
	// displayTolerance absorbs the rounding of a display's times to microseconds.
	displayTolerance = 2 * time.Microsecond
	// unknownLatency is the latency of a viewer who displayed nothing.
	unknownLatency = time.Hour
)

type viewerQuality struct {
	firstDisplayTime history.Time
	playingDuration  time.Duration
	// latencies is in seconds, weighted by display time.
	latencies report.Histogram
}

// qualitySamples has one entry per viewer that P5 covers.
type qualitySamples struct {
	latencies   []time.Duration
	stallRatios []float64
}

// addQuality takes the capture time from inside the frames, so neither the player nor the playlist can flatter it.
func (c *checker) addQuality(viewer *viewerState, display *history.Display) {
	if !viewer.IsQualityPromised {
		return
	}
	quality := &viewer.quality
	if quality.firstDisplayTime == 0 {
		quality.firstDisplayTime, quality.latencies = display.StartTime, report.Histogram{}
	}
	duration := display.EndTime.Sub(display.StartTime)
	if display.MediaDuration.Seconds() >= minPlaybackRate*(duration-displayTolerance).Seconds() {
		quality.playingDuration += duration
	}
	if captureTime, isKnown := findCaptureTime(c.channel(display.Channel), display); isKnown {
		quality.latencies.AddWeighted(display.StartTime.Sub(captureTime).Seconds(), duration.Seconds())
	}
}

// findCaptureTime uses the displayed part or, if viewers fetched only whole segments, its segment.
func findCaptureTime(channel *channelState, display *history.Display) (history.Time, bool) {
	position := getDisplayPosition(display)
	part := channel.findPart(position)
	if part == nil {
		return 0, false
	}
	if part.frames != nil {
		return part.frames.CaptureTime.Add(display.Offset), true
	}
	index, _ := channel.searchSegment(position.Sequence)
	segment, offset := channel.segments[index], display.Offset
	for _, earlier := range segment.parts[:position.Part] {
		offset += earlier.duration
	}
	for _, whole := range segment.renditions {
		if whole.media != nil && len(whole.media.Runs) == 1 {
			return whole.media.Runs[0].CaptureTime.Add(offset), true
		}
	}
	return 0, false
}

func (c *checker) finishQuality(viewer *viewerState) {
	if !viewer.IsQualityPromised {
		return
	}
	latency, stallRatio := unknownLatency, 1.0
	if quality := &viewer.quality; viewer.lastDisplay != nil {
		// A run that is interrupted ends before its viewers' scheduled departures.
		endTime := max(min(viewer.LeaveTime, c.now), viewer.lastDisplay.EndTime)
		stallRatio = 1 - quality.playingDuration.Seconds()/max(endTime.Sub(quality.firstDisplayTime), time.Microsecond).Seconds()
		if len(quality.latencies) > 0 {
			latency = time.Duration(quality.latencies.Quantile(0.5) * float64(time.Second)).Round(10 * time.Millisecond)
		}
	}
	c.quality.latencies = append(c.quality.latencies, latency)
	c.quality.stallRatios = append(c.quality.stallRatios, max(stallRatio, 0))
}

// checkQuality reports the medians. It judges them only in a run without faults, which is what P5 covers.
func (c *checker) checkQuality() {
	viewerCount := len(c.quality.latencies)
	if viewerCount == 0 {
		return
	}
	slices.Sort(c.quality.latencies)
	slices.Sort(c.quality.stallRatios)
	latency, stallRatio := c.quality.latencies[viewerCount/2], c.quality.stallRatios[viewerCount/2]
	c.report.Quality = &Quality{ViewerCount: viewerCount, MedianLatencySeconds: latency.Seconds(), MedianStallRatio: stallRatio}
	if len(c.faults.entries) > 0 {
		return
	}
	// The median of a sample can fall on either side of a limit by chance.
	if audience := c.options.Summary; audience != nil && audience.ViewerCount > viewerCount {
		viewerCount, stallRatio = audience.ViewerCount, audience.MedianStallRatio
		latency = time.Duration(audience.MedianLatencySeconds * float64(time.Second))
	}
	c.report.Promises[P5].CheckCount = viewerCount
	if latency > maxMedianLatency {
		c.reportViolation(ruleHighLatency, c.now, "the median of %d viewers is %v, above %v", viewerCount, latency, maxMedianLatency)
	}
	if stallRatio >= maxMedianStallRatio {
		c.reportViolation(ruleManyStalls, c.now, "the median of %d viewers is %.2f%%, not under %g%%",
			viewerCount, 100*stallRatio, 100*maxMedianStallRatio)
	}
}
