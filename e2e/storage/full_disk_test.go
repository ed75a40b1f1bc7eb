//go:build e2e

package storage

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
)

// countDisksWithBody returns the number of origins whose record files contain body.
func countDisksWithBody(t *testing.T, cluster *launcher.Cluster, body string) (diskCount int) {
	for _, origin := range cluster.ListNodes(topology.RoleOrigin) {
		paths, err := filepath.Glob(filepath.Join(origin.DataDirectory, "records", "*.log"))
		require.NoError(t, err)
		if slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path) // The file may have expired.
			return bytes.Contains(content, []byte(body))
		}) {
			diskCount++
		}
	}
	return diskCount
}

// The disks hold 7 s of the channel, so all of their records are listed when they are full.
func TestFullDisksKeepListedPartsAndTheChannelResumes(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleOrigin {
				mountPath := t.TempDir()
				runDiskCommand(t, "mount", "-t", "tmpfs", "-o", "size=9m", "tmpfs", mountPath)
				t.Cleanup(func() { runDiskCommand(t, "umount", "--lazy", mountPath) })
				node.DataDirectory = mountPath
			}
		},
	})
	harness.StartChannel(t, cluster, "shop")
	channelURL, deadline := cluster.FindNode("edge-1").URL+"/live/shop/", time.Now().Add(2*harness.WaitTimeout)
	listingTimesByBody := map[string]time.Time{}
	for hasGap, hasResumed := false, false; !hasResumed; time.Sleep(250 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no media has followed a gap; hasGap is %t", hasGap)
		listingTime := time.Now()
		segments := harness.FetchMediaPlaylist(t, channelURL+"240p.m3u8").Segments
		if len(segments) == 0 {
			continue
		}
		isGap := strings.Contains(segments[len(segments)-1].URI, "gap-")
		hasGap, hasResumed = hasGap || isGap, hasGap && !isGap
		if oldest := segments[0]; !strings.Contains(oldest.URI, "gap-") {
			statusCode, body := harness.FetchURL(t, channelURL+oldest.Parts[0].URI)
			require.Equal(t, http.StatusOK, statusCode, oldest.Parts[0].URI)
			listingTimesByBody[body] = listingTime
		}
		for body, listingTime := range listingTimesByBody {
			if countDisksWithBody(t, cluster, body) < 2 {
				require.Greater(t, time.Since(listingTime), media.Retention, "a recently listed part is on fewer than 2 disks")
				delete(listingTimesByBody, body)
			}
		}
	}
}

func TestListedSegmentsAreServedWithOneUsableDisk(t *testing.T) {
	harness.SkipUnlessRoot(t)
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleOrigin: 3},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Name == "origin-1" {
				mountPath := t.TempDir()
				runDiskCommand(t, "mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", mountPath)
				t.Cleanup(func() { runDiskCommand(t, "umount", "--lazy", mountPath) })
				node.DataDirectory = mountPath
				require.NoError(t, os.WriteFile(filepath.Join(mountPath, "other"), make([]byte, 1<<20), 0o600))
			}
		},
	})
	harness.StartHost(t, cluster, "shop")
	channelURL := cluster.FindNode("edge-1").URL + "/live/shop/"
	var segmentURI string
	var storeNames []string
	harness.WaitUntil(t, "three segments on the two other origins", func() bool {
		_, body := harness.FetchURL(t, channelURL+"240p.m3u8")
		segments := regexp.MustCompile(`(?m)^#EXTINF.*\n([^#].*)`).FindAllStringSubmatch(body, -1)
		if storeNames = harness.ReadChannel(t, cluster, "shop").Stores; len(segments) < 3 {
			return false
		}
		segmentURI = segments[len(segments)-3][1]
		return len(storeNames) == 2 && !slices.Contains(storeNames, "origin-1")
	})
	survivor := cluster.FindNode(storeNames[1])
	require.NoError(t, survivor.Signal(syscall.SIGSTOP))
	time.Sleep(250 * time.Millisecond) // The survivor gets a record, and never learns whether it was committed.
	cluster.FindNode(storeNames[0]).Kill()
	require.NoError(t, survivor.Signal(syscall.SIGCONT))
	harness.WaitForAnswer(t, cluster.FindNode("edge-2").URL+"/live/shop/"+segmentURI, http.StatusOK, "")
}
