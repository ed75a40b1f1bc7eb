package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/pflag"

	"vaselka/internal/archive"
	"vaselka/internal/archive/archiver"
	"vaselka/internal/archive/objectstore"
	"vaselka/internal/cluster/metadata"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/partlog/replication"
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
	spool, freeSize, err := openSpool(node.config.dataDirectory)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	channels, broadcasts := metadata.NewChannels(node.etcd), replication.NewBroadcasts(node.etcd)
	node.addCache(channels)
	node.addCache(broadcasts)
	describeChannel := func(entry metadata.Entry[metadata.Channel]) archive.Channel {
		return archive.Channel{ID: entry.Value.ID, Name: entry.Key, Settings: entry.Value.Settings.RecordingSettings}
	}
	recorder, err := archiver.New(node.ctx, archiver.Config{
		Self: node.self, Directory: node.directory, Archive: node.archive, Spool: spool, Logger: node.logger, Registerer: node.registry,
		MeasureSpoolLimit: func(spooledSize int64) int64 {
			if r.spoolMiB > 0 {
				return int64(r.spoolMiB) << 20
			}
			return (freeSize + spooledSize) / 2
		},
		// The archiver keeps the payloads that it needs, so the windows keep only the newest.
		Watch: node.addFanout(fanout.Config{MemoryBudget: 1}).Watch,
		ListBroadcasts: func() (listed []archiver.Broadcast) {
			for _, entry := range broadcasts.ListCached() {
				listed = append(listed, archiver.Broadcast{ChannelName: entry.Key, Region: entry.Value.Region})
			}
			return listed
		},
		FindChannel: func(name string) archive.Channel { return describeChannel(channels.Cached(name)) },
		ListChannels: func() (described []archive.Channel, isCurrent bool) {
			isCurrent = channels.IsCurrent() && broadcasts.IsCurrent()
			for _, entry := range channels.ListCached() {
				described = append(described, describeChannel(entry))
			}
			return described, isCurrent
		},
		GetAudience: archiver.NewAudienceMeter(node.collectAudienceReports()),
	})
	if err != nil {
		return err
	}
	node.addTask(recorder.Run)
	node.localDrainSteps = append(node.localDrainSteps, recorder.Drain)
	return nil
}

func openSpool(directory string) (spool objectstore.Store, freeSize int64, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, 0, err
	}
	var usage syscall.Statfs_t
	if err := errors.Join(os.MkdirAll(directory, 0o700), syscall.Statfs(directory, &usage)); err != nil {
		return nil, 0, err
	}
	spool, err = objectstore.Open(objectstore.FormatDirectoryURL(directory))
	return spool, int64(usage.Bavail * uint64(usage.Bsize)), err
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
