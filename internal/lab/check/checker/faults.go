package checker

import (
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
)

const (
	// minOutage is the shortest interval between parts that counts as an outage, from which a channel recovers.
	minOutage = 400 * time.Millisecond
	// stableDuration is the time without an outage that completes a recovery. A later outage is timed from its own start.
	stableDuration = 3 * time.Second
	// maxFinalOutage and maxFinalTraceOutage bound the outage in which a channel may end a run.
	maxFinalOutage, maxFinalTraceOutage = 2 * time.Second, 30 * time.Second
)

type faultEntry struct {
	*history.Fault
	period
	Effect
	// otherLostFrameCount is that of the channels for which isOtherChannel is true.
	otherLostFrameCount int
}

// isOtherChannel reports whether the fault is the loss of a region that the channel's writer was not in.
func (e *faultEntry) isOtherChannel(channel string) bool {
	return e.Limits.OtherPartInterval > 0 && !slices.Contains(e.RegionChannels, channel)
}

// faultLog lists faults in the order in which they started. An effect belongs to the latest fault before its end.
type faultLog struct {
	// cdnLifetime is the time for which a deleted channel's playlists can still arrive. It is 0 until a client has used a CDN.
	cdnLifetime time.Duration
	entries     []*faultEntry
	// causes omits the background faults.
	causes     []*faultEntry
	partitions []*faultEntry
	traces     []*faultEntry
}

func (l *faultLog) add(fault *history.Fault, at history.Time) {
	if !fault.IsEnd {
		entry := &faultEntry{Fault: fault, period: period{at, endOfTime}}
		if fault.DropsPackets && len(fault.UnreachableServers) > 0 {
			l.partitions = append(l.partitions, entry)
		}
		if fault.IsTrace {
			l.traces = append(l.traces, entry)
		}
		if l.entries = append(l.entries, entry); !fault.IsBackground {
			l.causes = append(l.causes, entry)
		}
		return
	}
	for _, entry := range slices.Backward(l.entries) {
		if entry.ID == fault.ID {
			entry.end = at
			return
		}
	}
}

// findLatest returns the last fault that started by the given time, or nil.
func (l *faultLog) findLatest(at history.Time) *faultEntry {
	for _, entry := range slices.Backward(l.causes) {
		if entry.start <= at {
			return entry
		}
	}
	return nil
}

// findTrace returns the trace that the host of channel replays, or nil.
func (l *faultLog) findTrace(channel string) *faultEntry {
	if index := slices.IndexFunc(l.traces, func(entry *faultEntry) bool { return entry.UplinkChannel == channel }); index >= 0 {
		return l.traces[index]
	}
	return nil
}

// findCause returns the fault to which an effect on channel at the given time belongs, or nil.
func (l *faultLog) findCause(channel string, at history.Time) *faultEntry {
	if trace := l.findTrace(channel); trace != nil && trace.start <= at {
		return trace
	}
	for _, entry := range slices.Backward(l.causes) {
		if entry.start <= at && !entry.IsTrace {
			return entry
		}
	}
	return nil
}

func (l *faultLog) hasOverlap(span period, isMatch func(*history.Fault) bool) bool {
	return slices.ContainsFunc(l.entries, func(entry *faultEntry) bool {
		return entry.start <= span.end && span.start <= entry.end && isMatch(entry.Fault)
	})
}

func (l *faultLog) isUnreachable(server string, span period) bool {
	return l.hasOverlap(span, func(fault *history.Fault) bool { return slices.Contains(fault.UnreachableServers, server) })
}

// WasUnreachable reports whether a fault had stopped one of servers at any time from start to end.
func (r *Report) WasUnreachable(servers []string, start, end history.Time) bool {
	return slices.ContainsFunc(servers, func(server string) bool { return r.faultLog.isUnreachable(server, period{start, end}) })
}

