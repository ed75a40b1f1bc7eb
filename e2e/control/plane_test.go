//go:build e2e

package control

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/control/admin"
	"vaselka/internal/node/launcher"
)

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
	cluster := harness.StartCluster(t, launcher.Config{ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleControl {
			node.Environment = []string{"VASELKA_WEBHOOK_URL=" + receiver.URL}
		}
	}})
	expectEvent := func(eventType, channel string) {
		harness.WaitUntil(t, eventType, func() bool { return len(events) > 0 })
		event := <-events
		assert.Equal(t, []string{eventType, channel}, []string{event.Type, event.ChannelName})
	}
	for _, verb := range []string{"end", "rotate-key", "revoke-key", "delete"} {
		channel := "shop-" + verb
		harness.StartChannel(t, cluster, channel)
		expectEvent(admin.EventStarted, channel)
		harness.RunChannelCommand(t, cluster, "cue", channel, "deal-7", "title=Linen shirt")
		var urls []string
		for _, edge := range cluster.ListNodes(topology.RoleEdge) {
			urls = append(urls, edge.URL+"/live/"+channel+"/480p.m3u8")
			_, body := harness.FetchURL(t, urls[len(urls)-1])
			assert.Regexp(t, `#EXT-X-DATERANGE:ID="deal-7",START-DATE="[^"]+",X-TITLE="Linen shirt"`, body)
		}

		arguments := []string{verb, channel}
		if verb == "revoke-key" {
			description, err := cluster.Admin.Channel(t.Context(), channel)
			require.NoError(t, err)
			arguments = append(arguments, description.StreamKeys[0].ID)
		}
		startedAt := time.Now()
		harness.RunChannelCommand(t, cluster, arguments...)
		for _, url := range urls {
			harness.WaitUntil(t, "the end on "+url, func() bool {
				if verb == "delete" {
					statusCode, body := harness.FetchURL(t, url) // An edge that has received the end lists only a gap.
					return statusCode == http.StatusNotFound ||
						strings.Contains(body, "#EXT-X-GAP\n") && strings.Count(body, "#EXTINF") == 1 && !strings.Contains(body, "deal-7")
				}
				return harness.FetchMediaPlaylist(t, url).Endlist
			})
		}
		t.Logf("%s stopped the broadcast on every edge in %v", verb, time.Since(startedAt))
		expectEvent(admin.EventEnded, channel)
	}

	backupPath := harness.WriteTemporaryFile(t, "backup.json", harness.RunChannelCommand(t, cluster, "backup"))
	before := harness.RunChannelCommand(t, cluster, "show", "shop-end")
	harness.RunChannelCommand(t, cluster, "delete", "shop-end")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "restore", backupPath), "1 channels restored; 2 already existed")
	_, keyLine, _ := strings.Cut(before, "Key ID")
	assert.Contains(t, harness.RunChannelCommand(t, cluster, "show", "shop-end"), strings.Fields(keyLine)[0])
}

func TestControlNodeFaults(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{})
	harness.StartChannel(t, cluster, "shop")
	controls := cluster.ListNodes(topology.RoleControl)

	// A pause that outlasts every lease. New viewers join during it, and while the nodes register again.
	const phaseDuration = 8 * time.Second
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, control := range controls {
			require.NoError(t, control.Signal(signal))
		}
		for start := time.Now(); time.Since(start) < phaseDuration; {
			harness.AssertPlaysForNewViewer(t, cluster, "shop")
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
	_, metrics := harness.FetchURL(t, controls[0].URL+"/metrics")
	require.True(t, strings.Contains(metrics, "\netcd_server_has_leader 1"), "a healthy control node is a member of etcd")
	controls[1].Kill()
	harness.WaitUntil(t, "a new quorum", func() bool {
		_, err := cluster.Admin.Backup(t.Context())
		return err == nil
	})
	harness.StartChannel(t, cluster, "second")
	assert.Regexp(t, `(?s)second .* ok\n.*shop `, harness.RunChannelCommand(t, cluster, "list"))
}

func TestTwoControlNodesWithEmptyDisksRejoinAtOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.BuildControlOnlyCounts(5)})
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
