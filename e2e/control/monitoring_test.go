//go:build e2e

package control

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

const alertRulesPath = "../../deploy/prometheus/alerts.yaml"

// startPrometheus scrapes the cluster each second, and returns its own base URL.
func startPrometheus(t *testing.T, cluster *launcher.Cluster) string {
	var targets []string
	for _, node := range cluster.Nodes {
		targets = append(targets, node.Address("http"))
	}
	rulesPath, err := filepath.Abs(alertRulesPath)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/config.yaml", fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: vaselka, static_configs: [{targets: ["%s"]}]}]`, rulesPath, strings.Join(targets, `", "`)), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	// The listener keeps other tests from getting the port.
	address := strings.Replace(listener.Addr().String(), "127.0.0.1", "127.0.0.2", 1)
	harness.StartProcess(t, exec.Command("prometheus",
		"--config.file", directory+"/config.yaml", "--storage.tsdb.path", directory+"/data", "--web.listen-address", address))
	return "http://" + address
}

// waitForSample waits until a query returns a finite number.
func waitForSample(t *testing.T, prometheusURL, query string) {
	t.Helper()
	samplePattern := regexp.MustCompile(`"value":\[[\d.]+,"\d`)
	harness.WaitUntil(t, "a sample of "+query, func() bool {
		body, _ := launcher.FetchBody(t.Context(), http.DefaultClient, prometheusURL+"/api/v1/query?query="+url.QueryEscape(query))
		return samplePattern.Match(body)
	})
}

func listDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(harness.ReadTextFile(t, "../../deploy/grafana/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	require.NotEmpty(t, queries)
	return queries
}

func TestAlertRulesAndDashboard(t *testing.T) {
	t.Parallel()
	harness.RunProgram(t, "promtool", "check", "rules", alertRulesPath)
	harness.RunProgram(t, "promtool", "test", "rules", "../../deploy/prometheus/alerts_test.yaml")

	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts:    map[topology.Role]int{topology.RoleIngest: 1, topology.RoleArchiver: 1},
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_WEBHOOK_URL=" + receiver.URL} },
	})
	prometheusURL := startPrometheus(t, cluster)
	key := strings.TrimSpace(harness.RunChannelCommand(t, cluster, "create", "shop"))
	harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+cluster.FindNode("ingest-1").IngestAddress+"/app/"+key)
	harness.OpenWatchPage(t, cluster, "shop")
	for _, query := range listDashboardQueries(t) {
		waitForSample(t, prometheusURL, query)
	}

	// A rule or a page that names a metric which no node exports would never show anything.
	var exported strings.Builder
	for _, node := range cluster.Nodes {
		_, metrics := harness.FetchURL(t, node.URL+"/metrics")
		assert.NotContains(t, metrics, "shop", "no label of %s may name a channel", node.Name)
		exported.WriteString(metrics)
	}
	for _, path := range []string{alertRulesPath, "../../docs/guide/monitoring.md", "../../docs/guide/operations.md", "../../docs/reference/health.md"} {
		for _, name := range regexp.MustCompile(`\b(vaselka|etcd)_[a-z_]*[a-z]\b`).FindAllString(harness.ReadTextFile(t, path), -1) {
			assert.True(t, strings.Contains(exported.String(), " "+strings.TrimSuffix(name, "_bucket")+" "), "%s names %s", path, name)
		}
	}

	cluster.FindNode("router-1").Kill()
	waitForSample(t, prometheusURL, `ALERTS{alertname="VaselkaNodesFailed",role="router"}`)
	waitForSample(t, prometheusURL, `ALERTS{alertname="VaselkaChannelsImpaired"}`)
}

// TestRecoveryFromAFullEtcd follows the procedure of docs/guide/operations.md.
func TestRecoveryFromAFullEtcd(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		ConfigureNode: func(node *launcher.NodeConfig) { node.Environment = []string{"VASELKA_ETCD_QUOTA_MIB=8"} },
	})
	prometheusURL := startPrometheus(t, cluster)
	harness.StartChannel(t, cluster, "shop")
	harness.FillEtcd(t, cluster)
	_, err := cluster.Admin.ProvisionChannel(t.Context(), "new", "")
	require.ErrorContains(t, err, "database space exceeded")
	waitForSample(t, prometheusURL, `ALERTS{alertname="VaselkaEtcdQuotaExhausted",alertstate="firing"}`)
	harness.AssertPlaysForNewViewer(t, cluster, "shop")

	// Raising the quota takes a restart of each control node.
	control := cluster.FindNode("control-3")
	require.NoError(t, control.Drain(t.Context()))
	require.NoError(t, control.Start())
	harness.WaitUntil(t, "a healthy control node", func() bool {
		_, err := launcher.FetchBody(t.Context(), http.DefaultClient, control.URL+"/healthz")
		return err == nil
	})

	harness.RunVaselka(t, "node", "defragment", "--admin-url", cluster.AdminURL, "--admin-token", cluster.AdminToken)
	waitForSample(t, prometheusURL, "max(etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes) < 0.2")
	harness.StartChannel(t, cluster, "new")
}

func TestNodesStartWithDNSNamesAndKubernetesVariables(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = []string{"VASELKA_HOST=localhost", "VASELKA_EDGE_SERVICE_HOST=127.0.0.1", "VASELKA_PORT=tcp://127.0.0.1:443"}
		node.ConfigureCommand = func(command *exec.Cmd) {
			for index, argument := range command.Args {
				command.Args[index] = strings.NewReplacer("-listen=127.0.0.1:", "-listen=HOST:", "127.0.0.1:", "localhost:").Replace(argument)
			}
		}
	}})
	harness.StartChannel(t, cluster, "shop")
	list, err := cluster.Admin.ListNodes(t.Context())
	require.NoError(t, err)
	assert.Regexp(t, "^localhost:", list.Nodes[0].PeerAddress)
}
