package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/check/storeaudit"
	"vaselka/internal/lab/experiment/affinity"
	"vaselka/internal/lab/experiment/bench"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// startDelay lets the viewer processes load their traces and fault in their heaps. A calibration needs half of it.
const startDelay = 8 * time.Second

type machine struct {
	Options
	scenario *scenario.Scenario
	cluster  *launcher.Cluster
	// nodeCores and viewerCores are disjoint, unless the machine has fewer than minDividedCoreCount.
	nodeCores, viewerCores affinity.Cores
	self                   participant
	// participants are the machines that carry load, and rank is this one's index among them.
	participants []participant
	rank         int
	startTime    time.Time
	// barrierServer is set on the first control machine.
	barrierServer *http.Server
}

// Run runs the machine's part of a scenario, and leaves its results for bench.Merge.
func Run(ctx context.Context, description *scenario.Scenario, options Options) error {
	if err := options.validate(description); err != nil {
		return err
	}
	// Otherwise the viewer processes would be the first to read the traces, when the whole cluster has started.
	description.Traces.Directory = cmp.Or(options.TraceDirectory, description.Traces.Directory)
	if _, err := viewer.NewPopulation(description); err != nil {
		return err
	}
	m := &machine{Options: options, scenario: description, self: participant{Index: options.Shard.Index, Capacity: 1}}
	cores, err := affinity.ListAllowedCores()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if m.Host == m.ControlHosts[0] {
		if err := m.serveBarriers(ctx); err != nil {
			return err
		}
		defer m.barrierServer.Close()
	}
	if m.nodeCores = cores; m.isControl() {
		return m.runControl(ctx)
	}
	if m.nodeCores, m.viewerCores, err = m.divideCores(cores); err != nil {
		return err
	}
	m.self.ViewerProcessCount = cmp.Or(m.ViewerProcessCount, len(m.viewerCores))
	return m.runLoad(ctx)
}

func (m *machine) barrierAddress() string {
	return net.JoinHostPort(m.ControlHosts[0], strconv.Itoa(m.BasePort-1))
}

func (m *machine) serveBarriers(ctx context.Context) error {
	listener, err := net.Listen("tcp", m.barrierAddress())
	if err != nil {
		return err
	}
	barriers := newBarrierServer()
	m.barrierServer = &http.Server{Handler: barriers}
	go barriers.run(ctx, m.Shard.Count)
	go func() { _ = m.barrierServer.Serve(listener) }() // It ends with Close.
	return nil
}

func (m *machine) runControl(ctx context.Context) error {
	if err := m.startNodes(ctx); err != nil {
		return err
	}
	defer m.cluster.Stop()
	if err := m.runBench(ctx, bench.Options{Existing: bench.ListEndpoints(m.cluster, m.scenario.Protocol), Shard: m.Shard}); err != nil {
		return err
	}
	wait.Sleep(ctx, stragglerTimeout/2) // etcd must run until the other machines have stopped.
	return nil
}

func (m *machine) runLoad(ctx context.Context) (err error) {
	if err := m.nodeCores.PinProcess(os.Getpid()); err != nil {
		return err
	}
	if err := m.startNodes(ctx); err != nil {
		return err
	}
	defer m.cluster.Stop()
	endpoints := bench.ListEndpoints(m.cluster, m.scenario.Protocol)
	m.self.PlaybackURL, m.self.IngestAddress = endpoints.PlaybackURLs[0], m.selectIngestAddress()
	healthy, err := waitAtBarrier(ctx, m.barrierAddress(), barrierNodesHealthy, &m.self)
	if err != nil {
		return err
	}
	if m.participants, m.rank = healthy.Participants, slices.Index(healthy.Participants, m.self); m.rank < 0 {
		return errors.New("the other machines have started without this one")
	}
	endpoints.IngestAddresses = nil
	for _, other := range m.participants {
		if other.ViewerProcessCount != m.self.ViewerProcessCount {
			return fmt.Errorf("machine %d has %d viewer processes and this one has %d, expected the same --viewer-processes",
				other.Index, other.ViewerProcessCount, m.self.ViewerProcessCount)
		}
		endpoints.IngestAddresses = append(endpoints.IngestAddresses, other.IngestAddress)
	}
	if !m.CrossesNetwork {
		endpoints.NearbyIngestAddresses = []string{m.self.IngestAddress}
	}
	if m.getRegion() > 0 {
		endpoints.NearbyIngestAddresses = m.cluster.ListIngestAddresses()
		endpoints.IngestAddresses = slices.Concat(endpoints.NearbyIngestAddresses, slices.Delete(endpoints.IngestAddresses, m.rank, m.rank+1))
		defer wait.Sleep(ctx, stragglerTimeout/2) // The other regions need this one's control node until they have stopped.
	}
	return m.runBench(ctx, bench.Options{Existing: endpoints, Shard: scenario.Shard{Index: m.rank, Count: len(m.participants)}, RunsEncoders: true})
}

