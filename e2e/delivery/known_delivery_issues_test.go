//go:build e2e

package delivery

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/node/launcher"
)

func startEdgeWithChannel(t *testing.T, arguments ...string) *launcher.Node {
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: harness.PlaybackClusterConfig.NodeCounts, ConfigureNode: func(node *launcher.NodeConfig) {
		if node.Role == topology.RoleEdge {
			node.ExtraArguments = arguments
		}
	}})
	harness.StartChannel(t, cluster, "shop")
	return cluster.ListNodes(topology.RoleEdge)[0]
}

// requestLowestSegments passes the path of a listed segment to request 50 times, and then returns the status that a viewer at another address gets.
func requestLowestSegments(t *testing.T, request func(conn net.Conn, path string)) (statusCode int) {
	edge := startEdgeWithChannel(t, "--max-viewers=10")
	var path string
	harness.WaitUntil(t, "a segment", func() bool {
		playlist := harness.FetchMediaPlaylist(t, edge.URL+"/live/shop/240p.m3u8")
		path = "/live/shop/" + playlist.Segments[0].URI
		return playlist.Segments[0].URI != ""
	})
	for range 50 {
		conn := harness.OpenConnection(t, edge)
		request(conn, path)
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(harness.WaitTimeout)))
		_, err := conn.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}, Timeout: harness.WaitTimeout}
	response, err := client.Get(edge.URL + path)
	require.NoError(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestConnectionsWithoutAWindowTakeNoCapacity(t *testing.T) {
	t.Parallel()
	require.Equal(t, http.StatusOK, requestLowestSegments(t, func(conn net.Conn, path string) { harness.RequestWithoutWindow(t, conn, path, 1) }))
}

func TestKnownIssueConnectionsOfOneClientTakeAllCapacity(t *testing.T) {
	t.Parallel()
	statusCode := requestLowestSegments(t, func(conn net.Conn, path string) { fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\n\r\n", path) })
	harness.ExpectKnownIssue(t, "SECURITY-10", harness.DescribeViolation(statusCode != http.StatusOK, "an edge on which nobody plays gave a viewer status %d", statusCode))
}

func TestKnownIssuePausedEdgeAnswersLate(t *testing.T) {
	t.Parallel()
	edge := startEdgeWithChannel(t)
	conn := harness.OpenConnection(t, edge)
	require.NoError(t, edge.Signal(syscall.SIGSTOP))
	start := time.Now()
	defer time.AfterFunc(time.Second, func() { _ = edge.Signal(syscall.SIGCONT) }).Stop()
	fmt.Fprint(conn, "GET /live/shop/240p.m3u8?_HLS_msn=99999999999 HTTP/1.1\r\nHost: x\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	duration := time.Since(start)
	harness.ExpectKnownIssue(t, "PROMISE-1", harness.DescribeViolation(duration > 600*time.Millisecond, "a blocking request took %v", duration))
}

func TestKnownIssueIsolatedEdgeRefusesMediaThatItHolds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.PlaybackClusterConfig)
	harness.StartChannel(t, cluster, "shop")
	channelURL := cluster.ListNodes(topology.RoleEdge)[0].URL + "/live/shop/"
	segmentURL := channelURL + harness.FetchMediaPlaylist(t, channelURL+"240p.m3u8").Segments[0].URI
	statusCode, _ := harness.FetchURL(t, segmentURL)
	require.Equal(t, http.StatusOK, statusCode)
	for _, node := range slices.Concat(cluster.ListNodes(topology.RoleControl), cluster.ListNodes(topology.RoleOrigin)) {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		t.Cleanup(func() { _ = node.Signal(syscall.SIGCONT) })
	}
	time.Sleep(2500 * time.Millisecond)
	statusCode, _ = harness.FetchURL(t, segmentURL)
	harness.ExpectKnownIssue(t, "HANG-130", harness.DescribeViolation(statusCode != http.StatusOK, "a listed segment got status %d", statusCode))
}
