//go:build e2e

package restream

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/pki"
	"vaselka/internal/cluster/status"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// show is a cluster with the channel "shop", and its webhook receiver.
type show struct {
	harness.RecordedChannel
	// events has the types of each output's webhooks.
	events sync.Map
}

func startShow(t *testing.T, relayCount int, ingestFlag string) *show {
	s := new(show)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		body, _ := io.ReadAll(request.Body)
		if assert.NotContains(t, string(body), streamKey) && json.Unmarshal(body, &event) == nil && event.Output != nil {
			s.events.Store(event.Output.ID, append(s.listEvents(event.Output.ID), event.Type))
		}
	}))
	t.Cleanup(receiver.Close)
	const loopback = "--output-networks=127.0.0.0/8"
	s.Cluster = harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleIngest: 1, topology.RoleOrigin: 3, topology.RoleRelay: relayCount, topology.RoleEdge: 1},
		NodeFlags: launcher.NodeFlags{
			topology.RoleControl: {loopback, "--webhook-url=" + receiver.URL, "--log-level=debug"}, topology.RoleRelay: {loopback, "--log-level=debug"}, topology.RoleIngest: {ingestFlag},
		},
	})
	s.IngestChannel = harness.CreateIngestChannel(t, s.Cluster, "shop")
	t.Cleanup(func() {
		for _, node := range s.Cluster.Nodes {
			assert.NotContains(t, harness.ReadTextFile(t, node.LogPath), streamKey, node.Name)
		}
	})
	return s
}

func (s *show) listEvents(id string) []string {
	stored, _ := s.events.Load(id)
	events, _ := stored.([]string)
	return slices.Clone(events)
}

func (s *show) addOutput(t *testing.T, id, url string) {
	harness.RunChannelCommand(t, s.Cluster, "add-output", "shop", url, "--id="+id)
}

func (s *show) waitForState(t *testing.T, id string, state status.OutputState) (found admin.Output) {
	t.Helper()
	harness.WaitUntil(t, id+" to be "+string(state), func() bool {
		list, _ := s.Cluster.Admin.ListOutputs(t.Context(), "shop")
		return slices.ContainsFunc(list.Outputs, func(output admin.Output) bool {
			found = output
			return output.ID == id && output.State == state
		})
	})
	return found
}

func (s *show) waitForEvent(t *testing.T, id, eventType string) {
	t.Helper()
	harness.WaitUntil(t, eventType+" of "+id, func() bool {
		events := s.listEvents(id)
		return len(events) > 0 && events[len(events)-1] == eventType
	})
}

func (s *show) startHost(t *testing.T) *harness.FFmpegHost {
	return harness.StartFFmpeg(t, strings.TrimSuffix(harness.OBSArguments, " -f flv ")+s.FormatOutput("rtmp", "ingest-1"))
}

//ci:cores 3
func TestFFmpegReceivesAShowOverEachProtocol(t *testing.T) {
	if harness.EnterNetworkNamespace(t) {
		for _, path := range restreamShow(t) {
			require.Equal(t, []string{"426"}, slices.Compact(listHeights(t, path)), path)
		}
	}
}

//ci:extended SRT drops packets on a machine that stalls
//ci:cores 3
func TestRestreamedShowDecodesWithoutAWarning(t *testing.T) {
	if harness.EnterNetworkNamespace(t) {
		for _, path := range restreamShow(t) {
			harness.PipeThroughFFmpeg(t, "-i "+path+" -map 0:v -map 0:a -enc_time_base:v 1/1000 -f null -", nil)
		}
	}
}

// restreamShow changes the outputs during a show, and returns what the remaining targets have received.
func restreamShow(t *testing.T) (paths []string) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteDirectory(directory, []string{"localhost"}))
	t.Setenv("SSL_CERT_FILE", pki.GetServerFiles(directory).Authority)
	targets := map[string]*target{
		"rtmp": startTarget(t, "rtmp", 1901), "rtmps": startTarget(t, "rtmp", 1902), "srt": startTarget(t, "srt", 1903),
		"late": startTarget(t, "rtmp", 1904), "changed": startTarget(t, "srt", 1905),
	}
	targets["rtmps"].addTLS(t, pki.GetServerFiles(directory), 1906)
	s := startShow(t, 1, "--transcode-cores=0")
	for _, id := range []string{"rtmp", "rtmps", "srt"} {
		s.addOutput(t, id, targets[id].url)
	}
	s.addOutput(t, "changed", "rtmp://127.0.0.1:1909/app/"+streamKey)
	s.addOutput(t, "untrusted", strings.Replace(targets["rtmps"].url, "localhost:1906", strings.TrimPrefix(s.Cluster.PlaybackTLSURL, "https://"), 1))
	host := s.startHost(t)
	require.Contains(t, s.waitForState(t, "changed", status.OutputFailing).Error, "connection refused")
	require.Contains(t, s.waitForState(t, "untrusted", status.OutputFailing).Error, "unknown authority")
	s.waitForEvent(t, "changed", admin.EventOutputFailed)

	s.addOutput(t, "late", targets["late"].url)
	harness.RunChannelCommand(t, s.Cluster, "set-output", "shop", "changed", "--output-url", targets["changed"].url)
	for id, g := range targets {
		s.waitForEvent(t, id, admin.EventOutputLive)
		waitForMedia(t, g)
	}
	require.NotContains(t, harness.RunChannelCommand(t, s.Cluster, "outputs", "shop", "--json"), streamKey)
	harness.RunChannelCommand(t, s.Cluster, "delete-output", "shop", "late")
	delete(targets, "late")
	waitForMedia(t, targets["rtmp"])

	require.NoError(t, host.Command.Process.Signal(syscall.SIGTERM))
	harness.RunChannelCommand(t, s.Cluster, "end", "shop")
	for id, g := range targets {
		s.waitForEvent(t, id, admin.EventOutputStopped)
		paths = append(paths, g.listFiles()[0])
	}
	return paths
}

