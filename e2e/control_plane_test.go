//go:build e2e

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

// runChannelCommand runs `vaselka channel` against any of the cluster's control nodes.
func runChannelCommand(t *testing.T, cluster *launcher.Cluster, arguments ...string) string {
	t.Helper()
	return runVaselka(t, append([]string{"channel"}, buildAdminArguments(cluster, arguments...)...)...)
}

// assertPlaysForNewViewer follows the router to an edge, and waits there for the next part.
func assertPlaysForNewViewer(t *testing.T, cluster *launcher.Cluster, channel string) {
	t.Helper()
	statusCode, body := fetchURL(t, cluster.PlaybackURL+"/live/"+channel+"/index.m3u8")
	require.Equal(t, http.StatusOK, statusCode, body)
	lines := strings.Fields(body)
	url := lines[len(lines)-1]
	before := fetchMediaPlaylist(t, url)
	after := fetchMediaPlaylist(t, fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=%d", url, before.MediaSequence+len(before.Segments), len(before.Parts)))
	require.NotEqual(t, before.PreloadHint, after.PreloadHint)
	require.False(t, after.Segments[len(after.Segments)-1].Gap)
}

func TestChannelOperations(t *testing.T) {
	t.Parallel()
	events := make(chan admin.Event, 16)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event admin.Event
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&event))
		if event.Type != admin.EventCueStarted && event.Type != admin.EventCueEnded {
			events <- event
		}
	}))
	t.Cleanup(receiver.Close)
	cluster := startCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleControl {
			node.Environment = []string{"VASELKA_WEBHOOK_URL=" + receiver.URL}
		}
	}})
	expectEvent := func(eventType, channel string) {
		waitUntil(t, eventType, func() bool { return len(events) > 0 })
		event := <-events
		assert.Equal(t, []string{eventType, channel}, []string{event.Type, event.ChannelName})
	}
	for _, verb := range []string{"end", "rotate-key", "revoke-key", "delete"} {
		channel := "shop-" + verb
		startChannel(t, cluster, channel)
		expectEvent(admin.EventStarted, channel)
		runChannelCommand(t, cluster, "cue", channel, "deal-7", "title=Linen shirt")
		var urls []string
		for _, edge := range cluster.ListNodes(topology.RoleEdge) {
			urls = append(urls, edge.URL+"/live/"+channel+"/480p.m3u8")
			_, body := fetchURL(t, urls[len(urls)-1])
			assert.Regexp(t, `#EXT-X-DATERANGE:ID="deal-7",START-DATE="[^"]+",X-TITLE="Linen shirt"`, body)
		}

		arguments := []string{verb, channel}
		if verb == "revoke-key" {
			description, err := cluster.Admin.Channel(t.Context(), channel)
			require.NoError(t, err)
			arguments = append(arguments, description.StreamKeys[0].ID)
		}
		startedAt := time.Now()
		runChannelCommand(t, cluster, arguments...)
		for _, url := range urls {
			waitUntil(t, "the end on "+url, func() bool {
				if verb == "delete" {
					statusCode, _ := fetchURL(t, url)
					return statusCode == http.StatusNotFound
				}
				return fetchMediaPlaylist(t, url).Endlist
			})
		}
		t.Logf("%s stopped the broadcast on every edge in %v", verb, time.Since(startedAt))
		expectEvent(admin.EventEnded, channel)
	}

	backupPath := writeTemporaryFile(t, "backup.json", runChannelCommand(t, cluster, "backup"))
	before := runChannelCommand(t, cluster, "show", "shop-end")
	runChannelCommand(t, cluster, "delete", "shop-end")
	assert.Contains(t, runChannelCommand(t, cluster, "restore", backupPath), "1 channels restored; 2 already existed")
	_, keyLine, _ := strings.Cut(before, "Key ID")
	assert.Contains(t, runChannelCommand(t, cluster, "show", "shop-end"), strings.Fields(keyLine)[0])
}

func TestControlNodeFaults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{})
	startChannel(t, cluster, "shop")
	controls := cluster.ListNodes(topology.RoleControl)

	// A pause that outlasts every lease. New viewers join during it, and while the nodes register again.
	const phaseDuration = 8 * time.Second
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, control := range controls {
			require.NoError(t, control.Signal(signal))
		}
		for start := time.Now(); time.Since(start) < phaseDuration; {
			assertPlaysForNewViewer(t, cluster, "shop")
		}
	}
	list, err := cluster.Admin.ListNodes(t.Context())
	require.NoError(t, err)
	assert.Len(t, list.Nodes, len(cluster.Nodes))

	// A member that lost its disk rejoins, and then forms a quorum with one other.
	controls[0].Kill()
	require.NoError(t, os.RemoveAll(controls[0].DataDirectory))
	require.NoError(t, controls[0].Start())
	require.NoError(t, controls[0].WaitUntilHealthy(t.Context()))
	_, metrics := fetchURL(t, controls[0].URL+"/metrics")
	require.True(t, strings.Contains(metrics, "\netcd_server_has_leader 1"), "a healthy control node is a member of etcd")
	controls[1].Kill()
	waitUntil(t, "a new quorum", func() bool {
		_, err := cluster.Admin.Backup(t.Context())
		return err == nil
	})
	startChannel(t, cluster, "second")
	assert.Regexp(t, `(?s)second .* ok\n.*shop `, runChannelCommand(t, cluster, "list"))
}

func TestTwoControlNodesWithEmptyDisksRejoinAtOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, launcher.Config{NodeCounts: buildControlOnlyCounts(5)})
	replaced := cluster.Nodes[:2]
	for range 3 {
		for _, control := range replaced {
			control.Kill()
			require.NoError(t, os.RemoveAll(control.DataDirectory))
		}
		for _, control := range replaced {
			require.NoError(t, control.Start())
		}
		for _, control := range replaced {
			require.NoError(t, control.WaitUntilHealthy(t.Context()))
		}
	}
}

func buildControlOnlyCounts(controlCount int) map[topology.Role]int {
	return map[topology.Role]int{
		topology.RoleControl: controlCount, topology.RoleOrigin: 0, topology.RoleRelay: 0, topology.RoleEdge: 0, topology.RoleRouter: 0,
	}
}
