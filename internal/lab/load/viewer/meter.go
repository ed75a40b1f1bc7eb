package viewer

import (
	"fmt"
	"math"
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/trace"
)

const (
	// JoinGrace is the time after the scheduled join in which announcements do not count yet.
	JoinGrace = 2 * time.Second
	// Playback below minRate is a stall, and media played above maxRate is skipped.
	minRate, maxRate = 0.95, 1.25
	// rateTolerance absorbs the rounding of times to nanoseconds.
	rateTolerance = 1e-4
	// captureTolerance is one frame at the lowest frame rate. A playlist's part durations may be that far from the
	// true ones, so adjacent parts do not always meet.
	captureTolerance = 67 * time.Millisecond
)

// span is a range of time [start, end).
type span struct{ start, end time.Duration }

func (s span) intersect(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}
func (s span) seconds() float64 { return max(0, s.end-s.start).Seconds() }

// splitBySecond yields the index of each second that the span overlaps, with the overlap in seconds.
func (s span) splitBySecond(yield func(index int, seconds float64) bool) {
	for start := max(0, s.start); start < s.end; {
		end := min(s.end, start.Truncate(time.Second)+time.Second)
		if !yield(int(start/time.Second), (end - start).Seconds()) {
			return
		}
		start = end
	}
}

// meter computes one session's metrics from what was displayed and its true capture time. Every denominator comes
// from the schedule.
type meter struct {
	group   *report.Group
	result  report.ViewerResult
	session span
	url     string

	hasStarted bool
	startTime  time.Duration
	// displayEnd and captureEnd are the end of the last displayed media, on the clock and in capture time.
	displayEnd, captureEnd time.Duration
	bitrate                int
	stallSeconds           float64
	// latencies has the seconds spent at each latency, except for the latest latencyDuration at latency.
	latencies                report.Histogram
	latency, latencyDuration time.Duration
	// kilobits is what has been displayed in the second with index secondIndex.
	secondIndex     int
	kilobits        float64
	lastStepUpIndex int
}

// announcementSpan returns the capture times whose frames the viewer must display: it has been watching for
// JoinGrace, and stays until their deadline.
func (m *meter) announcementSpan() span {
	return span{m.session.start + JoinGrace, m.session.end - trace.Deadline}
}

func (m *meter) addViolation(at time.Duration, description string) {
	m.result.ViolationCount++
	m.group.AddViolations(fmt.Sprintf("at %v, a viewer of %s since %v %s", at, m.url, m.session.start, description))
}

// addPlayback records that the media captured in capture was displayed at a constant rate during display.
func (m *meter) addPlayback(display, capture span, bitrate int) {
	if display.end <= display.start || display.start >= m.session.end {
		return
	}
	rate := float64(capture.end-capture.start) / float64(display.end-display.start)
	if display.end > m.session.end {
		display.end = m.session.end
		capture.end = capture.start + time.Duration(rate*float64(display.end-display.start))
	}
	if !m.hasStarted {
		m.start(display.start, capture.start, bitrate)
	}
	if capture.start < m.captureEnd-captureTolerance || display.start < m.displayEnd {
		m.addViolation(display.start, fmt.Sprintf("displayed capture time %v, after capture time %v at %v", capture.start, m.captureEnd, m.displayEnd))
		return
	}
	m.addFreeze(display.start)
	if capture.start > m.captureEnd+captureTolerance {
		m.result.SkippedTime += (capture.start - m.captureEnd).Seconds()
	} else {
		capture = span{m.captureEnd, max(m.captureEnd, capture.end)}
	}
	// An interval is at most one part, in which the latency changes by a few tens of milliseconds.
	m.addLatency((display.start-capture.start+display.end-capture.end)/2, display.end-display.start)
	m.addSwitch(display.start, bitrate)
	if math.Abs(rate-1) > rateTolerance {
		m.result.OffRateTime += display.seconds()
	}
	if rate < minRate-rateTolerance {
		m.addStall(display)
	} else {
		m.addBitrate(display, bitrate)
	}
	if rate > maxRate+rateTolerance {
		m.result.SkippedTime += capture.seconds()
	} else {
		m.addReach(findTimelyMedia(display, capture))
	}
	m.displayEnd, m.captureEnd = display.end, capture.end
}

func (m *meter) start(displayTime, captureTime time.Duration, bitrate int) {
	m.hasStarted, m.startTime, m.displayEnd, m.captureEnd = true, displayTime, displayTime, captureTime
	m.bitrate, m.lastStepUpIndex = bitrate, -1
	m.countStalled(span{m.session.start + JoinGrace, displayTime})
}

