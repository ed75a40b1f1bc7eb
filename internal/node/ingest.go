package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest"
	"vaselka/internal/ingest/srt"
	"vaselka/internal/ingest/transcoder"
	"vaselka/internal/ingest/transcoder/sandbox"
	"vaselka/internal/node/config"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
)

// ingestDrainTimeout outlasts a show, because most encoders cannot move to another node without a gap.
const ingestDrainTimeout = 4 * time.Hour

type ingestRole struct {
	port                         ingestPort
	srtListen, srtPassphrasePath string
	srtLatency                   time.Duration
	whip                         whipPort
	transcoders                  transcoder.Pool
}

func (r *ingestRole) addFlags(flags *pflag.FlagSet) {
	drainTimeout := flags.Lookup("drain-timeout")
	drainTimeout.DefValue, drainTimeout.Usage = ingestDrainTimeout.String(), "longest time to wait for shows to end after SIGTERM"
	_ = drainTimeout.Value.Set(drainTimeout.DefValue) // It is a valid duration.
	r.port.addFlags(flags, topology.RoleIngest)
	flags.StringVar(&r.srtListen, "srt-listen", "", "UDP `host:port` for SRT encoders (default: --ingest-listen, if that accepts cleartext or there is a passphrase)")
	flags.StringVar(&r.srtPassphrasePath, "srt-passphrase-file", "", "`file` with the passphrase that SRT encoders must encrypt with")
	flags.DurationVar(&r.srtLatency, "srt-latency", srt.DefaultLatency, "least time that SRT has to retransmit a packet")
	r.whip.addFlags(flags)
	flags.Float64Var(&r.transcoders.CapacityCores, "transcode-cores", float64(runtime.GOMAXPROCS(0)), "`number` of cores for transcoding, beyond which streams pass through; 0 turns it off")
	flags.StringVar(&r.transcoders.Executable, "ffmpeg", "ffmpeg", "name or `path` of the ffmpeg program, version 5.1 or later")
	flags.StringVar(&r.transcoders.Encoder, "video-encoder", transcoder.DefaultEncoder, "H.264 `encoder` of ffmpeg, followed by its options; only the default adapts its effort to the audience")
	flags.BoolVar(&r.transcoders.IsConfined, "confine-ffmpeg", true, "deny ffmpeg the node's files and the network, and limit its memory")
}

func (r *ingestRole) setUp(node *Node) error {
	if r.transcoders.CapacityCores < 0 || r.srtLatency <= 0 || r.srtLatency > time.Minute {
		return fmt.Errorf("--transcode-cores is %v and --srt-latency is %v, expected at least 0, and above 0 up to 1m", r.transcoders.CapacityCores, r.srtLatency)
	}
	if err := r.port.advertiseAddress(node); err != nil {
		return err
	}
	if err := r.checkConfinement(node.config.peerListen, sandbox.IsAvailable()); err != nil {
		return err
	}
	channels := metadata.NewChannels(node.etcd)
	node.addCache(channels)
	factory := promauto.With(node.registry)
	refusals := origin.RefusalLog{Channels: channels, Logger: node.logger, Counter: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vaselka_ingest_encoder_refusals_total", Help: "Encoder connections that were refused or stopped.",
	}, []string{"reason"})}
	thumbnails := status.NewThumbnailService(node.peerServer)
	node.tasks = append(node.tasks, thumbnails.Run)
	config := ingest.Config{Channels: channels, RecordRefusal: refusals.Record, PublishThumbnail: thumbnails.Publish}
	r.setUpTranscoding(node, &config, factory)
	if err := r.whip.addEndpoint(node, r.port.listen, &config); err != nil {
		return err
	}
	server, err := r.port.addServer(node, config)
	if err != nil {
		return err
	}
	thumbnails.ListAudienceTokens = server.ListAudienceTokens
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_ingest_hosts", Help: "Authenticated encoder connections."},
		func() float64 { return float64(server.HostCount()) })
	node.isIsolated = func() bool { return server.CheckIsolation() != nil }
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_ingest_isolated", Help: "1 while the node is cut off from the origins, and refuses hosts."}, func() float64 {
		if node.isIsolated() {
			return 1
		}
		return 0
	})
	server.RegisterContactService(node.peerServer)
	node.addTask(func(ctx context.Context) { server.MonitorIsolation(ctx, node.etcd.IsRenewingLease) })
	node.localDrainSteps = append(node.localDrainSteps, func(ctx context.Context) {
		server.StartDrain()
		waitUntil(ctx, func() bool { return server.HostCount() == 0 && r.transcoders.IsIdle() })
		server.WaitForSessionEndReports(ctx)
	})
	node.undoDrain = func(ctx context.Context) {
		// The draining listener may hold the port for a moment longer.
		if server.ResetDrain(); waitUntil(ctx, func() bool { return node.reopenIngestPort() == nil }) {
			go server.AcceptHosts(node.ctx, r.port.listener)
		}
	}
	return r.setUpSRT(node, server)
}

