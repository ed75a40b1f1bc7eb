// Package bench runs a scenario on real processes and sockets: encoders and viewers, against a local cluster that it
// starts or an existing one. A run may be split into shards, whose results are merged and checked afterwards.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"time"

	"vaselka/internal/lab/check/history"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// Options holds what a scenario leaves to the command line.
type Options struct {
	// Existing is nil to start a local cluster.
	Existing *Endpoints
	// Executable, DataDirectory and BasePort configure the local cluster; see launcher.Config. Without a
	// DataDirectory, a temporary one is used, and removed unless the run fails.
	Executable    string
	DataDirectory string
	BasePort      int

	// Shard selects this process's share of the viewers, and of the channels that it encodes.
	Shard                     scenario.Shard
	RunsEncoders, RunsViewers bool
	// StartTime is the scenario's time 0. If it is zero, the viewers start once the channels play.
	StartTime time.Time
	// Location is passed to the router, which then selects the edges of that location. In a process that runs only
	// encoders, it selects the origins that they try first.
	Location    string
	WorkerCount int
	// SourcePrefix is that of loadgen.Config.
	SourcePrefix netip.Prefix

	// MachineName groups the processes of one machine in the report.
	MachineName string
	// Machine is nil unless the process also runs its machine's nodes of the Existing cluster.
	Machine Machine

	// OutputDirectory receives the history and the shard's result.
	OutputDirectory string
	Progress        io.Writer
}

// Machine is one machine's part of a cluster that spans several.
type Machine interface {
	// Cluster returns the machine's own nodes.
	Cluster() *launcher.Cluster
	// WaitForStart is called once this process's channels are live, and returns the common start time.
	WaitForStart(ctx context.Context) (time.Time, error)
	// Run applies the scenario to the machine, and returns when ctx has ended.
	Run(ctx context.Context, recorder *history.Recorder) error
}

// Endpoints locates an existing cluster.
type Endpoints struct {
	// PlaybackURLs are the base URLs of routers or edges, which viewers need.
	PlaybackURLs []string
	// AuthorityPath is the PEM certificate that https servers are verified against. The default is the system's.
	AuthorityPath string
	// Encoders need the admin API to create their channels, and the origins' ingest addresses. The default for those is
	// every origin that the API lists.
	AdminURLs       []string
	AdminToken      string
	IngestAddresses []string
	// NearbyIngestAddresses are tried first. The default is those of the origins in Options.Location.
	NearbyIngestAddresses []string
}

// isWholeRun reports that this process is the only one of its run.
func (o *Options) isWholeRun() bool { return o.RunsEncoders && o.RunsViewers && o.Shard.Count == 1 }

func (o *Options) validate(description *scenario.Scenario) error {
	switch ladder := description.Channels.LadderKbps; {
	case o.WorkerCount < 1:
		return fmt.Errorf("--workers is %d, expected at least 1", o.WorkerCount)
	case description.Channels.AudioKbps > 0:
		return errors.New("channels.audio_kbps needs `vaselka simulate`: the synthetic encoder has one audio bitrate")
	case len(ladder) > 0 && (len(ladder) != encoder.RungCount || ladder[0] < encoder.MinRungKbps || ladder[len(ladder)-1] > encoder.MaxRungKbps):
		return fmt.Errorf("channels.ladder_kbps is %v, expected %d bitrates from %d to %d for the synthetic encoder",
			ladder, encoder.RungCount, encoder.MinRungKbps, encoder.MaxRungKbps)
	case o.Shard.Region < 0 || o.Shard.Region > description.Cluster.RegionCount || o.Shard.Region > 0 && o.Existing == nil:
		return fmt.Errorf("--region is %d, expected an existing cluster and at most cluster.regions, which is %d", o.Shard.Region, description.Cluster.RegionCount)
	case o.SourcePrefix.Addr().Is6():
		return fmt.Errorf("--source-prefix is %v, expected IPv4", o.SourcePrefix)
	case !o.isWholeRun() && o.Existing == nil:
		return errors.New("a part of a run needs an existing cluster: give --cluster, or --playback-url and --admin-url")
	case !o.isWholeRun() && (o.StartTime.IsZero() && o.Machine == nil || o.OutputDirectory == ""):
		return errors.New("a part of a run needs --start-time and --output-dir")
	case !o.StartTime.IsZero() && time.Since(o.StartTime) > description.Duration:
		return fmt.Errorf("--start-time is %v, and the scenario has ended since", o.StartTime.Format(time.RFC3339))
	case o.Existing == nil:
		return nil
	case len(description.Faults) > 0 && o.RunsEncoders && o.Machine == nil:
		return errors.New("a scenario with faults needs nodes that bench starts: use the local cluster, or bench machine")
	case description.Shaper == scenario.ShaperPacket:
		return errors.New("shaper is packet, which runs in its own network namespace and cannot reach an existing cluster")
	case o.RunsEncoders && (len(o.Existing.AdminURLs) == 0 || o.Existing.AdminToken == ""):
		return errors.New("encoders need --admin-url and --admin-token-file")
	case o.RunsViewers && len(o.Existing.PlaybackURLs) == 0:
		return errors.New("viewers need --playback-url")
	}
	return validatePlaybackURLs(o.Existing.PlaybackURLs, description.Protocol)
}

func validatePlaybackURLs(texts []string, protocol scenario.Protocol) error {
	scheme := "http"
	if protocol.UsesTLS() {
		scheme = "https"
	}
	for _, text := range texts {
		if parsed, err := url.Parse(text); err != nil || parsed.Scheme != scheme || parsed.Host == "" || parsed.Path != "" {
			return fmt.Errorf("--playback-url is %q, expected %s://host:port for protocol %s", text, scheme, protocol)
		}
	}
	return nil
}