func (l *faultLog) isDeleted(channel string, span period) bool {
	span.start = span.start.Add(-l.cdnLifetime)
	return l.hasOverlap(span, func(fault *history.Fault) bool { return fault.DeletedChannel == channel || fault.DeletesAllChannels })
}

func (l *faultLog) mayDestroyMedia(channel string, span period) bool {
	return l.isDeleted(channel, span) || l.hasOverlap(span, func(fault *history.Fault) bool { return fault.MayDestroyMedia })
}

// summarize merges the repetitions of each fault.
func (l *faultLog) summarize() []FaultResult {
	var results []FaultResult
	for _, entry := range l.entries {
		index := slices.IndexFunc(results, func(result FaultResult) bool { return result.Label == entry.Label })
		if index < 0 {
			index, results = len(results), append(results, FaultResult{Label: entry.Label})
		}
		results[index].add(entry)
	}
	return results
}

// measurePartInterval handles the first sighting of a part.
func (c *checker) measurePartInterval(channel *channelState, advance observation) {
	previous := channel.lastAdvance
	if !previous.position.IsBefore(advance.position) {
		return
	}
	channel.lastAdvance = advance
	if fault := c.faults.findCause(channel.name, advance.time); fault != nil && channel.isProbed && previous.time != 0 {
		interval := advance.time.Sub(previous.time)
		if fault.PartInterval = max(fault.PartInterval, interval); fault.isOtherChannel(channel.name) {
			fault.OtherPartInterval = max(fault.OtherPartInterval, interval)
		}
		hadRecovered := previous.time.Sub(fault.end) > max(fault.Recovery+stableDuration, fault.Limits.Recovery)
		if interval >= minOutage && fault.end < advance.time {
			recovery := advance.time.Sub(fault.end)
			if hadRecovered {
				recovery = interval
			}
			fault.Recovery = max(fault.Recovery, recovery)
		}
	}
}

// measureFinalOutage reports a channel that had not resumed when its clients stopped.
func (c *checker) measureFinalOutage(channel *channelState) {
	limit := maxFinalOutage
	if c.faults.findTrace(channel.name) != nil {
		limit = maxFinalTraceOutage
	}
	if channel.isProbed && channel.lastRequestTime.Sub(channel.lastAdvance.time) > limit {
		c.report.StoppedChannels = append(c.report.StoppedChannels, channel.name)
		next := channel.lastAdvance
		next.position.Part, next.time = next.position.Part+1, channel.lastRequestTime
		c.measurePartInterval(channel, next)
	}
}

func (c *checker) measureLoss(channel *channelState, frameCount int, at history.Time) {
	c.report.LostFrameCount += frameCount
	if fault := c.faults.findCause(channel.name, at); fault != nil {
		if fault.LostFrameCount += frameCount; fault.isOtherChannel(channel.name) {
			fault.otherLostFrameCount += frameCount
		}
	}
}

// isUnshapedPlayer selects the viewers whose intervals and stalls only the servers and the player can cause.
func isUnshapedPlayer(viewer *viewerState) bool {
	return !viewer.IsShaped && !viewer.hasEnded && viewer.Client != history.ClientMinimal
}

// measureViewerInterval handles the arrival of media, or the end of the session.
func (c *checker) measureViewerInterval(viewer *viewerState, end history.Time) {
	if fault := c.faults.findCause(viewer.channelName, end); fault != nil && isUnshapedPlayer(viewer) && viewer.lastMediaTime != 0 {
		fault.ViewerInterval = max(fault.ViewerInterval, end.Sub(viewer.lastMediaTime))
	}
	viewer.lastMediaTime = max(viewer.lastMediaTime, end)
}

func (c *checker) measureStall(viewer *viewerState, display *history.Display) {
	if fault := c.faults.findCause(display.Channel, display.StartTime); fault != nil && isUnshapedPlayer(viewer) && viewer.lastDisplay != nil {
		fault.Stall = max(fault.Stall, display.StartTime.Sub(viewer.lastDisplay.EndTime))
	}
}
