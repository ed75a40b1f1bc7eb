//go:build e2e

package isolation

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/summerwind/h2spec/config"
	http2spec "github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/usage"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// startSingleEdge starts a cluster whose bystanders and offenders share one worker of one edge.
func startSingleEdge(t *testing.T, configureEdge func(*launcher.NodeConfig)) (*isolation, *launcher.Node) {
	cluster := startIsolation(t, launcher.Config{
		NodeCounts: harness.PlaybackClusterConfig.NodeCounts,
		ConfigureNode: func(node *launcher.NodeConfig) {
			if node.Role == topology.RoleEdge {
				configureEdge(node)
				node.ExtraArguments = append(node.ExtraArguments, "--workers=1")
			}
		},
	})
	return cluster, cluster.ListNodes(topology.RoleEdge)[0]
}

func readEdgeMetric(t *testing.T, edge *launcher.Node, name string) float64 {
	metrics, err := usage.ScrapeMetrics(t.Context(), http.DefaultClient, edge.URL)
	require.NoError(t, err)
	require.Contains(t, metrics, name)
	return metrics[name]
}

func assertNoCeiling(t *testing.T, edge *launcher.Node) {
	t.Helper()
	ceiling := readEdgeMetric(t, edge, "vaselka_edge_ceiling_bytes_per_second")
	assert.True(t, math.IsInf(ceiling, 1), "the ceiling is %v bytes/s", ceiling)
}

// findNewestSegment returns the newest complete segment of a rung.
func findNewestSegment(t *testing.T, edge *launcher.Node, channel, rung string) hls.Resource {
	var names [][]string
	harness.WaitUntil(t, "a segment of "+channel, func() bool {
		_, body := harness.FetchURL(t, fmt.Sprintf("%s/live/%s/%s.m3u8?_HLS_msn=0", edge.URL, channel, rung))
		names = regexp.MustCompile(`(?m)^[^#].*\.m4s$`).FindAllStringSubmatch(body, -1)
		return len(names) > 0
	})
	segment, _ := hls.ParseResource(names[len(names)-1][0])
	return segment
}

//ci:extended the bystanders may not stall
//ci:cores 4
func TestClaimsOfHostsAndClientsTakeNoCapacity(t *testing.T) {
	cluster, edge := startSingleEdge(t, func(node *launcher.NodeConfig) { node.ExtraArguments = []string{"--max-egress-mbps=200"} })

	t.Run("a host declares 900 Mbit/s, and connections ask for no body", func(t *testing.T) {
		channel := harness.CreateIngestChannel(t, cluster.Cluster, "declared")
		harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=426x240:rate=30 -map 0:v -map 0:v -s:v:0 214x120"+harness.VideoOptions+
			" -tune zerolatency -g 30 -qmin 45 -b:v 900M"+strings.Replace(harness.MP4Options, "+delay_moov", "", 1)+"http"+channel.IngestPath)
		channel.WaitForSegments(t, "240p", 1)
		cluster.requireNoHarm(t, func(ctx context.Context) {
			var viewers, idleClients []net.Conn
			for range 20 {
				viewers = append(viewers, harness.OpenConnection(t, edge))
			}
			for range 1000 {
				idleClients = append(idleClients, harness.OpenConnection(t, edge))
			}
			var offenders sync.WaitGroup
			declared, ordinary := findNewestSegment(t, edge, "declared", "240p"), findNewestSegment(t, edge, harness.BystanderChannel, "1080p")
			offenders.Go(func() { requestEachSegment(ctx, viewers, "GET /live/declared/", declared) })
			requestEachSegment(ctx, idleClients, "HEAD /live/"+harness.BystanderChannel+"/", ordinary)
			offenders.Wait()
			assertNoCeiling(t, edge)
			assert.Greater(t, readEdgeMetric(t, edge, "vaselka_edge_viewer_capacity"), 300.0)
		})
	})
	t.Run("false player reports, and protocol violations", func(t *testing.T) {
		cluster.requireNoHarm(t, func(ctx context.Context) {
			var offenders sync.WaitGroup
			defer offenders.Wait()
			for _, node := range []*launcher.Node{edge, cluster.ListNodes(topology.RoleRouter)[0]} {
				url := node.URL + "/live/" + harness.BystanderChannel + "/index.m3u8"
				offenders.Go(func() { sendPlayerReports(ctx, url, "su,com.vaselka-wt=60000", 2*time.Millisecond) })
				options := &config.Config{
					Host: "127.0.0.1", Port: int(netip.MustParseAddrPort(node.Address("https")).Port()), Path: "/unknown",
					TLS: true, Insecure: true, Timeout: harness.WaitTimeout, MaxHeaderLen: 4000,
				}
				offenders.Go(func() { runConformanceCases(t, options, http2spec.Spec()) })
			}
			for range 18 {
				offenders.Go(func() {
					sendPlayerReports(ctx, edge.URL+"/live/"+harness.BystanderChannel+"/index.m3u8", "com.vaselka-ot=500,com.vaselka-wt=500", 500*time.Millisecond)
				})
			}
		})
		channel, err := cluster.Admin.Channel(t.Context(), harness.BystanderChannel)
		require.NoError(t, err)
		require.NotNil(t, channel.DealReach)
		assert.InDelta(t, 0.9, *channel.DealReach, 0.05, "each offender counts as one of 20 viewers: %+v", channel.Tree)
	})
}

