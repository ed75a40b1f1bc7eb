//go:build e2e

package ingest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/experiment/usage"
)

// encodeRecording returns ffmpeg's arguments for a host that loops a recording with the default settings of OBS.
func encodeRecording(b *testing.B, size, bitrate string) string {
	path := filepath.Join(b.TempDir(), "recording.mp4")
	output, err := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-f lavfi -i testsrc2=size=%s:rate=30 -frames:v 250"+
		" -c:v libx264 -preset veryfast -b:v %s -pix_fmt yuv420p -f mp4 %s", size, bitrate, path))...).CombinedOutput()
	require.NoError(b, err, "%s", output)
	return "-re -stream_loop -1 -i " + path + harness.AudioInput + " -c:v copy -c:a aac -ac 2 -b:a 160k"
}

// BenchmarkIngestFaults measures the faults of a 1080p host with a keyframe every 8.3 s. Run it with -benchtime 1x.
func BenchmarkIngestFaults(b *testing.B) {
	if !harness.EnterNetworkNamespace(b) {
		return
	}
	current := harness.StartFaultedChannel(b, "1080p")
	recording, cluster := encodeRecording(b, "1920x1080", "6M"), current.Cluster
	host := harness.StartFFmpeg(b, recording+current.FormatOutput("rtmp", "ingest-1"))
	current.WaitForParts(b, 25)
	before := harness.FetchNodeMetrics(b, cluster.FindNode("ingest-1"))
	for _, fault := range harness.LosslessFaults {
		current.ReportFault(b, fault.Name, 30, func() { current.InjectFault(b, fault) })
	}
	printTranscoderDelay(before, harness.FetchNodeMetrics(b, cluster.FindNode("ingest-1")))
	// The worst moment is the end of the host's keyframe interval, which has 41.7 parts.
	harness.WaitUntil(b, "the end of a keyframe interval", func() bool { return len(current.ListParts())*6%250 >= 230 })
	current.ReportFault(b, "transcoder killed", 30, func() { harness.SignalTranscoders(b, cluster.FindNode("ingest-1"), syscall.SIGKILL) })
	require.False(b, host.HasExited())

	cluster.FindNode("ingest-1").Kill()
	harness.StartFFmpeg(b, recording+current.FormatOutput("rtmp", "ingest-2"))
	harness.WaitUntil(b, "the reconnection", func() bool {
		_, metrics := harness.FetchURL(b, cluster.FindNode("ingest-2").URL+"/metrics")
		return strings.Contains(metrics, "vaselka_ingest_hosts 1")
	})
	connectionTime, start := time.Now(), len(current.ListParts())
	current.WaitForParts(b, 15)
	resumed := slices.DeleteFunc(slices.Clone(current.ListParts()[start:]), func(part harness.RecordedPart) bool { return part.IsGap })
	fmt.Printf("ingest node killed: first part %v after the reconnection\n", resumed[0].ListedTime.Sub(connectionTime).Round(time.Millisecond))
}

func printTranscoderDelay(before, after map[string]float64) {
	const histogram = "vaselka_ingest_transcoder_delay_seconds"
	for name, value := range before {
		after[name] -= value
	}
	fmt.Printf("transcoder delay: median under %g s, p99 under %g s\n",
		usage.FindQuantileBound(after, histogram, 0.5), usage.FindQuantileBound(after, histogram, 0.99))
}

// BenchmarkIngestSRTLoss sends 720p for a minute, with a round trip of 100 ms and 5% loss in each direction.
func BenchmarkIngestSRTLoss(b *testing.B) {
	recording, cluster := encodeRecording(b, "1280x720", "2500k"), harness.StartCluster(b, harness.ConfigureIngestNodes(nil))
	current, address := harness.RecordChannel(b, cluster, "shop", "720p"), cluster.FindNode("ingest-1").IngestAddress
	harness.StartFFmpeg(b, recording+strings.Replace(current.FormatOutput("srt", "ingest-1"), address, startLossyLink(b, address), 1))
	current.WaitForParts(b, 1)
	current.ReportFault(b, "SRT with loss", 300, func() {})
}

// startLossyLink returns an address that forwards one client's UDP packets to serverAddress and back.
func startLossyLink(b *testing.B, serverAddress string) string {
	const lossRate, oneWayDelay = 0.05, 50 * time.Millisecond
	server, err := net.ResolveUDPAddr("udp", serverAddress)
	require.NoError(b, err)
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: server.IP})
	require.NoError(b, err)
	b.Cleanup(func() { _ = socket.Close() })
	deliveries := make(chan func(), 4096)
	go func() {
		for deliver := range deliveries {
			deliver()
		}
	}()
	go func() {
		defer close(deliveries)
		for client := server; ; {
			packet := make([]byte, 1500)
			size, sender, err := socket.ReadFromUDP(packet)
			if err != nil {
				return
			}
			receiver, deliveryTime := client, time.Now().Add(oneWayDelay)
			if sender.Port != server.Port {
				client, receiver = sender, server
			}
			if rand.Float64() >= lossRate {
				deliveries <- func() {
					time.Sleep(time.Until(deliveryTime))
					_, _ = socket.WriteToUDP(packet[:size], receiver)
				}
			}
		}
	}()
	return socket.LocalAddr().String()
}
