//go:build e2e

package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// Each second of this host's timestamps takes 1.4 s to arrive, as it does on an uplink with 70% of the bitrate.
func TestSlowHostIsPublishedLateWithTrueDates(t *testing.T) {
	t.Parallel()
	var lateChannels sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Type == admin.EventHostLate && event.SourceDelaySeconds > 2 {
			lateChannels.Store(event.ChannelName, nil)
		}
	}))
	t.Cleanup(receiver.Close)
	config := configureIngestNodes(nil)
	configureIngestNode := config.ConfigureNode
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		if configureIngestNode(node); node.Role == topology.RoleControl {
			node.ExtraArguments = []string{"--webhook-url", receiver.URL}
		}
	}
	cluster := startCluster(t, config)
	var channels []*recordedChannel
	for _, nodeName := range []string{"ingest-1", "origin-1"} {
		current := recordChannel(t, cluster, nodeName, "144p")
		startFFmpeg(t, strings.Replace(phoneArguments, "-re ", "-readrate 0.7 ", 1)+" -g 30"+current.formatOutput("rtmp", nodeName))
		channels = append(channels, current)
	}
	for _, current := range channels {
		waitUntil(t, "the diagnosis of a host who is 4 s late on "+current.ChannelName, func() bool {
			health, input := current.fetchHealth(t)
			return input.UplinkDelaySeconds > 4 && health.State == admin.HealthHost && strings.Contains(health.Reason, "slow uplink")
		})
		waitUntil(t, "media that is listed with a date from 4 s ago", func() bool {
			part := current.waitForParts(t, 1)[0]
			date := part.segment.Date.Add(time.Duration(part.position.Part+1) * media.PartTarget)
			return len(part.frames) > 0 && part.listedTime.Sub(date) > 4*time.Second
		})
		waitUntil(t, "the webhook of the late host", func() bool {
			_, isReported := lateChannels.Load(current.ChannelName)
			return isReported
		})
	}
}

func TestIngestNodeReleasesHostsOnlyIfItIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, configureIngestNodes(nil))
	signalRole := func(role topology.Role, signal syscall.Signal) {
		for _, node := range cluster.ListNodes(role) {
			require.NoError(t, node.Signal(signal))
		}
	}
	current, ingestNode := recordChannel(t, cluster, "shop", "144p"), cluster.FindNode("ingest-1")
	isHealthy := func() bool {
		statusCode, _ := fetchURL(t, ingestNode.URL+"/healthz")
		return statusCode == http.StatusOK
	}
	host := startFFmpeg(t, phoneArguments+" -b:v 10k -b:a 8k"+current.formatOutput("rtmp", ingestNode.Name))
	first := current.waitForParts(t, 5)[0]

	// The pipe to this transcoder takes about 20 s to fill.
	signalTranscoders(t, ingestNode, syscall.SIGSTOP)
	waitUntil(t, "a keyframe behind a discontinuity after the transcoder hung", func() bool {
		return slices.ContainsFunc(current.listParts(), func(part recordedPart) bool {
			return part.IsIndependent && part.segment.DiscontinuityCount > first.segment.DiscontinuityCount
		})
	})

	signalRole(topology.RoleOrigin, syscall.SIGSTOP)
	require.Never(t, func() bool { return host.hasExited() || !isHealthy() }, 6*time.Second, 100*time.Millisecond)
	signalRole(topology.RoleControl, syscall.SIGSTOP)
	waitUntil(t, "the release of the host", func() bool { return host.hasExited() && !isHealthy() })
	signalRole(topology.RoleControl, syscall.SIGCONT)
	signalRole(topology.RoleOrigin, syscall.SIGCONT)
	waitUntil(t, "a healthy ingest node", isHealthy)
}