// findTimelyMedia returns the part of capture that was displayed by its deadline. Latency is linear in between.
func findTimelyMedia(display, capture span) span {
	startExcess, endExcess := display.start-capture.start-trace.Deadline, display.end-capture.end-trace.Deadline
	if startExcess <= 0 && endExcess <= 0 {
		return capture
	}
	if startExcess > 0 && endExcess > 0 {
		return span{}
	}
	fraction := float64(startExcess) / float64(startExcess-endExcess)
	crossing := capture.start + time.Duration(fraction*float64(capture.end-capture.start))
	if startExcess > 0 {
		return span{crossing, capture.end}
	}
	return span{capture.start, crossing}
}

func (m *meter) addReach(capture span) {
	for index, seconds := range capture.intersect(m.announcementSpan()).splitBySecond {
		m.result.ReachedTime += seconds
		m.group.Second(index).ReachedTime += seconds
	}
}

// addFreeze records that the last frame stayed on screen until endTime, while its latency grew.
func (m *meter) addFreeze(endTime time.Duration) {
	m.addStall(span{m.displayEnd, endTime})
	for now := m.displayEnd; now < endTime; now += report.StallSampleInterval {
		duration := min(report.StallSampleInterval, endTime-now)
		m.addLatency(now+duration/2-m.captureEnd, duration)
	}
}

// addLatency touches the histogram, which is never in the processor's cache, only when the latency changes.
func (m *meter) addLatency(latency, duration time.Duration) {
	if latency = latency.Round(10 * time.Millisecond); latency != m.latency {
		m.flushLatency()
		m.latency = latency
	}
	m.latencyDuration += duration
}

func (m *meter) flushLatency() {
	m.latencies.AddWeighted(m.latency.Seconds(), m.latencyDuration.Seconds())
	m.latencyDuration = 0
}

func (m *meter) findMedianLatency() (seconds float64) {
	m.flushLatency()
	return m.latencies.Quantile(0.5)
}

func (m *meter) addStall(stall span) {
	m.stallSeconds += stall.seconds()
	m.countStalled(stall)
}

func (m *meter) countStalled(stall span) {
	firstSample := (max(0, stall.start) + report.StallSampleInterval - 1).Truncate(report.StallSampleInterval)
	for now := firstSample; now < stall.end; now += report.StallSampleInterval {
		m.group.Second(int(now / time.Second)).StalledCounts[now%time.Second/report.StallSampleInterval]++
	}
}

func (m *meter) addSwitch(now time.Duration, bitrate int) {
	if bitrate == m.bitrate {
		return
	}
	index := int(now / time.Second)
	second := m.group.Second(index)
	second.SwitchCount++
	if bitrate > m.bitrate && index != m.lastStepUpIndex {
		second.StepUpCount++
		m.lastStepUpIndex = index
	}
	m.result.SwitchCount++
	m.bitrate = bitrate
}

func (m *meter) addBitrate(display span, bitrate int) {
	for index, seconds := range display.splitBySecond {
		if index != m.secondIndex {
			m.flushBitrate()
			m.secondIndex = index
		}
		m.kilobits += seconds * float64(bitrate) / 1000
	}
}

// flushBitrate weights a viewer that was scheduled for part of the second by that part.
func (m *meter) flushBitrate() {
	if m.kilobits == 0 {
		return
	}
	startTime := time.Duration(m.secondIndex) * time.Second
	scheduledSeconds := m.session.intersect(span{startTime, startTime + time.Second}).seconds()
	second := m.group.Second(m.secondIndex)
	second.BitrateSum += m.kilobits
	if scheduledSeconds > 0 {
		second.BitrateSquareSum += m.kilobits * m.kilobits / scheduledSeconds
	}
	m.result.DisplayedKilobits += m.kilobits
	m.kilobits = 0
}

// finish closes the session and adds it to its group.
func (m *meter) finish(ceiling trace.Ceiling) report.ViewerResult {
	result := &m.result
	result.ViewerCount, result.ScheduledTime = 1, m.session.seconds()
	result.AnnouncementTime = m.announcementSpan().seconds()
	result.CeilingTime = ceiling.DealReach * result.AnnouncementTime
	result.CapacityKilobits = ceiling.CappedBitrate / 1000 * result.ScheduledTime
	for index, seconds := range m.session.splitBySecond {
		m.group.Second(index).ScheduledTime += seconds
	}
	for index, seconds := range m.announcementSpan().splitBySecond {
		m.group.Second(index).AnnouncementTime += seconds
	}
	if m.hasStarted {
		m.flushBitrate()
		m.addFreeze(m.session.end)
		result.StartupTime = (m.startTime - m.session.start).Seconds()
		result.StallRatioSum = m.stallSeconds / (m.session.end - m.startTime).Seconds()
		result.Latency = m.findMedianLatency()
	} else {
		m.countStalled(span{m.session.start + JoinGrace, m.session.end})
		result.NeverStartedCount, result.StallRatioSum = 1, 1
		result.StartupTime, result.Latency = report.NeverSeconds, report.NeverSeconds
	}
	m.group.AddViewer(result)
	return *result
}
