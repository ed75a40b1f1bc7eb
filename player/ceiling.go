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

// findMaxRung returns the highest rung within the application's and the edge's limits, or else the lowest rung.
func (s *session) findMaxRung() int {
	return s.findHighestRung(selectLowerLimit(s.config.MaxBitrate, s.bitrateCeiling))
}

// countAllowedRungs returns the number of rungs within Config.MaxBitrate, which is at least 1.
func (s *session) countAllowedRungs() int { return s.findHighestRung(s.config.MaxBitrate) + 1 }

// findHighestRung returns the highest rung of at most limit bit/s, or else the lowest rung. A limit of 0 stands for none.
func (s *session) findHighestRung(limit int) int {
	rung := len(s.bitrates) - 1
	for limit > 0 && rung > 0 && s.bitrates[rung] > float64(limit) {
		rung--
	}
	return rung
}
