package status

import (
	"hash/crc32"
	"math/bits"
)

// Audience sums up the players' reports of the last 8 s. Its viewer counts are means over that time, so those of
// several nodes add up even if one player reports to all of them.
type Audience struct {
	// PlayerReportCount and PlayerStallCount count the CMCD reports, and those that reported a stall.
	PlayerReportCount int `json:"player_report_count,omitempty"`
	PlayerStallCount  int `json:"player_stall_count,omitempty"`
	// StallSourceMask has one bit for the hash of each client address with a stall. All nodes select the same bit.
	StallSourceMask uint32 `json:"stall_source_mask,omitempty"`
	// MissedSourceMask is the same for the addresses with a viewer who is late or has had no picture.
	MissedSourceMask uint32 `json:"missed_source_mask,omitempty"`
	// TimedViewerCount counts the viewers that report their viewing time, and OnTimeViewerCount those of them whose
	// picture is within the deadline of a deal.
	TimedViewerCount  float64 `json:"timed_viewer_count,omitempty"`
	OnTimeViewerCount float64 `json:"on_time_viewer_count,omitempty"`
	// UnstartedViewerCount counts the viewers that joined over 2 s ago and have had no picture.
	UnstartedViewerCount float64 `json:"unstarted_viewer_count,omitempty"`
}

// Add adds the counts of other.
func (a *Audience) Add(other Audience) {
	a.PlayerReportCount += other.PlayerReportCount
	a.PlayerStallCount += other.PlayerStallCount
	a.StallSourceMask |= other.StallSourceMask
	a.MissedSourceMask |= other.MissedSourceMask
	a.TimedViewerCount += other.TimedViewerCount
	a.OnTimeViewerCount += other.OnTimeViewerCount
	a.UnstartedViewerCount += other.UnstartedViewerCount
}

// AddStall counts a stall of the client with the given address.
func (a *Audience) AddStall(source []byte) {
	a.PlayerStallCount++
	a.StallSourceMask |= SelectSourceBit(source)
}

// SelectSourceBit returns the mask of one client address.
func SelectSourceBit(source []byte) uint32 { return 1 << (crc32.ChecksumIEEE(source) % 32) }

// CountMissedSources returns a lower bound on the number of client addresses in MissedSourceMask.
func (a *Audience) CountMissedSources() int { return bits.OnesCount32(a.MissedSourceMask) }

// CountStallSources returns a lower bound on the number of client addresses with a stall.
func (a *Audience) CountStallSources() int { return bits.OnesCount32(a.StallSourceMask) }

// EstimateDealReach returns the share of the reported viewing time that was on time, or nil if there is none.
func (a *Audience) EstimateDealReach() *float64 {
	if a.TimedViewerCount == 0 {
		return nil
	}
	return new(a.OnTimeViewerCount / a.TimedViewerCount)
}
