//go:build e2e

package ingest

import (
	"fmt"
	"image/jpeg"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vaselka/e2e/harness"
	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

var smallLadder = []media.RungTarget{{ShortSide: 72, Bitrate: 120_000}, {ShortSide: 144, Bitrate: 250_000}, {ShortSide: 720, Bitrate: 2_000_000}}

//ci:cores 4
func TestIngestRole(t *testing.T) {
	t.Parallel()
	// Their own locations keep the nodes that cannot transcode from using another.
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil, []string{"--ffmpeg=missing-ffmpeg", "--location=second"},
		[]string{"--transcode-cores=0.001", "--location=third"}, []string{"--video-encoder=missing_encoder"}))
	for _, test := range []struct {
		name string
		run  func(*testing.T, *launcher.Cluster)
	}{{"transcoding", testTranscoding}, {"pass-through", testPassThrough}, {"faults", testHostOutlivesFaults}} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster) })
	}
}

const hevcOptions = " -c:v libx265 -x265-params log-level=0:pools=1"

// transcodedHostOptions holds, for each protocol, options that only a transcoder accepts.
var transcodedHostOptions = map[string]string{
	"rtmp": " -x264-params open-gop=1:keyint=45", "rtmps": " -bf 0 -x264-params intra-refresh=1:keyint=45", "srt": hevcOptions, "mp4": hevcOptions,
}

// startTranscodedHost publishes to ingest-1 until the test ends.
func startTranscodedHost(t *testing.T, cluster *launcher.Cluster, protocol string) *harness.RecordedChannel {
	current := harness.RecordChannel(t, cluster, protocol, "144p")
	current.UpdateSettings(t, admin.SettingsPatch{Ladder: &smallLadder, SourceDelaySeconds: new(1.5)})
	harness.StartFFmpeg(t, harness.PhoneArguments+transcodedHostOptions[protocol]+current.FormatOutput(protocol, "ingest-1"))
	return current
}

// losslessPartCount is five seconds of parts.
const losslessPartCount = 25

// waitForLosslessParts returns the index from which losslessPartCount parts have no loss, and a keyframe only at the start of each
// segment. Every loss before them must be marked: a busy machine skips the video that accumulates while it starts ffmpeg, and again
// when it starts another with a lower effort, whose first keyframe may lie within a segment.
func waitForLosslessParts(t *testing.T, current *harness.RecordedChannel) (firstIndex int) {
	var parts []harness.RecordedPart
	harness.WaitUntil(t, "five seconds of "+current.ChannelName+" without a marked loss", func() bool {
		parts = current.ListParts()
		for index := firstIndex; index < len(parts); index++ {
			switch {
			case parts[index].IsGap:
				firstIndex = index + 1
			case parts[index].Segment.DiscontinuityCount != parts[firstIndex].Segment.DiscontinuityCount:
				firstIndex = index
			default:
				require.NoError(t, harness.FindLoss(parts[max(index-1, firstIndex):index+1]), current.ChannelName)
				if parts[index].IsIndependent && parts[index].Position.Part > 0 {
					firstIndex = index + 1
				}
			}
		}
		return len(parts) >= firstIndex+losslessPartCount
	})
	for _, part := range parts[firstIndex:] {
		require.Equal(t, part.Position.Part == 0, part.IsIndependent, "%s: part %v", current.ChannelName, part.Position)
	}
	return firstIndex
}

//ci:cores 4
//ci:extended the transcoders must encode the backlog of their start within 1.4 s
func TestStartOfTranscodedHostsLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.ConfigureIngestNodes(nil))
	var channels []*harness.RecordedChannel
	for protocol := range transcodedHostOptions {
		channels = append(channels, startTranscodedHost(t, cluster, protocol))
	}
	for _, current := range channels {
		require.Zero(t, waitForLosslessParts(t, current), "the parts of %s before its last loss", current.ChannelName)
	}
}

// testTranscoding runs one host at a time, so that a small share of a core keeps up with real time.
func testTranscoding(t *testing.T, cluster *launcher.Cluster) {
	for protocol := range transcodedHostOptions {
		t.Run(protocol, func(t *testing.T) { checkTranscodedHost(t, cluster, startTranscodedHost(t, cluster, protocol)) })
	}
}

