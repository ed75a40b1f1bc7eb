package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	"vaselka/internal/cluster/pki"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/faults/s3server"
	"vaselka/internal/lab/load/browser/audience"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/load/loadgen"
	"vaselka/internal/lab/load/viewer"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/node/launcher"
	"vaselka/internal/transport/wait"
)

// encoderOverrun keeps a shard's channels live until the viewers of other shards have left, despite clock offsets.
const encoderOverrun = 2 * time.Second

// run is one process's part of a benchmark.
type run struct {
	scenario *scenario.Scenario
	options  Options
	// population is nil in a process without viewers.
	population *viewer.Population
	// directory holds the local cluster, and historyDirectory this run's history and result.
	directory, historyDirectory string

	// cluster is nil if the cluster existed before.
	cluster   *launcher.Cluster
	endpoints *Endpoints
	tlsConfig *tls.Config
	admin     *admin.Client
	recorder  *history.Recorder
	// channelNames and hosts belong to the channels that this process encodes.
	channelNames []string
	hosts        []*encoder.Host
	startTime    time.Time
	// injector is nil unless the scenario has faults, or links between nodes.
	injector *chaos.Injector
	// archiveServer is nil unless the scenario has faults of the archive's store.
	archiveServer *s3server.Server
	cdns          []*localCDN
	// uplinks is nil unless the scenario shapes the hosts' links.
	uplinks *tun.Network

	failureMutex sync.Mutex
	failures     []string
}

// Run runs this process's part of a scenario. If ctx ends after the start, the report covers the time until then.
// Only the report of a whole run includes the checker's verdict; Merge gives that of a run with several processes.
func Run(ctx context.Context, description *scenario.Scenario, options Options) (*Report, error) {
	r := &run{scenario: description, options: options, endpoints: options.Existing, directory: options.DataDirectory}
	if err := r.prepare(); err != nil {
		return nil, err
	}
	result, err := r.execute(ctx)
	var built *Report
	if err == nil {
		built, err = r.buildReport(result)
	}
	if options.DataDirectory != "" {
		return built, err
	}
	hasFailed := ctx.Err() == nil && (err != nil || built.ViolationCount > 0 || built.FailureCount > 0)
	if hasEvidence := r.cluster != nil || options.OutputDirectory == "" && result != nil; hasFailed && hasEvidence {
		fmt.Fprintf(options.Progress, "the run's files are kept in %s\n", r.directory)
		return built, err
	}
	return built, errors.Join(err, os.RemoveAll(r.directory))
}

// addFailure lets the run go on, because the other shards do and because its history shows the cause.
func (r *run) addFailure(err error) {
	if err == nil {
		return
	}
	fmt.Fprintf(r.options.Progress, "error: %v\n", err)
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	r.failures = append(r.failures, err.Error())
}

// prepare finds every error in the input before it creates anything.
func (r *run) prepare() (err error) {
	if err := cmp.Or(r.options.validate(r.scenario), r.options.Shard.Validate()); err != nil {
		return err
	}
	if r.options.RunsViewers {
		if r.population, err = viewer.NewPopulation(r.scenario); err != nil {
			return err
		}
	}
	if r.endpoints == nil {
		if err := chaos.EnterNamespaces(r.scenario); err != nil {
			return err
		}
	}
	for index := range r.scenario.Channels.Count {
		if r.options.RunsEncoders && r.options.Shard.Owns(index) {
			r.channelNames = append(r.channelNames, r.scenario.Channels.FormatName(index+1))
		}
	}
	if r.directory == "" {
		if r.directory, err = os.MkdirTemp("", "vaselka-bench-"); err != nil {
			return err
		}
	}
	parent := cmp.Or(r.options.OutputDirectory, r.directory)
	if err := os.MkdirAll(parent, 0o755); err != nil {
		return err
	}
	r.historyDirectory, err = os.MkdirTemp(parent, "history-")
	return err
}

