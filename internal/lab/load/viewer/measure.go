package viewer

import (
	"cmp"
	"time"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

// unshapedSet is the trace set of viewers without a trace.
const unshapedSet = "unshaped"

// Playback is media that was displayed at a constant rate from Start to End, with its true capture times.
type Playback struct {
	Start, End               time.Duration
	CaptureStart, CaptureEnd time.Duration
	// Bitrate is the rung's nominal rate in bit/s.
	Bitrate int
}

// Measure applies a Viewer's metrics to another player, such as a browser's, and adds them to result.
func Measure(config Config, intervals []Playback, result *report.Result) report.ViewerResult {
	var m meter
	m.initialize(&config, result)
	for _, interval := range intervals {
		m.addPlayback(span{interval.Start, interval.End}, span{interval.CaptureStart, interval.CaptureEnd}, interval.Bitrate)
	}
	return m.finish(config.computeCeiling(config.Leave))
}

func (m *meter) initialize(config *Config, result *report.Result) {
	key := report.GroupKey{Set: unshapedSet, Algorithm: cmp.Or(config.Player.Algorithm, player.DefaultAlgorithm).Name(), Audience: config.Audience}
	if key.Regions = config.Regions; config.Path.Trace != nil {
		key.Set, m.result.Trace = config.Path.Trace.Set, config.Path.Trace.Name
	}
	if config.Path.SharedLink != nil {
		key.Link = config.Path.SharedLink.Config().Name
	}
	m.url, m.latencies = config.Player.URL, report.Histogram{}
	m.group, m.result.GroupKey, m.session = result.Group(key), key, span{config.Join, config.Leave}
}

func (c *Config) computeCeiling(endTime time.Duration) trace.Ceiling {
	if c.Path.Trace == nil {
		return trace.Ceiling{DealReach: c.Stream.ComputeReach(endTime - c.Join)}
	}
	return c.Path.Trace.ComputeCeiling(cmp.Or(c.Stream, trace.ReferenceStream), c.Path.Offset+c.Join-c.Path.StartTime, endTime-c.Join)
}
