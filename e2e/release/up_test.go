//go:build e2e

package release

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
)

// upRun is a running `vaselka up`, and the fields of its cluster.json that users may rely on.
type upRun struct {
	command     *exec.Cmd
	outputPath  string
	PlaybackURL string `json:"playback_url"`
	AdminURL    string `json:"admin_url"`
	AdminToken  string `json:"admin_token"`
	Nodes       []struct {
		Name, Role, URL string
		PID             int
		DataDirectory   string `json:"data_directory"`
		Command         []string
	}
}

// startUp runs `vaselka up` outside the checkout, with the default data directory under workingDirectory.
func startUp(t *testing.T, executable, workingDirectory string, arguments ...string) *upRun {
	arguments = append([]string{"up", "--base-port=0", "--channels=2"}, arguments...)
	run := &upRun{command: exec.Command(executable, arguments...), outputPath: filepath.Join(t.TempDir(), "output")}
	output, err := os.Create(run.outputPath)
	require.NoError(t, err)
	defer output.Close()
	run.command.Dir, run.command.Stdout, run.command.Stderr = workingDirectory, output, output
	harness.StartProcess(t, run.command)
	t.Cleanup(func() { t.Log(run.readOutput()) })
	harness.WaitUntil(t, "the URLs", func() bool { return strings.Contains(run.readOutput(), "cluster.json") })
	description := harness.ReadTextFile(t, filepath.Join(workingDirectory, "vaselka-data", "cluster.json"))
	require.NoError(t, json.Unmarshal([]byte(description), run))
	return run
}

func (r *upRun) readOutput() string {
	data, _ := os.ReadFile(r.outputPath)
	return string(data)
}

func isAnswering(url string) bool {
	response, err := http.Get(url + "/healthz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestUp(t *testing.T) {
	workingDirectory := t.TempDir()
	dataDirectory := filepath.Join(workingDirectory, "vaselka-data")
	first := startUp(t, harness.ExecutablePath, workingDirectory)
	assert.Contains(t, first.readOutput(), first.PlaybackURL+"/watch/demo-1")
	roleCounts := map[string]int{}
	for _, node := range first.Nodes {
		roleCounts[node.Role]++
		assert.True(t, strings.HasPrefix(node.URL, "http://127.0.0.1:"), node.URL)
		assert.True(t, isAnswering(node.URL), node.Name)
		_, metrics := harness.FetchURL(t, node.URL+"/metrics")
		assert.Contains(t, metrics, fmt.Sprintf(`vaselka_node_info{node=%q,region="",role=%q`, node.Name, node.Role))
	}
	assert.Equal(t, map[string]int{"control": 3, "ingest": 2, "origin": 4, "relay": 2, "edge": 2, "router": 1, "archiver": 2}, roleCounts)
	statusCode, _ := harness.FetchURL(t, first.PlaybackURL+"/live/demo-2/index.m3u8")
	assert.Equal(t, http.StatusOK, statusCode)
	harness.RunVaselka(t, "channel", "create", "mine", "--data-dir", dataDirectory)
	assert.Contains(t, harness.RunFailingVaselka(t, "up", "--base-port=0", "--data-dir", dataDirectory), "in use by another cluster")

	harness.RunVaselka(t, "channel", "set", "demo-1", "--suspended", "--data-dir", dataDirectory)
	harness.RunVaselka(t, "channel", "set", "demo-1", "--suspended=false", "--data-dir", dataDirectory)
	harness.WaitUntil(t, "demo-1 to be live after its suspension", func() bool {
		return regexp.MustCompile(`demo-1 .* ok\n`).MatchString(harness.RunVaselka(t, "channel", "list", "--data-dir", dataDirectory))
	})

	// A node's command restarts it, from another working directory.
	node := first.Nodes[len(first.Nodes)-1]
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	harness.WaitUntil(t, "the exit to be reported", func() bool { return strings.Contains(first.readOutput(), node.Name+" has exited") })
	restarted := exec.Command(node.Command[0], node.Command[1:]...)
	harness.StartProcess(t, restarted)
	harness.WaitUntil(t, "the restart", func() bool { return isAnswering(node.URL) })
	require.NoError(t, restarted.Process.Signal(syscall.SIGTERM))
	require.NoError(t, restarted.Wait())

	require.NoError(t, first.command.Process.Signal(os.Interrupt))
	require.NoError(t, first.command.Wait())
	for _, node := range first.Nodes {
		assert.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, "%s is still running", node.Name)
	}

	// The second run has other ports, and keeps the channels and the token.
	second := startUp(t, harness.ExecutablePath, workingDirectory)
	assert.Equal(t, first.AdminToken, second.AdminToken)
	assert.Regexp(t, `(?s)demo-1 .* ok\n.*mine .* offline\n`, harness.RunVaselka(t, "channel", "list", "--data-dir", dataDirectory))
	if runtime.GOOS == "linux" {
		require.NoError(t, second.command.Process.Kill())
		for _, node := range second.Nodes {
			harness.WaitUntil(t, node.Name+" to exit with its killed parent", func() bool { return !isAnswering(node.URL) })
		}
	}
}

//ci:extended it starts 29 nodes twice
func TestUpResumesARegionThatAnEarlierRunDrained(t *testing.T) {
	workingDirectory := t.TempDir()
	dataDirectory := filepath.Join(workingDirectory, "vaselka-data")
	first := startUp(t, harness.ExecutablePath, workingDirectory, "--regions=2", "--channels=0")
	client := admin.NewClient(first.AdminToken)
	client.URLs = []string{first.AdminURL}
	harness.WaitUntil(t, "the acceptance of the drain", func() bool {
		_, err := client.SetRegionDrained(t.Context(), "region-1", true) // It needs the reports of the other region's nodes.
		return err == nil
	})
	require.NoError(t, first.command.Process.Signal(os.Interrupt))
	require.NoError(t, first.command.Wait())

	startUp(t, harness.ExecutablePath, workingDirectory, "--regions=2", "--channels=0")
	assert.Regexp(t, `region-1 +in service`, harness.RunVaselka(t, "region", "list", "--data-dir", dataDirectory))
}

func TestUpTurnsOnTokensAndWebhooks(t *testing.T) {
	var eventCount atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { eventCount.Add(1) }))
	t.Cleanup(receiver.Close)
	t.Setenv("VASELKA_PLAYBACK_KEY_FILE", harness.WriteTemporaryFile(t, "keys", strings.Repeat("k", 32)))
	run := startUp(t, harness.ExecutablePath, t.TempDir(), "--node-flag", "control:--webhook-url="+receiver.URL)

	statusCode, _ := harness.FetchURL(t, run.PlaybackURL+"/live/demo-1/index.m3u8")
	assert.Equal(t, http.StatusForbidden, statusCode)
	statusCode, _ = harness.FetchURL(t, regexp.MustCompile(`http\S+index\.m3u8`).FindString(run.readOutput()))
	assert.Equal(t, http.StatusOK, statusCode)
	harness.WaitUntil(t, "a webhook", func() bool { return eventCount.Load() > 0 })
}

func TestUpNamesABusyPort(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	output := harness.RunFailingVaselka(t, "up", "--data-dir", t.TempDir(), fmt.Sprint("--base-port=", listener.Addr().(*net.TCPAddr).Port))
	assert.Contains(t, output, fmt.Sprintf("address %s, for the http listener of router-1, is in use", listener.Addr()))
}
