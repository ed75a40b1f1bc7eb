package edge

import (
	"time"

	"vaselka/internal/media"
)

const (
	// stepUpDuration is the time in which a player that has joined, or whose ceiling has risen, finds its rung.
	stepUpDuration = 5 * time.Second
	// stepDownDuration is the time after which a player above its ceiling is taken to ignore it.
	stepDownDuration = 3 * time.Second
	// requestWindow is the time constant of playback.requestedDuration.
	requestWindow = 2 * time.Second
)

// playback is what a connection's media requests show of its player.
type playback struct {
	ladder      media.Ladder
	rungIndex   int
	lastRequest time.Time
	// requestedDuration is a decaying sum of the media requested.
	requestedDuration time.Duration
	// isHTTP2 means that the connection carries all of its viewer's media.
	isHTTP2 bool
	// limitedAt is when the player joined or was last at its ceiling, and compliantAt when it was last not above it.
	limitedAt, compliantAt time.Time
}

// updateDemand is called once per reportInterval, with the fair bitrate that was in force.
func (p *playback) updateDemand(now time.Time, fairBitrate float64) demand {
	if p.ladder == nil {
		return typicalDemand
	}
	topIndex, bitrate := len(p.ladder)-1, float64(p.ladder[p.rungIndex].Bitrate)
	if lowestCeiling := selectCeiling(p.ladder, fairBitrate, 1); lowestCeiling < topIndex && p.rungIndex >= lowestCeiling {
		p.limitedAt = now
	}
	if p.rungIndex <= selectCeiling(p.ladder, fairBitrate, 0) {
		p.compliantAt = now
	}
	result := demand{weight: 1, minBitrate: bitrate, maxBitrate: bitrate}
	if !p.isHTTP2 {
		result.weight = min(p.requestedDuration.Seconds()/requestWindow.Seconds(), 1)
	}
	p.requestedDuration -= p.requestedDuration / (requestWindow / reportInterval)
	if now.Sub(p.compliantAt) < stepDownDuration {
		result.minBitrate = float64(p.ladder[0].Bitrate)
		if now.Sub(p.limitedAt) < stepUpDuration {
			result.maxBitrate = float64(p.ladder[topIndex].Bitrate)
		}
	}
	return result
}
