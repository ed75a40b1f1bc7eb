package player

import (
	"strconv"
	"strings"
	"time"
)

// ParseSendTime returns the time, on the edge's clock, that a playlist's Server-Timing field gives as "sent;dur=N" in
// milliseconds. It returns 0 if there is none. Proxies may add other metrics to the field.
func ParseSendTime(serverTiming string) time.Duration {
	return parseTimingMetric(serverTiming, "sent;dur=")
}

// maxUpstreamDelay exceeds that of any edge that can confirm a playlist.
const maxUpstreamDelay = time.Second

// ParseUpstreamDelay returns the time from the channel's writer to the edge, which a playlist's Server-Timing field gives
// as "upstream;dur=N" in milliseconds. It returns 0 if there is none, and at most 1 s.
func ParseUpstreamDelay(serverTiming string) time.Duration {
	return min(parseTimingMetric(serverTiming, "upstream;dur="), maxUpstreamDelay)
}

func parseTimingMetric(serverTiming, prefix string) time.Duration {
	const bitCount = 42 // Differences of such values fit in a time.Duration.
	for metric := range strings.SplitSeq(serverTiming, ",") {
		if digits, isFound := strings.CutPrefix(strings.TrimSpace(metric), prefix); isFound {
			if milliseconds, err := strconv.ParseUint(digits, 10, bitCount); err == nil {
				return time.Duration(milliseconds) * time.Millisecond
			}
		}
	}
	return 0
}

const (
	// Server delay counts as congestion beyond maxServerDelay. A full socket buffer delays the edge's send time too.
	maxServerDelay = 300 * time.Millisecond
	// meanSampleCount is the number of playlists over which the mean server delay decays.
	meanSampleCount = 16
	// peakDelayDecay is applied at each playlist, and halves the peak server delay in 14 s.
	peakDelayDecay = 0.99
	// A playlist that arrives within maxBackToBackTime of a media byte has waited behind that byte.
	maxBackToBackTime = 10 * time.Millisecond
)

// sendClock divides a playlist's lag into the server delay, before the edge sent it, and the lag on the viewer's
// link. Only the second can be a queue that a lower bitrate would shorten (journal/player-server-delay.md).
type sendClock struct {
	connection ConnectionID
	// offset is the arrival time minus the send time of a playlist that meets no queue.
	offset time.Duration
	// minSample is the least such difference on the connection. Unlike offset it owes nothing to the live clock, which it can
	// therefore correct.
	minSample time.Duration
	// serverDelay is that of the newest playlist, and peakServerDelay its decaying maximum.
	serverDelay, peakServerDelay, meanServerDelay time.Duration
}

// removeQueueingDelay returns the time at which a playlist that arrived at now would have arrived on an idle link.
func (c *sendClock) removeQueueingDelay(now time.Duration, answered reload) time.Duration {
	if answered.sendTime == 0 || answered.connection != c.connection {
		return now
	}
	return min(now, answered.sendTime+c.minSample)
}

// measureLinkLag returns the share of lag that is due to the link, for a playlist that arrived at
// now, idleTime after a media byte.
func (c *sendClock) measureLinkLag(now time.Duration, answered reload, lag, idleTime time.Duration) time.Duration {
	linkLag := lag
	if answered.sendTime != 0 {
		sample := now - answered.sendTime
		if answered.connection != c.connection {
			c.connection, c.offset, c.minSample = answered.connection, sample-lag, sample // Another edge has another clock.
		}
		c.minSample = min(c.minSample, sample)
		// linkLag is between 0 and lag. Keeping it there also follows the drift and the steps of either clock.
		c.offset = min(max(c.offset, sample-lag), sample)
		linkLag = max(sample-c.offset, lag-maxServerDelay)
	}
	previousDelay := c.serverDelay
	c.serverDelay = lag - linkLag
	c.peakServerDelay = max(c.serverDelay, time.Duration(peakDelayDecay*float64(c.peakServerDelay)))
	c.meanServerDelay += (c.serverDelay - c.meanServerDelay) / meanSampleCount
	if idleTime <= maxBackToBackTime && previousDelay > c.serverDelay {
		// The previous part left the edge later, so it occupied the link for that much longer.
		linkLag = max(0, linkLag-(previousDelay-c.serverDelay))
	}
	return linkLag
}