// The test runs itself again to request the gaps. In this process, those 800 goroutines would delay the bystanders and their host.
//
//ci:extended the bystanders may not stall
//ci:cores 4
func TestCostlyRequestsDoNotSlowOthers(t *testing.T) {
	const urlsVariable = "E2E_GAP_URLS"
	if gapURLs := strings.Fields(os.Getenv(urlsVariable)); len(gapURLs) > 0 {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second-harness.OffenderDelay)
		defer cancel()
		requestRepeatedly(ctx, t, 8, http.MethodHead, func() string { return gapURLs[rand.IntN(2)] })
		return
	}
	cluster, edge := startSingleEdge(t, func(*launcher.NodeConfig) {})

	t.Run("connections that drop their packets", func(t *testing.T) {
		cluster.requireNoHarm(t, func(ctx context.Context) {
			conns := make([]net.Conn, 100)
			for index := range conns {
				conns[index] = harness.OpenConnection(t, edge)
				dropIncomingPackets(t, conns[index].(*net.TCPConn), 0.15)
			}
			var offender sync.WaitGroup
			defer offender.Wait()
			segment := findNewestSegment(t, edge, harness.BystanderChannel, "1080p")
			offender.Go(func() { requestEachSegment(ctx, conns, "GET /live/"+harness.BystanderChannel+"/", segment) })
			congestedShare, ticks := 0.0, time.Tick(200*time.Millisecond)
			for deadline, _ := ctx.Deadline(); time.Until(deadline) > time.Second; <-ticks { // The bystanders leave at the deadline.
				assertNoCeiling(t, edge)
				congestedShare = max(congestedShare, readEdgeMetric(t, edge, "vaselka_edge_congested_ratio"))
			}
			assert.Greater(t, congestedShare, 0.3)
		})
	})
	t.Run("gaps of two picture sizes", func(t *testing.T) {
		channel := harness.CreateIngestChannel(t, cluster.Cluster, "gaps")
		var gapURLs []string
		for _, width := range []int{3824, 3840} {
			path := t.TempDir() + "/still.flv"
			harness.RunProgram(t, "ffmpeg", strings.Fields(fmt.Sprintf("-f lavfi -i color=size=%dx2160:rate=10 -t 1%s %s", width, harness.VideoOptions, path))...)
			<-harness.StartFFmpeg(t, "-re -stream_loop 1 -i "+path+" -c copy -f flv rtmp"+channel.IngestPath).Exited
			channel.WaitForPlaylist(t, "2160p", "a gap", func(body string) bool { return strings.Contains(body, "HOST-AWAY") })
			gapURLs = append(gapURLs, channel.PlaybackURL+findNewestSegment(t, edge, "gaps", "2160p").String())
		}
		for _, url := range gapURLs {
			statusCode, _ := harness.FetchURL(t, url)
			require.Equal(t, http.StatusOK, statusCode)
			require.Contains(t, url, "gap-")
		}
		cluster.requireNoHarm(t, func(context.Context) {
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestCostlyRequestsDoNotSlowOthers$")
			command.Env = append(os.Environ(), urlsVariable+"="+strings.Join(gapURLs, " "))
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
		// A rebuilt pair of pictures allocates over 64 kB.
		requestCount := readEdgeMetric(t, edge, "vaselka_edge_requests_total")
		assert.Less(t, (readEdgeMetric(t, edge, "go_memstats_alloc_bytes_total")-500e6)/requestCount, 4000.0)
	})
}

// requestEachSegment sends an HTTP/1.1 request for the next segment on every connection, once a second until ctx ends.
func requestEachSegment(ctx context.Context, conns []net.Conn, requestPrefix string, segment hls.Resource) {
	for _, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	for ticks := time.Tick(time.Second); ctx.Err() == nil; segment.Position.Sequence++ {
		for _, conn := range conns {
			fmt.Fprintf(conn, "%s%s HTTP/1.1\r\nHost: x\r\n\r\n", requestPrefix, segment)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// sendPlayerReports sends the same CMCD report on one connection, at each interval until ctx ends.
func sendPlayerReports(ctx context.Context, url, report string, interval time.Duration) {
	transport := new(http.Transport)
	defer transport.CloseIdleConnections()
	for ticks := time.Tick(interval); ctx.Err() == nil; <-ticks {
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
		request.Header.Set("CMCD-Status", report)
		if response, err := transport.RoundTrip(request); err == nil {
			response.Body.Close()
		}
	}
}

func runConformanceCases(t *testing.T, options *config.Config, group *spec.TestGroup) {
	for _, test := range slices.Concat(group.Tests, group.StrictTests) {
		if conn, err := spec.Dial(options); assert.NoError(t, err) {
			assert.NoError(t, test.Run(options, conn), test.Desc)
			conn.Close()
		}
	}
	for _, child := range group.Groups {
		runConformanceCases(t, options, child)
	}
}

// dropIncomingPackets makes the socket discard a random share of the packets that it receives.
func dropIncomingPackets(t *testing.T, conn *net.TCPConn, share float64) {
	instructions, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(share * math.MaxUint32), SkipTrue: 1},
		bpf.RetConstant{}, bpf.RetConstant{Val: math.MaxUint32},
	})
	require.NoError(t, err)
	var filter []unix.SockFilter
	for _, instruction := range instructions {
		filter = append(filter, unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K})
	}
	socket, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}
