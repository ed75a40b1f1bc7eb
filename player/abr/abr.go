// Package abr chooses rungs. Times are in seconds and rates in bit/s.
package abr

import (
	"cmp"
	"math/bits"

	"vaselka/player/estimator"
)

// State is what a player knows when it decides about one part.
type State struct {
	Now float64
	// Bitrates is the ladder, in ascending order.
	Bitrates []float64
	// Rung is the rung in use. In ReviseRung it is that of the part.
	Rung int
	// MaxRung is the highest rung that the application and the edge allow. The player enforces it.
	MaxRung    int
	Throughput float64
	// RecentThroughput is that of the last part alone.
	RecentThroughput        float64
	RoundTrip, MinRoundTrip float64

	Buffer     float64
	Latency    float64
	Rate       float64
	StallCount int

	PartDuration     float64
	SegmentPartCount int
	// PartIndex is the part's number in its segment.
	PartIndex int
	// Lag is the time since the part's earliest possible arrival. It is negative for a future part.
	Lag float64
	// PrecedesJoin reports that the part existed when the player joined the channel.
	PrecedesJoin bool
	// OldestLag is the lag of the oldest outstanding part, or 0.
	OldestLag float64
	// ServerDelay is the most lag that recent playlists, or the outstanding parts, had before they left the edge.
	ServerDelay float64
	// MinLatency is the age of a part's first frame at its earliest possible arrival.
	MinLatency float64
	// MaxSourceDelay is the most that the time from capture to ingest may take of the deadline.
	MaxSourceDelay float64
	// QueuedByteCount is the number of bytes that outstanding requests are still expected to bring.
	QueuedByteCount float64
	// Transfer is the part's response so far. It is set in ReviseRung, if the part has been requested.
	Transfer estimator.Sample
}

// Selector chooses rungs.
type Selector interface {
	// SelectRung returns the rung of the segment that is about to be requested.
	SelectRung(state *State) int
	// ReviseRung is called at least every 100 ms while the next part that playback needs is overdue. A result below
	// State.Rung abandons the download, and fetches from the segment's keyframe again on that rung.
	ReviseRung(state *State) int
	// ShouldSkip reports whether to leave out the rest of the segment, from an overdue part that is about to be requested.
	ShouldSkip(state *State) bool
	// ObserveTransfer is called after each part.
	ObserveTransfer(sample *estimator.Sample)
}

// SegmentDuration returns the duration of a typical segment.
func (s *State) SegmentDuration() float64 { return s.PartDuration * float64(s.SegmentPartCount) }

// FindHighestRung returns the highest rung whose bitrate is at most limit, or the lowest rung.
func (s *State) FindHighestRung(limit float64) int {
	rung := len(s.Bitrates) - 1
	for rung > 0 && s.Bitrates[rung] > limit {
		rung--
	}
	return rung
}

// RungSet is a set of rung indexes.
type RungSet uint8

// Add adds rung to the set.
func (s *RungSet) Add(rung int) { *s |= 1 << rung }

// HasAll reports whether the set holds every rung below rungCount.
func (s RungSet) HasAll(rungCount int) bool { return bits.TrailingZeros8(^uint8(s)) >= rungCount }

// FindNearestOther returns the highest rung up to rung that is not in the set, or else the lowest one above it. If
// the set holds all rungCount rungs, it returns rung.
func (s RungSet) FindNearestOther(rung, rungCount int) int {
	for lower := rung; lower >= 0; lower-- {
		if s&(1<<lower) == 0 {
			return lower
		}
	}
	for higher := rung + 1; higher < rungCount; higher++ {
		if s&(1<<higher) == 0 {
			return higher
		}
	}
	return rung
}

// PlaybackRate returns the playback rate, or 1 during a stall.
func (s *State) PlaybackRate() float64 { return cmp.Or(s.Rate, 1) }