//ci:extended a slow machine causes further failovers
//ci:cores 3
func TestOutputsReconnectAtMostOncePerFault(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	s, targets := startShow(t, 3, "--transcode-cores=0"), []*target{startTarget(t, "rtmp", 1901), startTarget(t, "srt", 1902)}
	s.addOutput(t, "rtmp", targets[0].url)
	s.addOutput(t, "srt", targets[1].url)
	s.startHost(t)
	findRelay := func() *launcher.Node { return s.Cluster.FindNode(s.waitForState(t, "rtmp", status.OutputLive).Relay) }
	connectionCount := 1
	injectFault := func(name string, node *launcher.Node, reconnectionCount int, inject func(*launcher.Node)) {
		waitForMedia(t, targets...)
		startTime := time.Now()
		inject(node)
		connectionCount += reconnectionCount
		for _, g := range targets {
			harness.WaitUntil(t, "the reconnection", func() bool { return len(g.listFiles()) >= connectionCount })
			t.Logf("%s: %.4s has a file after %v", name, g.url, time.Since(startTime).Round(10*time.Millisecond))
		}
		node.Kill()
		harness.StartAndWaitUntilHealthy(t, node)
		for range 3 {
			waitForMedia(t, targets...)
		}
		for _, g := range targets {
			require.Len(t, g.listFiles(), connectionCount, "%s at %s", name, g.url)
		}
	}
	drain := func(node *launcher.Node) { require.NoError(t, node.Drain(t.Context())) }
	waitForMedia(t, targets...)
	injectFault("kill the writer", s.FindWriter(t), 0, (*launcher.Node).Kill)
	injectFault("drain the writer", s.FindWriter(t), 0, drain)
	injectFault("kill the control node", s.Cluster.FindNode("control-1"), 0, (*launcher.Node).Kill)
	injectFault("drain the relay", findRelay(), 1, drain)
	injectFault("kill the relay", findRelay(), 1, (*launcher.Node).Kill)

	s.waitForState(t, "srt", status.OutputLive)
	startTime := time.Now()
	s.UpdateSettings(t, admin.SettingsPatch{IsSuspended: new(true)})
	time.Sleep(time.Until(startTime.Add(2 * time.Second)))
	sizes := []int64{targets[0].measureSize(), targets[1].measureSize()}
	s.waitForEvent(t, "rtmp", admin.EventOutputStopped)
	time.Sleep(2 * time.Second)
	require.Equal(t, sizes, []int64{targets[0].measureSize(), targets[1].measureSize()})
}

//ci:extended the transcoder must keep up
//ci:cores 3
func TestRestreamedRungIsEncodedWithoutAViewer(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	s, g := startShow(t, 1, "--transcode-cores=4"), startTarget(t, "rtmp", 1901)
	s.UpdateSettings(t, admin.SettingsPatch{Ladder: &[]media.RungTarget{{ShortSide: 72, Bitrate: 115_000}, {ShortSide: 240, Bitrate: 400_000}}})
	harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=480x270:rate=30"+harness.VideoOptions+s.FormatOutput("rtmp", "ingest-1"))
	time.Sleep(12 * time.Second) // Every rung is encoded for the first seconds of a ladder.
	s.addOutput(t, "rtmp", g.url)
	harness.WaitUntil(t, "the connection", func() bool { return len(g.listFiles()) > 0 })
	time.Sleep(12 * time.Second)
	harness.RunChannelCommand(t, s.Cluster, "end", "shop")
	s.waitForEvent(t, "rtmp", admin.EventOutputStopped)
	heights := listHeights(t, g.listFiles()[0])
	require.Greater(t, len(heights), 10*30)
	require.Equal(t, []string{"240"}, slices.Compact(heights))
}

//ci:extended the SRT target must resume before its connection times out
//ci:cores 3
func TestPausedSRTTargetIsSlowAndRecovers(t *testing.T) {
	if !harness.EnterNetworkNamespace(t) {
		return
	}
	s := startShow(t, 1, "--transcode-cores=0")
	listener := harness.StartFFmpeg(t, "-i srt://127.0.0.1:1901?mode=listener -c copy -f null -")
	s.addOutput(t, "srt", "srt://127.0.0.1:1901")
	s.startHost(t)
	s.waitForState(t, "srt", status.OutputLive)
	time.Sleep(3 * time.Second)
	require.Equal(t, []string{admin.EventOutputLive}, s.listEvents("srt"))
	require.NoError(t, listener.Command.Process.Signal(syscall.SIGSTOP))
	s.waitForState(t, "srt", status.OutputSlow)
	require.NoError(t, listener.Command.Process.Signal(syscall.SIGCONT))
	require.Equal(t, 1, s.waitForState(t, "srt", status.OutputLive).ConnectionCount)
}