// checkConfinement fails if ffmpeg would decode streams from outside loopback with access to the node's keys, unless the
// operator has turned its confinement off. Other ingest nodes send streams to peerListen.
func (r *ingestRole) checkConfinement(peerListen string, isSandboxAvailable bool) error {
	if isSandboxAvailable || !r.transcoders.IsConfined || r.transcoders.CapacityCores == 0 ||
		areLoopbackAddresses(r.port.listen, r.port.address, r.srtListen, r.whip.listen, peerListen) {
		return nil
	}
	return errors.New("ffmpeg cannot be confined, because this system has no Landlock (Linux 5.13); " +
		"outside loopback, set --confine-ffmpeg=false to run it with access to the node's keys, or --transcode-cores=0")
}

func (r *ingestRole) setUpTranscoding(node *Node, config *ingest.Config, factory promauto.Factory) {
	pool := &r.transcoders
	pool.PeerDialer, pool.ListPeers = node.peerDialer, func(channel string) []topology.Node {
		return slices.DeleteFunc(topology.RankNodes(channel, node.directory.ListNodes(topology.RoleIngest)), func(peer topology.Node) bool {
			return peer.IsDraining || peer.Name == node.self.Name || peer.Location != node.self.Location || peer.Region != node.self.Region
		})
	}
	pool.RegisterService(node.peerServer, node.isDraining.Load)
	if pool.CapacityCores > 0 {
		config.Transcoders = pool
	}
	factory.NewGauge(prometheus.GaugeOpts{Name: "vaselka_ingest_capacity_cores", Help: "The value of --transcode-cores."}).Set(pool.CapacityCores)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_ingest_reserved_cores", Help: "CPU that is reserved for the ffmpeg processes on this node."}, pool.ReservedCores)
	pool.OnRestart = factory.NewCounter(prometheus.CounterOpts{
		Name: "vaselka_ingest_transcoder_restarts_total", Help: "ffmpeg processes that exited or hung, and were replaced.",
	}).Inc
	transcodedSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vaselka_ingest_transcoded_seconds_total", Help: "Video that this node has transcoded, by the encoder's effort.",
	}, []string{"effort"})
	transcodedSeconds.WithLabelValues("normal")
	rungSeconds := factory.NewCounter(prometheus.CounterOpts{
		Name: "vaselka_ingest_encoded_rung_seconds_total", Help: "Video that this node has encoded, summed over the rungs in demand.",
	})
	pool.OnEncoded = func(effortName string, rungCount int, seconds float64) {
		transcodedSeconds.WithLabelValues(effortName).Add(seconds)
		rungSeconds.Add(float64(rungCount) * seconds)
	}
	config.ObserveTranscoderDelay = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "vaselka_ingest_transcoder_delay_seconds", Help: "Time from the arrival of a picture to its output on all rungs.",
		Buckets: []float64{.01, .02, .035, .05, .075, .1, .15, .2, .25, .35, .5, 1, 2},
	}).Observe
}

