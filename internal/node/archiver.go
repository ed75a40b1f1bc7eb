package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archiver"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/partlog/replication"
	"vaselka/internal/transport/suspension"
)

type archiverRole struct {
	spoolMiB uint32
}

func (r *archiverRole) addFlags(flags *pflag.FlagSet) {
	flags.Uint32Var(&r.spoolMiB, "spool-mib", 0, "`size` of the media that may await its upload in --data-dir (default: half of the disk's free space)")
}

func (r *archiverRole) setUp(node *Node) error {
	if node.archive == nil {
		return errors.New("--archive-url is required")
	}
	spool, err := openSpool(node.config.dataDirectory, r.spoolMiB, 2)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	node.self.CopiesRoots = true
	channels, broadcasts := metadata.NewChannels(node.etcd), replication.NewBroadcasts(node.etcd)
	node.addCache(channels)
	node.addCache(broadcasts)
	// The archiver keeps the payloads that it needs, so the windows keep only the newest.
	tree := node.addFanout(fanout.Config{MemoryBudget: 1})
	listReports, takeChanges := node.collectAudienceReports(), collectChannelChanges(channels)
	recorder := archiver.New(node.ctx, archiver.Config{
		Self: node.self, Directory: node.directory, Archive: node.archive, Spool: spool.files, Logger: node.logger, Registerer: node.registry,
		MeasureSpoolLimit: spool.measureLimit, MeasureFreeSize: spool.measureFreeSize,
		Watch: tree.Watch, ListSubscriptions: tree.ListChannels, Dialer: node.peerDialer,
		ListOrigins: func() []topology.Node { return node.directory.ListNodes(topology.RoleOrigin) },
		ListBroadcasts: func() (listed []archiver.Broadcast) {
			for _, entry := range broadcasts.ListCached() {
				listed = append(listed, archiver.Broadcast{ChannelName: entry.Key, Region: entry.Value.Region})
			}
			return listed
		},
		FindChannel: func(name string) archive.Channel { return archive.DescribeChannel(channels.Cached(name)) },
		TakeChannelChanges: func() (map[string]archive.Channel, bool) {
			isCurrent := channels.IsCurrent() && broadcasts.IsCurrent()
			return takeChanges(), isCurrent
		},
		ConfirmCaches: func(ctx context.Context) error {
			return cmp.Or(channels.WaitUntilConfirmed(ctx), broadcasts.WaitUntilConfirmed(ctx))
		},
		GetAudience: archiver.NewAudienceMeter(listReports), ReadClocks: selectClockReader(node.config.archiveURL),
	})
	node.addTask(recorder.Run)
	node.addReplayCollector(recorder.NewCounterSelector(listReports))
	node.localDrainSteps = append(node.localDrainSteps, recorder.Drain)
	return nil
}

// selectClockReader returns archiver.Config.ReadClocks. Only Linux names its boots.
func selectClockReader(archiveURL string) func() archiver.ClockReading {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || !strings.HasPrefix(strings.ToLower(archiveURL), "file:") {
		return nil
	}
	return func() archiver.ClockReading {
		return archiver.ClockReading{BootID: strings.TrimSpace(string(bootID)), Uptime: suspension.ReadBootTime(), WallTime: time.Now().UTC()}
	}
}

// collectChannelChanges returns a function that takes the newest state of each channel that has changed since its last call.
func collectChannelChanges(channels *metadata.Channels) (takeChanges func() map[string]archive.Channel) {
	var mutex sync.Mutex
	changes := map[string]archive.Channel{}
	channels.Subscribe(func(change metadata.Change[metadata.Channel]) {
		mutex.Lock()
		defer mutex.Unlock()
		changes[change.Current.Key] = archive.DescribeChannel(change.Current)
	})
	return func() (taken map[string]archive.Channel) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, changes = changes, map[string]archive.Channel{}
		return taken
	}
}

// spoolDirectory has a spool's files. Its limit is limitMiB or, if that is 0, the space that is available to it divided by defaultDivisor.
type spoolDirectory struct {
	path           string
	files          objectstore.Store
	limitMiB       uint32
	defaultDivisor int64
}

func openSpool(directory string, limitMiB uint32, defaultDivisor int64) (spool spoolDirectory, err error) {
	spool = spoolDirectory{limitMiB: limitMiB, defaultDivisor: defaultDivisor}
	if spool.path, err = filepath.Abs(directory); err != nil {
		return spool, err
	}
	if err := os.MkdirAll(spool.path, 0o700); err != nil {
		return spool, err
	}
	spool.files, err = objectstore.Open(objectstore.FormatDirectoryURL(spool.path))
	return spool, err
}

func (d spoolDirectory) measureFreeSize() int64 {
	var usage syscall.Statfs_t
	_ = syscall.Statfs(d.path, &usage) // A write fails too.
	return int64(usage.Bavail * uint64(usage.Bsize))
}

func (d spoolDirectory) measureLimit(spooledSize int64) int64 {
	if d.limitMiB > 0 {
		return int64(d.limitMiB) << 20
	}
	return (d.measureFreeSize() + spooledSize) / d.defaultDivisor
}

// addOriginSpool makes an origin keep what no archiver has. config lacks only what the node itself supplies. The caller runs and closes it.
func (n *Node) addOriginSpool(limitMiB uint32, config archiver.OriginSpoolConfig) (*archiver.OriginSpool, error) {
	directory, err := openSpool(n.config.dataDirectory, limitMiB, 4)
	if err != nil {
		return nil, fmt.Errorf("--data-dir: %w", err)
	}
	config.Files, config.MeasureLimit, config.MeasureFreeSize = directory.files, directory.measureLimit, directory.measureFreeSize
	config.IsDraining, config.Logger, config.Registerer = n.isDraining.Load, n.logger, n.registry
	config.Self, config.Dialer = n.self, n.peerDialer
	config.ListOrigins = func() []topology.Node { return n.directory.ListNodes(topology.RoleOrigin) }
	spool := archiver.NewOriginSpool(n.ctx, config)
	spool.RegisterServices(n.peerServer)
	n.localDrainSteps = append(n.localDrainSteps, spool.Drain)
	return spool, nil
}

// collectAudienceReports subscribes to the nodes that count viewers, and returns a function that lists their current reports.
func (n *Node) collectAudienceReports() func() []*status.Report {
	listNodes := func() []topology.Node {
		return slices.Concat(n.directory.ListNodes(topology.RoleEdge), n.directory.ListNodes(topology.RoleRouter))
	}
	collector := status.NewCollector(listNodes, n.peerDialer)
	collector.FullRateNodeCount = 100
	n.addTask(collector.Run)
	return func() (reports []*status.Report) {
		for _, node := range listNodes() {
			if report := collector.Report(node.Name); report != nil {
				reports = append(reports, report)
			}
		}
		return reports
	}
}
