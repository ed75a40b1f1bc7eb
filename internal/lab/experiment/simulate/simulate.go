// Package simulate runs the real player in virtual time, through the stream-level network model, against edges that
// never fail. Equal inputs give equal results on any number of cores.
package simulate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/lab/experiment/report"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/trace"
)

const (
	// maxDuration bounds the catalog, which takes about 60 MB per hour.
	maxDuration = 6 * time.Hour
	// partitionCount is the number of tasks among which independent viewers are divided. It is fixed, so that the
	// order of floating-point sums does not depend on the machine.
	partitionCount = 64
)

// Simulation is a scenario that is ready to run, any number of times and concurrently.
type Simulation struct {
	scenario   *scenario.Scenario
	population *viewer.Population
	channels   []*channel
}

// Options adjusts one run.
type Options struct {
	// Configure, if it is not nil, may change each session's player or TCP settings. It is called concurrently.
	Configure func(session scenario.Session, config *viewer.Config)
	// KeepsViewers fills Outcome.Viewers.
	KeepsViewers bool
}

// Outcome is the result of a run.
type Outcome struct {
	*report.Report
	// SentKbps is the mean rate of the parts that edges send to a viewer, with the weights of the report.
	SentKbps float64 `json:"sent_kbps"`
	// Viewers has one entry per session. Its order depends only on the scenario.
	Viewers []report.ViewerResult `json:"viewers,omitempty"`
}

// New prepares a scenario. Its faults, probes and cluster play no part.
func New(description *scenario.Scenario) (*Simulation, error) {
	population, err := viewer.NewPopulation(description)
	if err != nil {
		return nil, err
	}
	return newSimulation(description, population)
}

// NewReplay prepares one viewer per trace, which joins within the first second and replays the whole trace. base
// supplies the seed, the protocol and the TCP settings.
func NewReplay(base *scenario.Scenario, sets []trace.Set) (*Simulation, error) {
	const ramp = time.Second
	description := *base
	audience := scenario.Audience{Ramp: ramp}
	for _, set := range sets {
		audience.ViewerCount += len(set.Traces)
		for _, current := range set.Traces {
			audience.End = max(audience.End, current.Duration()+ramp)
		}
	}
	description.Duration, description.Audiences = audience.End, []scenario.Audience{audience}
	description.Traces = scenario.Traces{IsWhole: true}
	population, err := viewer.NewPopulationWithSets(&description, sets)
	if err != nil {
		return nil, err
	}
	return newSimulation(&description, population)
}

func newSimulation(description *scenario.Scenario, population *viewer.Population) (*Simulation, error) {
	if description.Duration > maxDuration {
		return nil, fmt.Errorf("the simulation would last %v, expected at most %v", description.Duration, maxDuration)
	}
	if description.Shaper == scenario.ShaperNone {
		return nil, errors.New("shaper is none, expected stream or packet: virtual time needs a network to model")
	}
	s := &Simulation{scenario: description, population: population}
	rungs, catalogs := buildRungs(&description.Channels), map[time.Duration]*catalog{}
	isMeasured := description.Channels.SourceClock == scenario.SourceClockTrusted
	for number := 1; number <= description.Channels.Count; number++ {
		created := newChannel(description, number, rungs)
		listedDelay := scenario.ReferenceSourceDelay
		if isMeasured {
			listedDelay = created.sourceDelay
		}
		if catalogs[listedDelay] == nil {
			catalogs[listedDelay] = newCatalog(description.Duration, rungs, listedDelay, isMeasured)
		}
		created.catalog = catalogs[listedDelay]
		s.channels = append(s.channels, created)
	}
	return s, nil
}