func (r *ingestRole) setUpSRT(node *Node, server *ingest.Server) (err error) {
	var passphrase string
	if r.srtPassphrasePath != "" {
		if passphrase, err = config.ReadSecret(r.srtPassphrasePath); err != nil {
			return fmt.Errorf("--srt-passphrase-file: %w", err)
		}
	} else if r.srtListen == "" && r.port.requiresTLS() {
		return nil
	}
	address := cmp.Or(r.srtListen, r.port.listen)
	if !r.port.allowsCleartext && !areLoopbackAddresses(address) {
		return fmt.Errorf("SRT on %q needs --allow-cleartext-ingest, because it sends stream keys in cleartext even with a passphrase; "+
			"--require-ingest-tls keeps the other protocols on TLS", address)
	}
	listener, err := srt.Listen(address, r.srtLatency)
	if err != nil {
		return fmt.Errorf("--srt-listen: %w", err)
	}
	node.closeSteps = append(node.closeSteps, listener.Close)
	node.addTask(func(ctx context.Context) {
		if waitUntil(ctx, node.isReady.Load) {
			server.ServeSRT(ctx, listener, passphrase)
		}
	})
	return nil
}

// disabledAddress as --ingest-listen makes an origin take streams only from ingest nodes.
const disabledAddress = "off"

// ingestPort holds the settings of the port at which ingest nodes and origins accept encoders.
type ingestPort struct {
	listen, address string
	isTLSRequired   bool
	allowsCleartext bool
	maxChannelMbps  uint16
	// listener is the newest one, which a drain of the region may have closed.
	listener net.Listener
}

func (p *ingestPort) addFlags(flags *pflag.FlagSet, role topology.Role) {
	flags.StringVar(&p.listen, "ingest-listen", formatDefaultAddress(role, 2), "`host:port` for encoders: native protocol, RTMP and HTTP PUT, each with or without TLS; on an origin it may be "+disabledAddress)
	flags.StringVar(&p.address, "ingest-address", "", "`host:port` at which encoders reach --ingest-listen (default: the same)")
	flags.BoolVar(&p.isTLSRequired, "require-ingest-tls", false, "refuse encoders that connect without TLS, also on loopback or with --allow-cleartext-ingest")
	flags.BoolVar(&p.allowsCleartext, "allow-cleartext-ingest", false, "accept stream keys in cleartext outside loopback: from encoders without TLS, and over SRT")
	flags.Uint16Var(&p.maxChannelMbps, "max-channel-mbps", packager.DefaultMaxBitrate/1e6, "limit on what a channel's host sends, and on the sum of its rungs, in Mbit/s")
}

// requiresTLS reports whether the port refuses cleartext connections.
func (p *ingestPort) requiresTLS() bool {
	return p.isTLSRequired || !p.allowsCleartext && !areLoopbackAddresses(p.listen)
}

// addServer runs the port's server. It fills in the fields of config that both roles share.
func (p *ingestPort) addServer(node *Node, config ingest.Config) (*ingest.Server, error) {
	listener, err := node.listen("ingest-listen", p.listen)
	if err != nil {
		return nil, err
	}
	config.TLSConfig, err = node.loadServerCertificate()
	isTLSRequested := p.isTLSRequired || node.config.tlsCertificate != ""
	if err != nil && (isTLSRequested || !errors.Is(err, fs.ErrNotExist)) {
		return nil, err
	} else if err != nil && p.requiresTLS() {
		return nil, fmt.Errorf("--ingest-listen is %q, which is outside loopback and so needs a certificate or --allow-cleartext-ingest: %w", p.listen, err)
	}
	config.Self, config.Directory, config.PeerDialer = node.self, node.directory, node.peerDialer
	config.IsTLSRequired, config.MaxChannelBitrate, config.Logger = p.requiresTLS(), int(p.maxChannelMbps)*1e6, node.logger
	// An encoder would wait in the accept queue for the whole drain of a region, instead of trying its next address.
	p.listener = listener
	node.closeIngestPort = func() { _ = p.listener.Close() }
	node.reopenIngestPort = func() (err error) {
		p.listener, err = node.listen("ingest-listen", p.listen)
		return err
	}
	server := ingest.NewServer(config)
	node.statusSources = append(node.statusSources, server)
	node.addTask(func(ctx context.Context) {
		// Placement needs the directory, so encoders wait in the accept queue until the node is ready.
		if waitUntil(ctx, node.isReady.Load) {
			server.Serve(ctx, p.listener)
		}
	})
	return server, nil
}

func (p *ingestPort) advertiseAddress(node *Node) (err error) {
	node.self.IngestAddress, err = selectAdvertisedAddress("ingest-address", p.address, p.listen)
	return err
}