// runBench measures the machine's nodes, and calls WaitForStart and Run.
func (m *machine) runBench(ctx context.Context, options bench.Options) (err error) {
	if err = os.MkdirAll(m.OutputDirectory, 0o755); err == nil {
		m.OutputDirectory, err = os.MkdirTemp(m.OutputDirectory, m.machineName()+"-")
	}
	if err != nil {
		return err
	}
	options.WorkerCount, options.Machine, options.MachineName = 1, m, m.machineName()
	options.DataDirectory, options.OutputDirectory, options.Progress = m.DataDirectory, m.OutputDirectory, m.Progress
	report, err := bench.Run(ctx, m.scenario, options)
	if err == nil && report.FailureCount > 0 {
		err = errors.New(strings.Join(report.InvalidReasons, "; "))
	}
	return errors.Join(err, bench.Compact(m.OutputDirectory))
}

// WaitForStart implements bench.Machine.
func (m *machine) WaitForStart(ctx context.Context) (time.Time, error) {
	var arrival *participant
	if !m.isControl() {
		if err := m.calibrate(ctx); err != nil {
			return time.Time{}, err
		}
		arrival = &m.self
	}
	calibrated, err := waitAtBarrier(ctx, m.barrierAddress(), barrierCalibrated, arrival)
	for index, machine := range m.participants {
		// A machine that is missing keeps its shards, and nearly all of their viewers go to the others.
		if found := slices.IndexFunc(calibrated.Participants, func(other participant) bool { return other.Index == machine.Index }); found >= 0 {
			m.participants[index] = calibrated.Participants[found]
		}
	}
	m.startTime = calibrated.findStartTime(startDelay)
	return m.startTime, err
}

// calibrate measures all machines at once, because those on one host slow each other down.
func (m *machine) calibrate(ctx context.Context) error {
	live, err := waitAtBarrier(ctx, m.barrierAddress(), barrierChannelsLive, &m.self)
	if err != nil || m.CalibrationDuration == 0 || !slices.Contains(live.Participants, m.self) {
		return err
	}
	m.self.Capacity, err = m.measureCapacity(ctx, live.findStartTime(startDelay/2))
	fmt.Fprintf(m.Progress, "%s has a capacity of %.0f viewers\n", m.machineName(), m.self.Capacity)
	return err
}

// Run implements bench.Machine.
func (m *machine) Run(ctx context.Context, recorder *history.Recorder) error {
	runContext, cancel := context.WithDeadline(ctx, m.startTime.Add(m.scenario.Duration))
	defer cancel()
	if m.barrierServer != nil {
		// A machine that has begun the next run must not pass the open barriers of this one.
		time.AfterFunc(time.Until(m.startTime), func() { _ = m.barrierServer.Close() })
	}
	if m.isControl() {
		return m.injectFaults(runContext, nil)
	}
	var group errgroup.Group
	for _, origin := range m.cluster.ListNodes(topology.RoleOrigin) {
		auditor := storeaudit.New(origin.Name, origin.DataDirectory, recorder)
		auditor.SequenceInterval = auditedSequenceInterval
		group.Go(func() error {
			auditor.Run(runContext)
			return nil
		})
	}
	group.Go(func() error {
		return m.runViewers(ctx, viewerPlan{m.ScenarioPath, m.OutputDirectory, m.startTime, m.scenario.Duration})
	})
	group.Go(func() error { return m.injectFaults(runContext, recorder) })
	return group.Wait()
}

func (m *machine) injectFaults(ctx context.Context, recorder *history.Recorder) error {
	inject := m.loseZone
	if m.getRegion() > 0 {
		inject = m.loseRegion
	}
	for index, fault := range m.scenario.Faults {
		if err := inject(ctx, fault, 1+index*m.Shard.Count+m.Shard.Index, recorder); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	return nil
}
