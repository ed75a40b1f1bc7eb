package media

import (
	"fmt"
	"strings"
)

// The limits of a RungTarget.
const (
	minShortSide, maxShortSide         = 64, 2160
	minTargetBitrate, maxTargetBitrate = 100_000, 20_000_000
)

// RungTarget describes a rung that a transcoder is to produce, for a picture of any shape.
type RungTarget struct {
	// ShortSide is the height of a landscape picture, or the width of a portrait one.
	ShortSide int `json:"short_side"`
	// Bitrate is that of video and audio together, in bit/s.
	Bitrate int `json:"bitrate"`
}

const rungTargetFormat = "%dp:%dk"

// ParseRungTarget reads the form that String returns, such as "720p:2800k".
func ParseRungTarget(text string) (RungTarget, error) {
	var target RungTarget
	normalized := strings.ToLower(strings.TrimSpace(text))
	_, err := fmt.Sscanf(normalized, rungTargetFormat, &target.ShortSide, &target.Bitrate)
	if target.Bitrate *= 1000; err != nil || target.String() != normalized {
		return RungTarget{}, fmt.Errorf("rung is %.80q, expected a size and kbit/s, such as 720p:2800k", text)
	}
	return target, nil
}

func (t RungTarget) String() string {
	return fmt.Sprintf(rungTargetFormat, t.ShortSide, t.Bitrate/1000)
}

// ValidateRungTargets checks a ladder that comes from outside the cluster.
func ValidateRungTargets(ladder []RungTarget) error {
	if len(ladder) > MaxRungCount {
		return fmt.Errorf("ladder has %d rungs, limit %d", len(ladder), MaxRungCount)
	}
	for index, target := range ladder {
		switch {
		case target.ShortSide < minShortSide || target.ShortSide > maxShortSide || target.ShortSide%2 != 0:
			return fmt.Errorf("ladder[%d].short_side is %d, expected an even number from %d to %d", index, target.ShortSide, minShortSide, maxShortSide)
		case target.Bitrate < minTargetBitrate || target.Bitrate > maxTargetBitrate:
			return fmt.Errorf("ladder[%d].bitrate is %d, expected %d to %d bit/s", index, target.Bitrate, minTargetBitrate, maxTargetBitrate)
		case index > 0 && (target.ShortSide <= ladder[index-1].ShortSide || target.Bitrate <= ladder[index-1].Bitrate):
			return fmt.Errorf("ladder[%d] is %v after %v, expected ascending sizes and bitrates", index, target, ladder[index-1])
		}
	}
	return nil
}
