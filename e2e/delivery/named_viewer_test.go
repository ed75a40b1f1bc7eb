//go:build e2e

package delivery

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func TestConnectionsOfANamedViewerLeaveCapacityForOthers(t *testing.T) {
	t.Parallel()
	keyPath := harness.WriteTemporaryFile(t, "playback.keys", rand.Text()+rand.Text())
	cluster := harness.StartCluster(t, launcher.Config{
		NodeCounts: map[topology.Role]int{topology.RoleControl: 1, topology.RoleEdge: 1},
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Environment = []string{"VASELKA_PLAYBACK_KEY_FILE=" + keyPath}; node.Role == topology.RoleEdge {
				node.ExtraArguments = []string{"--max-viewers=40"}
			}
		},
	})
	harness.StartChannel(t, cluster, "shop")
	edge := cluster.FindNode("edge-1")
	formatDirectory := func(viewerID string) string {
		return "/t/" + strings.TrimSpace(harness.RunChannelCommand(t, cluster, "token", "shop", "--viewer-id", viewerID)) + "/live/shop/"
	}
	greedy, other := formatDirectory("greedy"), formatDirectory("other")
	segments := harness.FetchMediaPlaylist(t, edge.URL+other+"240p.m3u8").Segments
	name, statusCounts := segments[len(segments)-1].URI, map[int]int{}
	for range 100 {
		conn := harness.OpenConnection(t, edge)
		require.NoError(t, conn.SetDeadline(time.Now().Add(harness.WaitTimeout)))
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", greedy+name)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		statusCounts[response.StatusCode]++
		require.NoError(t, response.Body.Close())
	}
	require.Positive(t, statusCounts[http.StatusTooManyRequests], statusCounts)
	statusCode, body := harness.FetchURL(t, edge.URL+other+name)
	require.Equal(t, http.StatusOK, statusCode, body)
}
