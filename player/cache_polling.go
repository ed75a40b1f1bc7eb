package player

import "time"

// nginx does not wake the requests that wait for one object: each looks for it again after pollPeriod. A fifth of the responses
// are then that late on an idle link, which no lower bitrate changes (journal/cdn-player.md).
const (
	pollPeriod = 500 * time.Millisecond
	// A playlist may have waited for a poll if it took from minPollWait to maxPollWait beyond the round trip.
	minPollWait, maxPollWait = 350 * time.Millisecond, 620 * time.Millisecond
	// A cache polls if over minPollShare of about the last pollSampleCount playlists did, and were followed by a timely one.
	minPollShare    = 0.05
	pollSampleCount = 64
	// maxStandingLag is the time without a timely playlist after which the lag is a queue on the link after all.
	maxStandingLag = 1500 * time.Millisecond
)

// pollDetector recognizes a cache that polls. A queue on the link differs from it by delaying consecutive playlists alike.
type pollDetector struct {
	share                float64
	lastTimelyTime       time.Duration
	wasPolled, isPolling bool
}

// addPlaylist takes a playlist's lag on the link, and the time for which its request waited beyond the round trip.
func (d *pollDetector) addPlaylist(now, lag, waitTime time.Duration) {
	d.share -= d.share / pollSampleCount
	if lag < maxCacheDelay {
		if d.lastTimelyTime = now; d.wasPolled {
			d.share += 1.0 / pollSampleCount
		}
	}
	d.wasPolled = waitTime > minPollWait && waitTime < maxPollWait && lag > maxCDNLag
	d.isPolling = d.share > minPollShare && now-d.lastTimelyTime < maxStandingLag
}

// getAllowance returns the delay of any response that counts as the cache's.
func (d *pollDetector) getAllowance() time.Duration {
	if d.isPolling {
		return pollPeriod
	}
	return 0
}
