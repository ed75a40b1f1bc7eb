//go:build e2e

package delivery

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/delivery/fanout"
	"vaselka/internal/lab/experiment/scenario"
	"vaselka/internal/lab/faults/chaos"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

// startFarEdges returns a cluster whose edge-N is behind the Nth link, and whose last edge is near. Without a namespace of its
// own, it runs the test in one and returns nil.
func startFarEdges(t *testing.T, links ...scenario.NodeLink) *launcher.Cluster {
	harness.SkipUnlessRoot(t)
	if !harness.EnterNetworkNamespace(t) {
		return nil
	}
	for index := range links {
		links[index].Between = []string{fmt.Sprintf("edge-%d", index+1), scenario.OtherNodes}
	}
	plan := &scenario.Scenario{Cluster: scenario.Cluster{Links: links}}
	require.NoError(t, chaos.EnterNamespaces(plan))
	return harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleEdge: len(links) + 1},
		ConfigureNode: chaos.NewInjector(plan).ConfigureNode,
	})
}

func formatChannelURL(edge *launcher.Node, channel string) string {
	return edge.URL + "/live/" + channel + "/"
}

// startFullChannels returns once the channels have full playlists, which no far edge has requested.
func startFullChannels(t *testing.T, cluster *launcher.Cluster, names ...string) {
	edges := cluster.ListNodes(topology.RoleEdge)
	for _, name := range names {
		harness.StartHost(t, cluster, name)
	}
	for _, name := range names {
		url := formatChannelURL(edges[len(edges)-1], name) + "240p.m3u8"
		harness.WaitUntil(t, "twelve segments", func() bool {
			_, body := harness.FetchURL(t, url)
			return strings.Count(body, "#EXTINF") >= 12
		})
	}
}

var preloadHintPattern = regexp.MustCompile(`PRELOAD-HINT:TYPE=PART,URI="([^"]*/(\d+)\.(\d+)\.m4s)"`)

// farViewer sends a blocking request for each part of 240p, and requests that part of each of its rungs.
type farViewer struct {
	channelURL string
	rungs      []string

	mutex                      sync.Mutex
	requestCount, refusalCount int
	// timelyPartCounts holds the parts of each rung that arrived within a second of their playlist.
	timelyPartCounts map[string]int
	hasSeenCeiling   bool
}

func (v *farViewer) fetch(path string) (response *http.Response, body string) {
	response, err := (&http.Client{Timeout: harness.WaitTimeout}).Get(v.channelURL + path)
	if err != nil {
		return &http.Response{}, ""
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body) // A truncated playlist has no hint, and counts as a refusal.
	return response, string(data)
}

func (v *farViewer) watch(playlist string, duration time.Duration) {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	v.timelyPartCounts = map[string]int{}
	hint := preloadHintPattern.FindStringSubmatch(playlist)
	for end := time.Now().Add(duration); time.Now().Before(end); v.requestCount++ {
		response, body := v.fetch(fmt.Sprintf("240p.m3u8?_HLS_msn=%s&_HLS_part=%s", hint[2], hint[3])) //nolint:bodyclose // fetch closes it.
		nextHint := preloadHintPattern.FindStringSubmatch(body)
		if nextHint == nil {
			v.refusalCount++
			continue
		}
		v.hasSeenCeiling = v.hasSeenCeiling || response.Header.Get("CMSD-Dynamic") != ""
		for _, rung := range v.rungs {
			path := strings.Replace(hint[1], "240p", rung, 1)
			downloads.Go(func() { v.downloadPart(rung, path) })
		}
		hint = nextHint
	}
}

func (v *farViewer) downloadPart(rung, path string) {
	start := time.Now()
	if response, _ := v.fetch(path); response.StatusCode == http.StatusOK && time.Since(start) < time.Second { //nolint:bodyclose // fetch closes it.
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.timelyPartCounts[rung]++
	}
}

func (v *farViewer) getTimelyShare(rung string) float64 {
	return float64(v.timelyPartCounts[rung]) / float64(v.requestCount)
}