func checkTranscodedHost(t *testing.T, cluster *launcher.Cluster, current *harness.RecordedChannel) {
	waitForLosslessParts(t, current)
	_, multivariant := harness.FetchURL(t, current.PlaybackURL+"index.m3u8")
	assert.Regexp(t, `(?s)RESOLUTION=72x128.*RESOLUTION=144x256[^#]*$`, multivariant)
	current.CheckDecoding(t, "72p", "1/30", true)

	_, body := harness.FetchURL(t, current.PlaybackURL+"144p.m3u8")
	playlist, err := hls.ParseMediaPlaylist([]byte(body))
	require.NoError(t, err)
	// The setting applies to decode times, and a complete group of B-frames is presented two frames after its last one.
	assert.Greater(t, playlist.SourceDelay, 1500*time.Millisecond-2*time.Second/30, "the setting plus the transcoder's delay")
	assert.False(t, playlist.IsSourceDelayMeasured)
	_, input := current.FetchHealth(t)
	assert.True(t, input.IsTranscoded)

	_, body = harness.FetchURL(t, fmt.Sprintf("%s/live/%s/thumbnail.jpg", cluster.PlaybackURL, current.ChannelName))
	thumbnail, err := jpeg.Decode(strings.NewReader(body))
	require.NoError(t, err, "%.100q", body)
	assert.Equal(t, 256, thumbnail.Bounds().Dy())
}

func testPassThrough(t *testing.T, cluster *launcher.Cluster) {
	expectedReasons := map[*harness.RecordedChannel]string{}
	for nodeName, reason := range map[string]string{
		"ingest-1": "so viewers wait that long to join; frame reordering", "ingest-2": "ffmpeg is not installed",
		"ingest-3": "no spare CPU", "ingest-4": "passed through: ffmpeg: exit status",
	} {
		current := harness.RecordChannel(t, cluster, nodeName, "144p")
		current.UpdateSettings(t, admin.SettingsPatch{IsPassThrough: new(nodeName == "ingest-1")})
		harness.StartFFmpeg(t, harness.PhoneArguments+" -g 90"+current.FormatOutput("rtmp", nodeName))
		expectedReasons[current] = reason
	}
	ownLadder := harness.RecordChannel(t, cluster, "own-ladder", "36p")
	harness.StartFFmpeg(t, strings.TrimSuffix(formatLadderArguments(2), harness.MP4Options)+ownLadder.FormatOutput("mp4", "ingest-1"))
	proxied := harness.RecordChannel(t, cluster, "native", "240p")
	nativeHost := encoder.NewHost(encoder.HostConfig{
		Channel: "native", StreamKey: proxied.StreamKey, Addresses: []string{cluster.FindNode("ingest-1").IngestAddress},
	})
	go func() { _ = nativeHost.Run(t.Context()) }()

	for current, expected := range expectedReasons {
		harness.WaitUntil(t, fmt.Sprintf("the health reason %q", expected), func() bool {
			health, input := current.FetchHealth(t)
			return strings.Contains(health.Reason, expected) && !input.IsTranscoded && len(current.ListParts()) > 0
		})
	}
	proxied.WaitForParts(t, 1)
	ownLadder.WaitForParts(t, 1)
	_, input := ownLadder.FetchHealth(t)
	assert.False(t, input.IsTranscoded)
	assert.Empty(t, input.Problem)
}

func testHostOutlivesFaults(t *testing.T, cluster *launcher.Cluster) {
	current, ingestNode := harness.RecordChannel(t, cluster, "faults", "144p"), cluster.FindNode("ingest-1")
	host := harness.StartFFmpeg(t, harness.PhoneArguments+current.FormatOutput("rtmp", ingestNode.Name))
	firstIndex := waitForLosslessParts(t, current)
	current.FindWriter(t).Kill()
	current.WaitForParts(t, 10)
	require.NoError(t, ingestNode.Signal(syscall.SIGTERM))
	harness.WaitUntil(t, "the draining node to refuse new hosts", func() bool {
		socket, err := net.Dial("tcp", ingestNode.IngestAddress)
		return err != nil || socket.Close() != nil
	})
	current.WaitForParts(t, 5)
	require.NoError(t, harness.FindLoss(current.ListParts()[firstIndex:]))

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		harness.SignalTranscoders(t, ingestNode, signal)
		harness.WaitUntil(t, "a second without loss after the transcoder was "+signal.String(), func() bool {
			return harness.FindLoss(current.WaitForParts(t, 7)) == nil
		})
	}
	require.False(t, host.HasExited())

	require.NoError(t, cluster.Admin.RevokeKey(t.Context(), current.ChannelName, current.KeyID))
	harness.WaitUntil(t, "the exit of the revoked host", host.HasExited)
	select {
	case <-ingestNode.Exited():
	case <-time.After(harness.WaitTimeout):
		t.Fatal("the draining node did not exit after its last show")
	}
}
