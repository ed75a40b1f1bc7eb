package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"vaselka/internal/lab/network/shaper"
)

// The limits are above the largest deployment that the system is designed for, and refuse typing errors quickly.
const (
	maxDuration     = 24 * time.Hour
	maxChannelCount = 100_000
	maxViewerCount  = 100_000_000
	maxProbeCount   = 20_000
	maxNodeCount    = 1000
	maxFlowCount    = 100_000
	maxWeight       = 1e9
	maxMbps         = 1e9
	// minMeanInterval bounds the rate of session starts per viewer.
	minMeanInterval = time.Second
)

// MaxJitter bounds each field of Jitter.
const MaxJitter = time.Second

var channelPrefixPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,39}$`)

// validator collects one error per invalid field.
type validator struct {
	lines  fieldLines
	errors []error
}

func (v *validator) require(isValid bool, path string, value any, expected string) {
	if isValid {
		return
	}
	err := fmt.Errorf("%s is missing, expected %s", path, expected)
	if line, isPresent := v.lines[path]; isPresent {
		err = fmt.Errorf("line %d: %s is %v, expected %s", line, path, value, expected)
	}
	v.errors = append(v.errors, err)
}

func requireRange[T cmp.Ordered](v *validator, path string, value, low, high T) {
	v.require(value >= low && value <= high, path, value, fmt.Sprintf("%v to %v", low, high))
}

func requireOneOf[T ~string](v *validator, path string, value T, allowed ...T) {
	v.require(slices.Contains(allowed, value), path, fmt.Sprintf("%q", value), fmt.Sprintf("one of %v", allowed))
}

func (v *validator) requireWeights(path string, weights map[string]float64) {
	sum := 0.0
	for _, name := range slices.Sorted(maps.Keys(weights)) {
		v.lines[path+"."+name] = v.lines[path]
		requireRange(v, path+"."+name, weights[name], 0, maxWeight)
		sum += weights[name]
	}
	v.require(len(weights) == 0 || sum != 0, path, weights, "a weight above 0")
}

func (s *Scenario) validate(lines fieldLines) error {
	v := &validator{lines: lines}
	requireRange(v, "duration", s.Duration, time.Second, maxDuration)
	if len(v.errors) > 0 {
		return v.errors[0] // Most other ranges depend on the duration.
	}
	requireOneOf(v, "protocol", s.Protocol, Protocols...)
	requireOneOf(v, "shaper", s.Shaper, ShaperStream, ShaperPacket, ShaperNone)
	requireRange(v, "channels.count", s.Channels.Count, 1, maxChannelCount)
	requireRange(v, "channels.popular_per_shard", s.Channels.PopularPerShard, 0, 100)
	requireRange(v, "channels.zipf_exponent", s.Channels.ZipfExponent, 0, 10)
	v.require(channelPrefixPattern.MatchString(s.Channels.Prefix), "channels.prefix",
		fmt.Sprintf("%q", s.Channels.Prefix), "1 to 40 lowercase letters, digits and hyphens")
	s.Channels.validateSource(v)
	s.validateHosts(v)
	s.Traces.validate(v)
	requireOneOf(v, "tcp.congestion_control", s.TCP.CongestionControl,
		shaper.CongestionControlBBR, shaper.CongestionControlCUBIC)
	requireRange(v, "tcp.unsent_limit", s.TCP.UnsentLimit, 0, 1<<30)
	requireRange(v, "jitter.edge", s.Jitter.Edge, 0, MaxJitter)
	requireRange(v, "jitter.client", s.Jitter.Client, 0, MaxJitter)
	requireRange(v, "verified_share", s.VerifiedShare, 0, 1)
	requireRange(v, "probes", s.ProbeCount, 0, maxProbeCount)
	requireRange(v, "history.viewers", s.History.ViewerCount, 0, maxViewerCount)
	s.Cluster.validate(v)
	v.require(len(s.Audiences) > 0, "audiences", "empty", "a list of at least one audience")
	for index := range s.Audiences {
		s.validateAudience(v, index)
		s.validateClient(v, index)
	}
	for index := range s.Links {
		s.validateLink(v, index)
	}
	for index := range s.CDNs {
		s.validateCDN(v, index)
	}
	for index := range s.Faults {
		s.validateFault(v, index)
	}
	return errors.Join(v.errors...)
}

func (t Traces) validate(v *validator) {
	v.requireWeights("traces.mix", t.Mix)
	if t.Half != "" {
		requireOneOf(v, "traces.half", t.Half, "tuning", "held-out")
	}
	if steady := t.Steady; steady != nil {
		v.require(t.Directory == "", "traces.directory", t.Directory, "no directory, because traces.steady is set")
		requireRange(v, "traces.steady.min_mbps", steady.MinMbps, 0.001, maxMbps)
		requireRange(v, "traces.steady.max_mbps", steady.MaxMbps, steady.MinMbps, maxMbps)
		requireRange(v, "traces.steady.min_rtt", steady.MinRTT, time.Millisecond, time.Minute)
		requireRange(v, "traces.steady.max_rtt", steady.MaxRTT, steady.MinRTT, time.Minute)
	}
}

func (c Cluster) validate(v *validator) {
	requireRange(v, "cluster.controls", c.ControlCount, 1, 7)
	requireRange(v, "cluster.origins", c.OriginCount, 2, maxNodeCount)
	requireRange(v, "cluster.relays", c.RelayCount, 0, maxNodeCount)
	requireRange(v, "cluster.edges", c.EdgeCount, 1, maxNodeCount)
	requireRange(v, "cluster.regions", c.RegionCount, 0, maxRegionCount)
	requireRange(v, "cluster.ingests", c.IngestCount, 0, maxNodeCount)
	requireRange(v, "cluster.archivers", c.ArchiverCount, 0, maxNodeCount)
	requireRange(v, "cluster.routers", c.RouterCount, 1, maxNodeCount)
	for index, link := range c.Links {
		link.validate(v, fmt.Sprintf("cluster.links[%d].", index))
	}
}

func (s *Scenario) validateAudience(v *validator, index int) {
	audience, path := s.Audiences[index], fmt.Sprintf("audiences[%d].", index)
	requireRange(v, path+"viewers", audience.ViewerCount, 1, maxViewerCount)
	requireRange(v, path+"end", audience.End, 0, s.Duration)
	v.require(audience.Start >= 0 && audience.Start < audience.End, path+"start", audience.Start,
		fmt.Sprintf("a time before the end at %v", audience.End))
	requireRange(v, path+"ramp", audience.Ramp, 0, max(0, audience.End-audience.Start))
	requireRange(v, path+"channel", audience.Channel, 0, max(0, s.Channels.Count))
	requireRange(v, path+"region", audience.Region, 0, max(0, s.Cluster.RegionCount))
	if audience.MeanStay != 0 {
		requireRange(v, path+"mean_stay", audience.MeanStay, minMeanInterval, maxDuration)
	}
	if audience.MeanSwipeInterval != 0 {
		requireRange(v, path+"mean_swipe_interval", audience.MeanSwipeInterval, minMeanInterval, maxDuration)
	}
	if audience.Rewinds {
		v.require(audience.End < s.Duration, path+"end", audience.End, "the time of the rewind, before the duration")
		v.require(audience.Client == "" && audience.Link == "", path+"rewind", true, "no rewind with a client or a link")
	}
	requireRange(v, path+"max_bitrate_kbps", audience.MaxBitrateKbps, 0, maxKbps)
	v.requireWeights(path+"abr", audience.ABR)
	if audience.Link != "" {
		v.require(s.FindLink(audience.Link) >= 0, path+"link", audience.Link, "the name of an entry of links")
		v.require(s.Shaper != ShaperNone, path+"link", audience.Link, "no link, because shaper is none")
	}
}

func (s *Scenario) validateLink(v *validator, index int) {
	link, path := s.Links[index], fmt.Sprintf("links[%d].", index)
	v.require(link.Name != "" && s.FindLink(link.Name) == index, path+"name", link.Name, "a unique name")
	requireRange(v, path+"queue", link.Queue, time.Millisecond, time.Minute)
	v.require(len(link.Capacity) > 0, path+"capacity", "empty", "a list of at least one step")
	for stepIndex, step := range link.Capacity {
		stepPath := fmt.Sprintf("%scapacity[%d].", path, stepIndex)
		if stepIndex == 0 {
			v.require(step.At == 0, stepPath+"at", step.At, "0s in the first step")
			requireRange(v, stepPath+"mbps", step.Mbps, 0.001, maxMbps)
		} else {
			previousAt := link.Capacity[stepIndex-1].At
			v.require(step.At > previousAt, stepPath+"at", step.At, fmt.Sprintf("a time after %v", previousAt))
			requireRange(v, stepPath+"mbps", step.Mbps, 0, maxMbps)
		}
		requireRange(v, stepPath+"cross_traffic_mbps", step.CrossTrafficMbps, 0, maxMbps)
		requireRange(v, stepPath+"cross_flows", step.CrossFlowCount, 0, maxFlowCount)
	}
}
