package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archiver"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/ingest"
	"vaselka/internal/origin"
	"vaselka/internal/origin/packager"
	"vaselka/internal/partlog/replication"
)

type originRole struct {
	port            ingestPort
	idleTimeout     time.Duration
	directEdgeLimit int
	storeCapacity   int
	spoolMiB        uint32
}

func (r *originRole) addFlags(flags *pflag.FlagSet) {
	r.port.addFlags(flags, topology.RoleOrigin)
	flags.DurationVar(&r.idleTimeout, "idle-timeout", packager.DefaultIdleTimeout, "time without frames after which a broadcast ends")
	flags.IntVar(&r.storeCapacity, "store-capacity", replication.DefaultCapacity, "`number` of stored channels above which this origin takes no third copy; it starts half as many broadcasts")
	flags.Uint32Var(&r.spoolMiB, "spool-mib", 0, "`size` of the media that may await an archiver in --data-dir (default: a quarter of the disk's free space)")
	flags.IntVar(&r.directEdgeLimit, "direct-edge-limit", 2, "`number` of edges that receive a channel from its writer before relays take over")
}

func (r *originRole) setUp(node *Node) error {
	if r.idleTimeout <= 0 || r.storeCapacity <= 0 || r.directEdgeLimit < 0 {
		return fmt.Errorf("--idle-timeout is %v, --store-capacity is %d and --direct-edge-limit is %d, expected above 0, above 0 and at least 0",
			r.idleTimeout, r.storeCapacity, r.directEdgeLimit)
	}
	acceptsHosts := r.port.listen != disabledAddress
	if acceptsHosts {
		if err := r.port.advertiseAddress(node); err != nil {
			return err
		}
	}
	channels, broadcastTable := metadata.NewChannels(node.etcd), replication.NewBroadcasts(node.etcd)
	node.addCache(channels)
	node.addCache(broadcastTable)
	logs, err := replication.New(replication.Config{
		Self: node.self, Directory: node.directory, Dialer: node.peerDialer,
		States: replication.NewStates(node.etcd), Broadcasts: broadcastTable, Channels: channels,
		DataDirectory: node.config.dataDirectory, Capacity: r.storeCapacity, MeasuresQueueDelay: true, Logger: node.logger, Registerer: node.registry,
	})
	if err != nil {
		return err
	}
	witness := metadata.NewWitness(node.etcd, node.self, node.config.dataDirectory)
	node.addTask(witness.Run)
	node.drainSteps = append(node.drainSteps, func(context.Context) { witness.StartDrain() })
	node.tasks = append(node.tasks, func(ctx context.Context) error {
		if node.etcd.WaitForHistoryChange(ctx) {
			return errors.New("etcd has been rebuilt without this origin's logs, so the origin must be started again")
		}
		return nil
	})
	broadcasts := origin.New(origin.Config{
		Self: node.self, Directory: node.directory, Channels: channels, Etcd: node.etcd, Replication: logs, PeerDialer: node.peerDialer,
		MaxChannelBitrate: int(r.port.maxChannelMbps) * 1e6,
		IdleTimeout:       r.idleTimeout, Logger: node.logger, Registerer: node.registry,
	})
	tree := node.addFanout(fanout.Config{Source: accessSource{logs, channels.Cached, channels.IsCurrentForALease}, OnWatchedRungs: broadcasts.ObserveAudience, DirectEdgeLimit: r.directEdgeLimit})
	spool, err := node.addOriginSpool(r.spoolMiB, archiver.OriginSpoolConfig{
		Sink: tree, RequestPayload: logs.RequestPayload,
		FindChannel: func(name string) archive.Channel { return archive.DescribeChannel(channels.Cached(name)) },
	})
	if err != nil {
		return err
	}
	spool.RecoverTails(logs.ListStoredTails(archiver.RecoveredDuration))
	if acceptsHosts {
		hosts, err := r.port.addServer(node, ingest.Config{Channels: channels, Origin: broadcasts, RecordRefusal: broadcasts.RecordRefusal})
		if err != nil {
			return err
		}
		node.drainSteps = append(node.drainSteps, func(context.Context) { hosts.StartDrain() })
	}
	logs.RegisterServices(node.peerServer)
	tree.RegisterServices(node.peerServer)
	broadcasts.RegisterServices(node.peerServer)
	node.addTask(func(ctx context.Context) {
		defer logs.WatchQueueDelay(spool.ObserveQueueDelay)()
		var spoolTask sync.WaitGroup
		spoolTask.Go(func() { spool.Run(ctx) })
		logs.Run(ctx, spool, func(writer *replication.Writer) {
			spool.StartChannel(writer.WriterInfo)
			broadcasts.StartBroadcast(writer)
		})
		spoolTask.Wait()
		spool.Close(ctx)
	})
	node.statusSources = append(node.statusSources, logs, broadcasts)
	node.drainSteps = append(node.drainSteps, func(ctx context.Context) {
		broadcasts.Drain()
		if err := logs.Drain(ctx); err != nil {
			node.logger.Warn("some channels were not handed over, and will fail over instead", "error", err)
		}
	}, witness.WaitForRelease)
	return nil
}
