//go:build e2e

package watch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/cluster/topology"
	"vaselka/internal/ingest/whip/receiver"
	"vaselka/internal/lab/load/browser"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/node/launcher"
	"vaselka/internal/origin/packager"
)

func TestKnownIssueNativeClientRepeatsSegmentsOfUnderASecond(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, launcher.Config{NodeCounts: map[topology.Role]int{topology.RoleControl: 1}})
	channel := harness.CreateIngestChannel(t, cluster, "shop")
	host := harness.StartFFmpeg(t, "-re -f lavfi -i testsrc2=size=256x144:rate=30.3"+harness.VideoOptions+" -g 30 -f flv rtmp"+channel.IngestPath)
	edgeURL, err := url.Parse(channel.PlaybackURL)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(edgeURL)
	forwarder.ModifyResponse = func(response *http.Response) error {
		response.Header = http.Header{"Cache-Control": {"no-store"}} // A cache would hide the repetition.
		return nil
	}
	var requestedPaths sync.Map
	var repeatCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" {
			_, _ = fmt.Fprint(writer, `<!doctype html><video muted autoplay src="144p.m3u8"></video>`)
			return
		}
		if _, isRepeated := requestedPaths.LoadOrStore(request.URL.Path, nil); isRepeated && strings.HasSuffix(request.URL.Path, ".m4s") {
			repeatCount.Add(1)
		}
		clear(request.Header)
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	page, err := browser.Start(t.Context())
	require.NoError(t, err)
	t.Cleanup(page.Close)
	channel.WaitForPlaylist(t, "144p", "four segments", func(body string) bool { return strings.Count(body, "#EXTINF") >= 4 })
	require.NoError(t, page.Navigate(t.Context(), proxy.URL))
	for stallCount := 0; stallCount < 3 && repeatCount.Load() == 0; stallCount++ {
		time.Sleep(1200 * time.Millisecond)
		require.NoError(t, host.Command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(1100 * time.Millisecond)
		require.NoError(t, host.Command.Process.Signal(syscall.SIGCONT))
	}
	harness.ExpectKnownIssue(t, "MEDIA-282", harness.DescribeViolation(repeatCount.Load() > 0, "%d segments were loaded again, expected none", repeatCount.Load()))
}

// The second encoder's keyframe precedes the first one's last picture. Like an ingest node, it starts with a batch of 200 ms.
func TestKnownIssueOverlappingEncodersRepeatPictures(t *testing.T) {
	t.Parallel()
	first := encoder.NewSession("shop", 1, time.Now())
	subject, err := packager.New(packager.Config{}, first.CaptureTime(0))
	require.NoError(t, err)
	for _, session := range []encoder.Session{first, encoder.NewSession("shop", 2, first.CaptureTime(27))} {
		const batchFrameCount, sourceDelay = 6, 100 * time.Millisecond
		format := session.Format()
		format.Video = format.Video[:1]
		require.NoError(t, subject.StartSession(session.ID, format, session.CaptureTime(batchFrameCount-1).Add(sourceDelay)))
		subject.SetSourceDelay(media.SourceDelay{Duration: sourceDelay}, true)
		for index := range 30 {
			arrivalTime := session.CaptureTime(index - index%batchFrameCount + batchFrameCount - 1).Add(sourceDelay)
			require.NoError(t, subject.AddFrame(uint64(index), new(session.BuildFrame(0, index)), 0, arrivalTime))
		}
	}
	var frames []encoder.FrameInfo
	for _, output := range subject.TakeOutputs() {
		frames, err = encoder.VerifyMedia(output.Record.PartPayload(0), frames)
		require.NoError(t, err)
	}
	isOrdered := slices.IsSortedFunc(frames, func(a, b encoder.FrameInfo) int { return a.CaptureTime.Compare(b.CaptureTime) })
	harness.ExpectKnownIssue(t, "MEDIA-283", harness.DescribeViolation(!isOrdered, "the capture times of the %d published frames step back", len(frames)))
}

// Audio without video makes the muxer hold the last picture.
func TestKnownIssueLostWebRTCVideoCountsAsAStill(t *testing.T) {
	t.Parallel()
	const videoType, audioType = 96, 111
	now := time.Now()
	subject := receiver.New(receiver.Config{Video: receiver.TrackConfig{PayloadType: videoType}, Audio: receiver.TrackConfig{PayloadType: audioType}, IsVP8: true}, now)
	addPacket := func(payloadType uint8, index int, payload string) {
		header := rtp.Header{Version: 2, Marker: true, PayloadType: payloadType, SSRC: uint32(payloadType), SequenceNumber: uint16(index), Timestamp: uint32(960 * index)}
		data, err := (&rtp.Packet{Header: header, Payload: []byte(payload)}).Marshal()
		require.NoError(t, err)
		subject.AddRTP(data, now)
	}
	addPacket(videoType, 0, "\x10\x10\x02\x00\x9d\x01\x2a\x10\x00\x10\x00")
	for index := range 250 {
		now = now.Add(20 * time.Millisecond)
		report, err := (&rtcp.SenderReport{SSRC: videoType, NTPTime: uint64(index) << 32 / 50, RTPTime: uint32(1800 * index), PacketCount: uint32(index + 1)}).Marshal()
		require.NoError(t, err)
		subject.AddRTCP(report, now)
		addPacket(audioType, index, "\xfc\xff\xfe")
		subject.Tick(now)
	}
	frames, err := subject.TakeFrames()
	require.NoError(t, err)
	harness.ExpectKnownIssue(t, "MEDIA-284", harness.DescribeViolation(len(frames) > 125, "%d frames were output beside 5 s of lost video, expected audio to stop", len(frames)))
}
