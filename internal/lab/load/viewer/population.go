package viewer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"vaselka/internal/delivery/edge"
	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/baseline"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
	"vaselka/player"
)

// The synthetic traces of a scenario without a trace directory.
const (
	syntheticTraceCount    = 40
	syntheticTraceDuration = 5 * time.Minute
)

// timelineSlotCount is the number of slots whose first session has a timeline, unless traces are replayed whole.
const timelineSlotCount = 3

// Population turns the sessions of a scenario into viewer configurations. It is immutable.
type Population struct {
	scenario *scenario.Scenario
	sets     []trace.Set
	// traces lists the traces of all sets.
	traces  []*trace.Trace
	weights map[string]float64
	// uplinks holds the link of each channel's host, or is nil.
	uplinks []shaper.PathConfig
}

// NewPopulation loads or generates the scenario's traces, and checks the names of its sets and players.
func NewPopulation(description *scenario.Scenario) (*Population, error) {
	sets, err := loadSets(description)
	if err != nil {
		return nil, err
	}
	return NewPopulationWithSets(description, sets)
}

// NewPopulationWithSets is NewPopulation for traces that are already in memory.
func NewPopulationWithSets(description *scenario.Scenario, sets []trace.Set) (*Population, error) {
	sets, err := trace.SelectHalf(sets, description.Traces.Half)
	if err != nil {
		return nil, err
	}
	p := &Population{scenario: description, weights: trace.GetWeights(sets)}
	if mix := description.Traces.Mix; len(mix) > 0 {
		if p.weights, err = normalizeMix(mix, slices.Sorted(maps.Keys(p.weights))); err != nil {
			return nil, err
		}
	}
	for _, set := range sets {
		if p.weights[set.Name] > 0 {
			p.sets, p.traces = append(p.sets, set), append(p.traces, set.Traces...)
		}
	}
	for index, audience := range description.Audiences {
		for name := range audience.ABR {
			if !slices.Contains(baseline.Names(), name) {
				return nil, fmt.Errorf("audiences[%d].abr names %q, expected one of %v", index, name, baseline.Names())
			}
		}
	}
	p.drawUplinks()
	return p, nil
}

func loadSets(description *scenario.Scenario) ([]trace.Set, error) {
	if steady := description.Traces.Steady; steady != nil {
		return []trace.Set{trace.GenerateSteadySet(steady.MinMbps*1e6, steady.MaxMbps*1e6, steady.MinRTT, steady.MaxRTT)}, nil
	}
	if description.Traces.Directory == "" {
		return trace.GenerateSets(description.Seed, syntheticTraceCount, syntheticTraceDuration), nil
	}
	return trace.LoadSets(description.Traces.Directory)
}

func normalizeMix(mix map[string]float64, setNames []string) (map[string]float64, error) {
	total := 0.0
	for _, name := range slices.Sorted(maps.Keys(mix)) {
		if !slices.Contains(setNames, name) {
			return nil, fmt.Errorf("traces.mix names the set %q, expected one of %v; set --traces to a directory that has it", name, setNames)
		}
		total += mix[name]
	}
	weights := map[string]float64{}
	for name, weight := range mix {
		weights[name] = weight / total
	}
	return weights, nil
}

// Weights returns the weights for report.Build.
func (p *Population) Weights() map[string]float64 {
	if p.scenario.Shaper == scenario.ShaperNone {
		return nil
	}
	return p.weights
}

// NewSharedLink returns the link with the given index in the scenario. Its viewers must use the same scheduler.
func (p *Population) NewSharedLink(scheduler *shaper.Scheduler, index int) *shaper.SharedLink {
	return shaper.NewSharedLink(scheduler, p.scenario.Links[index], p.scenario.Seed+uint64(index))
}

// IsReferenceMix reports whether the viewers replay all reference sets with their reference weights.
func (p *Population) IsReferenceMix() bool { return trace.IsReferenceMix(p.weights) }

