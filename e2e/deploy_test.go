//go:build e2e

package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/launcher"
)

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestAlertRules(t *testing.T) {
	const rulesPath = "../deploy/prometheus/alerts.yaml"
	runProgram(t, "promtool", "check", "rules", rulesPath)
	runProgram(t, "promtool", "test", "rules", "../deploy/prometheus/alerts_test.yaml")

	// A rule or a page that names a metric which no node exports would never show anything.
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(receiver.Close)
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		node.Environment = []string{"VASELKA_WEBHOOK_URL=" + receiver.URL}
	}})
	startChannel(t, cluster, "shop")
	var exported strings.Builder
	for _, node := range cluster.Nodes {
		_, metrics := fetchURL(t, node.URL+"/metrics")
		assert.NotContains(t, metrics, "shop", "no label of %s may name a channel", node.Name)
		exported.WriteString(metrics)
	}
	for _, path := range []string{rulesPath, "../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`\b(vaselka|etcd)_[a-z_]*[a-z]\b`).FindAllString(string(text), -1) {
			assert.True(t, strings.Contains(exported.String(), " "+strings.TrimSuffix(name, "_bucket")+" "), "%s names %s", path, name)
		}
	}
}

func TestReleaseArchive(t *testing.T) {
	directory, name := t.TempDir(), "vaselka-"+runtime.GOOS+"-"+runtime.GOARCH
	assert.Contains(t, runProgram(t, "../deploy/release.sh", directory, runtime.GOOS+"/"+runtime.GOARCH), name+".tar.gz")
	runProgram(t, "tar", "-xzf", filepath.Join(directory, name+".tar.gz"), "-C", directory)
	released := filepath.Join(directory, name, "vaselka")
	assert.Regexp(t, `^vaselka version \S+\n$`, runProgram(t, released, "--version"))
	assert.Contains(t, runProgram(t, "go", "version", "-m", released), "CGO_ENABLED=0")

	run := startUp(t, released, directory)
	assert.Contains(t, runProgram(t, "curl", "-fsS", run.PlaybackURL+"/watch/demo-1"), "hls.min.js")
}
