// Package demo runs a local cluster with synthetic channels, for `vaselka up`.
package demo

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/delivery/token"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
	"vaselka/internal/origin/native"
	"vaselka/internal/transport/wait"
)

const (
	announcementInterval    = 30 * time.Second
	playbackTimeout         = time.Minute
	suspensionRetryInterval = 2 * time.Second
	// These keep the recordings of any number of synthetic channels small. A whole ladder takes 77 MB a minute.
	retentionSeconds          = 120
	fullyRecordedChannelCount = 4
)

// Config describes a demonstration.
type Config struct {
	Cluster      launcher.Config
	ChannelCount int
	// Output receives the URLs, and a line for each node or channel that stops.
	Output io.Writer
}

// Run starts the cluster and the channels demo-1 to demo-N, and stops them when ctx ends.
func Run(ctx context.Context, config Config) error {
	err := runCluster(ctx, config)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // An interrupted start is a normal exit.
	}
	return err
}

func runCluster(ctx context.Context, config Config) error {
	config.Cluster.NodeCounts = map[topology.Role]int{topology.RoleIngest: 2, topology.RoleArchiver: 2}
	config.Cluster.ConfigureNode = func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleOrigin {
			// With two edges the default would bypass the relays, which are part of what is being shown.
			node.ExtraArguments = []string{"--direct-edge-limit=0"}
		}
	}
	cluster, err := launcher.Start(ctx, config.Cluster)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var starts errgroup.Group
	starts.SetLimit(64)
	for index := range config.ChannelCount {
		name := fmt.Sprintf("demo-%d", index+1)
		starts.Go(func() error {
			host, err := NewHost(ctx, cluster, name, media.PartTarget*time.Duration(index)/time.Duration(config.ChannelCount))
			if err != nil {
				return err
			}
			settings := admin.SettingsPatch{RetentionSeconds: new(int64(retentionSeconds))}
			if index >= fullyRecordedChannelCount {
				settings.RecordedRungs = &[]string{"240p"}
			}
			if _, err := cluster.Admin.UpdateSettings(ctx, name, settings); err != nil && !admin.IsPending(err) {
				return fmt.Errorf("set the retention of channel %s: %w", name, err)
			}
			if _, err := cluster.IssueTokenIfRequired(ctx, name); err != nil {
				return fmt.Errorf("channel %s is private: set VASELKA_PLAYBACK_KEY_FILE, or use another --data-dir: %w", name, err)
			}
			tasks.Go(func() {
				if err := runHost(ctx, host); err != nil {
					fmt.Fprintln(config.Output, "A synthetic encoder has stopped:", err)
				}
			})
			ctx, cancel := context.WithTimeout(ctx, playbackTimeout)
			defer cancel()
			return cluster.WaitUntilPlaying(ctx, name)
		})
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	var playbackToken string
	if config.ChannelCount > 0 {
		if playbackToken, err = cluster.IssueTokenIfRequired(ctx, "demo-1"); err != nil {
			return err
		}
	}
	descriptionPath, err := cluster.WriteDescription()
	if err != nil {
		return err
	}
	printSummary(config, cluster, descriptionPath, playbackToken)
	for _, node := range cluster.Nodes {
		tasks.Go(func() {
			select {
			case <-ctx.Done():
			case <-node.Exited():
				fmt.Fprintf(config.Output, "%s has exited; its command in %s restarts it\n", node.Name, descriptionPath)
			}
		})
	}
	<-ctx.Done()
	return nil
}

// runHost is host.Run, which it repeats while a moderator has suspended the channel.
func runHost(ctx context.Context, host *encoder.Host) error {
	for {
		err := host.Run(ctx)
		if err == nil || native.GetRefusal(err).Reason != native.ReasonChannelSuspended {
			return err
		}
		wait.Sleep(ctx, suspensionRetryInterval)
	}
}

// NewHost creates a channel, or gives an existing one a new key, and returns a synthetic encoder for it.
func NewHost(ctx context.Context, cluster *launcher.Cluster, channel string, startDelay time.Duration) (*encoder.Host, error) {
	key, err := cluster.Admin.ProvisionChannel(ctx, channel, "")
	if err != nil {
		return nil, fmt.Errorf("create channel %s: %w", channel, err)
	}
	return encoder.NewHost(encoder.HostConfig{
		Channel: channel, StreamKey: key.StreamKey, Addresses: cluster.ListIngestAddresses(),
		HasAudio: true, AnnouncementInterval: announcementInterval, StartDelay: startDelay, Logger: slog.New(slog.DiscardHandler),
	}), nil
}

func printSummary(config Config, cluster *launcher.Cluster, descriptionPath, playbackToken string) {
	fmt.Fprintf(config.Output, "Vaselka Live is running: %d nodes, %d synthetic channels. Ctrl-C stops it.\n\n", len(cluster.Nodes), config.ChannelCount)
	table := tabwriter.NewWriter(config.Output, 0, 0, 2, ' ', 0)
	if config.ChannelCount > 0 {
		var query, pathPrefix string
		if playbackToken != "" {
			query, pathPrefix = "?token="+playbackToken, token.FormatPathPrefix(playbackToken)
		}
		fmt.Fprintf(table, "  Watch page\t%s/watch/demo-1%s\n", cluster.PlaybackURL, query)
		fmt.Fprintf(table, "  Playlist\t%s%s/live/demo-1/index.m3u8\n", cluster.PlaybackURL, pathPrefix)
	}
	fmt.Fprintf(table, "  Host page\t%s/host/NAME#key=KEY, from `vaselka channel create NAME --host-link`\n", cluster.PlaybackURL)
	fmt.Fprintf(table, "  Cluster page\t%s/#token=%s\n", cluster.AdminURL, cluster.AdminToken)
	fmt.Fprintf(table, "  Admin API\t%s/v1/channels\n", cluster.AdminURL)
	ingestNodes := cluster.ListNodes(topology.RoleIngest)
	fmt.Fprintf(table, "  Ingest\trtmp://%s/app/KEY, or http:// for fragmented MP4\n", ingestNodes[0].IngestAddress)
	fmt.Fprintf(table, "  Backup ingest\t%s\n", ingestNodes[1].IngestAddress)
	fmt.Fprintf(table, "  Without transcoding\t%s\n", strings.Join(cluster.ListIngestAddresses(), ", "))
	fmt.Fprintf(table, "  Nodes and token\t%s\n\n", descriptionPath)
	_ = table.Flush() // A closed terminal is no reason to stop the cluster.
}
