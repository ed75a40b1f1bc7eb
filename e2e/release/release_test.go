//go:build e2e

package release

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

const (
	firstReleaseCommit  = "310412d8a408fc771e996b1855b671952aae6250"
	secondReleaseCommit = "bfba07e3eae61c5e00e5f18d75b935d28a1db2a8"
	thirdReleaseCommit  = "87da2dd248791b26155d7e4e6e0043041935ded8"
	fourthReleaseCommit = "219071b648cfa760a4db9a178cbf3b2b431351dd"
	fifthReleaseCommit  = "e70ce452f4a6bfd8c22023985e9911f4ef9f9d1c"
)

// buildCommit returns the path of the binary of an earlier commit, with that commit's dependencies. Call it before
// t.Parallel, because tests share the binary.
func buildCommit(t *testing.T, commit string) string {
	executable := harness.ExecutablePath + "-" + commit
	if _, err := os.Stat(executable); err == nil {
		return executable
	}
	require.NoError(t, exec.Command("git", "cat-file", "-e", commit).Run(), "this checkout lacks commit %s, expected a clone with the full history", commit)
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	harness.RunProgram(t, "git", "-C", "../..", "archive", "--output", archivePath, commit)
	harness.RunProgram(t, "tar", "-xf", archivePath, "-C", directory)
	harness.RunProgram(t, "go", "build", "-C", directory, "-ldflags=-s", "-o", executable, "./cmd/vaselka")
	return executable
}

//ci:cores 4
func TestDataOfFirstReleaseOpens(t *testing.T) { testReleasedDataOpens(t, firstReleaseCommit) }

//ci:cores 4
func TestDataOfSecondReleaseOpens(t *testing.T) { testReleasedDataOpens(t, secondReleaseCommit) }

//ci:cores 4
func TestDataOfThirdReleaseOpens(t *testing.T) { testReleasedDataOpens(t, thirdReleaseCommit) }

//ci:cores 4
func TestDataOfFourthReleaseOpens(t *testing.T) { testReleasedDataOpens(t, fourthReleaseCommit) }

//ci:cores 4
func TestDataOfFifthReleaseOpens(t *testing.T) { testReleasedDataOpens(t, fifthReleaseCommit) }

// testReleasedDataOpens kills a released cluster during a broadcast. It starts the binary under test on those data
// directories, and then on empty ones with the release's backup.
func testReleasedDataOpens(t *testing.T, commit string) {
	releasedExecutable := buildCommit(t, commit)
	t.Parallel()
	config := launcher.Config{DataDirectory: t.TempDir(), NodeCounts: map[topology.Role]int{
		topology.RoleControl: 1, topology.RoleOrigin: 3, topology.RoleRelay: 0, topology.RoleEdge: 1,
	}}
	harness.RunProgram(t, releasedExecutable, "certificate", filepath.Join(config.DataDirectory, "certificates"), "--host", "127.0.0.1")
	releasedConfig := config
	releasedConfig.Executable = releasedExecutable
	cluster := harness.StartCluster(t, releasedConfig)
	runReleased := func(arguments ...string) string {
		return harness.RunProgram(t, releasedExecutable, harness.BuildAdminArguments(cluster, arguments...)...)
	}
	buildMediaURL := func(name string) string { return cluster.FindNode("edge-1").URL + "/live/shop/" + name }
	streamKey := strings.TrimSpace(runReleased("channel", "create", "shop"))
	offlineKey := strings.TrimSpace(runReleased("channel", "create", "offline"))
	startBroadcast := func() *exec.Cmd {
		encoding := exec.Command(releasedExecutable, "encode", "shop", "--stream-key", streamKey,
			"--ingest", strings.Join(cluster.ListIngestAddresses(), ","))
		harness.StartProcess(t, encoding)
		harness.WaitUntilPlaying(t, cluster, "shop")
		return encoding
	}
	encoding := startBroadcast()
	hasRunningCues := commit != firstReleaseCommit
	if hasRunningCues {
		runReleased("channel", "cue", "shop", "running", "duration=1h")
		runReleased("channel", "cue", "shop", "sold-out", "duration=1h")
		runReleased("channel", "end-cue", "shop", "sold-out")
	}
	backupText := runReleased("channel", "backup")
	assertSameChannels := func() {
		var expected, actual struct{ Channels map[string]any }
		require.NoError(t, json.Unmarshal([]byte(backupText), &expected))
		require.NoError(t, json.Unmarshal([]byte(harness.RunChannelCommand(t, cluster, "backup")), &actual))
		require.Len(t, expected.Channels, 2)
		assert.Equal(t, expected, actual)
	}
	released := harness.FetchMediaPlaylist(t, buildMediaURL("720p.m3u8"))
	bodies := map[string]string{}
	for _, name := range []string{released.Map.URI, released.Segments[len(released.Segments)-1].URI} {
		statusCode, body := harness.FetchURL(t, buildMediaURL(name))
		require.Equal(t, http.StatusOK, statusCode, name)
		bodies[name] = body
	}
	cluster.Stop()
	require.NoError(t, encoding.Process.Kill())

	cluster = harness.StartCluster(t, config)
	encoding = startBroadcast()
	for name, expectedBody := range bodies {
		harness.WaitUntil(t, "the stored bytes of "+name, func() bool {
			statusCode, body := harness.FetchURL(t, buildMediaURL(name))
			return statusCode == http.StatusOK && body == expectedBody
		})
	}
	assertSameChannels()
	if hasRunningCues {
		cues := harness.RunChannelCommand(t, cluster, "cues", "shop")
		assert.Contains(t, cues, "running")
		assert.NotContains(t, cues, "sold-out")
	}
	_, refusal := harness.FetchURL(t, cluster.PlaybackURL+"/live/offline/index.m3u8")
	assert.Contains(t, refusal, `"offline" is not broadcasting`)
	// This path finds the channel by its key alone.
	harness.StartFFmpeg(t, harness.OBSArguments+"rtmp://"+cluster.ListIngestAddresses()[0]+"/app/"+offlineKey)
	harness.WaitUntil(t, "the RTMP host's broadcast", func() bool { return harness.ReadChannel(t, cluster, "offline").IsLive })
	resumed := harness.FetchMediaPlaylist(t, buildMediaURL("720p.m3u8"))
	nextSequence := resumed.MediaSequence + len(resumed.Segments)
	assert.Greater(t, nextSequence, released.MediaSequence+len(released.Segments))
	cluster.Stop()
	require.NoError(t, encoding.Process.Kill())

	config.DataDirectory = t.TempDir()
	cluster = harness.StartCluster(t, config)
	harness.RunChannelCommand(t, cluster, "restore", harness.WriteTemporaryFile(t, "backup.json", backupText))
	assertSameChannels()
	startBroadcast()
	restored := harness.FetchMediaPlaylist(t, buildMediaURL("720p.m3u8"))
	assert.Greater(t, restored.MediaSequence, nextSequence)
}
