//go:build e2e

package control

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/node/launcher"
)

func openClusterPage(t *testing.T, cluster *launcher.Cluster, token string) *browser.Browser {
	page := harness.OpenPage(t, cluster.AdminURL+"/#token="+token)
	t.Cleanup(func() {
		if t.Failed() {
			channels, _ := cluster.Admin.ListChannels(context.Background())
			_ = json.NewEncoder(t.Output()).Encode(channels)
		}
	})
	return page
}

func selectChannel(t *testing.T, page *browser.Browser, name string) {
	t.Helper()
	harness.WaitForScript(t, page, fmt.Sprintf(`document.querySelector("#detail strong")?.textContent === %q || document.querySelector('tr[data-name=%[1]q]:not(.selected)')?.click()`, name))
}

func TestClusterPageLocatesAProblem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleIngest: 1}})
	harness.RunChannelCommand(t, cluster, "create", strings.Repeat("garden", 10))
	harness.StartHost(t, cluster, "kitchen")
	host := harness.StartChannel(t, cluster, "fashion")
	harness.OpenWatchPage(t, cluster, "fashion")

	page := openClusterPage(t, cluster, "wr—ong")
	harness.WaitForText(t, page, "login-error", "refused")
	harness.EvaluateScript[bool](t, page, fmt.Sprintf(`token.value = " “%s” ", login.requestSubmit(), true`, cluster.AdminToken))
	selectChannel(t, page, "fashion")
	harness.WaitForText(t, page, "detail", " 1 viewer")
	harness.WaitForText(t, page, "detail", "Healthy")
	harness.WaitForScript(t, page, `/[1-9]\d*%/.test(channels.innerText)`)

	for rungIndex := range harness.RungNames {
		host.SetRungStopped(rungIndex, true)
	}
	harness.WaitForText(t, page, "detail", "The encoder has sent no frame")
	harness.WaitForText(t, page, "channels", "Host away")
	cluster.FindNode("relay-2").Kill()
	harness.WaitForText(t, page, "nodes", "Unreachable")
	harness.CheckLayouts(t, page, "cluster")
	require.NoError(t, page.SetViewport(t.Context(), 360, 800))
	assert.LessOrEqual(t, harness.EvaluateScript[float64](t, page, `channels.getBoundingClientRect().right`), 360.0, "a long name widens the table")

	harness.EvaluateScript[bool](t, page, `document.getElementById("sign-out").click(), true`)
	assert.True(t, harness.EvaluateScript[bool](t, page, `!login.hidden && sessionStorage.length === 0 && !document.body.textContent.includes("fashion")`))
}

func TestClusterPageBlamesFailedNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleIngest: 1}})
	hostNodeNames := []string{"ingest-1", "origin-1"}
	for _, name := range hostNodeNames {
		key := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "create", "via-"+name))
		harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+cluster.FindNode(name).IngestAddress+"/app/"+key)
	}
	page := openClusterPage(t, cluster, cluster.AdminToken)
	for _, name := range hostNodeNames {
		harness.WaitUntilPlaying(t, cluster, "via-"+name)
		selectChannel(t, page, "via-"+name)
		harness.WaitForText(t, page, "detail", "RTMP")
	}
	selectChannel(t, page, "via-ingest-1")
	harness.CheckLayouts(t, page, "cluster-ingest")
	harness.AssertNoDenials(t, cluster)

	require.NoError(t, cluster.FindNode("relay-2").Drain(t.Context()))
	for _, name := range hostNodeNames {
		cluster.FindNode(name).Kill()
	}
	harness.WaitForScript(t, page, `document.querySelectorAll("#failed-nodes button").length === 2`)
	assert.NotContains(t, harness.EvaluateScript[string](t, page, "nodes.innerText"), "relay-2", "a node that drained is listed")
	for _, name := range hostNodeNames {
		selectChannel(t, page, "via-"+name)
		harness.WaitForText(t, page, "detail", "The host lost its connection when "+name+" stopped")
	}
	harness.CheckLayouts(t, page, "cluster-down")

	control := cluster.FindNode("control-3")
	control.Kill()
	require.NoError(t, control.Start())
	require.NoError(t, control.WaitUntilHealthy(t.Context()))
	_, metrics := harness.FetchURL(t, control.URL+"/metrics")
	assert.Contains(t, metrics, `vaselka_cluster_nodes{role="origin",state="down"} 1`, "a restarted control node forgot the failure")
	channel, err := admin.NewClient(cluster.AdminToken, control.URL).Channel(t.Context(), "via-ingest-1")
	require.NoError(t, err)
	assert.Equal(t, admin.HealthCluster, channel.Health.State, "a restarted control node says: %s", channel.Health.Reason)

	cluster.FindNode("router-1").Kill()
	harness.WaitForText(t, page, "detail", "No router is up")
	require.NoError(t, cluster.FindNode("router-1").Start())
	for _, edge := range cluster.ListNodes(topology.RoleEdge) {
		edge.Kill()
	}
	harness.WaitForText(t, page, "detail", "No edge is up")
	for _, name := range []string{"edge-1", "edge-2", "origin-1"} {
		require.NoError(t, cluster.FindNode(name).Start())
	}
	harness.EvaluateScript[bool](t, page, `confirm = () => true, document.querySelector("#failed-nodes [data-name=ingest-1]").click(), true`)
	harness.WaitForScript(t, page, `failures.hidden && !nodes.innerText.includes("ingest-1")`)
}

