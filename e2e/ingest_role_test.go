//go:build e2e

package e2e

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

	"vaselka/internal/control/admin"
	"vaselka/internal/lab/load/encoder"
	"vaselka/internal/media"
	"vaselka/internal/media/hls"
	"vaselka/internal/node/launcher"
)

// phoneArguments give a portrait picture with B-frames, and the keyframe interval that OBS has by default.
const phoneArguments = "-re -f lavfi -i testsrc2=size=144x256:rate=30" + audioInput + videoOptions + " -threads 1 -bf 2 -g 250 -c:a aac"

var smallLadder = []media.RungTarget{{ShortSide: 72, Bitrate: 120_000}, {ShortSide: 144, Bitrate: 250_000}, {ShortSide: 720, Bitrate: 2_000_000}}

func TestIngestRole(t *testing.T) {
	t.Parallel()
	// Their own locations keep the nodes that cannot transcode from using another.
	cluster := startCluster(t, configureIngestNodes(nil, []string{"--ffmpeg=missing-ffmpeg", "--location=second"},
		[]string{"--transcode-cores=0.001", "--location=third"}, []string{"--video-encoder=missing_encoder"}))
	for _, test := range []struct {
		name string
		run  func(*testing.T, *launcher.Cluster)
	}{{"transcoding", testTranscoding}, {"pass-through", testPassThrough}, {"faults", testHostOutlivesFaults}} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster) })
	}
}

func (s *recordedChannel) updateSettings(t *testing.T, patch admin.SettingsPatch) {
	_, err := s.cluster.Admin.UpdateSettings(t.Context(), s.ChannelName, patch)
	require.NoError(t, err)
}

func testTranscoding(t *testing.T, cluster *launcher.Cluster) {
	const hevcOptions = " -c:v libx265 -x265-params log-level=0:pools=1"
	var channels []*recordedChannel
	for protocol, options := range map[string]string{
		"rtmp": " -x264-params open-gop=1:keyint=45", "rtmps": " -bf 0 -x264-params intra-refresh=1:keyint=45", "srt": hevcOptions, "mp4": hevcOptions,
	} {
		current := recordChannel(t, cluster, protocol, "144p")
		current.updateSettings(t, admin.SettingsPatch{Ladder: &smallLadder, SourceDelaySeconds: new(1.5)})
		startFFmpeg(t, phoneArguments+options+current.formatOutput(protocol, "ingest-1"))
		channels = append(channels, current)
	}
	for _, current := range channels {
		waitUntil(t, "parts of "+current.ChannelName, func() bool { return len(current.listParts()) >= 25 })
		require.NoError(t, findLoss(current.listParts()), current.ChannelName)
		for _, part := range current.listParts() {
			require.Equal(t, part.position.Part == 0, part.IsIndependent, "%s: part %v", current.ChannelName, part.position)
		}
		_, multivariant := fetchURL(t, current.playbackURL+"index.m3u8")
		assert.Regexp(t, `(?s)RESOLUTION=72x128.*RESOLUTION=144x256[^#]*$`, multivariant)
		current.checkDecoding(t, "72p", "1/30", true)

		_, body := fetchURL(t, current.playbackURL+"144p.m3u8")
		playlist, err := hls.ParseMediaPlaylist([]byte(body))
		require.NoError(t, err)
		assert.Greater(t, playlist.SourceDelay, 1500*time.Millisecond, "the setting plus the transcoder's delay")
		assert.False(t, playlist.IsSourceDelayMeasured)
		_, input := current.fetchHealth(t)
		assert.True(t, input.IsTranscoded)

		_, body = fetchURL(t, fmt.Sprintf("%s/live/%s/thumbnail.jpg", cluster.PlaybackURL, current.ChannelName))
		thumbnail, err := jpeg.Decode(strings.NewReader(body))
		require.NoError(t, err, "%.100q", body)
		assert.Equal(t, 256, thumbnail.Bounds().Dy())
	}
}

func testPassThrough(t *testing.T, cluster *launcher.Cluster) {
	expectedReasons := map[*recordedChannel]string{}
	for nodeName, reason := range map[string]string{
		"ingest-1": "so viewers wait that long to join; frame reordering", "ingest-2": "ffmpeg is not installed",
		"ingest-3": "no spare CPU", "ingest-4": "passed through: ffmpeg: exit status",
	} {
		current := recordChannel(t, cluster, nodeName, "144p")
		current.updateSettings(t, admin.SettingsPatch{IsPassThrough: new(nodeName == "ingest-1")})
		startFFmpeg(t, phoneArguments+" -g 90"+current.formatOutput("rtmp", nodeName))
		expectedReasons[current] = reason
	}
	ownLadder := recordChannel(t, cluster, "own-ladder", "36p")
	startFFmpeg(t, strings.TrimSuffix(formatLadderArguments(2), mp4Options)+ownLadder.formatOutput("mp4", "ingest-1"))
	proxied := recordChannel(t, cluster, "native", "240p")
	nativeHost := encoder.NewHost(encoder.HostConfig{
		Channel: "native", StreamKey: proxied.StreamKey, Addresses: []string{cluster.FindNode("ingest-1").IngestAddress},
	})
	go func() { _ = nativeHost.Run(t.Context()) }()

	for current, expected := range expectedReasons {
		waitUntil(t, fmt.Sprintf("the health reason %q", expected), func() bool {
			health, input := current.fetchHealth(t)
			return strings.Contains(health.Reason, expected) && !input.IsTranscoded && len(current.listParts()) > 0
		})
	}
	proxied.waitForParts(t, 1)
	ownLadder.waitForParts(t, 1)
	_, input := ownLadder.fetchHealth(t)
	assert.False(t, input.IsTranscoded)
	assert.Empty(t, input.Problem)
}

func testHostOutlivesFaults(t *testing.T, cluster *launcher.Cluster) {
	current, ingestNode := recordChannel(t, cluster, "faults", "144p"), cluster.FindNode("ingest-1")
	host := startFFmpeg(t, phoneArguments+current.formatOutput("rtmp", ingestNode.Name))
	current.waitForParts(t, 10)
	current.findWriter(t).Kill()
	current.waitForParts(t, 10)
	require.NoError(t, ingestNode.Signal(syscall.SIGTERM))
	waitUntil(t, "the draining node to refuse new hosts", func() bool {
		socket, err := net.Dial("tcp", ingestNode.IngestAddress)
		return err != nil || socket.Close() != nil
	})
	current.waitForParts(t, 5)
	require.NoError(t, findLoss(current.listParts()))

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		signalTranscoders(t, ingestNode, signal)
		waitUntil(t, "a second without loss after the transcoder was "+signal.String(), func() bool {
			return findLoss(current.waitForParts(t, 7)) == nil
		})
	}
	require.False(t, host.hasExited())

	require.NoError(t, cluster.Admin.RevokeKey(t.Context(), current.ChannelName, current.KeyID))
	waitUntil(t, "the exit of the revoked host", host.hasExited)
	select {
	case <-ingestNode.Exited():
	case <-time.After(waitTimeout):
		t.Fatal("the draining node did not exit after its last show")
	}
}
