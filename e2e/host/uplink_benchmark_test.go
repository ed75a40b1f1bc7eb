//go:build e2e

package host

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/lab/load/camera"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/lab/network/shaper"
	"vaselka/internal/lab/network/shaper/tun"
	"vaselka/internal/lab/network/trace"
)

var (
	uplinkTracePath   = flag.String("uplink-traces", "", "directory of trace sets, for BenchmarkUplinks")
	uplinkCount       = flag.Int("uplink-count", 24, "number of traces that BenchmarkUplinks draws")
	uplinkSeed        = flag.Uint64("uplink-seed", 2, "seed with which BenchmarkUplinks draws traces")
	uplinkSenders     = flag.String("uplink-senders", "whip,stock-whip,rtmp,dropping-rtmp,srt", "senders that BenchmarkUplinks compares")
	uplinkFixedKbps   = flag.Int("uplink-kbps", 1200, "video bitrate of the RTMP and SRT senders of BenchmarkUplinks")
	uplinkCameraInput = flag.String("uplink-camera", "-f lavfi -i "+camera.SceneInput, "ffmpeg input that the host page's camera repeats")
	uplinkFirstIndex  = flag.Int("uplink-first", 0, "index of the first drawn trace to run, so that machines can share BenchmarkUplinks")
)

const (
	listingDeadline = 1500 * time.Millisecond
	uplinkDuration  = time.Minute
	// stockScript leaves the bitrate and the resolution to the browser.
	stockScript = `{
		const send = fetch;
		globalThis.fetch = (url, options) => send(url, {...options, body: options.body?.replaceAll("goog-remb", "none")});
		RTCRtpSender.prototype.setParameters = async () => {};
	}`
)

var goodLink = trace.NewConstant("good", 5e6, 50*time.Millisecond)

// uplinkRun is one sender on one trace. page is nil for ffmpeg.
type uplinkRun struct {
	sender  string
	channel *harness.RecordedChannel
	link    *tun.Attachment
	page    *phoneHost
}

// BenchmarkUplinks measures the share of a camera's frames that an edge lists within listingDeadline. All senders run at
// the same time, each on its own copy of a held-out trace. Run it as root, with -benchtime 1x -v -uplink-traces DIRECTORY.
func BenchmarkUplinks(b *testing.B) {
	if !harness.EnterNetworkNamespace(b) {
		return
	}
	sets, err := trace.LoadSets(*uplinkTracePath)
	require.NoError(b, err)
	sets, err = trace.SelectHalf(sets, "held-out")
	require.NoError(b, err)
	cluster, network, cameraPath := harness.StartCluster(b, harness.ConfigureIngestNodes(nil, nil)), openShaper(b, true), harness.WriteCameraFile(b, *uplinkCameraInput)
	random, means := rand.New(rand.NewPCG(*uplinkSeed, 0)), map[string]float64{}
	for index := range *uplinkCount {
		traces := sets[index%len(sets)].Traces
		uplink := traces[random.IntN(len(traces))].Scale(1.5e6 + 2.5e6*random.Float64())
		offset := time.Duration(random.Int64N(int64(uplink.Duration() - uplinkDuration)))
		if index < *uplinkFirstIndex {
			continue
		}
		b.Run(uplink.Set, func(b *testing.B) {
			var runs []uplinkRun
			for sender := range strings.SplitSeq(*uplinkSenders, ",") {
				runs = append(runs, startUplinkRun(b, sender, harness.RecordHostedChannel(b, cluster, fmt.Sprint(sender, "-", index)), network, cameraPath))
			}
			for name, value := range measureUplink(b, runs, uplink, offset) {
				b.ReportMetric(value, name)
				means[name] += value / float64(*uplinkCount-*uplinkFirstIndex)
			}
		})
	}
	b.Logf("means: %v", means)
}