// Run simulates every session. The viewers of one shared link run on one core, and everything else in parallel.
func (s *Simulation) Run(ctx context.Context, options Options) (*Outcome, error) {
	linkCount := len(s.scenario.Links)
	partitions := make([]partition, linkCount+partitionCount)
	for session := range s.scenario.NewSchedule(scenario.OnlyShard).Sessions() {
		index := s.scenario.FindLink(s.scenario.Audiences[session.Audience].Link)
		if index < 0 {
			index = linkCount + session.Slot%partitionCount
		}
		partitions[index].sessions = append(partitions[index].sessions, session)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range partitions {
		current := &partitions[index]
		current.simulation, current.options = s, options
		if index < linkCount {
			group.Go(func() error { return current.runSharedLink(ctx, index) })
		} else {
			group.Go(func() error { return current.runIndependently(ctx) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var result report.Result
	outcome := &Outcome{}
	for index := range partitions {
		result.Merge(&partitions[index].result)
		outcome.Viewers = append(outcome.Viewers, partitions[index].viewers...)
	}
	outcome.Report = report.Build(&result, s.population.Weights())
	outcome.SentKbps = calculateSentKbps(partitions, outcome.Weights)
	return outcome, nil
}

// sentMedia is what edges have sent to one viewer.
type sentMedia struct {
	setName           string
	kilobits, seconds float64
}

func calculateSentKbps(partitions []partition, weights map[string]float64) float64 {
	sums := map[string]sentMedia{}
	for index := range partitions {
		for _, sent := range partitions[index].sent {
			sum := sums[sent.setName]
			sums[sent.setName] = sentMedia{sent.setName, sum.kilobits + sent.kilobits, sum.seconds + sent.seconds}
		}
	}
	var kbps, weightSum float64
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if weight := cmp.Or(weights[name], 1); sums[name].seconds > 0 {
			kbps, weightSum = kbps+weight*sums[name].kilobits/sums[name].seconds, weightSum+weight
		}
	}
	return kbps / cmp.Or(weightSum, 1)
}

// partition is the sessions that one goroutine runs.
type partition struct {
	simulation *Simulation
	options    Options
	sessions   []scenario.Session
	result     report.Result
	viewers    []report.ViewerResult
	sent       []sentMedia
	err        error
}

// runIndependently gives each session its own scheduler, whose few timers stay in the processor's cache.
func (p *partition) runIndependently(ctx context.Context) error {
	for session := range slices.Chunk(p.sessions, 1) {
		if err := p.run(ctx, &shaper.Scheduler{}, session, nil); err != nil {
			return err
		}
	}
	return nil
}

func (p *partition) runSharedLink(ctx context.Context, linkIndex int) error {
	scheduler := &shaper.Scheduler{}
	links := make([]*shaper.SharedLink, len(p.simulation.scenario.Links))
	links[linkIndex] = p.simulation.population.NewSharedLink(scheduler, linkIndex)
	if err := p.run(ctx, scheduler, p.sessions, links); err != nil {
		return err
	}
	p.simulation.population.AddLinkResults(&p.result, links[linkIndex:linkIndex+1])
	return nil
}

func (p *partition) run(ctx context.Context, scheduler *shaper.Scheduler, sessions []scenario.Session, links []*shaper.SharedLink) error {
	var endTime time.Duration
	for _, session := range sessions {
		config := p.simulation.population.NewConfig(session, routerURL, links)
		config.IsModelled = true
		if p.simulation.scenario.HasBrowsers() {
			config.ModelBrowser()
		}
		if p.options.Configure != nil {
			p.options.Configure(session, &config)
		}
		endTime = max(endTime, config.Leave)
		scheduler.RunAt(config.Join, func() { p.startViewer(scheduler, config, p.simulation.channels[session.Channel-1]) })
	}
	for scheduler.NextTime() <= endTime && p.err == nil && ctx.Err() == nil {
		scheduler.RunUntil(min(scheduler.NextTime()+time.Second, endTime))
	}
	return errors.Join(p.err, ctx.Err())
}

func (p *partition) startViewer(scheduler *shaper.Scheduler, config viewer.Config, watched *channel) {
	edge := &virtualEdge{scheduler: scheduler, catalog: watched.catalog, channel: watched}
	edge.jitter = newJitter(p.simulation.scenario.Jitter, config.Player.Seed)
	edge.newestIndex = watched.findNewestPart(scheduler.Now()) - 1
	edge.timer = scheduler.NewTimer(edge.serveHeld)
	var err error
	if edge.viewer, err = viewer.New(scheduler, config, edge, &p.result); err != nil {
		p.err = err
		return
	}
	edge.viewer.Start()
	scheduler.RunAt(config.Leave, func() {
		result := edge.viewer.Stop()
		if p.sent = append(p.sent, sentMedia{result.Set, float64(edge.sentByteCount) * 8 / 1000, result.ScheduledTime}); p.options.KeepsViewers {
			p.viewers = append(p.viewers, result)
		}
	})
}