func TestClusterPageCountsAViewerWhoReachesNoEdge(t *testing.T) {
	t.Parallel()
	brokenProxy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(brokenProxy.Close)
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleEdge {
			node.ExtraArguments = []string{"--url", brokenProxy.URL + "/" + node.Name}
		}
	}})
	harness.StartHost(t, cluster, "shop")
	harness.OpenPage(t, cluster.PlaybackURL+"/watch/shop")
	page := openClusterPage(t, cluster, cluster.AdminToken)
	// The player backs off, and asks the router about every 30 s.
	require.NoError(t, page.WaitUntil(t.Context(), `detail.innerText.includes("viewers have had no picture")`, 4*harness.WaitTimeout))
	assert.Regexp(t, `Deal reach +0.0%`, harness.RunChannelCommand(t, cluster, "show", "shop"))
}

func TestClusterPageShowsThatItIsStaleWhileItIsUsed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(1)})
	harness.RunChannelCommand(t, cluster, "create", "shop")
	page := openClusterPage(t, cluster, cluster.AdminToken)
	selectChannel(t, page, "shop")
	require.NoError(t, cluster.Nodes[0].Signal(syscall.SIGSTOP))
	defer cluster.Nodes[0].Kill()
	harness.EvaluateScript[bool](t, page, `setInterval(() => document.querySelector("tr[data-name=shop]").click(), 1000), true`)
	harness.WaitForText(t, page, "connection", "data is old")
}

//ci:cores 4
func TestClusterPageShowsThatEveryIngestNodeHasStopped(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes([]string{"--transcode-cores=0"}))
	channel, ingest := harness.CreateIngestChannel(t, cluster, "shop"), cluster.FindNode("ingest-1")
	host := harness.StartFFmpeg(t, harness.SmallHostArguments+" -f flv rtmp://"+ingest.IngestAddress+"/shop/"+channel.StreamKey)
	page := openClusterPage(t, cluster, cluster.AdminToken)
	harness.WaitForText(t, page, "detail", "Healthy")
	assert.True(t, harness.EvaluateScript[bool](t, page, `document.getElementById("missing-roles").hidden`))

	require.NoError(t, host.Command.Process.Kill())
	harness.WaitForText(t, page, "channels", "Host away")
	require.NoError(t, ingest.Drain(t.Context()))
	harness.WaitForText(t, page, "missing-roles", "No ingest node is up")
	harness.WaitForText(t, page, "detail", "No ingest node is up, so the host cannot reconnect")
	harness.CheckLayouts(t, page, "cluster-no-ingest")
}

func TestClusterPageAndMetricsShowALostRegion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 3, NodeCounts: map[topology.Role]int{topology.RoleOrigin: 2, topology.RoleRelay: 0, topology.RoleEdge: 1},
	})
	page := openClusterPage(t, cluster, cluster.AdminToken)
	harness.WaitForScript(t, page, `regions.innerText.match(/5 of 5 nodes up/g)?.length === 3`)
	for _, node := range cluster.Nodes {
		if node.Region == "region-3" {
			node.Kill()
		}
	}
	harness.WaitForScript(t, page, `/region-2\s+Up[^]*region-3\s+Lost/.test(regions.innerText)`)
	harness.WaitUntil(t, "the metrics of the regions", func() bool {
		_, text := harness.FetchURL(t, cluster.AdminURL+"/metrics")
		return strings.Contains(text, `region_reporting_nodes{region="region-3"} 0`) && strings.Contains(text, `region_reporting_nodes{region="region-1"} 5`)
	})
}

func TestClusterPageShowsADrainedRegion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		RegionCount: 2, NodeCounts: map[topology.Role]int{topology.RoleOrigin: 2, topology.RoleRelay: 0, topology.RoleEdge: 1},
	})
	page := openClusterPage(t, cluster, cluster.AdminToken)
	harness.WaitForScript(t, page, `/region-2\s+Up/.test(regions.innerText)`)
	harness.RunVaselka(t, "region", "drain", "region-2", "--admin-url", cluster.AdminURL, "--admin-token-file", harness.WriteTemporaryFile(t, "token", cluster.AdminToken))
	harness.WaitForScript(t, page, `/region-1\s+Up[^]*region-2\s+Drained/.test(regions.innerText)`)
}

func TestClusterPageShowsThatNoArchiverIsUp(t *testing.T) {
	t.Parallel()
	archiveURL := "file://" + t.TempDir()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleControl: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_ARCHIVE_URL=" + archiveURL} },
	})
	harness.WaitForText(t, openClusterPage(t, cluster, cluster.AdminToken), "missing-roles", "No archiver node is up")
}