func (r *run) execute(ctx context.Context) (result *ShardResult, err error) {
	if r.recorder, err = history.NewRecorder(r.historyDirectory, "bench"); err != nil {
		return nil, err
	}
	defer func() { r.addFailure(r.recorder.Close()) }()
	if len(r.scenario.Faults)+len(r.scenario.Cluster.Links) > 0 && r.endpoints == nil {
		r.injector = chaos.NewInjector(r.scenario)
		defer func() { err = errors.Join(err, r.injector.Close()) }()
	}
	if r.injector != nil && chaos.NeedsArchiveServer(r.scenario) {
		if r.archiveServer, err = s3server.Start(); err != nil {
			return nil, err
		}
		defer r.archiveServer.Close()
	}
	if r.endpoints == nil {
		if err := r.startCluster(ctx); err != nil {
			return nil, err
		}
		defer r.cluster.Stop()
		defer r.closeCDNs()
		if err := r.startCDNs(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.connect(); err != nil {
		return nil, err
	}
	if r.scenario.ShapesUplinks() {
		if err := r.openUplinks(); err != nil {
			return nil, err
		}
		defer func() { r.closeUplinks(result) }()
	}
	if r.options.RunsEncoders {
		if r.hosts, err = r.createHosts(ctx); err != nil {
			return nil, err
		}
		if r.cluster == nil && r.options.Machine == nil {
			defer r.deleteChannels(ctx)
		}
	}
	// Synchronized channels keep every processor, so that their frames leave as close together as they can.
	if !r.options.RunsViewers && !r.scenario.Channels.IsSynchronized {
		defer encoder.LimitProcessors(len(r.hosts))()
	}
	r.declareRecordings()
	encoderContext, stopEncoders := context.WithCancel(ctx)
	var encoders sync.WaitGroup
	defer encoders.Wait()
	defer stopEncoders()
	hostStartTime := time.Now()
	for _, host := range r.hosts {
		encoders.Go(func() { r.addFailure(r.runHost(encoderContext, host, hostStartTime)) })
	}
	result, err = r.measure(encoderContext)
	if err == nil && len(r.listRecordedChannels()) > 0 {
		stopEncoders()
		encoders.Wait()
		r.addFailure(r.auditRecordings(ctx))
	}
	if err == nil && r.options.RunsEncoders && !r.options.isWholeRun() {
		// The clean-up can take a minute on an overloaded cluster, and the process may be killed during it.
		r.addFailure(r.writeResult(result))
		wait.Sleep(ctx, encoderOverrun)
	}
	return result, err
}

// connect prepares the clients of the cluster's endpoints.
func (r *run) connect() (err error) {
	r.tlsConfig = new(tls.Config)
	if path := r.endpoints.AuthorityPath; path != "" {
		if r.tlsConfig.RootCAs, err = pki.LoadRoots(path); err != nil {
			return err
		}
	}
	r.admin = admin.NewClient(r.endpoints.AdminToken, r.endpoints.AdminURLs...)
	r.admin.HTTPClient = &http.Client{
		Timeout: r.admin.HTTPClient.Timeout, Transport: &http.Transport{TLSClientConfig: r.tlsConfig.Clone()},
	}
	return nil
}

// measure waits for the start, and runs until the end of the scenario.
func (r *run) measure(ctx context.Context) (_ *ShardResult, err error) {
	if machine := r.options.Machine; machine != nil {
		// The other machines' viewers expect this one's nodes and channels, even if a channel is not healthy.
		r.addFailure(r.waitUntilLive(ctx))
		if r.options.StartTime, err = machine.WaitForStart(ctx); err != nil {
			return nil, err
		}
	} else if r.options.StartTime.IsZero() {
		if err := r.waitUntilLive(ctx); err != nil {
			return nil, err
		}
		r.options.StartTime = time.Now().Add(prerollTime)
		if r.scenario.HasBrowsers() {
			r.options.StartTime = r.options.StartTime.Add(audience.LaunchTime)
		}
	}
	// The history's clock, which the encoders' capture times use too, ignores steps of the wall clock.
	r.startTime = time.Now().Add(history.Time(r.options.StartTime.UnixMicro()).Sub(history.Now()))
	fmt.Fprintf(r.options.Progress, "%s: %d channels and %d viewers in all; shard %v starts in %.1f s and runs for %v\n",
		r.scenario.Name, r.scenario.Channels.Count, r.scenario.CountViewers(), r.options.Shard,
		time.Until(r.startTime).Seconds(), r.scenario.Duration)

	result := r.newShardResult()
	runContext, stop := context.WithDeadline(ctx, r.startTime.Add(r.scenario.Duration))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	tasks.Go(func() { result.Generator, result.Nodes = r.measureUsage(runContext) })
	if machine := r.options.Machine; machine != nil {
		tasks.Go(func() { r.addFailure(machine.Run(ctx, r.recorder)) })
	}
	if len(r.cdns) > 0 {
		tasks.Go(func() { result.Caches = r.runCDNs(runContext) })
	}
	if r.uplinks != nil {
		tasks.Go(func() { r.replayUplinks(runContext) })
	}
	if r.injector != nil {
		tasks.Go(func() { r.injectFaults(runContext) })
	}
	switch {
	case r.scenario.HasBrowsers():
		result.Load, err = r.runBrowsers(ctx)
	case r.options.RunsViewers:
		result.Load, err = loadgen.Run(ctx, loadgen.Config{
			Scenario: r.scenario, Population: r.population, Shard: r.options.Shard, StartTime: r.startTime,
			PlaybackURLs: r.endpoints.PlaybackURLs, Location: r.options.Location, SourcePrefix: r.options.SourcePrefix, TLSConfig: r.tlsConfig,
			Regions: r.describeRegions(), WorkerCount: r.options.WorkerCount, Recorder: r.recorder, Progress: r.options.Progress,
		})
	default:
		<-runContext.Done()
	}
	if result.ElapsedSeconds = min(time.Since(r.startTime), r.scenario.Duration).Seconds(); result.ElapsedSeconds <= 0 {
		return nil, cmp.Or(err, errors.New("interrupted before the start"))
	}
	if result.Load == nil {
		return result, err
	}
	r.addFailure(err)
	result.summarizeLoad()
	return result, nil
}

func (r *run) injectFaults(ctx context.Context) {
	wait.SleepUntil(ctx, r.startTime)
	logger := slog.New(slog.NewTextHandler(r.options.Progress, nil))
	r.addFailure(r.injector.Run(ctx, chaos.Testbed{Cluster: r.cluster, Hosts: r.hosts, ArchiveServer: r.archiveServer, Recorder: r.recorder, Logger: logger}))
}

func (r *run) writeResult(result *ShardResult) error {
	r.failureMutex.Lock()
	defer r.failureMutex.Unlock()
	result.Failures = r.failures
	return result.writeFile(r.historyDirectory)
}

func (r *run) buildReport(result *ShardResult) (*Report, error) {
	if err := r.writeResult(result); err != nil {
		return nil, err
	}
	built := buildReport([]*ShardResult{result})
	if r.options.isWholeRun() {
		built.checkHistory(r.historyDirectory)
	}
	return built, nil
}
