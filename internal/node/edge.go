package node

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/delivery/edge"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/delivery/token"
	"vaselka/internal/media"
	"vaselka/internal/node/config"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/httpserver"
	"vaselka/internal/transport/suspension"
)

type edgeRole struct {
	config       edge.Config
	playbackKeys playbackKeyFile
	cdn          shieldConfig
}

func (r *edgeRole) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&r.config.Server, "server", httpserver.DefaultKind(), "HTTP server `type`: event-loop or standard")
	flags.IntVar(&r.config.WorkerCount, "workers", 0, "`number` of HTTP workers (default: one per core)")
	flags.IntVar(&r.config.MaxViewerCount, "max-viewers", 0, "fixed `limit` of viewer connections (default: follow the measured load)")
	flags.UintVar(&r.config.MaxEgressMbps, "max-egress-mbps", 0, "`rate` of the network towards viewers in Mbit/s (default: detect congestion)")
	socket := &r.config.Socket
	socket.MaxRetransmissionTimeout = edge.MaxRetransmissionTimeout
	flags.IntVar(&socket.UnsentLimit, "unsent-limit", edge.DefaultUnsentLimit, "TCP_NOTSENT_LOWAT of viewers' sockets in `bytes` (0: the system's)")
	flags.IntVar(&socket.SendBufferSize, "send-buffer", 0, "SO_SNDBUF of viewers' sockets in `bytes` (default: automatic)")
	flags.StringVar(&socket.CongestionControl, "congestion-control", "", "TCP `algorithm` for viewers, such as bbr or cubic (default: the system's)")
	r.playbackKeys.addFlag(flags)
	r.cdn.addFlags(flags)
}

func (r *edgeRole) setUp(node *Node) (err error) {
	config := r.config
	if config.TokenKeys, err = r.playbackKeys.load(); err != nil {
		return err
	}
	if config.CDN, err = r.cdn.setUp(node); err != nil {
		return err
	}
	node.self.URL, node.self.TLSURL = omitLoopbackURL(node.self.URL, node.self.TLSURL), omitLoopbackURL(node.self.TLSURL, node.self.URL)
	config.MayBeRestored = func() bool { return !node.etcd.IsPopulated() }
	config.Name, config.MaxChannelCount = node.self.Name, fanout.ChannelCapacity(applyMemoryLimit())
	enlargeHeapGoal(128 << 20)
	catalog := node.addCatalog(config.TokenKeys)
	config.FindChannel = func(name string) edge.CatalogEntry { return convertCatalogEntry(catalog.FindEntry(name)) }
	config.GetCatalogConfirmationTime, config.Suspensions = catalog.ConfirmationTime, suspension.NewDetector(suspension.ReadBootTime)
	tree := node.addFanout(fanout.Config{})
	config.Watcher, config.IsBroadcasting = tree, node.addBroadcastHint(tree, func(name string) bool { return config.FindChannel(name).Exists })
	config.Site = node.config.site.Site
	config.Endpoints, config.Logger, config.Registerer = node.endpoints, node.logger, node.registry
	node.addReplayWorkers(&config)
	broadcasts := replication.NewBroadcasts(node.etcd)
	config.ReadEnd = func(ctx context.Context, name string, channelID uint64) (*media.Header, bool, error) {
		return replication.ReadEnd(ctx, broadcasts, name, channelID)
	}
	config.ReadEndSince = func(ctx context.Context, name string, channelID uint64, revision int64) (*media.Header, error) {
		return replication.ReadEndSince(ctx, broadcasts, name, channelID, revision)
	}
	server, err := edge.New(config)
	if err != nil {
		return err
	}
	catalog.SubscribeToDeletions(func(last metadata.Entry[metadata.CatalogEntry], revision int64) {
		server.ObserveDeletion(node.ctx, last.Key, convertCatalogEntry(last, time.Time{}), revision)
	})
	node.httpServer = server
	node.statusSources = append(node.statusSources, server, &r.playbackKeys)
	return nil
}

func convertCatalogEntry(entry metadata.Entry[metadata.CatalogEntry], absentAt time.Time) edge.CatalogEntry {
	return edge.CatalogEntry{
		Exists: entry.Exists(), IsPublic: entry.Value.IsPublic, RequiresToken: entry.Value.RequiresToken, ID: entry.Value.ID, AbsentAt: absentAt,
		IsTakenDown: entry.Value.IsSuspended, RevocationID: entry.Value.RevocationID, Revision: entry.Revision, IsNameReused: entry.Value.NameReleaseSeconds != 0,
	}
}

// playbackKeyFile is the setting that control nodes, routers and edges share to sign and verify playback tokens.
type playbackKeyFile struct {
	path string
}

func (f *playbackKeyFile) addFlag(flags *pflag.FlagSet) {
	flags.StringVar(&f.path, "playback-key-file", "", "`file` of keys for playback tokens, one per line; with it, channels need a token unless they are public")
}

// FillReport implements status.Source.
func (f *playbackKeyFile) FillReport(report *status.Report) { report.LacksPlaybackKeys = f.path == "" }

// load returns nil if the node has no keys.
func (f *playbackKeyFile) load() (keys *token.Keys, err error) {
	if f.path == "" {
		return nil, nil
	}
	text, err := config.ReadText(f.path)
	if err == nil {
		keys, err = token.ParseKeys(text)
	}
	if err != nil {
		return nil, fmt.Errorf("--playback-key-file %s: %w", f.path, err)
	}
	return keys, nil
}
