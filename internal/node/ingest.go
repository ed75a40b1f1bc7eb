package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest"
	"vaselka/internal/origin"
)

// ingestDrainTimeout outlasts a show, because most encoders cannot move to another node without a gap.
const ingestDrainTimeout = 4 * time.Hour

type ingestRole struct {
	port ingestPort
}

func (r *ingestRole) addFlags(flags *pflag.FlagSet) {
	drainTimeout := flags.Lookup("drain-timeout")
	drainTimeout.DefValue, drainTimeout.Usage = ingestDrainTimeout.String(), "longest time to wait for shows to end after SIGTERM"
	_ = drainTimeout.Value.Set(drainTimeout.DefValue) // It is a valid duration.
	r.port.addFlags(flags, topology.RoleIngest)
}

func (r *ingestRole) setUp(node *Node) error {
	if err := r.port.advertiseAddress(node); err != nil {
		return err
	}
	channels := metadata.NewChannels(node.etcd)
	node.addCache(channels)
	factory := promauto.With(node.registry)
	refusals := origin.RefusalLog{Channels: channels, Logger: node.logger, Counter: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vaselka_ingest_encoder_refusals_total", Help: "Encoder connections that were refused or stopped.",
	}, []string{"reason"})}
	server, err := r.port.addServer(node, ingest.Config{Channels: channels, RecordRefusal: refusals.Record})
	if err != nil {
		return err
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vaselka_ingest_hosts", Help: "Authenticated encoder connections."},
		func() float64 { return float64(server.HostCount()) })
	node.localDrainSteps = append(node.localDrainSteps, func(ctx context.Context) {
		server.StartDrain()
		waitUntil(ctx, func() bool { return server.HostCount() == 0 })
	})
	return nil
}

// ingestPort holds the settings of the port at which ingest nodes and origins accept encoders.
type ingestPort struct {
	listen, address string
	isTLSRequired   bool
}

func (p *ingestPort) addFlags(flags *pflag.FlagSet, role topology.Role) {
	flags.StringVar(&p.listen, "ingest-listen", formatDefaultAddress(role, 2), "`host:port` for encoders: native protocol, RTMP and HTTP PUT, each with or without TLS")
	flags.StringVar(&p.address, "ingest-address", "", "`host:port` at which encoders reach --ingest-listen (default: the same)")
	flags.BoolVar(&p.isTLSRequired, "require-ingest-tls", false, "refuse encoders that connect without TLS")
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
	}
	config.Self, config.Directory, config.PeerTLSConfig = node.self, node.directory, node.peerTLS
	config.IsTLSRequired, config.Logger = p.isTLSRequired, node.logger
	server := ingest.NewServer(config)
	node.addTask(func(ctx context.Context) {
		// Placement needs the directory, so encoders wait in the accept queue until the node is ready.
		if waitUntil(ctx, node.isReady.Load) {
			server.Serve(ctx, listener)
		}
	})
	return server, nil
}

func (p *ingestPort) advertiseAddress(node *Node) (err error) {
	node.self.IngestAddress, err = selectAdvertisedAddress("ingest-address", p.address, p.listen)
	return err
}
