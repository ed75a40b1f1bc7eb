//go:build e2e

package sessions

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

	"vaselka/e2e/harness"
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
	config := harness.ConfigureIngestNodes(nil)
	configureIngestNode := config.ConfigureNode
	config.ConfigureNode = func(node *launcher.NodeConfig) {
		if configureIngestNode(node); node.Role == topology.RoleControl {
			node.ExtraArguments = []string{"--webhook-url", receiver.URL}
		}
	}
	cluster := harness.StartCluster(t, config)
	var channels []*harness.RecordedChannel
	for _, nodeName := range []string{"ingest-1", "origin-1"} {
		current := harness.RecordChannel(t, cluster, nodeName, "144p")
		harness.StartFFmpeg(t, strings.Replace(harness.PhoneArguments, "-re ", "-readrate 0.7 ", 1)+" -g 30"+current.FormatOutput("rtmp", nodeName))
		channels = append(channels, current)
	}
	for _, current := range channels {
		harness.WaitUntil(t, "the diagnosis of a host who is 4 s late on "+current.ChannelName, func() bool {
			health, input := current.FetchHealth(t)
			return input.UplinkDelaySeconds > 4 && health.State == admin.HealthHost && strings.Contains(health.Reason, "slow uplink")
		})
		harness.WaitUntil(t, "media that is listed with a date from 4 s ago", func() bool {
			part := current.WaitForParts(t, 1)[0]
			date := part.Segment.Date.Add(time.Duration(part.Position.Part+1) * media.PartTarget)
			return len(part.Frames) > 0 && part.ListedTime.Sub(date) > 4*time.Second
		})
		harness.WaitUntil(t, "the webhook of the late host", func() bool {
			_, isReported := lateChannels.Load(current.ChannelName)
			return isReported
		})
	}
}

//ci:extended the other ingest node must answer within a second
func TestIngestNodesKeepHostsWhileNoneReachesTheCluster(t *testing.T) {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return
	}
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(withoutTranscoding, withoutTranscoding))
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	host := harness.StartFFmpeg(t, harness.SmallHostArguments+formatRTMPOutput(cluster, "ingest-1", channel))
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")
	silenceCluster := func() (heal func()) {
		signalRole(t, cluster, topology.RoleControl, syscall.SIGSTOP)
		return dropPacketsToOrigins(t, cluster)
	}

	heal := silenceCluster()
	require.Never(t, host.HasExited, 10*time.Second, 100*time.Millisecond)
	heal()
	signalRole(t, cluster, topology.RoleControl, syscall.SIGCONT)
	waitForHealth(t, cluster, "control-1", admin.HealthOK, "")
	require.False(t, host.HasExited())

	// A silent node may be the one that works.
	require.NoError(t, cluster.FindNode("ingest-2").Signal(syscall.SIGSTOP))
	defer silenceCluster()()
	require.Eventually(t, host.HasExited, 6*time.Second, 100*time.Millisecond)
}

func TestIngestNodeReleasesHostsOnlyIfItIsCutOff(t *testing.T) {
	if harness.SkipUnlessRoot(t); !harness.EnterNetworkNamespace(t) {
		return
	}
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	signalRole := func(role topology.Role, signal syscall.Signal) {
		for _, node := range cluster.ListNodes(role) {
			require.NoError(t, node.Signal(signal))
		}
	}
	current, ingestNode := harness.RecordChannel(t, cluster, "shop", "144p"), cluster.FindNode("ingest-1")
	isHealthy := func() bool {
		statusCode, _ := harness.FetchURL(t, ingestNode.URL+"/healthz")
		return statusCode == http.StatusOK
	}
	host := harness.StartFFmpeg(t, harness.PhoneArguments+" -b:v 10k -b:a 8k"+current.FormatOutput("rtmp", ingestNode.Name))
	first := current.WaitForParts(t, 5)[0]

	// The pipe to this transcoder takes about 20 s to fill.
	harness.SignalTranscoders(t, ingestNode, syscall.SIGSTOP)
	harness.WaitUntil(t, "a keyframe behind a discontinuity after the transcoder hung", func() bool {
		return slices.ContainsFunc(current.ListParts(), func(part harness.RecordedPart) bool {
			return part.IsIndependent && part.Segment.DiscontinuityCount > first.Segment.DiscontinuityCount
		})
	})

	signalRole(topology.RoleOrigin, syscall.SIGSTOP)
	require.Never(t, func() bool { return host.HasExited() || !isHealthy() }, 6*time.Second, 100*time.Millisecond)
	signalRole(topology.RoleControl, syscall.SIGSTOP)
	heal := dropPacketsToOrigins(t, cluster)
	harness.WaitUntil(t, "the release of the host", func() bool { return host.HasExited() && !isHealthy() })
	heal()
	signalRole(topology.RoleControl, syscall.SIGCONT)
	signalRole(topology.RoleOrigin, syscall.SIGCONT)
	harness.WaitUntil(t, "a healthy ingest node", isHealthy)
}