//ci:cores 2
func TestFarEdgeServesTheSameBytesOfEveryRung(t *testing.T) {
	t.Parallel()
	cluster := startFarEdges(t, scenario.NodeLink{RoundTrip: 60 * time.Millisecond})
	if cluster == nil {
		return
	}
	harness.StartChannel(t, cluster, "shop")
	farURL, nearURL := formatChannelURL(cluster.FindNode("edge-1"), "shop"), formatChannelURL(cluster.FindNode("edge-2"), "shop")
	for _, rung := range []string{"240p", "360p", "480p", "720p", "1080p", "240p"} {
		segments := harness.FetchMediaPlaylist(t, farURL+rung+".m3u8").Segments
		for _, segment := range segments[max(len(segments)-2, 0):] {
			statusCode, expected := harness.FetchURL(t, nearURL+segment.URI)
			require.Equal(t, http.StatusOK, statusCode)
			_, actual := harness.FetchURL(t, farURL+segment.URI)
			require.True(t, actual == expected, "%s has %d bytes at the far edge, and %d at the near one", segment.URI, len(actual), len(expected))
		}
	}
}

//ci:extended it limits the first playlist's time and the share of late parts
//ci:cores 4
func TestFarEdgesAnswerInTimeAndKeepTheirParents(t *testing.T) {
	links := []scenario.NodeLink{
		{RoundTrip: 80 * time.Millisecond, LossShare: 0.005}, {RoundTrip: 250 * time.Millisecond, LossShare: 0.005}, {RoundTrip: 350 * time.Millisecond},
	}
	cluster := startFarEdges(t, links...)
	if cluster == nil {
		return
	}
	channels := []string{"bags", "hats", "shoes"}
	startFullChannels(t, cluster, channels...)
	viewers := make([][]*farViewer, len(links))
	var tasks sync.WaitGroup
	for index, edge := range cluster.ListNodes(topology.RoleEdge)[:len(links)] {
		for _, channel := range channels {
			viewer, start := &farViewer{channelURL: formatChannelURL(edge, channel), rungs: []string{"240p", "1080p"}}, time.Now()
			statusCode, playlist := harness.FetchURL(t, viewer.channelURL+"240p.m3u8")
			require.Equal(t, http.StatusOK, statusCode, playlist)
			assert.Less(t, time.Since(start), time.Second, "the first playlist of %s", viewer.channelURL)
			viewers[index] = append(viewers[index], viewer)
			tasks.Go(func() { viewer.watch(playlist, time.Minute) })
		}
	}
	tasks.Wait()
	for index, edge := range cluster.ListNodes(topology.RoleEdge)[:len(links)] {
		requestCount, refusalCount := 0, 0
		for _, viewer := range viewers[index] {
			requestCount, refusalCount = requestCount+viewer.requestCount, refusalCount+viewer.refusalCount
			assert.Greater(t, viewer.getTimelyShare("240p"), 0.95, edge.Name)
			assert.Greater(t, viewer.getTimelyShare("1080p"), 0.85, edge.Name)
		}
		t.Logf("%+v: %d of %d blocking requests were refused", links[index], refusalCount, requestCount)
		assert.Less(t, 100*refusalCount, requestCount, edge.Name)
		assert.Equal(t, float64(len(channels)), harness.FetchNodeMetrics(t, edge)["vaselka_fanout_parent_changes_total"], edge.Name)
	}
}

//ci:extended it limits the share of late parts
//ci:cores 4
func TestRungThatDoesNotFitAFarLinkIsShedWhileOthersPlay(t *testing.T) {
	cluster := startFarEdges(t, scenario.NodeLink{RoundTrip: 150 * time.Millisecond, LossShare: 0.003, Mbps: 4})
	if cluster == nil {
		return
	}
	startFullChannels(t, cluster, "shop")
	viewer := &farViewer{channelURL: formatChannelURL(cluster.FindNode("edge-1"), "shop"), rungs: []string{"240p", "360p", "1080p"}}
	statusCode, playlist := harness.FetchURL(t, viewer.channelURL+"240p.m3u8")
	require.Equal(t, http.StatusOK, statusCode, playlist)
	viewer.watch(playlist, 90*time.Second)
	t.Logf("%d of %d blocking requests were refused; timely parts: %v", viewer.refusalCount, viewer.requestCount, viewer.timelyPartCounts)
	assert.Less(t, 100*viewer.refusalCount, viewer.requestCount)
	assert.Greater(t, viewer.getTimelyShare("240p"), 0.95)
	assert.Greater(t, viewer.getTimelyShare("360p"), 0.85)
	assert.True(t, viewer.hasSeenCeiling)
}

