package scenario

import (
	"fmt"
	"math"
	"time"

	"go.yaml.in/yaml/v3"

	"vaselka/internal/media"
)

// ReferenceSourceDelay is the time from capture to ingest that the reference benchmark charges.
const ReferenceSourceDelay = 300 * time.Millisecond

// MaxSourceDelay bounds Channels.SourceDelay.
const MaxSourceDelay = 2500 * time.Millisecond

const maxKbps = 100_000

// SourceClock says whether encoders report capture times.
type SourceClock string

const (
	// SourceClockTrusted lets the origin measure the source delay.
	SourceClockTrusted SourceClock = "trusted"
	// SourceClockNone leaves the origin with its default, whatever the true delay is.
	SourceClockNone SourceClock = "none"
)

// DurationRange is written as {min: 100ms, max: 900ms}, as [100ms, 900ms], or as one duration.
type DurationRange struct {
	Min time.Duration `yaml:"min"`
	Max time.Duration `yaml:"max"`
}

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *DurationRange) UnmarshalYAML(node *yaml.Node) error {
	var pair []time.Duration
	var bounds map[string]*time.Duration
	switch {
	case node.Decode(&r.Min) == nil:
		r.Max = r.Min
	case node.Decode(&pair) == nil && len(pair) == 2:
		r.Min, r.Max = pair[0], pair[1]
	case node.Decode(&bounds) == nil && len(bounds) == 2 && bounds["min"] != nil && bounds["max"] != nil:
		r.Min, r.Max = *bounds["min"], *bounds["max"]
	default:
		return fmt.Errorf("found %s, expected a duration or a range, such as {min: 100ms, max: 900ms}", describeNode(node))
	}
	return nil
}

func (r DurationRange) String() string { return fmt.Sprintf("%v to %v", r.Min, r.Max) }

// SelectSourceDelay returns the true source delay of the channel with the given number. Multiples of the golden ratio
// spread any number of channels evenly over nine values in the range, and the first has its middle.
func (c Channels) SelectSourceDelay(number int) time.Duration {
	const valueCount = 9 // A simulation holds one set of playlists for each.
	_, share := math.Modf(0.5 + float64(number-1)*math.Phi)
	return c.SourceDelay.Min + (c.SourceDelay.Max-c.SourceDelay.Min)*time.Duration(share*valueCount)/(valueCount-1)
}

func (c Channels) validateSource(v *validator) {
	delay := c.SourceDelay
	v.require(delay.Min >= 0 && delay.Min <= delay.Max && delay.Max <= MaxSourceDelay, "channels.source_delay", delay,
		fmt.Sprintf("an ascending range within 0s to %v", MaxSourceDelay))
	requireOneOf(v, "channels.source_clock", c.SourceClock, SourceClockTrusted, SourceClockNone)
	requireRange(v, "channels.audio_kbps", c.AudioKbps, 0, maxKbps)
	v.require(len(c.LadderKbps) <= media.MaxRungCount, "channels.ladder_kbps", c.LadderKbps,
		fmt.Sprintf("at most %d rungs", media.MaxRungCount))
	previousKbps := 0
	for index, kbps := range c.LadderKbps {
		requireRange(v, fmt.Sprintf("channels.ladder_kbps[%d]", index), kbps, previousKbps+1, maxKbps)
		previousKbps = kbps
	}
}
