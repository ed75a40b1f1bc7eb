//go:build e2e

package recording

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/lab/experiment/demo"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/node/launcher"
)

var (
	channelCount    = flag.Int("channels", 10, "number of channels in BenchmarkArchivers")
	measuredTime    = flag.Duration("duration", time.Minute, "time for which BenchmarkArchivers measures")
	archiverProfile = flag.String("archiver-pprof-listen", "", "`host:port` of the first archiver's profiles")
)

func measureProcesses(b *testing.B, nodes []*launcher.Node) (cpuSeconds, residentMiB float64) {
	for _, node := range nodes {
		process, err := procfs.NewProc(node.PID())
		require.NoError(b, err)
		status, err := process.Stat()
		require.NoError(b, err)
		cpuSeconds, residentMiB = cpuSeconds+status.CPUTime(), residentMiB+float64(status.ResidentMemory())/(1<<20)
	}
	return cpuSeconds, residentMiB
}

// BenchmarkArchivers records whole ladders of 10.2 Mbit/s in SeaweedFS. Its costs are per channel, for both archivers together. The memory
// is the peak above that of idle archivers. It then ends each broadcast, and times the replay's end at an edge.
func BenchmarkArchivers(b *testing.B) {
	if !harness.EnterNetworkNamespace(b) {
		return
	}
	startSeaweedFS(b)
	var requestCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: seaweedAddress})
	counter := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		forwarder.ServeHTTP(writer, request)
	}))
	b.Cleanup(counter.Close)
	cluster := startCluster(b, "s3://"+bucketName+"?endpoint="+counter.URL, nil)
	archivers := cluster.ListNodes(topology.RoleArchiver)
	if *archiverProfile != "" {
		archivers[0].Kill()
		archivers[0].Command = append(archivers[0].Command, "--pprof-listen="+*archiverProfile)
		require.NoError(b, archivers[0].Start())
	}
	_, idleMiB := measureProcesses(b, archivers)
	var tasks sync.WaitGroup
	b.Cleanup(tasks.Wait)
	var hosts []*encoder.Host
	for index := range *channelCount {
		host, err := demo.NewHost(b.Context(), cluster, fmt.Sprint("shop-", index), 3*time.Second*time.Duration(index)/time.Duration(*channelCount))
		require.NoError(b, err)
		hosts = append(hosts, host)
		tasks.Go(func() { _ = host.Run(b.Context()) }) // The broadcast's duration shows a failure.
	}
	time.Sleep(15 * time.Second)

	startCPU, peakMiB := measureProcesses(b, archivers)
	startCount, startTime, endCPU := requestCount.Load(), time.Now(), 0.0
	for time.Since(startTime) < *measuredTime {
		time.Sleep(time.Second)
		var residentMiB float64
		endCPU, residentMiB = measureProcesses(b, archivers)
		peakMiB = max(peakMiB, residentMiB)
	}
	channelSeconds := time.Since(startTime).Seconds() * float64(*channelCount)
	b.ReportMetric((endCPU-startCPU)/channelSeconds, "cores/channel")
	b.ReportMetric((peakMiB-idleMiB)/float64(*channelCount), "MiB/channel")
	b.ReportMetric(float64(requestCount.Load()-startCount)/channelSeconds, "requests/s/channel")

	var delays []time.Duration
	for _, host := range hosts[:min(len(hosts), 10)] {
		delays = append(delays, measureReplayDelay(b, cluster, host))
	}
	b.ReportMetric(slices.Max(delays).Seconds(), "max-s-to-replay")
}

func measureReplayDelay(b *testing.B, cluster *launcher.Cluster, host *encoder.Host) time.Duration {
	name := host.Config().Channel
	list, err := cluster.Admin.ListBroadcasts(b.Context(), name, nil)
	require.NoError(b, err)
	require.Len(b, list.Broadcasts, 1)
	require.Zero(b, list.Broadcasts[0].MissingSegmentCount)
	require.Greater(b, list.Broadcasts[0].BroadcastSeconds, measuredTime.Seconds())
	hasEnded := func() bool {
		_, playlist := harness.FetchURL(b, cluster.ListNodes(topology.RoleEdge)[0].URL+"/replay/"+name+"/"+list.Broadcasts[0].ID+"/240p.m3u8")
		return strings.Contains(playlist, "#EXT-X-ENDLIST")
	}
	require.False(b, hasEnded())
	host.ExpectRefusal()
	startTime := time.Now()
	require.NoError(b, cluster.Admin.EndBroadcast(b.Context(), name))
	harness.WaitUntil(b, "the replay's end", hasEnded)
	return time.Since(startTime)
}
