package checker

import (
	"slices"
	"time"

	"vaselka/internal/lab/check/history"
)

// minOutage is the shortest interval between parts that counts as an outage, from which a channel recovers.
const minOutage = 400 * time.Millisecond

type faultEntry struct {
	*history.Fault
	period
	Effect
}

// faultLog lists faults in the order in which they started. An effect belongs to the latest fault before its end.
type faultLog struct {
	entries []*faultEntry
	// causes omits the background faults.
	causes     []*faultEntry
	partitions []*faultEntry
}

func (l *faultLog) add(fault *history.Fault, at history.Time) {
	if !fault.IsEnd {
		entry := &faultEntry{Fault: fault, period: period{at, endOfTime}}
		if fault.DropsPackets && len(fault.UnreachableServers) > 0 {
			l.partitions = append(l.partitions, entry)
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
	if fault := c.faults.findLatest(advance.time); fault != nil && channel.isProbed && previous.time != 0 {
		interval := advance.time.Sub(previous.time)
		fault.PartInterval = max(fault.PartInterval, interval)
		if interval >= minOutage && fault.end < advance.time {
			fault.Recovery = max(fault.Recovery, advance.time.Sub(fault.end))
		}
	}
}

// measureFinalOutage reports a channel that had not resumed when its clients stopped.
func (c *checker) measureFinalOutage(channel *channelState) {
	const maxFinalOutage = 2 * time.Second
	if channel.isProbed && channel.lastRequestTime.Sub(channel.lastAdvance.time) > maxFinalOutage {
		c.report.StoppedChannels = append(c.report.StoppedChannels, channel.name)
		next := channel.lastAdvance
		next.position.Part, next.time = next.position.Part+1, channel.lastRequestTime
		c.measurePartInterval(channel, next)
	}
}

func (c *checker) measureLoss(frameCount int, at history.Time) {
	c.report.LostFrameCount += frameCount
	if fault := c.faults.findLatest(at); fault != nil {
		fault.LostFrameCount += frameCount
	}
}

// isUnshapedPlayer selects the viewers whose intervals and stalls only the servers and the player can cause.
func isUnshapedPlayer(viewer *viewerState) bool {
	return !viewer.IsShaped && !viewer.hasEnded && viewer.Client != history.ClientMinimal
}

// measureViewerInterval handles the arrival of media, or the end of the session.
func (c *checker) measureViewerInterval(viewer *viewerState, end history.Time) {
	if fault := c.faults.findLatest(end); fault != nil && isUnshapedPlayer(viewer) && viewer.lastMediaTime != 0 {
		fault.ViewerInterval = max(fault.ViewerInterval, end.Sub(viewer.lastMediaTime))
	}
	viewer.lastMediaTime = max(viewer.lastMediaTime, end)
}

func (c *checker) measureStall(viewer *viewerState, display *history.Display) {
	if fault := c.faults.findLatest(display.StartTime); fault != nil && isUnshapedPlayer(viewer) && viewer.lastDisplay != nil {
		fault.Stall = max(fault.Stall, display.StartTime.Sub(viewer.lastDisplay.EndTime))
	}
}
