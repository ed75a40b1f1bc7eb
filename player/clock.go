package player

import "time"

const (
	// clockWindow is the period after which the clock may move its offset later.
	clockWindow = 10 * time.Second
	// driftDivisor lets the offset follow a difference of 500 ppm between the encoder's clock and the device's.
	driftDivisor = 2000
	// A window of at least minSteadySampleCount playlists, each later than maxSteadyLag, shows that the source itself
	// has become slower. A queue on the viewer's link cannot cause that, since it also lowers the playlist rate.
	minSteadySampleCount = 25
	maxSteadyLag         = 500 * time.Millisecond
)

// liveClock maps program dates to the driver's clock, using only the arrival times of playlists. The least delay
// ever seen between a part's date and its arrival is the path without queueing, and any excess is lag.
type liveClock struct {
	isSet bool
	// hasMediaSample is false while the offset rests on gaps alone, whose times are less exact.
	hasMediaSample bool
	// needsRoundTrip reports that the offset has taken in a lag, part of which may be a longer round trip.
	needsRoundTrip bool
	// offset is the earliest arrival time of a part minus the date of its end.
	offset time.Duration
	// sourceDelay is the share of offset that the playlist attributes to the time from capture to ingest.
	sourceDelay time.Duration
	// upstreamShare is the share that edges have attributed to the time from the writer to themselves, and that no sample has
	// removed. Behind a CDN, successive playlists come from edges with different delays.
	upstreamShare time.Duration
	// upstreamDelay counts towards the latency. It is the largest recently reported delay, but at most upstreamShare.
	upstreamDelay, upstreamExpiryTime time.Duration
	// A discontinuity may change the encoder's clock, so parts before epochStart keep previousOffset.
	epochStart     Position
	previousOffset time.Duration
	// lastPart is that of the previous sample.
	lastPart Part
	// joinError is how much too late offset may still be. The first playlist's newest part is up to one part duration
	// old, and each further sample is assumed to halve that.
	joinError time.Duration

	windowEnd         time.Duration
	windowMinLag      time.Duration
	windowSampleCount int
}

// addSample records that playlist, which lists a new part, arrived at now from an edge that is reportedDelay from the writer.
// It returns that part's lag.
func (c *liveClock) addSample(now time.Duration, playlist *Playlist, reportedDelay time.Duration) time.Duration {
	c.followUpstreamDelay(now, reportedDelay)
	last := playlist.lastPart()
	sample := now - last.Date - last.Duration
	if c.joinError /= 2; !c.isSet {
		c.joinError = playlist.partTarget
	}
	if !c.isSet || last.Timeline != c.lastPart.Timeline || last.DiscontinuityCount != c.lastPart.DiscontinuityCount {
		c.startEpoch(now, sample, playlist)
	} else {
		c.followSourceDelay(playlist)
		c.followCorrection(sample, playlist)
	}
	c.lastPart = *last
	switch {
	case last.IsGap && !c.hasMediaSample:
		c.offset = min(c.offset, sample)
		return 0
	case last.IsGap:
		return 0 // A gap is published at a deadline, not when its media would have been.
	case !c.hasMediaSample:
		c.offset, c.hasMediaSample = sample, true
	}
	c.upstreamShare = max(reportedDelay, c.upstreamShare-max(0, c.offset-sample))
	c.setUpstreamDelay(min(c.upstreamDelay, c.upstreamShare))
	c.offset = min(c.offset, sample)
	c.windowMinLag = min(c.windowMinLag, sample-c.offset)
	c.windowSampleCount++
	if now >= c.windowEnd {
		if c.windowSampleCount < minSteadySampleCount || c.windowMinLag < maxSteadyLag {
			c.windowMinLag = min(c.windowMinLag, clockWindow/driftDivisor)
		} else {
			c.needsRoundTrip = true
		}
		c.offset += c.windowMinLag
		c.startWindow(now)
	}
	return sample - c.offset
}

// followSourceDelay moves the arrival times with the source delay, which leaves the capture times as they are.
func (c *liveClock) followSourceDelay(playlist *Playlist) {
	change := playlist.sourceDelay - c.sourceDelay
	c.offset, c.previousOffset, c.sourceDelay = c.offset+change, c.previousOffset+change, playlist.sourceDelay
}

// followUpstreamDelay moves the arrival times later by any excess of delay over upstreamShare. Earlier ones need a sample,
// because the edge may only have corrected an overestimate, and an offset that is too small would pass for a queue.
func (c *liveClock) followUpstreamDelay(now, delay time.Duration) {
	increase := max(0, delay-c.upstreamShare)
	c.offset, c.upstreamShare = c.offset+increase, c.upstreamShare+increase
	if delay >= c.upstreamDelay || now >= c.upstreamExpiryTime {
		c.setUpstreamDelay(delay)
		c.upstreamExpiryTime = now + clockWindow
	}
}

// setUpstreamDelay leaves the capture times of the previous epoch as they are.
func (c *liveClock) setUpstreamDelay(delay time.Duration) {
	c.previousOffset, c.upstreamDelay = c.previousOffset+delay-c.upstreamDelay, delay
}

// followCorrection handles a date that steps back without a discontinuity. The earlier dates were too recent by that
// step, and so the offset may be too small by as much.
func (c *liveClock) followCorrection(sample time.Duration, playlist *Playlist) {
	next := playlist.findPart(getFollowingPosition(c.lastPart.Position))
	step := c.lastPart.Date + c.lastPart.Duration - next.Date
	if step > 0 {
		c.offset = min(c.offset+step, max(c.offset, sample))
	}
	if step > playlist.partTarget/2 {
		c.epochStart, c.previousOffset = next.Position, c.offset-step
	}
}

func (c *liveClock) startEpoch(now, sample time.Duration, playlist *Playlist) {
	last := playlist.lastPart()
	c.previousOffset = c.offset
	c.followSourceDelay(playlist)
	if !c.isSet || sample-c.offset > maxSteadyLag {
		c.offset, c.needsRoundTrip = sample, c.isSet
	}
	for _, part := range playlist.Parts {
		if c.isSet && part.DiscontinuityCount == last.DiscontinuityCount {
			c.epochStart = part.Position
			break
		}
	}
	c.isSet = true
	c.startWindow(now)
}

func (c *liveClock) startWindow(now time.Duration) {
	c.windowEnd, c.windowMinLag, c.windowSampleCount = now+clockWindow, Never, 0
}

// earliestArrival returns the time at which the part's first byte arrives if it is requested in advance and
// meets no queue.
func (c *liveClock) earliestArrival(part *Part) time.Duration {
	if part.Position.IsBefore(c.epochStart) {
		return part.Date + part.Duration + c.previousOffset
	}
	return part.Date + part.Duration + c.offset
}

// liveDate returns the end date of the newest media that could have arrived by now.
func (c *liveClock) liveDate(now time.Duration) time.Duration { return now - c.offset }