//ci:extended whether a rung is shed depends on the machine's speed
//ci:cores 4
func TestFarEdgeDeliversEveryPartThatItLists(t *testing.T) {
	if cluster := startFarEdges(t, scenario.NodeLink{RoundTrip: 150 * time.Millisecond, LossShare: 0.003, Mbps: 4}); cluster != nil {
		assert.Empty(t, downloadListedParts(t, cluster, 0))
	}
}

//ci:extended the parts need up to two minutes
//ci:cores 4
func TestFarEdgeDeliversListedPartsThatNeedLongerThanTheirWindow(t *testing.T) {
	if cluster := startFarEdges(t, scenario.NodeLink{RoundTrip: 150 * time.Millisecond, Mbps: 1}); cluster != nil {
		assert.Empty(t, downloadListedParts(t, cluster, fanout.MaxShedRetention))
	}
}

// downloadListedParts requests each new part that edge-1 lists for 1080p, which it must shed, and describes the requests that fail.
// It repeats a request for retryDuration while the edge says that it still awaits the part, and requires the whole of each body.
func downloadListedParts(t *testing.T, cluster *launcher.Cluster, retryDuration time.Duration) (failures []string) {
	startFullChannels(t, cluster, "shop")
	viewer := &farViewer{channelURL: formatChannelURL(cluster.FindNode("edge-1"), "shop")}
	partPattern := regexp.MustCompile(`#EXT-X-PART:.*URI="([^"]*)"`)
	isRequested, reasons := map[string]bool{}, map[string]bool{}
	var downloads sync.WaitGroup
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		response, playlist := viewer.fetch("1080p.m3u8?_HLS_msn=0") //nolint:bodyclose // fetch closes it.
		reasons[response.Header.Get("Vaselka-Reason")] = true
		parts := partPattern.FindAllStringSubmatch(playlist, -1)
		for _, part := range parts[max(len(parts)-5, 0):] {
			if !isRequested[part[1]] {
				isRequested[part[1]] = true
				downloads.Go(func() {
					start := time.Now()
					response, body := viewer.fetch(part[1]) //nolint:bodyclose // fetch closes it.
					for slices.Contains([]string{"not-ready", "unconfirmed"}, response.Header.Get("Vaselka-Reason")) && time.Since(start) < retryDuration {
						response, body = viewer.fetch(part[1]) //nolint:bodyclose // fetch closes it.
					}
					isIntact := int64(len(body)) == response.ContentLength && encoder.DescribeMedia([]byte(body)).Error == ""
					if t.Logf("%s: status %d after %v", part[1], response.StatusCode, time.Since(start)); response.StatusCode != http.StatusOK || !isIntact {
						viewer.mutex.Lock()
						defer viewer.mutex.Unlock()
						failures = append(failures, fmt.Sprintf("%s: status %d, reason %q, %d bytes after %v",
							part[1], response.StatusCode, response.Header.Get("Vaselka-Reason"), len(body), time.Since(start)))
					}
				})
			}
		}
	}
	downloads.Wait()
	assert.NotEmpty(t, isRequested)
	assert.True(t, reasons["rung-shed"], reasons)
	return failures
}

//ci:extended it limits the share of frames that are not presented
//ci:cores 4
func TestHLSJSRecipeLeavesAShedRung(t *testing.T) {
	harness.SkipUnlessRoot(t)
	harness.ServeExamples(t) // It installs their packages, which needs the network.
	cluster := startFarEdges(t, scenario.NodeLink{RoundTrip: 150 * time.Millisecond, Mbps: 4})
	if cluster == nil {
		return
	}
	startFullChannels(t, cluster, "shop")
	farEdge := cluster.FindNode("edge-1")
	cluster.FindNode("edge-2").Kill()
	page := harness.OpenRecipePage(t, cluster, "shop")
	require.NoError(t, page.Evaluate(t.Context(), watchFramesScript, nil))
	const durationSeconds = 30
	time.Sleep(durationSeconds * time.Second)
	frameCount := harness.EvaluateScript[int](t, page, "frameCount")
	t.Logf("%d frames; the longest freeze lasted %.0f ms", frameCount, harness.EvaluateScript[float64](t, page, "longestFreezeMs"))
	assert.Greater(t, frameCount, durationSeconds*encoder.DefaultFrameRate/2)
	assert.Equal(t, 1.0, harness.FetchNodeMetrics(t, farEdge)["vaselka_fanout_shed_channels"])
}