func startUplinkRun(b *testing.B, sender string, current *harness.RecordedChannel, network *tun.Network, cameraPath string) uplinkRun {
	run := uplinkRun{sender: sender, channel: current}
	if protocol, dropsBacklog := strings.CutPrefix(sender, "dropping-"); protocol == "rtmp" || protocol == "srt" {
		run.link = network.Attach(shaper.PathConfig{Trace: goodLink})
		var task sync.WaitGroup
		task.Go(func() {
			assert.NoError(b, camera.Run(b.Context(), camera.Config{Kbps: *uplinkFixedKbps, DropsBacklog: dropsBacklog, HostConfig: encoder.HostConfig{
				Channel: current.ChannelName, StreamKey: current.StreamKey, Protocol: encoder.Protocol(protocol), Link: run.link,
				Addresses: []string{current.Cluster.FindNode("ingest-1").IngestAddress},
			}}))
		})
		b.Cleanup(task.Wait)
		return run
	}
	run.page = openPhoneHost(b, current, cameraPath, network, goodLink)
	if run.link = run.page.uplink; sender == "stock-whip" {
		require.NoError(b, run.page.Evaluate(b.Context(), stockScript, nil))
	}
	require.NoError(b, run.page.GoLive(b.Context()))
	return run
}

func measureUplink(b *testing.B, runs []uplinkRun, uplink *trace.Trace, offset time.Duration) map[string]float64 {
	results := map[string]float64{
		"%lossless-ceiling": 100 * computeListingCeiling(uplink, offset), "%ceiling": 100 * computeListingCeiling(subtractLoss(uplink), offset),
	}
	for _, run := range runs {
		run.channel.WaitForParts(b, 5)
	}
	startTime := time.Now()
	for _, run := range runs {
		run.link.ReplayTrace(uplink, offset)
	}
	sentBytes := make([]float64, len(runs))
	for elapsed := time.Duration(0); elapsed <= uplinkDuration; elapsed += time.Second {
		time.Sleep(time.Until(startTime.Add(elapsed)))
		for index, run := range runs {
			if previous := sentBytes[index]; run.page != nil {
				// A new session counts from 0.
				if sentBytes[index] = run.page.readVideoStatistic(b, "bytesSent"); elapsed > 0 {
					results["kbit/s-"+run.sender] += max(sentBytes[index]-previous, 0) / 125 / uplinkDuration.Seconds()
				}
			}
		}
	}
	time.Sleep(listingDeadline + time.Second)
	for _, run := range runs {
		timelyShare, lateShare := run.measureListedShares(b, startTime)
		results["%"+run.sender], results["%late-"+run.sender] = 100*timelyShare, 100*lateShare
	}
	return results
}

// readVideoStatistic returns a field of the browser's statistics of the video that its open sessions send.
func (h *phoneHost) readVideoStatistic(b *testing.B, name string) (value float64) {
	require.NoError(b, h.Evaluate(b.Context(), fmt.Sprintf(`Promise.all(phone.connections.map((connection) => connection.getStats())).then((reports) =>
		reports.flatMap((report) => [...report.values()]).find((entry) => entry.type === "outbound-rtp" && entry.kind === "video")?.%s ?? 0)`, name), &value))
	return value
}

func (r uplinkRun) measureListedShares(b *testing.B, startTime time.Time) (timelyShare, lateShare float64) {
	capturedCount, endTime := 30*uplinkDuration.Seconds(), startTime.Add(uplinkDuration)
	if r.page != nil {
		expression := fmt.Sprintf("phone.captureTimes.filter((time) => time >= %d && time < %d).length", startTime.UnixMilli(), endTime.UnixMilli())
		require.NoError(b, r.page.Evaluate(b.Context(), expression, &capturedCount))
	}
	for _, picture := range decodePictures(b, r.channel.ListParts()) {
		switch {
		case picture.captureTime.Before(startTime) || !picture.captureTime.Before(endTime):
		case picture.listedTime.Sub(picture.captureTime) <= listingDeadline:
			timelyShare += 1 / capturedCount
		default:
			lateShare += 1 / capturedCount
		}
	}
	return timelyShare, lateShare
}

