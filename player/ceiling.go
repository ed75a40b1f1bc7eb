package player

import (
	"strconv"
	"strings"
)

// ParseBitrateCeiling returns the bitrate in bit/s that a CMSD-Dynamic field (CTA-5006) gives as "mb", or 0 if there
// is none. Each server on the path adds a member to the field, and the lowest ceiling counts.
func ParseBitrateCeiling(cmsdDynamic string) (bitrate int) {
	const kbpsBitCount = 21 // The result fits in 32 bits.
	for member := range strings.SplitSeq(cmsdDynamic, ",") {
		for parameter := range strings.SplitSeq(member, ";") {
			if digits, isFound := strings.CutPrefix(strings.TrimSpace(parameter), "mb="); isFound {
				if kbps, err := strconv.ParseUint(digits, 10, kbpsBitCount); err == nil {
					bitrate = selectLowerLimit(bitrate, max(1, 1000*int(kbps)))
				}
			}
		}
	}
	return bitrate
}

// selectLowerLimit returns the lower of two limits, where 0 stands for none.
func selectLowerLimit(a, b int) int {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// HandleBitrateCeiling reports the result of ParseBitrateCeiling for a RequestPlaylist, before HandlePlaylist. The
// ceiling applies from the next segment, until a playlist arrives without it. It causes no action.
func (p *Player) HandleBitrateCeiling(request RequestID, bitrate int) {
	if index := p.findReload(request); index >= 0 {
		p.reloads[index].bitrateCeiling = bitrate
	}
}

// SetMaxBitrate changes Config.MaxBitrate from the next segment on. It causes no action.
func (p *Player) SetMaxBitrate(bitrate int) { p.config.MaxBitrate = max(0, bitrate) }

// findMaxRung returns the highest rung within the application's and the edge's limits, or else the lowest rung.
func (p *Player) findMaxRung() int {
	limit, rung := selectLowerLimit(p.config.MaxBitrate, p.bitrateCeiling), len(p.bitrates)-1
	for limit > 0 && rung > 0 && p.bitrates[rung] > float64(limit) {
		rung--
	}
	return rung
}
