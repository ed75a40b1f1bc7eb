package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/ingest"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog/replication"
)

type originRole struct {
	ingestListen    string
	ingestAddress   string
	isTLSRequired   bool
	idleTimeout     time.Duration
	directEdgeLimit int
	storeCapacity   int
}

func (r *originRole) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.ingestListen, "ingest-listen", formatDefaultAddress(topology.RoleOrigin, 2), "`host:port` for encoders: native protocol, RTMP and HTTP PUT, each with or without TLS")
	flags.StringVar(&r.ingestAddress, "ingest-address", "", "`host:port` at which encoders reach --ingest-listen (default: the same)")
	flags.BoolVar(&r.isTLSRequired, "require-ingest-tls", false, "refuse encoders that connect without TLS")
	flags.DurationVar(&r.idleTimeout, "idle-timeout", packager.DefaultIdleTimeout, "time without frames after which a broadcast ends")
	flags.IntVar(&r.storeCapacity, "store-capacity", replication.DefaultCapacity, "`number` of stored channels above which this origin takes no third copy")
	flags.IntVar(&r.directEdgeLimit, "direct-edge-limit", 2, "`number` of edges that receive a channel from its writer before relays take over")
}

func (r *originRole) setUp(node *Node) error {
	if r.idleTimeout <= 0 || r.storeCapacity <= 0 || r.directEdgeLimit < 0 {
		return fmt.Errorf("--idle-timeout is %v, --store-capacity is %d and --direct-edge-limit is %d, expected above 0, above 0 and at least 0",
			r.idleTimeout, r.storeCapacity, r.directEdgeLimit)
	}
	listener, err := node.listen("ingest-listen", r.ingestListen)
	if err != nil {
		return err
	}
	if node.self.IngestAddress, err = selectAdvertisedAddress("ingest-address", r.ingestAddress, r.ingestListen); err != nil {
		return err
	}
	ingestTLS, err := node.loadServerCertificate()
	isTLSRequested := r.isTLSRequired || node.config.tlsCertificate != ""
	if err != nil && (isTLSRequested || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}

	channels, broadcastTable := metadata.NewChannels(node.etcd), replication.NewBroadcasts(node.etcd)
	node.addCache(channels)
	node.addCache(broadcastTable)
	logs, err := replication.New(replication.Config{
		Self: node.self, Directory: node.directory, TLSConfig: node.peerTLS,
		States: replication.NewStates(node.etcd), Broadcasts: broadcastTable, Channels: channels,
		DataDirectory: node.config.dataDirectory, Capacity: r.storeCapacity, Logger: node.logger, Registerer: node.registry,
	})
	if err != nil {
		return err
	}
	tree := node.addFanout(fanout.Config{Source: logs, DirectEdgeLimit: r.directEdgeLimit})
	broadcasts := origin.New(origin.Config{
		Self: node.self, Directory: node.directory, Channels: channels, Replication: logs, PeerTLSConfig: node.peerTLS,
		IdleTimeout: r.idleTimeout, Logger: node.logger, Registerer: node.registry,
	})
	hosts := &ingest.Server{
		Handler: broadcasts, TLSConfig: ingestTLS, IsTLSRequired: r.isTLSRequired, PeerTLSConfig: node.peerTLS, Logger: node.logger,
	}
	logs.RegisterServices(node.peerServer)
	tree.RegisterServices(node.peerServer)
	broadcasts.RegisterServices(node.peerServer)
	node.addTask(func(ctx context.Context) { logs.Run(ctx, tree, broadcasts.StartBroadcast) })
	node.addTask(func(ctx context.Context) {
		// Placement needs the directory, so encoders wait in the accept queue until the node is ready.
		if waitUntil(ctx, node.isReady.Load) {
			hosts.Serve(ctx, listener)
		}
	})
	node.statusSources = append(node.statusSources, broadcasts)
	node.drainSteps = append(node.drainSteps, func(ctx context.Context) {
		broadcasts.Drain()
		if err := logs.Drain(ctx); err != nil {
			node.logger.Warn("some channels were not handed over, and will fail over instead", "error", err)
		}
	})
	return nil
}
