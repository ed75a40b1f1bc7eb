//go:build linux

package edgebench

import (
	"context"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"vaselka/internal/hls"
	"vaselka/internal/lab/encoder"
	"vaselka/internal/launcher"
	"vaselka/internal/media"
	"vaselka/internal/pki"
	"vaselka/internal/topology"
)

// referenceRung is the rung in the definition of viewers per core.
const referenceRung = "480p"

// stream is one rung of one channel.
type stream struct {
	channel, rung string
}

var referenceStream = stream{channel: formatChannelName(1), rung: referenceRung}

func formatChannelName(number int) string { return fmt.Sprintf("bench-%d", number) }

func (s stream) formatPlaylistPath() string {
	return hls.PathPrefix + s.channel + "/" + hls.Resource{Kind: hls.ResourcePlaylist, Rung: s.rung}.String()
}

// cluster is a local cluster of one binary with two edges: one that trials restart, and one that feeds the peers.
type cluster struct {
	*launcher.Cluster
	testedEdge, sourceEdge *launcher.Node
	testedEdgeCommand      []string
	serverFiles            pki.Files
	clientTLSConfig        *tls.Config

	// channelCount is 0 while no encoder runs.
	channelCount int
	stopEncoders func()
}

func startCluster(ctx context.Context, executable, directory string, cores coreAssignment) (*cluster, error) {
	const testedEdgeName, sourceEdgeName = "edge-1", "edge-2"
	launched, err := launcher.Start(ctx, launcher.Config{
		Executable:    executable,
		DataDirectory: directory,
		NodeCounts: map[topology.Role]int{
			topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleEdge: 2,
		},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.CommandPrefix = cores.cluster.buildCommandPrefix(); node.Name == testedEdgeName {
				node.CommandPrefix = cores.server.buildCommandPrefix()
			}
		},
	})
	if err != nil {
		return nil, fmt.Errorf("start a cluster of %s: %w", executable, err)
	}
	roots, err := pki.LoadRoots(launched.AuthorityPath)
	if err != nil {
		launched.Stop()
		return nil, err
	}
	c := &cluster{
		Cluster: launched, testedEdge: launched.FindNode(testedEdgeName), sourceEdge: launched.FindNode(sourceEdgeName),
		serverFiles:     pki.GetServerFiles(filepath.Dir(launched.AuthorityPath)),
		clientTLSConfig: &tls.Config{RootCAs: roots},
	}
	c.testedEdge.Kill()
	c.testedEdgeCommand = slices.Clone(c.testedEdge.Command)
	return c, nil
}

// startEncoders replaces the running encoders by those of channels 1 to channelCount, evenly spread in phase.
func (c *cluster) startEncoders(ctx context.Context, channelCount int) error {
	c.stopPublishing()
	ctx, cancel := context.WithCancel(ctx)
	var hosts sync.WaitGroup
	c.channelCount, c.stopEncoders = channelCount, func() { cancel(); hosts.Wait() }
	for index := range channelCount {
		key, err := c.Admin.ProvisionChannel(ctx, formatChannelName(index+1), "")
		if err != nil {
			return err
		}
		host := encoder.NewHost(encoder.HostConfig{
			Channel: key.ChannelName, StreamKey: key.StreamKey, Addresses: c.ListIngestAddresses(),
			StartDelay: time.Duration(index) * (5 * media.PartTarget) / time.Duration(channelCount),
		})
		// A failure leaves the channel without parts, which fails every trial.
		hosts.Go(func() { _ = host.Run(ctx) })
	}
	return nil
}

func (c *cluster) stopPublishing() {
	if c.channelCount > 0 {
		c.stopEncoders()
		c.channelCount = 0
	}
}

func (c *cluster) stop() {
	c.stopPublishing()
	c.Stop()
}
