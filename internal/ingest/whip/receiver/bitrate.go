package receiver

import "time"

// These are in bit/s.
const (
	// StartBitrate is enough for 720p.
	StartBitrate = 1_500_000
	minBitrate   = 100_000
	maxBitrate   = 3_000_000
)

// journal/whip-bitrate.md has the effect of each parameter.
const (
	// A longer queue than maxQueueSeconds means congestion. The bitrate is then utilization of the rate at which packets
	// arrive, less what empties the queue in drainSeconds.
	maxQueueSeconds = 0.1
	utilization     = 0.7
	drainSeconds    = 1.0
	// Without congestion the bitrate grows, unless the encoder uses less than half of it.
	growthPerSecond = 0.2
	// averagingSeconds is the time constant of the arrival rate.
	averagingSeconds = 0.3
)

// bitrateController decides the bitrate of a sender that accepts one. A browser's own controller is made for calls, and
// drops frames to avoid a delay of a few hundred milliseconds, which a show can afford. The receiver also notices an
// outage while it lasts, and sees the uplink's full rate while the queue drains.
type bitrateController struct {
	bitrate, arrivalRate float64
	// byteCount counts the bytes that have arrived since updateTime.
	byteCount  int
	updateTime time.Duration
}

func newBitrateController(now time.Duration) bitrateController {
	return bitrateController{bitrate: StartBitrate, arrivalRate: StartBitrate, updateTime: now}
}

func (c *bitrateController) update(now, queueDelay time.Duration) {
	seconds := (now - c.updateTime).Seconds()
	c.arrivalRate = (c.arrivalRate*averagingSeconds + 8*float64(c.byteCount)) / (averagingSeconds + seconds)
	c.byteCount, c.updateTime = 0, now
	if excess := queueDelay.Seconds() - maxQueueSeconds; excess > 0 {
		c.bitrate = utilization * c.arrivalRate * (1 - excess/drainSeconds)
	} else if c.bitrate < 2*c.arrivalRate {
		c.bitrate *= 1 + growthPerSecond*seconds
	}
	c.bitrate = min(max(c.bitrate, minBitrate), maxBitrate)
}