// subtractLoss returns a trace whose bandwidth is that of the packets that arrive.
func subtractLoss(uplink *trace.Trace) *trace.Trace {
	rows := slices.Clone(uplink.Rows)
	for index := range rows {
		rows[index].Bandwidth *= 1 - rows[index].LossRate
	}
	return trace.New(uplink.Set, uplink.Name, rows)
}

// computeListingCeiling returns the share of an ideal sender at 300 kbit/s. It knows the future, sends no frame that
// would be late, loses no packet, and needs no time for encoding, transcoding or the completion of a part.
func computeListingCeiling(uplink *trace.Trace, offset time.Duration) float64 {
	const frameInterval, frameSize = time.Second / 30, 300e3 / 8 / 30
	cursor, sentBytes, listedCount := uplink.NewCursor(0, offset), 0.0, 0.0
	for captureTime := frameInterval; captureTime <= uplinkDuration; captureTime += frameInterval {
		endBytes, deadline := max(sentBytes, cursor.BytesUntil(captureTime))+frameSize, captureTime+listingDeadline
		sendCursor := cursor
		if sendTime, row := sendCursor.SeekBytes(endBytes, deadline); row != nil && sendTime+row.RTT/2 <= deadline {
			sentBytes, listedCount = endBytes, listedCount+1
		}
	}
	return listedCount / float64(uplinkDuration/frameInterval)
}

// BenchmarkHostPage measures the start, the dates and the faults of a show with the default ladder on goodLink. Run it as
// root, with -benchtime 1x -v.
func BenchmarkHostPage(b *testing.B) {
	if !harness.EnterNetworkNamespace(b) {
		return
	}
	current := harness.RecordChannel(b, harness.StartCluster(b, harness.ConfigureIngestNodes(nil, nil, nil)), "shop", "720p")
	host := openPhoneHost(b, current, harness.WriteCameraFile(b, *uplinkCameraInput), openShaper(b, true), goodLink)
	startTime := time.Now()
	require.NoError(b, host.GoLive(b.Context()))
	firstTime := current.WaitForParts(b, 1)[0].ListedTime
	time.Sleep(time.Until(startTime.Add(6 * time.Second)))
	fmt.Printf("first part of 720p after %v; the camera sends %vp after 6 s\n", firstTime.Sub(startTime), host.readVideoStatistic(b, "frameHeight"))
	current.WaitForParts(b, 50)
	dateErrors := listDateErrors(decodePictures(b, current.ListParts()))
	accurateCount, _ := slices.BinarySearch(dateErrors, 50*time.Millisecond)
	fmt.Printf("date error: median %v, most %v, %d of %d pictures within 50 ms\n", dateErrors[len(dateErrors)/2], slices.Max(dateErrors), accurateCount, len(dateErrors))

	current.ReportFault(b, "writer killed", 25, current.FindWriter(b).Kill)
	// Without a camera the pipeline empties, except for one picture in the second thread of each encoder.
	require.NoError(b, host.Evaluate(b.Context(), "phone.connections[0].getSenders()[0].replaceTrack(null)", nil))
	time.Sleep(3 * time.Second)
	fmt.Printf("%d pictures listed of %v sent\n", len(decodePictures(b, current.ListParts())), host.readVideoStatistic(b, "framesSent"))
	require.NoError(b, host.Evaluate(b.Context(), "phone.connections[0].getSenders()[0].replaceTrack(preview.srcObject.getVideoTracks()[0])", nil))
	current.WaitForParts(b, 15)
	current.ReportFault(b, "address changed", 25, func() { host.changeNetwork(b, goodLink) })
	current.ReportFault(b, "ingest node killed", 25, current.FindIngestNode(b).Kill)
	paused := current.FindIngestNode(b)
	current.ReportFault(b, "ingest node paused", 25, func() { require.NoError(b, paused.Signal(syscall.SIGSTOP)) })
	paused.Kill()
}
