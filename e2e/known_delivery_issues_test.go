//go:build e2e

package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func startEdgeWithChannel(t *testing.T, arguments ...string) *launcher.Node {
	cluster := startCluster(t, launcher.Config{NodeCounts: playbackClusterConfig.NodeCounts, ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleEdge {
			node.ExtraArguments = arguments
		}
	}})
	startChannel(t, cluster, "shop")
	return cluster.ListNodes(topology.RoleEdge)[0]
}

func TestKnownIssueConnectionsThatDoNotReadTakeCapacity(t *testing.T) {
	t.Parallel()
	edge := startEdgeWithChannel(t, "--max-viewers=10")
	for range 50 {
		requestWithoutWindow(t, openConnection(t, edge), "/live/shop/0000000000000001/240p/1.m4s", 1)
	}
	_, body := fetchURL(t, edge.URL+"/live/shop/0000000000000001/240p/1.m4s")
	expectKnownIssue(t, "SECURITY-10", describeViolation(strings.Contains(body, "viewer limit"), "an edge on which nobody plays refused a viewer"))
}

func TestKnownIssuePausedEdgeAnswersLate(t *testing.T) {
	t.Parallel()
	edge := startEdgeWithChannel(t)
	conn := openConnection(t, edge)
	require.NoError(t, edge.Signal(syscall.SIGSTOP))
	start := time.Now()
	defer time.AfterFunc(time.Second, func() { _ = edge.Signal(syscall.SIGCONT) }).Stop()
	fmt.Fprint(conn, "GET /live/shop/240p.m3u8?_HLS_msn=99999999999 HTTP/1.1\r\nHost: x\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	duration := time.Since(start)
	expectKnownIssue(t, "PROMISE-1", describeViolation(duration > 600*time.Millisecond, "a blocking request took %v", duration))
}
