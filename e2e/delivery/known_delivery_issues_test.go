//go:build e2e

package delivery

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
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

func TestKnownIssueFullEdgeBehindVarnishRefusesAPlayingViewer(t *testing.T) {
	t.Parallel()
	channelURL := startVarnish(t, startEdgeWithChannel(t, "--max-viewers=1")) + "/live/shop/"
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	hintPattern := regexp.MustCompile(`PRELOAD-HINT:TYPE=PART,URI="([^"]+)"`)
	var isEvicted atomic.Bool
	// playPart reports whether it has received the next part of rungName.
	playPart := func(rungName string, isPlaying bool) bool {
		fetchBody := func(name string) []byte {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, channelURL+name, nil) // The URL is valid.
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return nil
			}
			defer response.Body.Close()
			if isPlaying && response.Header.Get("Vaselka-Reason") == "overloaded" {
				isEvicted.Store(true)
				cancel()
			}
			if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
				return body
			}
			return nil
		}
		hint := hintPattern.FindSubmatch(fetchBody(rungName + ".m3u8"))
		return hint != nil && fetchBody(string(hint[1])) != nil
	}
	var viewers sync.WaitGroup
	for index, rungName := range []string{"240p", "720p"} {
		viewers.Go(func() {
			time.Sleep(time.Duration(index) * time.Second)
			for isPlaying := false; ctx.Err() == nil; time.Sleep(time.Duration(50-40*index) * time.Millisecond) {
				isPlaying = playPart(rungName, isPlaying)
			}
		})
	}
	viewers.Wait()
	harness.ExpectKnownIssue(t, "PROMISE-290", harness.DescribeViolation(isEvicted.Load(), "a viewer that had just received a part was refused"))
}