// AddLinkResults adds the counters of links to result, after the run.
func (p *Population) AddLinkResults(result *report.Result, links []*shaper.SharedLink) {
	for _, link := range links {
		counters := report.Link{Name: link.Config().Name, Seconds: link.Seconds()}
		for _, step := range link.Config().Capacity {
			counters.ChangeTimes = append(counters.ChangeTimes, step.At.Seconds())
		}
		for _, audience := range p.scenario.Audiences {
			if audience.Link != counters.Name {
				continue
			}
			// A wave of joins changes every viewer's share for as long as it lasts.
			for now := audience.Start; now < audience.Start+audience.Ramp; now += time.Second {
				counters.ChangeTimes = append(counters.ChangeTimes, now.Seconds())
			}
			counters.ChangeTimes = append(counters.ChangeTimes, (audience.Start + audience.Ramp).Seconds(), audience.End.Seconds())
		}
		result.AddLink(counters)
	}
}

// NewConfig describes a session that plays url. links is indexed like the scenario's, and needs only the entry of
// the session's audience. The caller must use the returned Leave, which is earlier when a whole trace ends.
func (p *Population) NewConfig(session scenario.Session, url string, links []*shaper.SharedLink) Config {
	seed := session.Viewer.Seed + uint64(session.Ordinal)
	audience := &p.scenario.Audiences[session.Audience]
	algorithm, _ := baseline.Find(session.Viewer.ABR) // NewPopulation has checked the name.
	config := Config{
		Player: player.Config{URL: url, Algorithm: algorithm, Seed: seed, MaxBitrate: 1000 * audience.MaxBitrateKbps},
		Stream: p.describeStream(session),
		Join:   session.Join, Leave: session.Leave, Audience: audience.Name,
		IsModelled: p.scenario.Shaper == scenario.ShaperStream,
		TCP: shaper.TCPConfig{
			CongestionControl: p.scenario.TCP.CongestionControl, UnsentLimit: p.scenario.TCP.UnsentLimit,
			MaxRetransmissionTimeout: edge.MaxRetransmissionTimeout, HasTLS: p.scenario.Protocol.UsesTLS(),
		},
		HasTimeline: session.Ordinal == 0 && session.Slot < timelineSlotCount,
	}
	if session.Viewer.Region > 0 {
		config.Regions = report.FormatRegionPair(p.scenario.SelectHostRegion(session.Channel), session.Viewer.Region)
	}
	if p.scenario.Shaper == scenario.ShaperNone {
		return config
	}
	config.Path = shaper.PathConfig{StartTime: session.Viewer.Arrival, Seed: seed}
	if index := p.scenario.FindLink(audience.Link); index >= 0 {
		config.Path.SharedLink = links[index]
	}
	if p.scenario.Traces.IsWhole {
		replayed := p.traces[session.Slot%len(p.traces)]
		config.Path.Trace = replayed
		config.Leave = max(config.Join, min(config.Leave, session.Viewer.Arrival+replayed.Duration()))
		isFirstOfSet := slices.ContainsFunc(p.sets, func(set trace.Set) bool { return set.Traces[0] == replayed })
		config.HasTimeline = session.Ordinal == 0 && session.Slot < len(p.traces) && isFirstOfSet
	} else {
		config.Path.Trace = p.selectTrace(session.Viewer.TraceDraw)
		config.Path.Offset = time.Duration(session.Viewer.TraceOffsetDraw * float64(config.Path.Trace.Duration()))
	}
	return config
}

func (p *Population) describeStream(session scenario.Session) trace.Stream {
	stream, channels := trace.ReferenceStream, &p.scenario.Channels
	stream.SourceDelay = channels.SelectSourceDelay(session.Channel)
	if p.uplinks != nil {
		uplink := p.uplinks[session.Channel-1]
		stream.Uplink, stream.UplinkOffset = uplink.Trace, uplink.Offset+session.Join
	}
	if ladder := channels.LadderKbps; len(ladder) > 0 {
		stream.LowestBitrate, stream.HighestBitrate = 1000*float64(ladder[0]), 1000*float64(ladder[len(ladder)-1])
	}
	stream.LowestBitrate += 1000 * float64(channels.AudioKbps)
	stream.HighestBitrate += 1000 * float64(channels.AudioKbps)
	return stream
}

// selectTrace maps a draw in [0, 1) to a set by weight, and to one of its traces uniformly.
func (p *Population) selectTrace(draw float64) *trace.Trace {
	for _, set := range p.sets {
		weight := p.weights[set.Name]
		if draw < weight {
			return set.Traces[min(int(draw/weight*float64(len(set.Traces))), len(set.Traces)-1)]
		}
		draw -= weight
	}
	return p.traces[len(p.traces)-1]
}
