//go:build e2e

package release

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

// TestFirstBroadcastFromAReleaseArchive follows a new operator from the archive to a deal in the browser.
//
//ci:cores 8
func TestFirstBroadcastFromAReleaseArchive(t *testing.T) {
	directory, name := t.TempDir(), "vaselka-"+runtime.GOOS+"-"+runtime.GOARCH
	assert.Contains(t, harness.RunProgram(t, "../../deploy/release.sh", directory, runtime.GOOS+"/"+runtime.GOARCH), name+".tar.gz")
	harness.RunProgram(t, "tar", "-xzf", filepath.Join(directory, name+".tar.gz"), "-C", directory)
	released := filepath.Join(directory, name, "vaselka")
	assert.Regexp(t, `^vaselka version \S+\n$`, harness.RunProgram(t, released, "--version"))
	assert.Contains(t, harness.RunProgram(t, "go", "version", "-m", released), "CGO_ENABLED=0")

	run := startUp(t, released, directory)
	dataDirectory := filepath.Join(directory, "vaselka-data")
	cluster, err := launcher.ReadDescription(filepath.Join(dataDirectory, launcher.DescriptionName))
	require.NoError(t, err)
	runChannel := func(arguments ...string) string {
		return strings.TrimSpace(harness.RunProgram(t, released, append([]string{"channel", "--data-dir", dataDirectory}, arguments...)...))
	}
	readme := harness.ReadTextFile(t, filepath.Join(directory, name, "README.md"))
	example := regexp.MustCompile(`(?m)^\./vaselka channel .*`).FindString(readme)
	assert.Contains(t, harness.RunProgram(t, "sh", "-c", `cd "$0" && `+example+` --data-dir "$1"`, filepath.Dir(released), dataDirectory), "Kettle")
	key := runChannel("create", "shop")
	// The host connects to the writer of a synthetic channel, so that one kill hits both.
	synthetic, err := cluster.Admin.Channel(t.Context(), "demo-1")
	require.NoError(t, err)
	writer := cluster.FindNode(synthetic.Writer)
	harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+writer.IngestAddress+"/shop/"+key)
	page := harness.OpenWatchPage(t, cluster, "shop")
	runChannel("cue", "shop", "deal-1", "title=Linen shirt")
	harness.WaitForText(t, page, "deals", "Linen shirt")

	for _, node := range run.Nodes {
		if node.Name == writer.Name {
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	backupAddress := slices.DeleteFunc(cluster.ListIngestAddresses(), func(address string) bool { return address == writer.IngestAddress })[0]
	assert.Contains(t, run.readOutput(), backupAddress)
	harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+backupAddress+"/shop/"+key)
	for _, channel := range []string{"demo-1", "demo-2"} {
		runChannel("cue", channel, "after-the-kill")
		edge := harness.IngestChannel{PlaybackURL: cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/" + channel + "/"}
		body := edge.WaitForPlaylist(t, "480p", "a new part", func(body string) bool { return strings.Contains(body, "after-the-kill") })
		assert.NotRegexp(t, `(?m)^#EXT-X-(GAP|DISCONTINUITY)$`, body, "%s was interrupted", channel)
	}
	harness.WaitUntil(t, "the reconnected host", func() bool {
		channel, err := cluster.Admin.Channel(t.Context(), "shop")
		return err == nil && channel.IsLive && channel.Writer != writer.Name
	})
	runChannel("cue", "shop", "deal-2", "title=Wool socks")
	harness.WaitForText(t, page, "deals", "Wool socks")
	harness.WaitForLivePicture(t, page)
	harness.AssertPlaysForNewViewer(t, cluster, "demo-1")
	harness.AssertPlaysForNewViewer(t, cluster, "demo-2")
}

// TestUpFromAClone fails if the build needs a file that is not committed.
//
//ci:cores 4
func TestUpFromAClone(t *testing.T) {
	checkout, workingDirectory := t.TempDir(), t.TempDir()
	harness.RunProgram(t, "git", "clone", "--quiet", "../..", checkout)
	built := filepath.Join(workingDirectory, "vaselka")
	harness.RunProgram(t, "go", "build", "-C", checkout, "-o", built, "./cmd/vaselka")
	require.NoError(t, os.RemoveAll(checkout))
	run := startUp(t, built, workingDirectory)
	harness.WaitForScript(t, harness.OpenPage(t, run.PlaybackURL+"/watch/demo-1"), `playback.state === "live"`)
}
